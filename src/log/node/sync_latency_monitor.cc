#include "log/node/sync_latency_monitor.h"

#include <utility>

namespace keelkv::log {
namespace {

constexpr Duration kWindowDuration = 1s;
constexpr std::size_t kMinMeasuredWindowCount = 4;

}  // namespace

void SyncLatencyMonitor::take_sample(const Histogram& latencies, MonotonicTime now) {
  if (now < window_end_time_) return;
  window_end_time_ = now + kWindowDuration;
  const std::uint64_t count =
      latencies.get_count() - std::exchange(start_count_, latencies.get_count());
  const std::uint64_t sum = latencies.get_sum() - std::exchange(start_sum_, latencies.get_sum());
  mean_latencies_[window_index_++ % kWindowCount] =
      count == 0 ? std::nullopt : std::optional(Duration(sum / count));
}

Duration SyncLatencyMonitor::get_sustained_latency() const {
  Duration min_latency = Duration::max();
  std::size_t measured_count = 0;
  for (const std::optional<Duration>& latency : mean_latencies_) {
    if (!latency) continue;
    min_latency = std::min(min_latency, *latency);
    ++measured_count;
  }
  return measured_count >= kMinMeasuredWindowCount ? min_latency : Duration::zero();
}

}  // namespace keelkv::log
