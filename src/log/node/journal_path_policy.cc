#include "log/node/journal_path_policy.h"

#include <algorithm>

namespace keelkv::log {
namespace {

// A write has stalled if it takes this much longer than twice the typical latency.
constexpr Duration kMinStallDuration = 1ms;
// This many stalls in one period reach the 99th percentile of the commit latency.
constexpr int kMaxStallCount = 8;
constexpr Duration kPeriod = 1s;
// The time on the thread doubles whenever AIO stalls again soon after it.
constexpr Duration kMinThreadDuration = 4s;
constexpr Duration kMaxThreadDuration = 64s;
// A sample has this inverse weight in the moving average.
constexpr int kSmoothingDivisor = 64;

}  // namespace

void JournalPathPolicy::record_write(Duration latency, MonotonicTime now) {
  const Duration typical = typical_latency_.value_or(latency);
  const Duration limit = (2 * typical) + kMinStallDuration;
  typical_latency_ = typical + ((std::min(latency, limit) - typical) / kSmoothingDivisor);
  if (latency <= limit) return;
  if (now - period_start_time_ >= kPeriod) {
    period_start_time_ = now;
    stall_count_ = 0;
  }
  if (++stall_count_ == kMaxStallCount) switch_path(now);
}

void JournalPathPolicy::switch_path(MonotonicTime now) {
  period_start_time_ = now;
  stall_count_ = 0;
  if (!should_use_async_io(now)) {
    // The thread stalls too, so the cause is the disk.
    thread_duration_ = {};
  } else if (now - thread_end_time_ < kMinThreadDuration) {
    thread_duration_ = std::clamp(2 * thread_duration_, kMinThreadDuration, kMaxThreadDuration);
  } else {
    thread_duration_ = kMinThreadDuration;
  }
  thread_end_time_ = now + thread_duration_;
}

}  // namespace keelkv::log
