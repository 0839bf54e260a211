// The lease on the users ends by the local clock, which misses the time for which a virtual machine
// is suspended. This finds such a gap in the clock samples of one shard. Performs no I/O.
#pragma once

#include <algorithm>
#include <optional>

#include "shard/time_wait.h"

namespace keelkv::server {

class SuspensionDetector {
 public:
  // The acknowledgement of a revocation follows the end of the lease by more than this.
  static constexpr std::int64_t kMaxMissedTimeMs = 1000;
  // A step of the wall clocks looks the same. Within this time, MapConfirmer compares the
  // elapsed-time clocks, and shortens the lease after a real suspension.
  static constexpr Duration kVerificationTimeout = 2s;
  // After a longer interval between two record_time() calls, the process has not been running.
  static constexpr Duration kMaxUpdateInterval = 250ms;

  // `time` is the shard's time as of `now`.
  void record_time(const log::ShardTime& time, MonotonicTime now) {
    if (std::exchange(last_update_time_, now) < now - kMaxUpdateInterval) resume_time_ = now;
    // The only other machine that answers has a different time.
    const bool is_disputed = !time.is_known && time.confirmed_ms != 0;
    if (!std::exchange(is_disputed_, is_disputed) && is_disputed) detection_time_ = now;
    if (!time.is_known) return;
    sample_request_time_ = time.sample_request_time == MonotonicTime::min()
                               ? std::min(sample_request_time_, now)
                               : time.sample_request_time;
    const std::int64_t offset_ms = shard::compute_clock_offset(time.now_ms, now);
    min_offset_ms_ = std::min(min_offset_ms_.value_or(offset_ms), offset_ms);
    if (offset_ms - *min_offset_ms_ <= kMaxMissedTimeMs) return;
    min_offset_ms_ = offset_ms;
    detection_time_ = now;
  }

  // Returns whether a suspension before `arrival_time` could be undetected, and other machines have
  // not been silent for too long while this process was running.
  bool needs_sample(MonotonicTime arrival_time, MonotonicTime now) const {
    return sample_request_time_ <= arrival_time &&
           std::max(sample_request_time_, resume_time_) >= now - log::ShardClock::kMaxSampleAge;
  }

  // A lease that began before the result may have ended. Without a sample from after
  // `arrival_time`, it assumes a suspension just before that time.
  MonotonicTime get_min_lease_time(MonotonicTime arrival_time) const {
    return sample_request_time_ > arrival_time ? detection_time_
                                               : std::max(detection_time_, arrival_time);
  }

 private:
  MonotonicTime sample_request_time_ = MonotonicTime::min();
  MonotonicTime detection_time_ = MonotonicTime::min();
  MonotonicTime last_update_time_ = MonotonicTime::max();
  MonotonicTime resume_time_ = MonotonicTime::min();
  bool is_disputed_ = false;
  std::optional<std::int64_t> min_offset_ms_;  // This is the minimum since `detection_time_`.
};

}  // namespace keelkv::server
