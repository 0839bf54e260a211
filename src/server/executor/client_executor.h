// Checks, routes and executes the requests of one client. It performs no I/O: a subclass feeds it
// parsed requests and sends the replies that the gate releases. Not thread-safe.
//
// A request that cannot finish at once waits in one of three ways.
//   Deferred:  it has had no effect, and the caller submits it again after wake().
//   Blocked:   it waits for a key, and is executed again when that key changes.
//   Suspended: its handler has started other work, whose completion calls resume_request().
//
// A slow request is both deferred and suspended while another thread runs it. If it finishes
// there, submitting it again only consumes it.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>

#include "commands/command_context.h"
#include "server/acl/client_authorization.h"
#include "server/executor/access_policy.h"
#include "server/executor/atomic_request.h"
#include "server/executor/blocked_command.h"
#include "server/executor/client_output.h"
#include "server/executor/port_executor.h"
#include "server/executor/session_row.h"

namespace keelkv::server {

class ClientExecutor : public RequestEnvironment,
                       public Subscriber,
                       private shard::ReplyGate::Owner {
 public:
  // The constructor of a subclass calls reset_execution_state().
  ClientExecutor(PortExecutor& port, std::uint64_t id);
  ~ClientExecutor() override;

  // --- Implemented by the subclass ---

  // Schedules continue_blocked_command(), the release of replies, and the next request.
  virtual void wake() = 0;
  // Returns whether the connection is closing, so that an element popped for it would be lost.
  virtual bool is_leaving() const = 0;

  // --- Requests ---

  // Returns false if the request was deferred. `spec` is null for a request that the command table
  // rejects. `first_key` is null or locates argument 1. Advances `now` to the end of the execution.
  // Precondition: !has_pending_request().
  bool execute_request(const commands::CommandSpec* spec, commands::Arguments arguments,
                       const store::KeyLocation* first_key, MonotonicTime& now);

  bool has_pending_request() const { return blocked_command_ || is_suspended_; }
  bool is_request_deferred() const { return is_request_deferred_; }

  bool is_blocked() const { return blocked_command_ && !is_suspended_; }
  bool has_due_retry() const { return is_blocked() && blocked_command_->needs_retry(); }
  void continue_blocked_command();
  // Ends the blocked command as if it had timed out, or with `error` if that is not empty.
  void unblock(std::string_view error = {});
  // Ends the blocked command, if any, without a reply.
  void stop_blocking() { blocked_command_.reset(); }

  bool is_suspended() const { return is_suspended_; }
  // Lets the running handler return without a reply. Throws CommandError inside a transaction.
  void suspend_request();
  // `write_reply` writes the reply, throws CommandError, or suspends the request again.
  void resume_request(absl::FunctionRef<void()> write_reply);

  // --- Transactions ---

  // `flags` are those of the command, or the union of a block's.
  shard::Request make_shard_request(std::uint32_t flags, std::optional<Slot> slot) const {
    return {.access = access_policy_.select_access(flags, slot.has_value()), .slot = slot};
  }
  // Returns whether execute_atomically() may follow. Otherwise it has written the refusal or has
  // deferred the request.
  [[gnu::always_inline]] bool admit(const shard::Request& request) {
    const shard::Admission admission = port_.get_router().may_serve_slot(request.slot)
                                           ? get_shard().admit(output_.get_gate(), request)
                                           : shard::Admission::kSlotMoved;
    if (admission == shard::Admission::kExecute) [[likely]] {
      return true;
    }
    defer_or_refuse(admission, request.slot);
    return false;
  }
  // Executes `request` as one record and writes its reply, or defers it.
  void execute_atomically(const shard::Request& shard_request, const AtomicRequest& request);
  bool is_in_nested_command() const { return is_in_nested_command_; }

  // The RequestOffloader or a ForkedClientRequest calls one of these, the second after undoing the
  // request.
  void finish_offloaded_request(const shard::Request& shard_request, const AtomicRequest& request,
                                std::string& reply, Duration duration,
                                const std::optional<shard::Dependency>& fork_dependency = {});
  void repeat_offloaded_request();
  // Marks the start of the messages that discard_command_messages() drops.
  void begin_command_messages() {
    first_command_message_index_ = port_.get_outbox().get_message_count();
  }

  // The queue is null outside MULTI.
  const CommandQueue* find_command_queue() const { return command_queue_.get(); }
  std::shared_ptr<CommandQueue> take_command_queue() { return std::move(command_queue_); }
  void set_command_queue(std::shared_ptr<CommandQueue> queue) { command_queue_ = std::move(queue); }
  WatchSet& get_watches() { return watches_; }
  const WatchSet& get_watches() const { return watches_; }

  // --- State ---

  PortExecutor& get_port_executor() const { return port_; }
  std::uint64_t get_id() const { return id_; }
  ClientInfo& get_info() { return info_; }
  const ClientInfo& get_info() const { return info_; }
  ClientOutput& get_output() { return output_; }
  const ClientOutput& get_output() const { return output_; }
  resp::ReplyWriter& get_reply() { return output_.get_writer(); }
  const resp::ReplyWriter& get_reply() const { return output_.get_writer(); }
  MonotonicTime get_last_request_time() const { return last_request_time_; }
  const commands::CommandSpec* get_last_command() const { return last_command_; }
  std::string describe_for_log() const;
  bool has_used_key() const { return has_used_key_; }
  bool is_read_only() const { return access_policy_.is_read_only(); }
  void set_read_only(bool is_read_only) { access_policy_.set_read_only(is_read_only); }

  // The user is null until the client has authenticated.
  const User* get_user() const { return authorization_.get_user(); }
  const std::string& get_user_name() const { return authorization_.get_user_name(); }
  // Returns false, and changes nothing, unless the user is enabled and accepts `password`.
  bool authenticate(std::string_view name, std::string_view password);
  // Follows a change of the users. Returns false if the connection must close, because its user
  // was deleted or may no longer have its subscriptions.
  bool apply_users();
  // Ends the wait that PortExecutor::confirm_users() started.
  void handle_confirmation(bool is_confirmed);

  // RequestEnvironment
  const commands::CommandTable& get_command_table() const final {
    return port_.get_context().commands;
  }
  commands::ScriptEngine& get_script_engine() final { return port_.get_script_engine(); }
  MonotonicTime read_clock() const final { return port_.read_clock(); }
  void log_command(std::string_view name) final;
  void publish_keyspace_event(commands::EventClass event_class, std::string_view event,
                              std::string_view key) final;
  bool request_blocking(commands::BlockingRequest request) final;
  bool is_blocking_retry() const final { return blocked_command_ != nullptr; }
  std::optional<std::string> check_script_command(const commands::CommandSpec& spec,
                                                  commands::Arguments arguments) final;
  std::optional<std::string> check_permissions(const commands::CommandSpec& spec,
                                               commands::Arguments arguments) final;
  bool is_memory_limit_reached() const final;
  SpaceLevel get_log_space_level() const final;
  std::size_t get_available_memory_bytes() const final {
    return port_.get_available_memory_bytes();
  }
  void discard_command_messages() final;
  void execute_nested_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                              store::Transaction* transaction) final;
  bool check_watches(store::Transaction& transaction) final;
  void record_token_replay() final { ++port_.get_statistics().replayed_token_count; }

