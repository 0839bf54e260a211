#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>

#include "server/executor/blocked_command.h"
#include "server/executor/client_environment.h"
#include "server/executor/client_tracker.h"
#include "server/executor/request_state.h"
#include "server/executor/session_row.h"
#include "server/forwarding/forwarded_client.h"
#include "server/forwarding/gateway_client.h"

namespace keelkv::server {

// Returns whether stock clients resend a request after `reply`. They resend a block without its
// WATCH, so a watched block gets the null reply of a conflict instead.
inline bool is_retried_refusal(std::string_view reply) {
  return reply.starts_with("-MOVED ") || reply.starts_with("-CLUSTERDOWN ");
}

// Holds the state of a client's current request (request_state.h). It makes the request wait,
// refuses it or finishes it, and tells the client's gateway and tracker.
class RequestLifecycle : public ClientEnvironment {
 public:
  using ClientEnvironment::ClientEnvironment;

  // Returns whether the connection is closing, so that an element popped for it would be lost.
  virtual bool is_leaving() const = 0;

  // Call this before the first request that was received after a wait began. The requests before it
  // share that wait's clock samples and its timeout.
  void forget_earlier_waits() {
    get_output().get_gate().get_time_wait().forget_arrival_time();
    wait_limit_.reset();
  }
  // While this is set, an attempt on the worker ends after its checks and before its handler.
  void set_has_large_arguments(bool are_large) { has_large_arguments_ = are_large; }
  WaitLimit& get_wait_limit() { return wait_limit_; }
  // Returns whether the next request needs only a turn, backlog space or room on a link.
  bool waits_for_other_clients() const {
    return state_.is_in(RequestState::kIdle) ||
           (is_waiting() && (gateway_client_ ? gateway_client_->is_waiting_for_link()
                                             : get_output().get_gate().is_waiting_for_backlog()));
  }

  RequestState get_request_state() const { return state_.get_state(); }
  bool is_waiting() const { return state_.is_in(RequestState::kWaiting); }
  bool is_blocked() const { return state_.is_in(RequestState::kBlocked); }
  // Returns whether a blocking pop has waited for its admission until its client left. Like a
  // blocked one, it must not execute.
  bool has_abandoned_pop() const {
    return is_waiting() && last_command_ != nullptr && is_blocking_pop(*last_command_) &&
           is_leaving();
  }
  // Returns whether the blocked command's handler has replaced an argument, such as `$` of XREAD.
  bool has_resolved_request() const {
    return blocked_command_ && blocked_command_->has_replaced_arguments();
  }
  // Returns the RESP form of that command. Precondition: has_resolved_request().
  std::string encode_resolved_request() const;
  bool has_pending_request() const { return !state_.is_in(RequestState::kIdle) && !is_waiting(); }
  // Returns whether another thread or component has the request, and will call back.
  bool expects_callback() const {
    return has_pending_request() && !is_blocked() && !state_.is_in(RequestState::kExecuting);
  }
  const commands::CommandSpec* get_last_command() const { return last_command_; }

  // The tracker is null unless the client has enabled CLIENT TRACKING.
  ClientTracker* find_tracker() const { return tracker_.get(); }
  void set_tracker(std::unique_ptr<ClientTracker> tracker) {
    tracker_ = std::move(tracker);
    set_records_script_reads(tracker_ && !tracker_->get_options().is_broadcast);
  }

  // --- Messages behind a failed write ---

  // Takes the error of a request that may write. Returns true if it says that the write may be
  // missing although it was valid. The requests received so far then publish nothing.
  [[gnu::cold]] bool record_write_error(std::string_view reply);
  // Returns whether the client has sent the current request before it could know of such an error.
  bool follows_failed_write() const {
    if (forwarded_client_ != nullptr) return forwarded_client_->follows_failed_write();
    return failed_input_end_ != 0 && get_unconsumed_input().first < failed_input_end_;
  }
  // Returns the error of a script or block that publishes while follows_failed_write() holds.
  [[gnu::cold]] std::string describe_publisher_refusal() const;

  // --- Forwarding ---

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

  // --- For handlers, in the state kExecuting ---

  // `flags` are those of the command, or the union of a block's.
  shard::Request make_shard_request(std::uint32_t flags, std::optional<Slot> slot) const {
    return {.access = get_access_policy().select_access(flags, slot.has_value()), .slot = slot};
  }
  // Returns whether the request may execute. Otherwise it has written the refusal, or the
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
  // Lets the handler return without a reply. Throws CommandError inside a transaction.
  void delegate_request();

  // --- In the state kDelegated ---

  // `write_reply` writes the reply, throws CommandError, or delegates the request again.
  void finish_delegated_request(absl::FunctionRef<void()> write_reply);

