#include "server/executor/request_lifecycle.h"

#include "commands/command_error.h"

namespace keelkv::server {

using enum RequestState;

void RequestLifecycle::wait_or_refuse(shard::Admission admission, std::optional<Slot> slot) {
  if (gateway_client_) {
    gateway_client_->forbid_local_read();
    state_.enter_state(kWaiting);
    wake();
  } else if (admission == shard::Admission::kOverloaded) {
    get_reply().write_error(
        "CLUSTERDOWN The shard gets more writes than its log can commit; nothing was executed");
  } else if (admission != shard::Admission::kWait) {
    if (admission == shard::Admission::kUnavailable && forwarded_client_ != nullptr &&
        forwarded_client_->try_close_for_failover()) {
      return state_.enter_state(kWaiting);
    }
    get_reply().write_error(describe_refusal(slot));
  } else if (check_wait_limit()) {
    state_.enter_state(kWaiting);
  }
}

bool RequestLifecycle::check_wait_limit() {
  const Duration timeout = WaitLimit::kWriteTimeoutFactor * get_shard().get_options().reply_timeout;
  if (wait_limit_.try_wait(read_clock(), timeout)) return true;
  get_reply().write_error(fmt::format(
      "CLUSTERDOWN The request has waited {} ms for large commands of shard {}; nothing was "
      "executed",
      timeout / 1ms, get_shard().get_id()));
  return false;
}

std::string RequestLifecycle::describe_unconfirmed_users(std::optional<Slot> slot) const {
  std::string redirection = get_router().describe_refusal(slot, get_view());
  if (forwarded_client_ == nullptr && redirection.starts_with("MOVED")) return redirection;
  return "CLUSTERDOWN This node cannot confirm that its users are current; nothing was executed";
}

std::string RequestLifecycle::encode_resolved_request() const {
  std::string bytes;
  if (blocked_command_ && blocked_command_->has_replaced_arguments())
    resp::ReplyWriter(bytes).write_bulk_string_array(blocked_command_->get_request().arguments);
  return bytes;
}

void RequestLifecycle::discard_muted_reply(std::size_t reply_begin) {
  if (last_command_ == nullptr || !last_command_->has_flag(kIgnoresReplyMode)) {
    get_reply().truncate(reply_begin);
  }
}

void RequestLifecycle::delegate_request() {
  if (is_in_nested_command()) commands::throw_error("ERR Command not allowed inside a transaction");
  state_.enter_state(kDelegated);
}

void RequestLifecycle::finish_delegated_request(absl::FunctionRef<void()> write_reply) {
  state_.enter_state(kExecuting);
  forget_arrival_round();
  const std::size_t reply_begin = get_reply().get_position();
  try {
    write_reply();
  } catch (const commands::CommandError& error) {
    get_reply().write_error(error.what());
  }
  finish_request(reply_begin);
  wake();
}

}  // namespace keelkv::server
