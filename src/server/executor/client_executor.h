// Checks, routes and executes the requests of one client, and makes every transition of their state
// machine (request_state.h). It performs no I/O: a subclass feeds it parsed requests and sends the
// replies that the gate releases. Not thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>

#include "server/executor/blocked_command.h"
#include "server/executor/client_environment.h"
#include "server/executor/request_state.h"
#include "server/executor/session_row.h"
#include "server/executor/slow_request.h"
#include "server/forwarding/forwarded_client.h"
#include "server/forwarding/gateway_client.h"

namespace keelkv::server {

class ClientTracker;

class ClientExecutor : public ClientEnvironment {
 public:
  // The constructor of a subclass calls reset_execution_state().
  ClientExecutor(PortExecutor& port, std::uint64_t id);
  ~ClientExecutor() override;

  // Returns whether the connection is closing, so that an element popped for it would be lost.
  virtual bool is_leaving() const = 0;

  // --- For the owner of the input ---

  // Returns false if the request must be submitted again after wake(). If it has finished on
  // another thread by then, that call only consumes it. `spec` is null for a request that the
  // command table rejects. `first_key` is null or locates argument 1. Advances `now` to the end of
  // the execution. `request_bytes` is empty or the request's encoding. Precondition:
  // !has_pending_request().
  bool execute_request(const commands::CommandSpec* spec, commands::Arguments arguments,
                       const store::KeyLocation* first_key, MonotonicTime& now,
                       std::string_view request_bytes = {});

  // Call this before the first request that was received after a wait began. The requests before it
  // share that wait's clock samples and its timeout.
  void forget_earlier_waits() {
    get_output().get_gate().get_time_wait().forget_arrival_time();
    wait_limit_.reset();
  }

  RequestState get_request_state() const { return state_.get_state(); }
  bool is_waiting() const { return state_.is_in(RequestState::kWaiting); }
  // Returns whether the last reply is from another thread, which has reserved its memory.
  bool has_finished_slow_request() const { return slow_request_cost_.has_value(); }
  bool is_blocked() const { return state_.is_in(RequestState::kBlocked); }
  bool has_pending_request() const { return !state_.is_in(RequestState::kIdle) && !is_waiting(); }
  // Returns whether another thread or component has the request, and will call back.
  bool expects_callback() const {
    return has_pending_request() && !is_blocked() && !state_.is_in(RequestState::kExecuting);
  }

  // The tracker is null unless the client has enabled CLIENT TRACKING.
  ClientTracker* find_tracker() const { return tracker_.get(); }
  void set_tracker(std::unique_ptr<ClientTracker> tracker);

  // --- Forwarding ---

  // Makes the port's gateway send this client's data commands to the primary.
  void use_gateway();
  GatewayClient* find_gateway_client() const { return gateway_client_.get(); }
  bool has_forwarded_request() const {
    return gateway_client_ && gateway_client_->has_unanswered_request();
  }
  bool is_blocked_on_primary() const { return gateway_client_ && gateway_client_->is_blocked(); }

  // Makes this the executor of a gateway's client. `client` owns it.
  void set_forwarded_client(ForwardedClient& client) { forwarded_client_ = &client; }
  ForwardedClient* find_forwarded_client() const { return forwarded_client_; }
  std::size_t get_forwarding_bytes() const {
    if (gateway_client_) return gateway_client_->get_buffered_bytes();
    return forwarded_client_ == nullptr ? 0 : forwarded_client_->get_buffered_bytes();
  }
  // Delays the next request until this node's users are current. Precondition: the state is kIdle.
  void wait_for_current_users();
  // Takes RESP bytes as if they had been read from a socket.
  virtual void append_input(std::string_view bytes) = 0;
  // Disconnects the client, and discards its pending replies.
  virtual void abort() = 0;

  // --- For handlers, in the state kExecuting ---

  // `flags` are those of the command, or the union of a block's.
  shard::Request make_shard_request(std::uint32_t flags, std::optional<Slot> slot) const {
    return {.access = get_access_policy().select_access(flags, slot.has_value()), .slot = slot};
  }
  // Returns whether execute_atomically() may follow. Otherwise it has written the refusal, or the
  // request is waiting.
  [[gnu::always_inline]] bool admit(const shard::Request& request) {
    const shard::Admission admission = get_port_executor().get_router().may_serve_slot(request.slot)
                                           ? get_shard().admit(get_output().get_gate(), request)
                                           : shard::Admission::kSlotMoved;
    if (admission == shard::Admission::kExecute) [[likely]] {
      return true;
    }
    wait_or_refuse(admission, request.slot);
    return false;
  }
  // Executes `request` as one record and writes its reply, unless the state changes.
  void execute_atomically(const shard::Request& shard_request, const AtomicRequest& request);
  // Lets the handler return without a reply. Throws CommandError inside a transaction.
  void delegate_request();

