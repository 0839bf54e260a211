// This file defines what the scheduler, the executor and the command handlers know of a client.
// docs/contributors/architecture.md follows a request through the classes.
#pragma once

#include <absl/functional/function_ref.h>

#include <boost/intrusive/list_hook.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "server/acl/client_authorization.h"
#include "server/audit_record.h"
#include "server/buffer_account.h"
#include "server/executor/access_policy.h"
#include "server/executor/client_output.h"
#include "server/executor/command_queue.h"
#include "server/executor/port_executor.h"
#include "server/executor/request_state.h"
#include "server/executor/session_row.h"
#include "server/executor/shard_executor.h"
#include "server/request_buffer.h"
#include "server/request_tracer.h"

namespace keelkv::server {

class ClientConnection;
class ClientPort;

// Represents one client on one port: who it is, its input and output, and the state of its current
// request. It is either a ClientConnection, which has the client's socket, or a ForwardedClient,
// which gets the requests of a connection on a gateway. It performs no I/O. Not thread-safe.
class Session : protected shard::ReplyGate::Owner {
 public:
  using ListHook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  using ReplyFunction = std::move_only_function<void(Session&, resp::ReplyWriter&)>;
  // It is callable once, from any thread. Runs its argument on the session's worker if the session
  // still exists, to write the reply of a suspended command or to suspend it again.
  using Resumer = std::function<void(ReplyFunction write_reply)>;

  // Above either of these, the session executes nothing until replies have left.
  static constexpr std::size_t kMaxUnsentBytes = 16 * kMiB;
  static constexpr std::size_t kMaxHeldReplyCount = 8192;
  // A socket is not read while this much input waits for execution.
  static constexpr std::size_t kMaxWaitingInputBytes = 256 * kKiB;

  Session(PortExecutor& port, std::uint64_t id);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() override;

  // --- The client ---

  std::uint64_t get_id() const { return id_; }
  PortExecutor& get_port_executor() const { return port_; }
  // client_port.h defines this for the server's command handlers, which no other port has.
  ClientPort& get_port() const;
  const SlotLocator& get_locator() const { return port_.get_locator(); }
  const commands::CommandTable& get_command_table() const { return port_.get_context().commands; }
  // Returns null for a forwarded client.
  virtual ClientConnection* find_connection() { return nullptr; }
  // Returns whether this is a primary's session for the requests of endpoints.
  virtual bool is_endpoint_session() const { return false; }
  ClientInfo& get_info() { return info_; }
  const ClientInfo& get_info() const { return info_; }
  std::string describe_for_log() const;
  // Returns whether the client is closing, so that an element popped for it would be lost.
  virtual bool is_closing() const = 0;

  // Returns the view of the cluster through which the client came. It is 0 on a direct port, and
  // has the same meaning on every node.
  std::uint32_t get_view() const { return view_; }
  void set_view(std::uint32_t view) { view_ = view; }
  control::CopyAddress get_copy_address() const { return get_locator().get_self(view_); }
  AccessPolicy& get_access_policy() { return access_policy_; }
  bool is_read_only() const { return access_policy_.is_read_only(); }
  void set_read_only(bool is_read_only) { access_policy_.set_read_only(is_read_only); }

  // The user is null until the client has authenticated.
  const User* get_user() const { return authorization_.get_user(); }
  const std::string& get_user_name() const { return authorization_.get_user_name(); }
  // Returns false, and changes nothing, unless the user is enabled and accepts `password`.
  bool authenticate(std::string_view name, std::string_view password);
  // Returns the error if the user may not run the command.
  std::optional<std::string> check_permissions(const commands::CommandSpec& spec,
                                               commands::Arguments arguments);

  // Returns the record of the current request, which is logged when the request ends.
  [[gnu::cold]] AuditRecord& get_audit_record();
  AuditRecord* find_audit_record() { return audit_record_.get(); }

  // The queue is null outside MULTI.
  const CommandQueue* find_command_queue() const { return command_queue_.get(); }
  CommandQueue& get_command_queue() { return *command_queue_; }
  std::shared_ptr<CommandQueue> take_command_queue() { return std::move(command_queue_); }
  void set_command_queue(std::shared_ptr<CommandQueue> queue) { command_queue_ = std::move(queue); }
  // Returns the queue if `spec` executes it, and otherwise null.
  const CommandQueue* find_executed_queue(const commands::CommandSpec& spec) const {
    return spec.has_flag(kExecutesQueue) ? command_queue_.get() : nullptr;
  }
  // Ends MULTI and WATCH.
  void discard_block();