 protected:
  static bool is_blocking_pop(const commands::CommandSpec& spec) {
    return spec.has_flag(commands::kBlocking) && spec.has_flag(commands::kWrite);
  }
  // Returns the offsets in the client's input of the current request, and of the input's end.
  virtual std::pair<std::uint64_t, std::uint64_t> get_unconsumed_input() const { return {}; }
  // Sends the outbox after the commit of `dependency` and of the client's earlier writes.
  void publish_messages(shard::Dependency dependency);
  // Returns whether the request, which has had no effect, may go on. Otherwise it has refused it.
  bool check_wait_limit();
  // Returns the earliest start of a lease on the users that may authorize the request. Returns
  // nothing if the request now waits for the clock sample that decides this.
  std::optional<MonotonicTime> await_min_lease_time();
  std::string describe_unconfirmed_users(std::optional<Slot> slot) const;
  // Call this when a request that can wait for any time continues. Its reply, and those of the
  // requests behind it, then need a confirmation of the leadership from after that wait.
  void forget_arrival_round() {
    get_output().get_gate().record_arrival(std::numeric_limits<ReadRound>::max());
  }
  // Call this before each attempt of EXEC, which clears the watches.
  void begin_block();
  // Call this before the first attempt of a blocking command.
  void begin_blocking_command(const commands::CommandSpec& spec, commands::Arguments arguments);
  void finish_request(std::size_t reply_begin);
  void discard_muted_reply(std::size_t reply_begin);

  RequestStateMachine state_;
  bool has_large_arguments_ = false;
  // The client left before a request had ended its wait, so the pops behind that are abandoned.
  bool has_left_during_wait_ = false;
  bool is_request_slow_ = false;  // The waiting request needs no further attempt on the worker.
  // The block's further attempts on the worker end after their checks. Undone writes leave layers
  // in their values, so a fork that waits for the merge of those would otherwise never start.
  bool is_block_slow_ = false;
  const commands::CommandSpec* last_command_ = nullptr;
  // At most one of these two is set.
  std::unique_ptr<GatewayClient> gateway_client_;
  ForwardedClient* forwarded_client_ = nullptr;
  std::unique_ptr<ClientTracker> tracker_;
  WaitLimit wait_limit_;
  std::unique_ptr<BlockedCommand> blocked_command_;
  // PUBLISH gets this reply while follows_failed_write() holds.
  std::string publish_refusal_;

 private:
  // shard::ReplyGate::Owner
  void handle_failed_write(std::string_view reply) final { record_write_error(reply); }
  void handle_failed_reply(shard::ReplyKind kind, std::string& output,
                           std::size_t reply_begin) final;

  // Returns whether a null reply may replace a refusal of the open block. With a token, it would
  // state that the token is unused. A forwarded client's gateway replaces its refusals.
  bool may_report_conflict() const;
  bool may_hide_refusal(std::string_view reply) const;
  [[gnu::cold]] void hide_refusal_of_queued_command(std::size_t reply_begin);
  void finish_watched_block(std::size_t reply_begin);
  void finish_timed_pop(std::size_t reply_begin);
  [[gnu::cold]] void handle_error_reply(std::string_view reply);
  void wait_or_refuse(shard::Admission admission, std::optional<Slot> slot);

  std::uint64_t failed_input_end_ = 0;
  MonotonicTime pop_start_time_;  // This is from the last request with `is_timed_pop_`.
  bool is_timed_pop_ = false;
  // These two describe the current EXEC.
  bool is_watched_block_ = false;
  bool has_hidden_refusal_ = false;
};

// The request has its reply, unless it has blocked or was delegated.
inline void RequestLifecycle::finish_request(std::size_t reply_begin) {
  using enum RequestState;
  is_request_slow_ = is_block_slow_ = false;
  script_move_id_.reset();
  wait_limit_.finish_request();
  if (state_.is_in(kExecuting)) [[likely]] {
    state_.enter_state(blocked_command_ ? kBlocked : kIdle);
  }
  if (const std::string_view reply = get_reply().get_bytes_since(reply_begin);
      reply.starts_with('-')) [[unlikely]] {
    handle_error_reply(reply);
    hide_refusal_of_queued_command(reply_begin);
  }
  if (is_watched_block_) [[unlikely]] {
    finish_watched_block(reply_begin);
  }
  if (is_timed_pop_) [[unlikely]] {
    finish_timed_pop(reply_begin);
  }
  if (get_output().get_mode() != ReplyMode::kOn) [[unlikely]] {
    discard_muted_reply(reply_begin);
    if (state_.is_in(kIdle)) get_output().advance_mode();
  }
  if (forwarded_client_ != nullptr) {
    if (reply_begin == get_reply().get_position()) return;
    forwarded_client_->finish_request(last_command_, get_reply().get_bytes_since(reply_begin));
  } else if (gateway_client_) {
    gateway_client_->hold_local_reply(reply_begin);
  }
  if (tracker_) [[unlikely]] {
    if (state_.is_in(kIdle)) tracker_->finish_request(reply_begin);
    if (state_.is_in(kBlocked)) tracker_->handle_blocking();
  }
}

}  // namespace keelkv::server
