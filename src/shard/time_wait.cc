#include "shard/time_wait.h"

#include <limits>

#include "base/injection.h"

namespace keelkv::shard {
namespace {

constexpr UnixMilliseconds kEndOfTime = std::numeric_limits<UnixMilliseconds>::max();

// A machine that was suspended with its clocks stopped believes in an earlier time, until its next
// sample. A primary that was suspended for longer than this has been replaced, and cannot reply.
constexpr std::int64_t kMaxPrimarySuspensionMs = 1000;
// A shorter lifetime is counted only from a time that was sampled after its request arrived.
constexpr std::int64_t kMinUnsampledLifetimeMs = 60'000;
// Further attempts wait for the periodic samples, so that a skewed clock causes no busy loop.
constexpr int kMaxSampleRequestCount = 8;

}  // namespace

store::TimeBounds compute_time_bounds(const log::ShardTime& time, bool is_primary) {
  if (!time.is_known) return {time.confirmed_ms, kEndOfTime, 0, false};
  if (!is_primary && reach_injection_point("bug_replica_ignores_deadlines")) return {};
  if (time.sample_request_time == MonotonicTime::max() ||
      reach_injection_point("bug_skip_fresh_clock_sample")) {
    return {time.confirmed_ms, time.now_ms};
  }
  // Nothing limits how long a replica may have been suspended.
  return {time.confirmed_ms, is_primary ? time.now_ms + kMaxPrimarySuspensionMs : kEndOfTime,
          kMinUnsampledLifetimeMs};
}

store::TimeBounds TimeWait::tighten_bounds(store::TimeBounds bounds, const log::ShardTime& time,
                                           MonotonicTime now) const {
  if (!arrival_time_ || !has_fresh_sample(time)) return bounds;
  // The request may take effect as of its arrival. That time is fixed, so the confirmed time and
  // the watermark reach it even if other keys keep expiring.
  bounds.future_from_ms = time.now_ms - ((now - *arrival_time_) / 1ms);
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
    first_attempt_time_ = now;
    attempt_count_ = 1;
    return Action::kWait;
  }
  const bool may_request_samples = attempt_count_ <= kMaxSampleRequestCount;
  const bool is_clock_stopped = !may_request_samples && now == first_attempt_time_;
  if (has_timed_out_ || is_clock_stopped ||
      now - first_attempt_time_ >= (is_primary ? primary_timeout : kReplicaTimeout)) {
    has_timed_out_ = true;
    attempt_count_ = 0;
    return Action::kRefuse;
  }
  const bool needs_samples = is_primary || !has_fresh_sample(time);
  return needs_samples && may_request_samples ? Action::kRequestSamples : Action::kWait;
}

}  // namespace keelkv::shard
