// Chooses how long a lease to request. A short lease replaces a silent primary sooner, and a long
// one tolerates later renewals. Any choice is safe. See journal/failover-time.md.
#pragma once

#include <deque>

#include "base/clock.h"

namespace keelkv::log {

struct LeaseDurationRange {
  Duration min{};
  Duration max{};
};

class LeaseDurationPolicy {
 public:
  // A lease lasts this many times the worst recent delay.
  static constexpr int kSafetyFactor = 4;
  static constexpr Duration kDelayRetention = 10s;
  // A new process requests the longest lease until it has measured for this long.
  static constexpr Duration kWarmUpDuration = 3s;

  LeaseDurationPolicy(LeaseDurationRange range, MonotonicTime now);

  Duration get_renewal_interval() const;
  Duration get_duration() const { return bounds_.empty() ? range_.min : bounds_.front().duration; }

  // `delay` is the time by which the newest granted renewal is older than one interval.
  void record_delay(Duration delay, MonotonicTime now);

 private:
  struct LowerBound {
    Duration duration{};
    MonotonicTime expiry;
  };

  const LeaseDurationRange range_;
  std::deque<LowerBound> bounds_;  // The durations fall, and the expiries rise.
};

}  // namespace keelkv::log