  // This is the channel to the copy on the session's own port.
  ShardExecutor& get_executor() { return executor_; }
  const ShardExecutor& get_executor() const { return executor_; }
  WatchSet& get_watches() { return executor_.get_environment().get_watches(); }
  bool is_in_nested_command() { return executor_.get_environment().is_in_nested_command(); }

  RequestBuffer& get_input() { return input_; }
  const RequestBuffer& get_input() const { return input_; }
  ClientOutput& get_output() { return output_; }
  const ClientOutput& get_output() const { return output_; }
  resp::ReplyWriter& get_reply() { return output_.get_writer(); }
  const resp::ReplyWriter& get_reply() const { return output_.get_writer(); }

  // --- The current request ---

  RequestState get_request_state() const { return state_.get_state(); }
  void enter_state(RequestState state) { state_.enter_state(state); }
  bool is_executing() const { return state_.is_in(RequestState::kExecuting); }
  bool is_waiting() const { return state_.is_in(RequestState::kWaiting); }
  bool is_blocked() const { return state_.is_in(RequestState::kBlocked); }
  bool has_pending_request() const { return !state_.is_in(RequestState::kIdle) && !is_waiting(); }
  // Returns whether another thread or component has the request, and will call back.
  bool expects_callback() const {
    return has_pending_request() && !is_blocked() && !is_executing();
  }
  // Returns whether a blocking pop has waited for its admission until its client left. Like a
  // blocked one, it must not execute.
  bool has_abandoned_pop() const {
    return is_waiting() && last_command_ != nullptr && is_blocking_pop(*last_command_) &&
           is_closing();
  }
  const commands::CommandSpec* get_last_command() const { return last_command_; }
  MonotonicTime get_last_request_time() const { return last_request_time_; }
  WaitLimit& get_wait_limit() { return wait_limit_; }

  // These require the state kExecuting, and end the attempt.
  Dispatch postpone_request() {
    enter_state(RequestState::kWaiting);
    return Dispatch::kWaiting;
  }
  // Makes `failure` the outcome of the request, and writes its reply.
  [[gnu::cold]] Dispatch write_failure(Failure failure);
  // Works like write_failure() for a request that was not admitted. It fails an open block too.
  [[gnu::cold]] Dispatch refuse_request(Failure failure);

  // Returns the failure of a request that belongs to another port in the client's view.
  Failure make_redirection(std::optional<Slot> slot);
  // Returns the failure of a request that this copy has not admitted or has undone.
  Failure make_refusal(std::optional<Slot> slot);
  virtual Failure make_unconfirmed_users_failure(std::optional<Slot> slot) const;

  // Both end the running handler without a reply, and throw CommandError inside a transaction.
  // Later requests wait until the result of the first, or finish_delegated_request(), is called.
  Resumer suspend();
  void delegate_request();
  // `write_reply` writes the reply, throws CommandError, or delegates the request again.
  void finish_delegated_request(absl::FunctionRef<void()> write_reply);

  // Ends the wait that PortExecutor::confirm_users() started.
  void handle_confirmation(bool is_confirmed);

  // --- For the executor ---