 protected:
  // Returns to the state of a new connection.
  void reset_execution_state();

 private:
  friend class BlockedCommand;

  virtual void handle_user_change() {}

  void handle_work_limit(std::size_t unit_count) final;

  // shard::ReplyGate::Owner
  void handle_gate_wakeup() final { wake(); }
  void write_refusal(std::string& output, std::optional<Slot> slot) final;

  shard::Shard& get_shard() const { return *port_.find_shard(); }
  void defer_or_refuse(shard::Admission admission, std::optional<Slot> slot);
  // These four return false if the request was refused, queued or deferred instead of executed.
  bool dispatch_request(const commands::CommandSpec& spec, commands::Arguments arguments,
                        const store::KeyLocation* first_key);
  bool reject_request(const commands::CommandSpec* spec, std::string_view error);
  bool queue_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                     std::optional<Slot> slot);
  bool execute_data_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                            shard::Request& request);
  // Returns whether the users are recent enough. Otherwise it has refused or deferred the request.
  bool require_current_users(const commands::CommandSpec& spec, commands::Arguments arguments);
  std::string describe_unconfirmed_users(std::optional<Slot> slot) const;
  std::optional<std::string> check_client_state(const commands::CommandSpec& spec,
                                                commands::Arguments arguments);
  void run_handler(const commands::CommandSpec& spec, commands::Arguments arguments,
                   store::Transaction& transaction);
  [[gnu::cold]] void offload_request(const shard::Request& shard_request,
                                     const AtomicRequest& request);
  void discard_attempt();
  // Returns false if the shard has undone the request, which was then deferred or refused.
  bool finish_transaction(const shard::Dependency& dependency);
  void finish_request(std::size_t reply_begin);
  void discard_muted_reply(std::size_t reply_begin);

  void start_blocking(const AtomicRequest& request, std::optional<Slot> slot);
  void execute_blocked_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                               std::optional<Slot> slot);
  bool take_deferral() { return std::exchange(is_request_deferred_, false); }
  void finish_blocked_command(std::size_t reply_begin);

  PortExecutor& port_;
  const std::uint64_t id_;
  ClientAuthorization authorization_;
  const commands::CommandSpec* last_command_ = nullptr;
  MonotonicTime last_request_time_;
  AccessPolicy access_policy_{port_, last_request_time_};
  bool has_used_key_ = false;
  bool is_suspended_ = false;
  bool is_request_deferred_ = false;
  bool is_request_slow_ = false;  // The deferred request needs no further inline attempt.
  bool is_in_nested_command_ = false;
  std::size_t first_command_message_index_ = 0;
  std::shared_ptr<CommandQueue> command_queue_;
  std::unique_ptr<BlockedCommand> blocked_command_;
  // The running handler sets this if it wants to block.
  std::unique_ptr<commands::BlockingRequest> blocking_request_;
  ClientOutput output_;
  WatchSet watches_;
  // This is set from the end of an offloaded request until it is submitted again.
  std::optional<Duration> offloaded_duration_;
  ClientInfo info_;
};

inline constexpr std::string_view kCrossSlotError =
    "CROSSSLOT Keys in request don't hash to the same slot";

// Stores the slot of the request's keys in `slot`, unless it has none. Returns false if they are in
// several slots, or in another one than `slot` already holds.
bool merge_key_slots(const commands::CommandSpec& spec, commands::Arguments arguments,
                     std::optional<Slot>& slot);

}  // namespace keelkv::server
