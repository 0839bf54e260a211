#include "server/executor/request_lifecycle.h"

#include "commands/command_error.h"
#include "server/forwarding/blocking_timeout.h"

namespace keelkv::server {

using enum RequestState;

void RequestLifecycle::wait_or_refuse(shard::Admission admission, std::optional<Slot> slot) {
  if (gateway_client_) {
    gateway_client_->forbid_local_read();
    state_.enter_state(kWaiting);
    wake();
  } else if (admission == shard::Admission::kOverloaded ||
             (wait_limit_.has_backlog_wait_expired() &&
              get_output().get_gate().is_waiting_for_backlog())) {
    wait_limit_.expire_backlog_wait();
    get_output().get_gate().end_backlog_wait();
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

std::optional<MonotonicTime> RequestLifecycle::await_min_lease_time() {
  if (!get_port_executor().get_context().detects_suspensions) return MonotonicTime::min();
  shard::ReplyGate& gate = get_output().get_gate();
  // A port without a copy has no samples, so it assumes a suspension before each arrival.
  if (get_port_executor().find_shard() == nullptr) {
    gate.get_time_wait().record_arrival_time(read_clock());
    return gate.get_time_wait().find_arrival_time();
  }
  // With a stopped clock, no sample is later than the arrival, and no timeout would end the wait.
  if (get_shard().is_local_clock_stopped()) return MonotonicTime::min();
  const SuspensionDetector& detector = get_port_executor().update_suspension_detector();
  const MonotonicTime now = get_shard().get_refresh_time();
  const MonotonicTime arrival_time = gate.get_time_wait().find_arrival_time().value_or(now);
  if (!detector.needs_sample(arrival_time, now)) return detector.get_min_lease_time(arrival_time);
  get_shard().wait_for_clock_sample(gate);
  state_.enter_state(kWaiting);
  return std::nullopt;
}

std::string RequestLifecycle::describe_unconfirmed_users(std::optional<Slot> slot) const {
  std::string redirection = get_router().describe_refusal(slot, get_view());
  if (forwarded_client_ == nullptr && redirection.starts_with("MOVED")) return redirection;
  return "CLUSTERDOWN This node cannot confirm that its users are current; nothing was executed";
}

std::string RequestLifecycle::encode_resolved_request() const {
  std::string bytes;
  resp::ReplyWriter(bytes).write_bulk_string_array(blocked_command_->get_request().arguments);
  return bytes;
}

// A client that follows the MOVED of another slot gets MOVED again. On a shared connection, that
// would refuse further scripts without end. redis-py and node-redis route a resend by its own key.
// After CLUSTERDOWN, the first may repeat a pipeline's writes, and the second does not retry.
std::string RequestLifecycle::describe_publisher_refusal() const {
  if (forwarded_client_ != nullptr) return std::string(kPublisherRefusalError);
  const std::string_view library_name = get_info().library_name;
  if (!publish_refusal_.starts_with("MOVED") || library_name.starts_with("redis-py") ||
      library_name.starts_with("valkey-py") || library_name.starts_with("node-redis")) {
    return publish_refusal_;
  }
  return "CLUSTERDOWN The request publishes behind a redirected write; nothing was executed";
}

void RequestLifecycle::handle_error_reply(std::string_view reply) {
  if (last_command_ == nullptr || !last_command_->has_flag(kWriteFlags | kExecutesQueue)) return;
  // Like kPublisherRefusalError, a gateway's own refusal of a block is not another failed write.
  if (gateway_client_ && last_command_->has_flag(kExecutesQueue) && follows_failed_write() &&
      reply.substr(1).starts_with(describe_publisher_refusal())) {
    return;
  }
  if (record_write_error(reply) && forwarded_client_ != nullptr && !is_publisher_refusal(reply))
    forwarded_client_->record_failed_write();
}

bool RequestLifecycle::record_write_error(std::string_view reply) {
  std::string_view error = reply.substr(1, reply.find('\r') - 1);
  if (const std::string prefix = describe_discarded_block({}); error.starts_with(prefix))
    error.remove_prefix(prefix.size());
  const std::string_view code = error.substr(0, error.find(' '));
  if (code == "UNCERTAIN") {
    publish_refusal_ = "ERR an earlier write of the pipeline may have failed; nothing was executed";
  } else if (code == "MOVED" || code == "CLUSTERDOWN" || code == "READONLY" || code == "OOM" ||
             code == "MIGRATING") {
    publish_refusal_ = error;  // A client that sends the write again then sends the message too.
  } else {
    return false;
  }
  failed_input_end_ = get_unconsumed_input().second;
  return true;
}

bool RequestLifecycle::may_report_conflict() const {
  return forwarded_client_ == nullptr && find_command_queue() != nullptr &&
         !get_watches().is_empty() && (find_command_queue()->flags & kHasToken) == 0;
}

bool RequestLifecycle::may_hide_refusal(std::string_view reply) const {
  if (!is_retried_refusal(reply) || !may_report_conflict() ||
      last_command_->has_flag(kNotQueued | kHasToken)) {
    return false;
  }
  if (!reply.starts_with("-MOVED ") || find_command_queue()->has_hidden_refusal) return true;
  // The client learns of the redirection from its next WATCH. If that would succeed, because it has
  // another slot or a replica accepts it, each retry would get a conflict too.
  const Slot watched_slot = get_key_slot(*get_watches().get_keys().begin());
  const bool is_replica_watch = is_read_only() && !gateway_client_ && !get_watches().is_invalid() &&
                                get_router().owns_slot(watched_slot);
  return !is_replica_watch && reply.starts_with(fmt::format("-MOVED {} ", watched_slot));
}

void RequestLifecycle::hide_refusal_of_queued_command(std::size_t reply_begin) {
  if (find_command_queue() == nullptr) return;
  CommandQueue& queue = get_command_queue();
  if (queue.has_visible_error || !may_hide_refusal(get_reply().get_bytes_since(reply_begin))) {
    queue.has_visible_error = true;
    return;
  }
  queue.has_rejected_command = queue.has_hidden_refusal = true;
  get_reply().truncate(reply_begin);
  get_reply().write_simple_string("QUEUED");
}

void RequestLifecycle::begin_block() {
  is_watched_block_ = may_report_conflict();
  has_hidden_refusal_ = is_watched_block_ && get_command_queue().has_hidden_refusal;
}

void RequestLifecycle::finish_watched_block(std::size_t reply_begin) {
  is_watched_block_ = false;
  if (has_hidden_refusal_ || is_retried_refusal(get_reply().get_bytes_since(reply_begin))) {
    get_reply().truncate(reply_begin);
    get_reply().write_null_array();
  }
  get_output().get_gate().set_reply_kind(reply_begin, shard::ReplyKind::kWatchedBlock);
}

// On a site address, the gateway replaces the refusal.
void RequestLifecycle::begin_blocking_command(const commands::CommandSpec& spec,
                                              commands::Arguments arguments) {
  is_timed_pop_ = !gateway_client_ && forwarded_client_ == nullptr &&
                  find_command_queue() == nullptr && is_timed_pop(spec, arguments);
  if (is_timed_pop_) pop_start_time_ = read_clock();
}

void RequestLifecycle::finish_timed_pop(std::size_t reply_begin) {
  if (is_blocked()) return;
  is_timed_pop_ = false;
  shard::ReplyGate& gate = get_output().get_gate();
  if (is_retried_refusal(get_reply().get_bytes_since(reply_begin)))
    return handle_failed_reply(shard::ReplyKind::kTimedPop, gate.get_buffer(), reply_begin);
  gate.set_reply_kind(reply_begin, shard::ReplyKind::kTimedPop);
}

void RequestLifecycle::handle_failed_reply(shard::ReplyKind kind, std::string& output,
                                           std::size_t reply_begin) {
  const bool is_pop = kind == shard::ReplyKind::kTimedPop;
  if (!is_retried_refusal(std::string_view(output).substr(reply_begin)) ||
      (is_pop && read_clock() - pop_start_time_ < kMaxRedirectedPopDelay)) {
    return;
  }
  output.resize(reply_begin);
  resp::ReplyWriter writer(output, get_reply().get_protocol());
  is_pop ? writer.write_error(kInterruptedPopError) : writer.write_null_array();
}

void RequestLifecycle::publish_messages(shard::Dependency dependency) {
  const shard::Dependency& last = get_output().get_last_dependency();
  if (dependency.term_id == 0 && !dependency.was_undone) {
    dependency = last;
  } else if (dependency.term_id == last.term_id && dependency.lsn < last.lsn) {
    dependency.lsn = last.lsn;
  }
  if (follows_failed_write()) get_port_executor().get_outbox().keep_only_events();
  get_output().add_message_bytes(get_port_executor().publish_messages(dependency));
}

void RequestLifecycle::discard_muted_reply(std::size_t reply_begin) {
  const std::string_view reply = get_reply().get_bytes_since(reply_begin);
  if (reply.starts_with('-')) handle_error_reply(reply);
  const bool is_confirmation = last_command_ != nullptr &&
                               last_command_->has_flag(kIgnoresReplyMode) &&
                               !reply.starts_with('-') && find_command_queue() == nullptr;
  if (!is_confirmation) get_reply().truncate(reply_begin);
}

void RequestLifecycle::delegate_request() {
  if (is_in_nested_command()) commands::throw_error("ERR Command not allowed inside a transaction");
  state_.enter_state(kDelegated);
}

void RequestLifecycle::finish_delegated_request(absl::FunctionRef<void()> write_reply) {
  state_.enter_state(kExecuting);
  forget_arrival_round();
  has_left_during_wait_ |= is_leaving();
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
