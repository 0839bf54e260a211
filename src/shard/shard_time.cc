// Connects a Shard to its time: the bounds of its transactions, and their waits.
#include "base/injection.h"
#include "shard/shard.h"

namespace keelkv::shard {

void Shard::refresh_time() {
  now_ = host_.read_monotonic_clock();
  wall_time_ = host_.read_wall_clock();
  time_ = session_->get_clock().compute_time(now_, wall_time_);
  time_bounds_ = compute_time_bounds(time_, role_ == Role::kPrimary);
  time_bounds_.clock_offset_ms = compute_clock_offset(time_.now_ms, now_);
}

std::chrono::milliseconds Shard::get_clock_correction() const {
  // A script may count any lifetime from the result, however short.
  const UnixMilliseconds min_time_ms = command_transaction_ != nullptr
                                           ? command_transaction_->get_lifetime_start(1)
                                           : database_->get_expiry_watermark();
  return (std::max(time_.now_ms, min_time_ms) - wall_time_) * 1ms;
}

UnixMilliseconds Shard::read_unix_time() const {
  const MonotonicTime now = host_.read_monotonic_clock();
  return session_->get_clock().compute_time(now, host_.read_wall_clock()).now_ms;
}

store::Transaction& Shard::begin_command(ReplyGate& gate, const Request& request,
                                         store::TransactionMode mode) {
  const store::TimeBounds* bounds = &time_bounds_;
  std::optional<store::TimeBounds> tighter_bounds;
  if (gate.time_wait_.has_arrival_time()) [[unlikely]] {
    bounds = &tighter_bounds.emplace(gate.time_wait_.tighten_bounds(time_bounds_, time_));
  }
  command_transaction_ = &database_->begin({.mode = mode,
                                            .now_ms = time_.now_ms,
                                            .lsn = session_->get_last_lsn() + 1,
                                            .located_key = request.located_key,
                                            .time_bounds = bounds});
  return *command_transaction_;
}

store::Transaction& Shard::begin_internal_transaction() {
  refresh_time();
  const store::TimeBounds bounds{.passed_before_ms = time_.confirmed_ms,
                                 .future_from_ms = time_.confirmed_ms,
                                 .clock_offset_ms = time_bounds_.clock_offset_ms};
  return database_->begin(
      {.now_ms = time_.now_ms, .lsn = session_->get_last_lsn() + 1, .time_bounds = &bounds});
}

Admission Shard::wait_for_time(ReplyGate& gate, store::WaitReason reason) {
  const bool is_primary = role_ == Role::kPrimary;
  const TimeWait::Action action = gate.time_wait_.record_failed_attempt(
      reason, time_, now_, is_primary, options_.reply_timeout);
  if (action == TimeWait::Action::kRefuse) {
    reach_injection_point("shard_time_wait_refused");
    return is_primary || primary_node_.empty() ? Admission::kUnavailable : Admission::kNotPrimary;
  }
  if (action == TimeWait::Action::kRequestSamples) session_->request_clock_samples();
  is_waiting_for_clock_sample_ |= action != TimeWait::Action::kWait;
  tracker_->wait_for_state_change(gate.admission_waiter_);
  return Admission::kWait;
}

void Shard::handle_clock_sample() {
  // A primary whose clock has stopped gets no further tick that would extend its short deadlines.
  if (is_accepting_commands_ && host_.read_monotonic_clock() == now_ &&
      read_unix_time() > time_.now_ms) {
    expiry_.set_due();
    host_.schedule_background_work();
  }
  if (std::exchange(is_waiting_for_clock_sample_, false)) tracker_->wake_state_waiters();
}

}  // namespace keelkv::shard
