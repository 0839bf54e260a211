#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "commands/interruption.h"
#include "server/acl/user.h"
#include "server/executor/atomic_request.h"
#include "server/executor/offload_thread.h"
#include "server/executor/request_resources.h"
#include "server/executor/script_reads.h"
#include "server/subscription_registry.h"
#include "shard/slot_ownership.h"
#include "store/database.h"

namespace keelkv::server {

class ClientEnvironment;
class PortExecutor;

// Ends a request that has exceeded a limit or was cancelled.
struct RequestStopped : commands::RequestInterruption {
  explicit RequestStopped(std::string stop_cause = {}) : cause(std::move(stop_cause)) {}

  std::string cause;  // It is empty after a cancellation.
};

// Stands in for a ClientEnvironment while its request runs on another thread. It answers frequent
// questions from copies, passes notifications to the client in batches, and calls the worker for
// everything else.
class DetachedEnvironment final : public RequestEnvironment, public store::KeyObserver {
 public:
  // --- On the worker ---

  DetachedEnvironment(ClientEnvironment& client, OffloadThread& thread,
                      RequestResources& resources);

  // Stops the request at its next check.
  void cancel() { is_cancelled_ = true; }
  // Call this before the client is destroyed. It cancels the request.
  void detach_client();
  ClientEnvironment* find_client() const { return client_; }
  // Delivers the pending notifications, and returns the messages that the request has published.
  std::vector<Message> take_messages();
  // The request's thread may call this too. The result lacks pending keyspace events.
  const std::vector<Message>& get_messages() const { return messages_; }
  bool is_running_block() const { return is_running_block_; }

  // --- On the other thread ---

  // Executes `request`. Throws RequestStopped, after which the caller undoes the transaction.
  void run_request(const AtomicRequest& request, store::Transaction& transaction);
  // Stops the request if it is cancelled.
  void check_cancellation() const;
  // Stops the request if it is cancelled, or its time limit passes within `expected_duration`.
  void check_time_limit(Duration expected_duration = {});
  resp::ReplyWriter& get_reply() { return reply_; }
  std::string& get_reply_buffer() { return reply_buffer_; }

  // RequestEnvironment
  const commands::CommandTable& get_command_table() const override;
  MonotonicTime read_clock() const override;
  void handle_script_timeout() override;
  commands::ScriptEngine& get_script_engine() override;
  void publish_keyspace_event(commands::EventClass event_class, std::string_view event,
                              std::string_view key) override;
  bool request_blocking(commands::BlockingRequest request) override;
  bool is_blocking_retry() const override { return is_blocking_retry_; }
  std::optional<commands::ScriptDenial> check_script_command(
      const commands::CommandSpec& spec, commands::Arguments arguments) override;
  std::optional<std::string> check_permissions(const commands::CommandSpec& spec,
                                               commands::Arguments arguments) override;
  bool is_memory_limit_reached() const override { return is_memory_limit_reached_; }
  SpaceLevel get_log_space_level() const override { return log_space_level_; }
  bool may_have_unverified_slots() const override { return may_have_unverified_slots_; }
  void reserve_result_memory(std::size_t byte_count) override {
    resources_.reserve_result_memory(byte_count);
  }
  void discard_command_messages() override;
  void use_session(absl::FunctionRef<void(Environment&)> action) override;
  void execute_nested_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                              store::Transaction* transaction) override;
  bool check_watches(store::Transaction& transaction) override;
  bool check_watched_key(store::Transaction& transaction, std::string_view key) override;
  void begin_inner_request(const AtomicRequest& request) override;
  void record_token_replay() override;
  UnixMilliseconds compute_token_deadline(store::Transaction& transaction,
                                          std::int64_t lifetime_ms) override;

 private:
  using Notification = std::move_only_function<void(ClientEnvironment&)>;

  void handle_work_limit(std::size_t unit_count) override;

  // store::KeyObserver
  void on_key_changed(std::string_view name) override;
  void on_all_keys_changed() override;
  void on_key_created(std::string_view name) override;
  void on_key_expired(std::string_view name) override;
  void on_hash_fields_expired(std::string_view name, bool is_key_deleted) override;

  void run_handler(const commands::CommandSpec& spec, commands::Arguments arguments,
                   store::Transaction& transaction);
  // Checks the memory and the time.
  void check_limits(Duration expected_duration = {});
  void notify_client(Notification notification);
  // Runs `action` while the worker does nothing else. Returns false if the client no longer exists.
  bool try_call_client(absl::FunctionRef<void(ClientEnvironment&)> action);
  void call_client(absl::FunctionRef<void(ClientEnvironment&)> action);
  // Works like call_client() for an action that checks the permissions of a command. Stops the
  // request instead if the user has lost those since its start.
  void call_client_as_user(const commands::CommandSpec& spec, commands::Arguments arguments,
                           absl::FunctionRef<void(ClientEnvironment&)> action);
  void run_on_client(absl::FunctionRef<void(ClientEnvironment&)> action);

  const commands::CommandSettings settings_;
  PortExecutor& port_;
  OffloadThread& thread_;
  RequestResources& resources_;
  const shard::SlotOwnership slots_;
  const bool is_blocking_retry_;
  const bool must_refuse_keys_;
  const bool may_have_unverified_slots_;
  const bool records_script_reads_;
  const bool is_memory_limit_reached_;
  const SpaceLevel log_space_level_;
  const MonotonicTime start_time_ = read_clock();
  std::atomic<bool> is_cancelled_ = false;

  // The other thread uses these only while the worker waits for it.
  ClientEnvironment* client_;
  std::vector<Message> messages_;
  std::size_t message_bytes_ = 0;  // This includes the messages of undone commands.

  // The worker uses these only while the other thread waits for it.
  std::optional<User> user_;
  std::string reply_buffer_;
  resp::ReplyWriter reply_;
  std::vector<Notification> notifications_;
  ScriptReads script_reads_;  // take_messages() passes these to the client.
  // EXEC has checked the block's commands for the user from before its AUTH or HELLO.
  bool has_authenticated_ = false;
  bool has_time_limit_ = false;
  bool is_running_block_ = false;
  std::optional<MonotonicTime> deadline_;  // The first check of the limits sets this.
  bool is_in_client_call_ = false;
  bool is_in_nested_command_ = false;
};

}  // namespace keelkv::server