  // Returns true if a request that this copy does not execute at once will reach another copy
  // instead. It then waits.
  virtual bool try_reroute_request(shard::Admission admission) = 0;
  // Returns the slot of the current request, unless it is ordered behind unanswered requests of
  // other slots, or no announcement may cover it; see docs/contributors/local-reads.md.
  virtual std::optional<Slot> find_independent_slot() const { return std::nullopt; }
  // Unless this holds, a request that is too slow for the worker waits instead of starting.
  virtual bool may_run_slow_request() const { return true; }
  // If this holds, a request whose reply exceeds kMaxSmallReplyBytes is undone, and waits.
  virtual bool must_postpone_large_reply() const { return false; }
  static constexpr std::size_t kMaxSmallReplyBytes = 2 * kKiB;
  // Returns how much of `reply` the receipt of the current write needs in order to answer a resend.
  virtual std::size_t count_receipt_bytes(std::string_view /*reply*/) const { return 0; }
  // Returns whether that receipt can have a reply of `size` now.
  virtual ReplySpace check_reply_space(const ReplySize& /*size*/) { return ReplySpace::kAvailable; }
  // Returns whether the other nodes that hold that reply until its delivery have memory for it.
  virtual ReplySpace check_remote_space(std::size_t /*reply_bytes*/) {
    return ReplySpace::kAvailable;
  }
  // Returns the size of the replies that a disconnection would discard.
  virtual std::size_t count_undelivered_bytes() const { return output_.get_held_bytes(); }
  virtual bool has_forwarded_request() const { return false; }
  bool holds_removed_data() const { return executor_.get_reply_guard().holds_removed_data(); }
  // Returns whether the client has sent the current request before it could know that an earlier
  // write had failed. The request must then publish nothing.
  virtual bool follows_failed_write() const = 0;
  // Returns the failure of a script or block that publishes while follows_failed_write() holds.
  virtual Failure make_publisher_failure() const = 0;
  // The port's outbox has the messages of a transaction, and publishes those that stay there.
  virtual void claim_messages(const shard::Dependency& /*dependency*/) {}
  virtual void report_script_reads(const ScriptReads& reads) = 0;
  // A retry of the blocked command has found nothing.
  virtual void handle_repeated_blocking() {}
  // Returns null if a write may enter the log even after this session has ended. Otherwise it may
  // only while the result has another owner.
  virtual std::shared_ptr<const void> find_write_permit() const { return nullptr; }
  // The request has its reply from `reply_begin` on, unless it has blocked or was delegated.
  virtual void finish_request(std::size_t reply_begin) = 0;
  // Drops that reply after CLIENT REPLY OFF or SKIP.
  void discard_muted_reply(std::size_t reply_begin);

  // --- For RequestScheduler and LoadShedder ---

  // Schedules handle_wakeup().
  void wake() {
    if (!wakeup_hook.is_linked()) schedule_wakeup();
  }
  // Sends the replies that have become releasable, and continues with waiting requests.
  virtual void handle_wakeup() = 0;

  // Returns whether the last turn has left a complete request.
  bool has_waiting_requests() const { return has_waiting_requests_; }
  bool has_used_key() const { return has_used_key_; }
  // Returns whether no request of the session uses the data of this port's copy.
  virtual bool only_forwards() const { return false; }
  // Returns whether the next request needs only a turn, backlog space or room on a link.
  virtual bool waits_for_other_clients() const;
  virtual bool can_execute() const = 0;
  // Starts loading the memory that the next `request_count` requests will use.
  virtual void prefetch_buffers(std::size_t request_count) const {
    output_.get_gate().prefetch_buffers(request_count);
  }

  // Returns false if the request must be submitted again after wake(). If it has finished on
  // another thread by then, that call only consumes it. May advance `now` to the end of the
  // execution. Precondition: can_execute().
  virtual bool execute_request(ClientRequest& request, MonotonicTime& now) = 0;
  // Lets another thread parse the input's large request.
  void start_large_request();
  // Replaces execute_request() for an empty request, which may stand for a large one.
  bool execute_large_request(MonotonicTime& now);
  // Replaces execute_request() under overload. Returns false, and does nothing, for a request on
  // which the meaning of later ones depends, and for one that has been executed.
  [[gnu::cold]] bool try_shed_request(const commands::CommandSpec* spec,
                                      commands::Arguments arguments);
  // Call this before the first request that was received after a wait began. The requests before it
  // share that wait's clock samples and its timeout.
  void forget_earlier_waits() {
    output_.get_gate().get_time_wait().forget_arrival_time();
    wait_limit_.reset();
  }
  // Ends the session because of the input's parse error.
  virtual void reject_input() = 0;
  // Ends a turn. `is_input_exhausted`: the input holds no further complete request.
  virtual void finish_turn(bool is_input_exhausted) = 0;

  // --- The limits of the buffers ---

  std::size_t get_reserved_bytes() const { return buffers_.get_reserved_bytes(); }
  // See BufferAccount for these two.
  bool is_slow(MonotonicTime now) const {
    return buffers_.is_slow(last_request_time_, now) && !is_aborted() && waits_for_client();
  }
  bool check_stall(MonotonicTime now, Duration timeout) {
    return buffers_.check_stall(measure_progress(), last_request_time_, now, timeout);
  }
  // Disconnects the client, logs `cause`, and counts the disconnection.
  void abort_at_limit(std::string_view cause);
  // Call this for an idle session.
  virtual void free_empty_buffers();

  ListHook ready_hook;
  std::int64_t ready_slice_index = 0;  // `ready_hook` was linked during this slice.
  ListHook wakeup_hook;
  std::unique_ptr<RequestTrace> trace;

 protected:
  static bool is_blocking_pop(const commands::CommandSpec& spec) {
    return spec.has_flag(commands::kBlocking) && spec.has_flag(commands::kWrite);
  }

