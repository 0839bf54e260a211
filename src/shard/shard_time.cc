// Connects a Shard to its time: the bounds of its transactions, their waits, and background expiry.
#include <limits>

#include "base/injection.h"
#include "shard/shard.h"
#include "store/key_expirer.h"
#include "store/provisional_deadlines.h"

namespace keelkv::shard {
namespace {

// Background expiry pauses above this backlog, because clients' writes commit behind it.
constexpr std::uint64_t kMaxExpiryBacklogBytes = 128 * kKiB;
// A watermark this far ahead of the shard's time comes from several clocks that were wrong at once.
constexpr std::int64_t kMaxWatermarkLeadMs = 1000;

std::int64_t compute_clock_offset(UnixMilliseconds shard_time, MonotonicTime now) {
  return shard_time - now.time_since_epoch() / 1ms;
}

}  // namespace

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
    is_expiry_due_ = true;
    host_.schedule_background_work();
  }
  if (std::exchange(is_waiting_for_clock_sample_, false)) tracker_->wake_state_waiters();
}

void Shard::schedule_expiry() {
  std::vector<store::DeadlineExtension> extensions;
  const auto find_short_deadlines = [&](store::Transaction& transaction) {
    // Reading the elapsed time last keeps a preemption from looking like a suspension.
    const std::int64_t offset_ms = compute_clock_offset(time_.now_ms, host_.read_monotonic_clock());
    extensions = store::KeyExpirer(transaction)
                     .get_provisional_deadlines()
                     .take_extensions(
                         {now_, time_.sample_request_time, offset_ms, time_.max_primary_lag_ms});
  };
  execute_internal(find_short_deadlines, nullptr);
  for (const store::DeadlineExtension& extension : extensions) {
    execute_internal(
        [&](store::Transaction& transaction) {
          store::KeyExpirer(transaction).extend_deadline(extension);
        },
        nullptr);
  }

  // These samples confirm the next tick's expiry, and reveal a suspension of this machine soon.
  if (database_->may_have_expired_keys(std::numeric_limits<UnixMilliseconds>::max())) {
    session_->request_clock_samples();
  }
  const UnixMilliseconds watermark = database_->get_expiry_watermark();
  if (database_->may_have_expired_keys(std::max(time_.confirmed_ms, watermark))) {
    // One step runs whatever the backlog, so that constant writes cannot stop the expiry.
    if (run_expiry_step()) host_.schedule_background_work();
  } else if (time_.is_known && watermark > time_.now_ms + kMaxWatermarkLeadMs &&
             slots_.is_served(std::nullopt)) {
    reach_injection_point("shard_watermark_lowered");
    execute_internal(
        [this](store::Transaction& transaction) {
          store::KeyExpirer(transaction).set_expiry_watermark(time_.confirmed_ms);
        },
        nullptr);
  }
}

// Returns whether to call it again at once. Otherwise a commit or a tick continues the expiry.
bool Shard::expire_keys() {
  is_expiry_due_ &= is_accepting_commands_;
  if (is_expiry_due_ && host_.read_monotonic_clock() == now_ && !session_->is_backlog_full()) {
    refresh_time();
    if (time_.is_local_clock_stopped) schedule_expiry();
  }
  return is_expiry_due_ && !session_->is_backlog_full() &&
         session_->get_backlog_bytes() < kMaxExpiryBacklogBytes && run_expiry_step();
}

// Returns whether more keys are likely to have expired.
bool Shard::run_expiry_step() {
  store::Transaction& transaction = begin_internal_transaction();
  is_expiry_due_ = store::KeyExpirer(transaction).expire_keys();
  Dependency dependency;
  log_transaction(transaction.finish(), dependency);
  if (dependency.wrote_record) host_.handle_expiry(dependency);
  return is_expiry_due_;
}

}  // namespace keelkv::shard
