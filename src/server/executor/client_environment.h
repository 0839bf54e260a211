#pragma once

#include <memory>
#include <optional>
#include <string>

#include "commands/command_context.h"
#include "server/executor/atomic_request.h"
#include "server/executor/move_check.h"
#include "server/executor/port_executor.h"
#include "server/executor/script_reads.h"

namespace keelkv::server {

// Represents the services that command handlers use while a session's request runs on its worker.
class ClientEnvironment final : public RequestEnvironment {
 public:
  explicit ClientEnvironment(Session& session);

  Session& get_session() const { return session_; }
  PortExecutor& get_port_executor() const { return port_; }
  resp::ReplyWriter& get_reply() const { return reply_; }
  WatchSet& get_watches() { return watches_; }
  const WatchSet& get_watches() const { return watches_; }
  MoveChecker& get_move_checker() { return move_checker_; }

  bool is_in_nested_command() const { return is_in_nested_command_; }
  bool exchange_in_nested_command(bool is_nested) {
    return std::exchange(is_in_nested_command_, is_nested);
  }
  // Marks the start of the messages that discard_command_messages() drops.
  void begin_command_messages() {
    first_command_message_index_ = port_.get_outbox().get_message_count();
  }
  // Returns whether a script must not read keys here. Only one that declares none gets that far.
  bool must_refuse_keys() const;
  // The result is null unless the client tracks the keys that it reads.
  ScriptReads* find_script_reads() const { return script_reads_.get(); }
  void set_records_script_reads(bool records_reads) {
    script_reads_ = records_reads ? std::make_unique<ScriptReads>() : nullptr;
  }

  // --- For the executor ---

  // Unless `may_work`, the attempt exceeds its work limit before its handler starts.
  void begin_attempt(bool may_work) {
    set_remaining_work(may_work ? get_settings().max_inline_work : 0);
  }
  [[gnu::always_inline]] void run_handler(const commands::CommandSpec& spec,
                                          commands::Arguments arguments,
                                          store::Transaction& transaction) {
    if (spec.keys.first == 1 && port_.get_hot_keys().record_access(arguments[1]))
      record_load_sample(arguments[1]);
    begin_command_messages();
    commands::CommandContext context{transaction, arguments, reply_, *this};
    const std::uint64_t lookup_count = transaction.get_lookup_count();
    const std::uint64_t miss_count = transaction.get_miss_count();
    commands::execute_command(spec, context);
    if (!spec.has_flag(commands::kReadOnly)) return;
    PortStatistics& statistics = port_.get_statistics();
    statistics.read_key_count += transaction.get_lookup_count() - lookup_count;
    statistics.missing_key_count += transaction.get_miss_count() - miss_count;
  }
  // Drops everything that a request has left here and in the port, after its transaction is undone.
  void discard_attempt();
  // Returns whether a script has used more than Session::find_independent_slot() since the last
  // call. It counts only while the shard has a record observer.
  bool take_slot_departure() { return std::exchange(has_left_slot_, false); }
  // The handler has made such a request if it wants to block.
  bool has_blocking_request() const { return blocking_request_ != nullptr; }
  std::unique_ptr<commands::BlockingRequest> take_blocking_request() {
    return std::move(blocking_request_);
  }

  // RequestEnvironment
  const commands::CommandTable& get_command_table() const override {
    return port_.get_context().commands;
  }
  commands::ScriptEngine& get_script_engine() override { return port_.get_script_engine(); }
  MonotonicTime read_clock() const override { return port_.read_clock(); }
  void log_command(std::string_view name) override;
  void publish_keyspace_event(commands::EventClass event_class, std::string_view event,
                              std::string_view key) override;
  bool request_blocking(commands::BlockingRequest request) override;
  bool is_blocking_retry() const override;
  std::optional<commands::ScriptDenial> check_script_command(
      const commands::CommandSpec& spec, commands::Arguments arguments) override;
  std::optional<std::string> check_permissions(const commands::CommandSpec& spec,
                                               commands::Arguments arguments) override;
  bool is_memory_limit_reached() const override { return port_.get_available_memory_bytes() == 0; }
  SpaceLevel get_log_space_level() const override { return get_shard().get_log_space_level(); }
  bool may_have_unverified_slots() const override {
    return port_.get_locator().may_have_unverified_slots();
  }
  void reserve_result_memory(std::size_t byte_count) override;
  void discard_command_messages() override;
  void execute_nested_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                              store::Transaction* transaction) override;
  bool check_watches(store::Transaction& transaction) override;
  bool check_watched_key(store::Transaction& transaction, std::string_view key) override;
  void report_library_change() override;
  void record_token_replay() override { ++port_.get_statistics().replayed_token_count; }

 private:
  [[gnu::cold]] void record_load_sample(std::string_view key);
  shard::Shard& get_shard() const { return *port_.find_shard(); }
  void handle_work_limit(std::size_t unit_count) override;

  Session& session_;
  PortExecutor& port_;
  resp::ReplyWriter& reply_;
  bool is_in_nested_command_ = false;
  bool has_left_slot_ = false;
  std::size_t first_command_message_index_ = 0;
  std::unique_ptr<ScriptReads> script_reads_;
  std::unique_ptr<commands::BlockingRequest> blocking_request_;
  WatchSet watches_;
  MoveChecker move_checker_{port_};
};

}  // namespace keelkv::server
