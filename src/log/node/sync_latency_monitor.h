// Finds the latency that the journal's writes have had for several seconds, which a single stall
// does not raise. See journal/slow-gateways.md. Performs no I/O.
#pragma once

#include <array>
#include <optional>

#include "base/clock.h"
#include "base/histogram.h"

namespace keelkv::log {

class SyncLatencyMonitor {
 public:
  // Call this at least once a second. `latencies` has every write so far, in nanoseconds.
  void take_sample(const Histogram& latencies, MonotonicTime now);

  // Returns the lowest mean of the recent windows, or zero if too few of them had a write.
  Duration get_sustained_latency() const;

 private:
  static constexpr std::size_t kWindowCount = 6;

  std::array<std::optional<Duration>, kWindowCount> mean_latencies_;
  std::size_t window_index_ = 0;
  MonotonicTime window_end_time_;
  // These are the histogram's totals when the window began.
  std::uint64_t start_count_ = 0;
  std::uint64_t start_sum_ = 0;
};

}  // namespace keelkv::log
