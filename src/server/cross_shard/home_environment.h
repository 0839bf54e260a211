#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "server/cross_shard/key_owners.h"
#include "server/executor/atomic_request.h"
#include "store/imported_keys.h"

namespace keelkv::server::cross_shard {

// Ends the request, which has no effect and gets `reply`.
struct RequestAborted {
  std::optional<Failure> failure;
  std::string reply = {};  // This is used without a failure.
};

// Runs the commands of EXECUTE for run_atomic_request(). It takes the replies of those that parts
// have run, and records what the others do to exported keys. It passes the rest to the environment
// of the request's thread.
class HomeEnvironment final : public RequestEnvironment {
 public:
  // `commands` are those of `request` without IDEMPOTENT.
  HomeEnvironment(RequestEnvironment& outer, resp::ReplyWriter& reply,
                  const ExecuteRequest& request, std::span<const PlannedCommand> commands,
                  const KeyOwners& owners, const SlotSet& owned_slots,
                  store::ImportedKeys& imported);
  ~HomeEnvironment() override;

  // This is false after a broken watch, a refusal or the replay of a token.
  bool has_executed() const { return command_index_ > 0; }
  // The results of the commands are void unless this is empty.
  const std::set<std::string>& get_undeclared_keys() const { return undeclared_keys_; }
  // Returns the request's `undeclared_keys` that no command has named.
  const std::set<std::string_view>& get_unused_keys() const { return unused_keys_; }
  std::vector<KeyspaceEvent> take_foreign_events() { return std::move(foreign_events_); }

  // RequestEnvironment. execute_nested_command() may throw RequestAborted.
  void execute_nested_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                              store::Transaction* transaction) override;
  std::optional<commands::ScriptDenial> check_script_command(
      const commands::CommandSpec& spec, commands::Arguments arguments) override;
  void use_pattern_key(std::string_view name) override { require_whole_key(name); }
  void publish_keyspace_event(commands::EventClass event_class, std::string_view event,
                              std::string_view key) override;
  void discard_command_messages() override;
  bool check_watches(store::Transaction& transaction) override;
  bool check_watched_key(store::Transaction&, std::string_view) override { return false; }
  void record_token_replay() override;
  bool request_blocking(commands::BlockingRequest /*request*/) override { return false; }
  bool is_blocking_retry() const override { return request_.is_blocking_retry; }

  const commands::CommandTable& get_command_table() const override {
    return outer_.get_command_table();
  }
  MonotonicTime read_clock() const override { return outer_.read_clock(); }
  void handle_script_timeout() override { outer_.handle_script_timeout(); }
  commands::ScriptEngine& get_script_engine() override { return outer_.get_script_engine(); }
  std::optional<std::string> check_permissions(const commands::CommandSpec& spec,
                                               commands::Arguments arguments) override {
    return outer_.check_permissions(spec, arguments);
  }
  bool is_memory_limit_reached() const override { return outer_.is_memory_limit_reached(); }
  SpaceLevel get_log_space_level() const override { return outer_.get_log_space_level(); }
  bool may_have_unverified_slots() const override { return outer_.may_have_unverified_slots(); }
  void reserve_result_memory(std::size_t byte_count) override {
    outer_.reserve_result_memory(byte_count);
  }
  void use_session(absl::FunctionRef<void(Environment&)> action) override;
  UnixMilliseconds compute_token_deadline(store::Transaction& transaction,
                                          std::int64_t lifetime_ms) override {
    const UnixMilliseconds deadline = outer_.compute_token_deadline(transaction, lifetime_ms);
    // Only its own shard could extend the token or a reference after a suspension of this machine.
    return deadline + (request_.parts.empty() ? 0 : imported_.get_max_time_error_ms());
  }

 private:
  void handle_work_limit(std::size_t unit_count) override { outer_.add_work(unit_count); }

  void check_part_errors() const;
  void require_whole_key(std::string_view name);
  void run_handler(const commands::CommandSpec& spec, commands::Arguments arguments,
                   store::Transaction& transaction, resp::ReplyWriter& reply);
  void run_split_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                         std::span<const ExecutorIndex> key_executors,
                         store::Transaction& transaction);

  RequestEnvironment& outer_;
  resp::ReplyWriter& reply_;
  const ExecuteRequest& request_;
  const std::span<const PlannedCommand> commands_;
  const KeyOwners& owners_;
  const SlotSet& owned_slots_;
  store::ImportedKeys& imported_;
  // Element N has the unused replies of ExecutorIndex N.
  std::vector<std::string_view> replies_;
  std::size_t command_index_ = 0;
  bool is_replaying_ = false;
  bool is_in_script_ = false;
  std::set<std::string> undeclared_keys_;
  std::set<std::string_view> unused_keys_;
  std::size_t speculative_call_count_ = 0;
  std::vector<KeyspaceEvent> foreign_events_;
  std::size_t first_command_event_index_ = 0;
};

}  // namespace keelkv::server::cross_shard
