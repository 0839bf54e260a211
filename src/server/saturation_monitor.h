#pragma once

#include <utility>

#include "io/event_loop.h"

namespace keelkv::server {

// Decides whether a worker has more work than it can do promptly. Its busy time alone cannot tell,
// because a loop fills spare time with smaller batches.
class SaturationMonitor {
 public:
  static constexpr double kMinBusyFraction = 0.9;
  static constexpr Duration kMinDelay = 500us;
  static constexpr Duration kMinDuration = 2s;

  explicit SaturationMonitor(MonotonicTime now) : sample_time_(now), unsaturated_time_(now) {}

  // Call this a few times per second.
  void record_sample(const io::LoopStatistics& statistics, MonotonicTime now) {
    const io::LoopStatistics previous = std::exchange(statistics_, statistics);
    const double seconds = to_seconds(now - std::exchange(sample_time_, now));
    const double idle_seconds = to_seconds(statistics.idle_duration - previous.idle_duration);
    if (idle_seconds > (1 - kMinBusyFraction) * seconds ||
        statistics.delay_integral - previous.delay_integral < to_seconds(kMinDelay) * seconds) {
      unsaturated_time_ = now;
    }
  }

  bool is_saturated() const { return sample_time_ - unsaturated_time_ >= kMinDuration; }

 private:
  io::LoopStatistics statistics_;
  MonotonicTime sample_time_;
  MonotonicTime unsaturated_time_;
};

}  // namespace keelkv::server
