#include "server/executor/request_runner.h"

#include <algorithm>

#include "commands/interruption.h"

namespace keelkv::server {

using enum RequestState;

bool has_published_message(std::span<const Message> messages) {
  return std::ranges::any_of(
      messages, [](const Message& message) { return message.scope != MessageScope::kPort; });
}

void RequestRunner::execute_atomically(const shard::Request& shard_request,
                                       const AtomicRequest& request) {
  if (is_request_slow_ || (request.is_block() && is_inline() && !request.is_repeatable()))
      [[unlikely]] {
    return run_slow_request(shard_request, request);
  }
  WriteLimiter& limiter = get_port_executor().get_write_limiter();
  const WriteLimits limits = shard_request.access == shard::Access::kWrite
                                 ? limiter.sample_limits(get_port_executor())
                                 : WriteLimits();
  std::int64_t growth_bytes = 0;
  bool is_too_slow = false;
  const auto run_request = [&](store::Transaction& transaction) {
    const std::size_t reply_begin = get_reply().get_position();
    is_too_slow = false;
    set_remaining_work(has_large_arguments_ || is_block_slow_ ? 0 : get_settings().max_inline_work);
    if (limits.is_active()) [[unlikely]] {
      transaction.measure_size_change();
    }
    try {
      if (request.is_single_command()) [[likely]] {
        run_handler(*request.spec, request.arguments, transaction);
      } else {
        run_atomic_request(request, transaction, get_reply(), *this);
      }
    } catch (const commands::WorkLimitExceeded&) {
      transaction.roll_back();
      get_reply().truncate(reply_begin);
      discard_attempt();
      is_too_slow = true;
      is_block_slow_ = request.is_block();
    }
    if (follows_failed_write() &&
        has_published_message(get_port_executor().get_outbox().get_messages())) [[unlikely]] {
      transaction.roll_back();
      get_reply().truncate(reply_begin);
      get_reply().write_error(describe_publisher_refusal());
      discard_attempt();
    }
    // Another worker may have reached the memory limit since `limits` was sampled.
    if (limits.is_active() || transaction.has_refused_write()) [[unlikely]] {
      if (limits.undo_if_exceeded(request, transaction, get_reply(), reply_begin))
        discard_attempt();
      growth_bytes = transaction.get_size_change().growth_bytes;
    }
    if (get_output().get_mode() != ReplyMode::kOn) [[unlikely]] {
      discard_muted_reply(reply_begin);
    }
  };
  shard::Dependency dependency;
  get_shard().get_command_runner().execute(get_output().get_gate(), shard_request, run_request,
                                           dependency);
  if (growth_bytes != 0 && dependency.wrote_record) [[unlikely]] {
    limiter.record_growth(limits, growth_bytes);
  }
  if (finish_transaction(dependency) && is_too_slow) [[unlikely]] {
    run_slow_request(shard_request, request);
  }
}

[[gnu::always_inline]] inline bool RequestRunner::finish_transaction(
    const shard::Dependency& dependency) {
  if (get_shard().get_command_runner().has_postponed_request()) [[unlikely]] {
    discard_attempt();
    const shard::Request request = *get_shard().get_command_runner().take_postponed_request();
    take_missed_move_of_script() ? get_reply().write_error(kMissedMoveError) : void(admit(request));
    return false;
  }
  if (dependency.wrote_record) get_port_executor().handle_write();
  get_output().add_dependency(dependency);
  get_port_executor().get_recorder().count_nested_calls();
  if (!get_port_executor().get_outbox().is_empty()) [[unlikely]] {
    if (forwarded_client_ != nullptr) forwarded_client_->take_messages(dependency);
    publish_messages(dependency);
  }
  if (ScriptReads* reads = find_script_reads(); reads != nullptr && !reads->is_empty())
      [[unlikely]] {
    report_script_reads(std::exchange(*reads, {}));
  }
  return true;
}

void RequestRunner::report_script_reads(const ScriptReads& reads) {
  if (forwarded_client_ != nullptr) {
    forwarded_client_->send_script_reads(reads, get_shard().get_applied_lsn());
  } else {
    tracker_->add_script_writes(reads, /*request_index=*/0);
    if (tracker_->is_request_cached())
      tracker_->add_script_reads(reads, /*may_have_changed=*/false);
  }
}

void RequestRunner::discard_attempt() {
  discard_side_effects();
  blocking_request_.reset();
}

void RequestRunner::run_slow_request(const shard::Request& shard_request,
                                     const AtomicRequest& request) {
  // This check also ends a request that is interrupted again and again.
  if (!check_wait_limit()) return;
  const SlowStart start = start_slow_request(*this, shard_request, request, !is_request_slow_);
  if (!finish_transaction(start.dependency)) return;
  is_request_slow_ = !start.is_running;
  state_.enter_state(start.is_running ? kRunning : kWaiting);
}

void RequestRunner::finish_slow_request(const SlowResult& result) {
  return_from_slow_request();
  shard::ReplyGate& gate = get_output().get_gate();
  std::string& buffer = gate.get_buffer();
  const std::size_t reply_begin = buffer.size();
  // A command that wanted to block has a reply only if it was undone with an error.
  if (!result.reply.empty()) blocking_request_.reset();
  buffer.empty() ? buffer.swap(result.reply) : void(buffer += result.reply);
  if (get_output().get_mode() != ReplyMode::kOn) discard_muted_reply(reply_begin);
  if (result.fork_dependency) {
    get_shard().get_slow_command_runner().hold_forked_reply(gate, result.shard_request, reply_begin,
                                                            *result.fork_dependency);
    finish_transaction(*result.fork_dependency);
  } else {
    finish_transaction(get_shard().get_slow_command_runner().finish_offload(
        gate, result.shard_request, reply_begin));
    is_request_slow_ = state_.is_in(kWaiting);
  }
  if (blocked_command_) {
    conclude_retry(reply_begin);
  } else if (state_.is_in(kExecuting)) {
    slow_request_cost_ = {.duration = result.duration,
                          .reply_bytes = get_reply().get_position() - reply_begin};
    get_port_executor().get_statistics().record_call(
        last_command_->index, get_reply().get_bytes_since(reply_begin), result.duration);
    if (result.request.is_block()) {
      set_command_queue(nullptr);
      get_watches().clear();
    }
    if (blocking_request_) start_blocking(result.request, result.shard_request.slot);
    finish_request(reply_begin);
  }
}

void RequestRunner::repeat_slow_request() {
  return_from_slow_request();
  discard_attempt();
  state_.enter_state(blocked_command_ ? kBlocked : kWaiting);
}

void RequestRunner::return_from_slow_request() {
  state_.enter_state(kExecuting);
  get_watches().set_ignores_writes(false);
  wake();
}

bool RequestRunner::request_blocking(commands::BlockingRequest request) {
  if (is_in_nested_command()) return false;
  if (blocked_command_ && blocked_command_->has_timed_out()) {
    get_reply().write_null_array();
  } else {
    blocking_request_ = std::make_unique<commands::BlockingRequest>(std::move(request));
  }
  return true;
}

void RequestRunner::start_blocking(const AtomicRequest& request, std::optional<Slot> slot) {
  wait_limit_.reset();
  blocked_command_ = std::make_unique<BlockedCommand>(*this, *request.spec, request.arguments, slot,
                                                      *std::exchange(blocking_request_, nullptr));
}

BlockedCommand::RetryResult RequestRunner::retry_blocked_command(
    std::optional<MonotonicTime> arrival_time) {
  state_.enter_state(kExecuting);
  const std::size_t reply_begin = get_reply().get_position();
  forget_arrival_round();
  get_port_executor().refresh_shard_time();
  const AtomicRequest request = blocked_command_->get_request();
  const shard::Request shard_request =
      make_shard_request(request.spec->flags, blocked_command_->get_slot());
  const bool is_replica_read = get_port_executor().get_role() == shard::Role::kReplica &&
                               shard_request.access == shard::Access::kReplicaRead;
  if (!blocked_command_->is_deferred())
    get_output().get_gate().get_time_wait().forget_arrival_time();
  const std::optional<MonotonicTime> min_lease_time =
      is_replica_read ? await_min_lease_time() : MonotonicTime::min();
  if (!min_lease_time) return conclude_retry(reply_begin);
  const UserDirectory& users = get_port_executor().get_context().users;
  if (const auto error = check_permissions(*request.spec, request.arguments)) {
    get_reply().write_error(*error);
  } else if (!users.has_lease(read_clock()) || users.get_confirmed_time() < *min_lease_time) {
    get_reply().write_error(describe_unconfirmed_users(shard_request.slot));
  } else if (admit(shard_request)) {
    // The command shares the clock samples of the request that woke it. While it waited for its
    // own, the rest of that pipeline could take its element.
    shard::TimeWait& time_wait = get_output().get_gate().get_time_wait();
    const bool shares_samples = arrival_time && !time_wait.has_arrival_time() &&
                                get_port_executor().get_role() == shard::Role::kPrimary;
    if (shares_samples)
      time_wait.record_arrival_time(std::max(*arrival_time, get_last_request_time()));
    execute_atomically(shard_request, request);
    // The requests behind this command may have arrived after those samples.
    if (shares_samples) time_wait.forget_arrival_time();
  }
  return conclude_retry(reply_begin);
}

BlockedCommand::RetryResult RequestRunner::conclude_retry(std::size_t reply_begin) {
  using enum BlockedCommand::RetryResult;
  const bool is_complete = state_.is_in(kExecuting);
  blocked_command_->record_retry(is_complete);
  if (!is_complete) {
    if (state_.is_in(kWaiting)) state_.enter_state(kBlocked);
    return kNotAttempted;
  }
  wake();
  if (std::exchange(blocking_request_, nullptr)) {
    wait_limit_.reset();
    state_.enter_state(kBlocked);
    if (tracker_) tracker_->handle_blocking();
    return kStillBlocked;
  }
  if (const std::string_view reply = get_reply().get_bytes_since(reply_begin);
      reply.starts_with('-')) {
    get_port_executor().get_statistics().record_failure(blocked_command_->get_request().spec->index,
                                                        reply);
  }
  blocked_command_.reset();
  finish_request(reply_begin);
  return kFinished;
}

void RequestRunner::stop_blocking() {
  if (!is_blocked()) return;
  blocked_command_.reset();
  state_.enter_state(kIdle);
}

void RequestRunner::continue_blocked_command() {
  if (!has_due_retry()) return;
  blocked_command_->retry();
  serve_blocked_clients();
}

void RequestRunner::unblock(std::string_view error) {
  if (gateway_client_) return gateway_client_->unblock(error);
  if (error.empty()) return blocked_command_->time_out();
  const std::size_t reply_begin = get_reply().get_position();
  forget_arrival_round();
  get_reply().write_error(error);
  get_port_executor().get_statistics().record_error(error);
  stop_blocking();
  finish_request(reply_begin);
  wake();
}

}  // namespace keelkv::server
