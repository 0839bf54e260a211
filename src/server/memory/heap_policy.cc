#include "server/memory/heap_policy.h"

#include <algorithm>
#include <utility>

#include "base/injection.h"
#include "base/types.h"

namespace keelkv::server {
namespace {

// The waste is tolerated up to `min_bytes` or `ratio` of the allocated memory, whichever is more.
struct Tolerance {
  std::size_t min_bytes = 0;
  double ratio = 0;

  bool is_exceeded(std::size_t wasted_bytes, const store::HeapUsage& usage) const {
    return wasted_bytes > std::max<double>(min_bytes, ratio * usage.allocated_bytes);
  }
};

constexpr Tolerance kFreePageTolerance{8 * kMiB, 0.02};
constexpr Tolerance kFragmentationTolerance{8 * kMiB, 0.04};
// This applies to the sum of both kinds, and the other two apply for kReclaimDuration afterwards.
constexpr Tolerance kStartTolerance{16 * kMiB, 0.15};
constexpr Duration kReclaimDuration = 2min;
constexpr Tolerance kToleranceNearLimit{kMiB, 0.005};

constexpr Duration kMinBackoff = 250ms;
constexpr Duration kMaxBackoff = 16s;
constexpr Duration kMaxDeferral = 20s;
constexpr double kMinShrinkRatio = 0.0025;

}  // namespace

// Pages are released last, when the free ranges are few and long. Each range costs a system call
// that interrupts every worker, and splits the huge pages at its ends.
HeapPolicy::Actions HeapPolicy::choose_deferrable_actions(const store::HeapUsage& usage,
                                                          bool is_defragmenting,
                                                          MonotonicTime now) {
  const bool is_shrinking =
      usage.allocated_bytes < (1 - kMinShrinkRatio) * previous_allocated_bytes_;
  previous_allocated_bytes_ = usage.allocated_bytes;
  if (kStartTolerance.is_exceeded(usage.fragmented_bytes + usage.free_page_bytes, usage))
    reclaim_end_time_ = now + kReclaimDuration;
  const MonotonicTime start_time = std::exchange(deferral_start_time_, std::nullopt).value_or(now);
  if (now >= reclaim_end_time_) return {};
  const bool is_overdue = now - start_time >= kMaxDeferral;
  const bool starts_pass = !is_defragmenting && (!is_shrinking || is_overdue) &&
                           should_defragment(usage, /*is_near_limit=*/false, now);
  if (!is_overdue && (is_shrinking || is_defragmenting || starts_pass)) {
    deferral_start_time_ = start_time;
    return {.should_defragment = starts_pass};
  }
  return {starts_pass, should_release_pages(usage, /*is_near_limit=*/false)};
}

bool HeapPolicy::should_release_pages(const store::HeapUsage& usage, bool is_near_limit) {
  return (is_near_limit ? kToleranceNearLimit : kFreePageTolerance)
      .is_exceeded(usage.free_page_bytes, usage);
}

bool HeapPolicy::should_defragment(const store::HeapUsage& usage, bool is_near_limit,
                                   MonotonicTime now) {
  if (reach_injection_point("store_defragment_everything")) return true;
  // A pass gains little if the allocations cannot move yet, or if the slabs are being filled.
  if (const auto previous_bytes = std::exchange(fragmented_bytes_before_pass_, std::nullopt)) {
    const bool was_effective = usage.fragmented_bytes < *previous_bytes / 4 * 3;
    backoff_ =
        was_effective ? Duration::zero() : std::clamp(2 * backoff_, kMinBackoff, kMaxBackoff);
    next_pass_time_ = now + backoff_;
    residual_bytes_ = usage.fragmented_bytes;
  }
  // During the backoff, only new fragmentation counts.
  residual_bytes_ = now < next_pass_time_ ? std::min(residual_bytes_, usage.fragmented_bytes) : 0;
  const Tolerance& tolerance = is_near_limit ? kToleranceNearLimit : kFragmentationTolerance;
  if (!tolerance.is_exceeded(usage.fragmented_bytes - residual_bytes_, usage)) return false;
  fragmented_bytes_before_pass_ = usage.fragmented_bytes;
  return true;
}

}  // namespace keelkv::server