  ClientAuthorization& get_authorization() { return authorization_; }
  BufferAccount& get_buffers() { return buffers_; }
  const LargeRequest* find_large_request() const { return large_request_.get(); }
  void set_last_request(const commands::CommandSpec* spec, MonotonicTime time) {
    last_command_ = spec;
    last_request_time_ = time;
  }
  void mark_key_use() { has_used_key_ = true; }
  // The client has left before a request ended its wait, so the pops behind that are abandoned.
  void abandon_pops() { has_closed_during_wait_ = true; }

  // Adds `bytes` to the input, and notes when they have arrived.
  void append_input(std::string_view bytes);
  void schedule_turn();
  // These are the first and the last step of finish_turn().
  void end_parsing(bool is_input_exhausted) {
    input_.rewind();
    has_waiting_requests_ = !is_input_exhausted;
  }
  void schedule_further_turn();

  // These are the steps of execute_request(). The first returns true if it has consumed a request
  // that has finished on another thread.
  bool resume_request(const ClientRequest& request) {
    return (is_waiting() || executor_.has_finished_slow_request()) && resume_after_wait(request);
  }
  // Returns the position of the reply.
  std::size_t begin_attempt(const commands::CommandSpec* spec, MonotonicTime now);
  // These checks return nothing if the request may go on.
  std::optional<Dispatch> check_abandoned_pop(const commands::CommandSpec& spec);
  std::optional<Dispatch> check_users(const ClientRequest& request);
  std::optional<Dispatch> check_pause(const commands::CommandSpec& spec);
  // Refuses the EXEC of a block that is known to publish while follows_failed_write() holds.
  std::optional<Dispatch> check_publishing_block(const commands::CommandSpec& spec);
  ShardScope find_scope(const ClientRequest& request) const {
    return find_shard_scope(get_command_table(), *request.spec, request.arguments,
                            command_queue_.get());
  }
  // Returns the MoveCheck from the first call for the current request.
  const MoveCheck& record_move_check() {
    return executor_.get_environment().get_move_checker().record_check(make_move_check());
  }
  // See MoveChecker.
  bool has_missed_move(const ShardScope& scope);
  // Counts the request and calls `finish()`. Returns the result of execute_request().
  bool end_attempt(const ClientRequest& request, Dispatch dispatch, std::size_t reply_begin,
                   MonotonicTime now, const auto& finish);
  // These are the first steps of finish_request(). The first logs the request's audit record.
  void finish_audit(std::size_t reply_begin) {
    if (audit_record_) [[unlikely]] {
      write_audit_record(reply_begin);
    }
  }
  void end_execution();
  // The current request will be attempted again, perhaps on another session.
  void discard_audit_record();
  // Returns the failure that replaces `reply` in the gate, and counts it.
  Failure describe_failed_reply(const shard::FailedReply& reply);

  bool is_output_full(std::size_t socket_bytes) const {
    return output_.get_held_bytes() + socket_bytes >= kMaxUnsentBytes ||
           output_.get_gate().get_held_reply_count() >= kMaxHeldReplyCount;
  }
  // Returns the size of the watches and of the open block.
  std::size_t get_block_bytes() {
    return get_watches().get_memory_bytes() + (command_queue_ ? command_queue_->memory_bytes : 0);
  }
  // Ends the session unless `excess` is kNone.
  void enforce_buffer_limit(BufferAccount::Excess excess);
  void abort_at_memory_limit();
  // The memory budget has no room for the input, whose size is `byte_count`.
  virtual void refuse_input(std::size_t byte_count);

 private:
  virtual void handle_user_change() {}
  // Call this before `spec` is shed. Returns false if it must not be.
  virtual bool prepare_shedding(const commands::CommandSpec& /*spec*/,
                                commands::Arguments /*arguments*/) {
    return true;
  }
  // Describes the shard at the arrival of the current request.
  virtual MoveCheck make_move_check() const = 0;
  // Returns false if another session reports the same request on this port.
  virtual bool is_monitored() const { return true; }
  virtual bool is_aborted() const = 0;
  // Returns whether the buffers can shrink only if the client reads or sends.
  virtual bool waits_for_client() const = 0;
  virtual BufferAccount::Progress measure_progress() const = 0;
  virtual void disconnect_at_limit() = 0;
  // Returns whether that has to wait until replies with removed data have left.
  virtual bool defers_disconnection() const { return holds_removed_data(); }
  // Returns whether a channel keeps a copy of each request that it forwards.
  virtual bool copies_requests() const { return false; }
  // Returns whether the input is a RELEASE, whose memory its lock has reserved. No limit applies.
  virtual bool has_reserved_input() const { return false; }