  // RequestEnvironment
  bool request_blocking(commands::BlockingRequest request) final;
  bool is_blocking_retry() const final { return blocked_command_ != nullptr; }

  // --- In the state kAuthorizing ---

  // Ends the wait that PortExecutor::confirm_users() started.
  void handle_confirmation(bool is_confirmed);

  // --- In the state kDelegated ---

  // `write_reply` writes the reply, throws CommandError, or delegates the request again.
  void finish_delegated_request(absl::FunctionRef<void()> write_reply);

  // --- In the state kRunning ---

  void finish_slow_request(const SlowResult& result);
  // Precondition: the request has been undone.
  void repeat_slow_request();

  // --- In the state kBlocked ---

  bool has_due_retry() const { return is_blocked() && blocked_command_->needs_retry(); }
  // Executes the command again if has_due_retry().
  void continue_blocked_command();
  BlockedCommand::RetryResult retry_blocked_command();
  // Ends the command as if it had timed out, or with `error` if that is not empty.
  void unblock(std::string_view error = {});
  // Ends the blocked command, if any, without a reply.
  void stop_blocking();

  const commands::CommandSpec* get_last_command() const { return last_command_; }
  bool has_used_key() const { return has_used_key_; }

 private:
  // These four return false if the request was not executed.
  bool dispatch_request(const commands::CommandSpec& spec, commands::Arguments arguments,
                        const store::KeyLocation* first_key, std::string_view request_bytes);
  bool reject_request(const commands::CommandSpec* spec, std::string_view error);
  bool queue_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                     std::optional<Slot> slot);
  bool execute_data_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                            shard::Request& request);
  // Returns whether the users are recent enough. Otherwise it has refused the request, or has
  // started their confirmation.
  bool require_current_users(const commands::CommandSpec& spec, commands::Arguments arguments);
  std::string describe_unconfirmed_users(std::optional<Slot> slot) const;
  std::optional<std::string> check_client_state(const commands::CommandSpec& spec,
                                                commands::Arguments arguments);

  void wait_or_refuse(shard::Admission admission, std::optional<Slot> slot);
  // Returns whether the request, which has had no effect, may go on. Otherwise it has refused it.
  bool check_wait_limit();
  [[gnu::cold]] void run_slow_request(const shard::Request& shard_request,
                                      const AtomicRequest& request);
  void return_from_slow_request();
  void start_blocking(const AtomicRequest& request, std::optional<Slot> slot);
  // Ends a retry of the blocked command whose reply, if any, starts at `reply_begin`.
  BlockedCommand::RetryResult conclude_retry(std::size_t reply_begin);

  [[gnu::cold]] void report_to_monitors(const commands::CommandSpec& spec,
                                        commands::Arguments arguments);
  void discard_attempt();
  // Returns false if the shard has undone the request, which then waits or was refused.
  bool finish_transaction(const shard::Dependency& dependency);
  void finish_request(std::size_t reply_begin);
  void discard_muted_reply(std::size_t reply_begin);

  RequestStateMachine state_;
  bool has_used_key_ = false;
  bool is_request_slow_ = false;  // The waiting request needs no further attempt on the worker.
  const commands::CommandSpec* last_command_ = nullptr;
  // At most one of these two is set.
  std::unique_ptr<GatewayClient> gateway_client_;
  ForwardedClient* forwarded_client_ = nullptr;
  std::unique_ptr<ClientTracker> tracker_;
  WaitLimit wait_limit_;
  std::unique_ptr<BlockedCommand> blocked_command_;
  // The running handler sets this if it wants to block.
  std::unique_ptr<commands::BlockingRequest> blocking_request_;
  // This is set from the end of a slow request until it is submitted again.
  std::optional<CallCost> slow_request_cost_;
};

inline constexpr std::string_view kCrossSlotError =
    "CROSSSLOT Keys in request don't hash to the same slot";

// Stores the slot of the request's keys in `slot`, unless it has none. Returns false if they are in
// several slots, or in another one than `slot` already holds.
bool merge_key_slots(const commands::CommandSpec& spec, commands::Arguments arguments,
                     std::optional<Slot>& slot);

}  // namespace keelkv::server
