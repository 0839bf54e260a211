#pragma once

#include <memory>
#include <optional>
#include <string>

#include "commands/command_context.h"
#include "server/executor/atomic_request.h"
#include "server/executor/client_state.h"
#include "server/executor/move_check.h"
#include "server/executor/script_reads.h"

namespace keelkv::server {

// Represents the services that command handlers use while a client's request runs on its worker.
class ClientEnvironment : public RequestEnvironment, public ClientState {
 public:
  ClientEnvironment(PortExecutor& port, std::uint64_t id);

  bool is_in_nested_command() const { return is_in_nested_command_; }
  // Marks the start of the messages that discard_command_messages() drops.
  void begin_command_messages() {
    first_command_message_index_ = get_port_executor().get_outbox().get_message_count();
  }
  // Returns whether a script must not read keys here. Only one that declares none gets that far.
  bool must_refuse_keys() const {
    return get_port_executor().get_role() != shard::Role::kPrimary && !is_read_only();
  }
  // The result is null unless the client tracks the keys that it reads.
  ScriptReads* find_script_reads() const { return script_reads_.get(); }
  void set_records_script_reads(bool records_reads) {
    script_reads_ = records_reads ? std::make_unique<ScriptReads>() : nullptr;
  }

  // RequestEnvironment
  const commands::CommandTable& get_command_table() const final {
    return get_port_executor().get_context().commands;
  }
  commands::ScriptEngine& get_script_engine() final {
    return get_port_executor().get_script_engine();
  }
  MonotonicTime read_clock() const final { return get_port_executor().read_clock(); }
  void log_command(std::string_view name) final;
  void publish_keyspace_event(commands::EventClass event_class, std::string_view event,
                              std::string_view key) final;
  std::optional<std::string> check_script_command(const commands::CommandSpec& spec,
                                                  commands::Arguments arguments) final;
  std::optional<std::string> check_permissions(const commands::CommandSpec& spec,
                                               commands::Arguments arguments) final;
  bool is_memory_limit_reached() const final {
    return get_port_executor().get_available_memory_bytes() == 0;
  }
  SpaceLevel get_log_space_level() const final;
  bool may_have_unverified_slots() const final { return get_router().may_have_unverified_slots(); }
  void reserve_result_memory(std::size_t byte_count) final;
  void discard_command_messages() final;
  void execute_nested_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                              store::Transaction* transaction) final;
  bool check_watches(store::Transaction& transaction) final;
  bool check_watched_key(store::Transaction& transaction, std::string_view key) final;
  void report_library_change() final;
  void record_token_replay() final { ++get_port_executor().get_statistics().replayed_token_count; }

 protected:
  [[gnu::always_inline]] void run_handler(const commands::CommandSpec& spec,
                                          commands::Arguments arguments,
                                          store::Transaction& transaction) {
    if (spec.keys.first == 1) get_port_executor().get_hot_keys().record_access(arguments[1]);
    begin_command_messages();
    commands::CommandContext context{transaction, arguments, get_reply(), *this};
    const std::uint64_t lookup_count = transaction.get_lookup_count();
    const std::uint64_t miss_count = transaction.get_miss_count();
    commands::execute_command(spec, context);
    if (!spec.has_flag(commands::kReadOnly)) return;
    PortStatistics& statistics = get_port_executor().get_statistics();
    statistics.read_key_count += transaction.get_lookup_count() - lookup_count;
    statistics.missing_key_count += transaction.get_miss_count() - miss_count;
  }

  // Drops the messages and statistics of a request whose transaction was undone.
  void discard_side_effects();
  // Returns whether check_script_command() has postponed the request because of `script_move_id_`.
  // The caller then replies with kMissedMoveError, which no later script gets for the same move.
  bool take_missed_move_of_script();

  // If this is set, the request's scripts may cover the keyspace only until a later move.
  std::optional<shard::MoveId> script_move_id_;

 private:
  void handle_work_limit(std::size_t unit_count) final;

  bool is_in_nested_command_ = false;
  std::optional<shard::MoveId> missed_move_id_;
  shard::MoveId reported_move_id_ = 0;
  std::size_t first_command_message_index_ = 0;
  std::unique_ptr<ScriptReads> script_reads_;
};

}  // namespace keelkv::server