  // shard::ReplyGate::Owner
  void handle_gate_wakeup() final { wake(); }

  void schedule_wakeup();
  bool resume_after_wait(const ClientRequest& request);
  std::optional<Dispatch> confirm_users(const ClientRequest& request);
  std::optional<Dispatch> wait_for_pause(const commands::CommandSpec& spec);
  [[gnu::cold]] void report_to_monitors(const ClientRequest& request);
  [[gnu::cold]] void write_audit_record(std::size_t reply_begin);

  PortExecutor& port_;
  const std::uint64_t id_;
  std::uint32_t view_ = 0;
  RequestStateMachine state_;
  bool has_used_key_ = false;
  bool has_waiting_requests_ = false;
  bool has_closed_during_wait_ = false;
  bool is_parsing_large_request_ = false;
  const commands::CommandSpec* last_command_ = nullptr;
  MonotonicTime last_request_time_;
  WaitLimit wait_limit_;
  ClientAuthorization authorization_;
  AccessPolicy access_policy_{port_, last_request_time_};
  std::shared_ptr<CommandQueue> command_queue_;
  std::unique_ptr<AuditRecord> audit_record_;
  RequestBuffer input_;
  ClientOutput output_;
  ShardExecutor executor_{*this};
  BufferAccount buffers_;
  std::shared_ptr<const LargeRequest> large_request_;
  ClientInfo info_;
};

inline std::size_t Session::begin_attempt(const commands::CommandSpec* spec, MonotonicTime now) {
  if (shard::TimeWait& time_wait = output_.get_gate().get_time_wait();
      time_wait.has_arrival_time() && !is_waiting() && port_.get_role() == shard::Role::kPrimary)
      [[unlikely]] {
    time_wait.forget_effective_time();
  }
  enter_state(RequestState::kExecuting);
  last_request_time_ = now;
  last_command_ = spec;
  return get_reply().get_position();
}

inline std::optional<Dispatch> Session::check_abandoned_pop(const commands::CommandSpec& spec) {
  if (has_closed_during_wait_ && is_blocking_pop(spec) && !command_queue_) [[unlikely]] {
    return postpone_request();  // See has_abandoned_pop().
  }
  return std::nullopt;
}

inline std::optional<Dispatch> Session::check_users(const ClientRequest& request) {
  if (!authorization_.may_proceed(request.spec->flags, last_request_time_) ||
      request.spec->has_flag(kExecutesQueue)) [[unlikely]] {
    return confirm_users(request);
  }
  return std::nullopt;
}

inline std::optional<Dispatch> Session::check_pause(const commands::CommandSpec& spec) {
  if (port_.get_pause().is_active()) [[unlikely]] {
    return wait_for_pause(spec);
  }
  return std::nullopt;
}

[[gnu::always_inline]] inline bool Session::end_attempt(const ClientRequest& request,
                                                        Dispatch dispatch, std::size_t reply_begin,
                                                        MonotonicTime now, const auto& finish) {
  if (!is_executing() && !state_.is_in(RequestState::kDelegated)) [[unlikely]] {
    return false;
  }
  CallRecorder& recorder = port_.get_recorder();
  const std::string_view reply = get_reply().get_bytes_since(reply_begin);
  if (dispatch == Dispatch::kExecuted) [[likely]] {
    const Duration duration = now - last_request_time_;
    recorder.get_statistics().record_call(request.spec->index, reply, duration);
    recorder.record_cost(*request.spec, request.arguments,
                         {duration, request.bytes.size(), reply.size()}, info_);
  } else if (dispatch == Dispatch::kRefused) [[unlikely]] {
    recorder.record_rejection(request.spec, reply.substr(1));
  }
  finish();
  if (recorder.has_monitors() && dispatch != Dispatch::kRefused) [[unlikely]] {
    report_to_monitors(request);
  }
  port_.serve_blocked_clients(&output_.get_gate().get_time_wait());
  return true;
}

inline void Session::end_execution() {
  executor_.finish_request();
  wait_limit_.finish_request();
  output_.get_gate().end_lock_wait();
  if (is_executing()) [[likely]] {
    enter_state(executor_.find_blocked_command() == nullptr ? RequestState::kIdle
                                                            : RequestState::kBlocked);
  }
}

}  // namespace keelkv::server
