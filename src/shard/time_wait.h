// Decides how far one connection's requests may rely on the shard's time, and how long they wait
// when that is not far enough. See journal/shard-time.md.
#pragma once

#include <optional>

#include "log/client/shard_clock.h"
#include "store/time_bounds.h"

namespace keelkv::shard {

// Returns the bounds for a request that may have arrived after the newest clock sample.
store::TimeBounds compute_time_bounds(const log::ShardTime& time, bool is_primary);

class TimeWait {
 public:
  // A replica waits this long for clock samples and for the log, and then redirects.
  static constexpr Duration kReplicaTimeout = 250ms;

  enum class Action : std::uint8_t {
    kRequestSamples,  // Ask the members for their clocks, and try again when they answer.
    kWaitForSamples,  // Try again when a sample that is on its way arrives.
    kWait,            // Try again when the expiry watermark advances, or at the next tick.
    kRefuse,
  };

  // Returns whether the arrival time of the next request has an upper bound.
  bool has_arrival_time() const { return arrival_time_.has_value(); }
  std::optional<MonotonicTime> find_arrival_time() const { return arrival_time_; }
  void record_arrival_time(MonotonicTime now) { arrival_time_ = arrival_time_.value_or(now); }

  // Call this before the first request that was received after the wait began. Earlier requests
  // share the samples that the wait has obtained.
  void forget_arrival_time() {
    if (arrival_time_) [[unlikely]] {
      *this = {};
    }
  }

  // Tightens `bounds` if `time` has a sample that was requested after the request arrived.
  store::TimeBounds tighten_bounds(store::TimeBounds bounds, const log::ShardTime& time);

  Action record_failed_attempt(store::WaitReason reason, const log::ShardTime& time,
                               MonotonicTime now, bool is_primary, Duration primary_timeout);
  void record_completed_attempt() { attempt_count_ = 0; }
  // A primary calls this between requests and at a lock, so that it combines no later write with an
  // earlier time. On a replica, the log orders the writes and the expiry.
  void forget_effective_time() { effective_time_ms_.reset(); }

 private:
  bool has_fresh_sample(const log::ShardTime& time) const {
    return time.is_known && arrival_time_ && time.sample_request_time > *arrival_time_;
  }

  std::optional<MonotonicTime> arrival_time_;
  std::optional<UnixMilliseconds> effective_time_ms_;
  // These three describe the request that is waiting.
  MonotonicTime first_attempt_time_;
  MonotonicTime sample_request_time_;
  int attempt_count_ = 0;
  // The requests behind one that has timed out are refused without waiting again.
  bool has_timed_out_ = false;
};

// Returns the value of store::TimeBounds::clock_offset_ms.
inline std::int64_t compute_clock_offset(UnixMilliseconds shard_time, MonotonicTime now) {
  return shard_time - now.time_since_epoch() / 1ms;
}

}  // namespace keelkv::shard
