#include "shard/time_wait.h"

#include <limits>

#include "base/injection.h"

namespace keelkv::shard {
namespace {

constexpr UnixMilliseconds kEndOfTime = std::numeric_limits<UnixMilliseconds>::max();

// A shorter lifetime is counted only from a time that was sampled after its request arrived.
// store::ProvisionalDeadlines corrects a longer one afterwards, which delays no request.
constexpr std::int64_t kMinUnsampledLifetimeMs = 60'000;
// If more attempts take no time at all, the elapsed-time clock has stopped and no timeout will
// come.
constexpr int kMaxInstantAttemptCount = 8;
// A longer wait asks for samples only at intervals, so that a skewed clock causes no busy loop.
constexpr Duration kMaxEagerSamplingDuration = 5ms;
constexpr Duration kSampleRequestInterval = 10ms;

}  // namespace

store::TimeBounds compute_time_bounds(const log::ShardTime& time, bool is_primary) {
  if (!time.is_known || time.is_local_clock_stopped) {
    return {time.confirmed_ms, kEndOfTime, 0, false};
  }
  if (!is_primary && reach_injection_point("bug_replica_ignores_deadlines")) return {};
  if (time.sample_request_time == MonotonicTime::max() ||
      reach_injection_point("bug_skip_fresh_clock_sample")) {
    return {time.confirmed_ms, time.now_ms};
  }
  // Nothing limits how long a replica may have been suspended.
  return {time.confirmed_ms, is_primary ? time.now_ms + time.max_primary_lag_ms : kEndOfTime,
          std::max(kMinUnsampledLifetimeMs, 2 * time.max_primary_lag_ms)};
}

store::TimeBounds TimeWait::tighten_bounds(store::TimeBounds bounds, const log::ShardTime& time) {
  if (!has_fresh_sample(time)) return bounds;
  // The request takes effect as of its first fresh sample. That time is fixed, so the confirmed
  // time and the watermark reach it even if other keys keep expiring.
  effective_time_ms_ = std::min(effective_time_ms_.value_or(time.now_ms), time.now_ms);
  bounds.future_from_ms = *effective_time_ms_;
  bounds.min_lifetime_ms = 0;
  return bounds;
}

TimeWait::Action TimeWait::record_failed_attempt(store::WaitReason reason,
                                                 const log::ShardTime& time, MonotonicTime now,
                                                 bool is_primary, Duration primary_timeout) {
  if (!arrival_time_) arrival_time_ = now;
  if (attempt_count_++ == 0) first_attempt_time_ = now;
  if (is_primary && reason == store::WaitReason::kDeletion) {
    // The deletion advances for as long as this copy is the primary.
    attempt_count_ = 0;
    return Action::kWait;
  }
  const Duration waited = now - first_attempt_time_;
  const bool is_clock_stopped =
      attempt_count_ > kMaxInstantAttemptCount && waited == Duration::zero();
  if (has_timed_out_ || is_clock_stopped ||
      waited >= (is_primary ? primary_timeout : kReplicaTimeout)) {
    has_timed_out_ = true;
    attempt_count_ = 0;
    return Action::kRefuse;
  }
  if (!is_primary && has_fresh_sample(time)) return Action::kWait;
  const bool is_eager =
      time.sample_request_time >= sample_request_time_ && waited <= kMaxEagerSamplingDuration;
  if (waited > Duration::zero() && !is_eager &&
      now < sample_request_time_ + kSampleRequestInterval) {
    return Action::kWaitForSamples;
  }
  sample_request_time_ = now;
  return Action::kRequestSamples;
}

}  // namespace keelkv::shard
