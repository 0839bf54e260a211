#include "log/client/wall_clock_errors.h"

#include <algorithm>
#include <cstdlib>

#include "base/injection.h"

namespace keelkv::log {
namespace {

// The two clocks of a machine may drift apart by this fraction of the elapsed time without a step.
constexpr std::int64_t kDriftDivisor = 10;
// Both readings are rounded to milliseconds, and are not exactly simultaneous.
constexpr std::int64_t kMaxReadingErrorMs = 2;

}  // namespace

std::int64_t WallClockErrors::Estimate::compute_offset(const Estimate& other) const {
  return std::max<std::int64_t>(min_time - other.max_time, 0) +
         std::min<std::int64_t>(max_time - other.min_time, 0);
}

std::int64_t WallClockErrors::Clock::compute_step_ms(UnixMilliseconds unix_time,
                                                     MonotonicTime elapsed_time) const {
  return unix_time - last_unix_time - ((elapsed_time - *last_elapsed_time) / 1ms);
}

void WallClockErrors::record_reading(std::size_t index, UnixMilliseconds unix_time,
                                     MonotonicTime elapsed_time) {
  Clock& clock = clocks_[index];
  if (clock.last_elapsed_time) {
    const std::int64_t step_ms = clock.compute_step_ms(unix_time, elapsed_time);
    const std::int64_t drift_ms = (elapsed_time - *clock.last_elapsed_time) / 1ms / kDriftDivisor;
    if (std::abs(step_ms) > kMaxAgreedOffsetMs + drift_ms) clock.error_ms += step_ms;
  }
  clock.last_elapsed_time = elapsed_time;
  clock.last_unix_time = unix_time;
}

bool WallClockErrors::is_unchanged(std::size_t index, UnixMilliseconds unix_time,
                                   MonotonicTime elapsed_time) const {
  const Clock& clock = clocks_[index];
  return clock.last_elapsed_time &&
         std::abs(clock.compute_step_ms(unix_time, elapsed_time)) <= kMaxReadingErrorMs;
}

void WallClockErrors::compare_clocks(std::span<const Estimate> estimates, MonotonicTime now) {
  const auto has_clock_within = [&](const Estimate& estimate, std::int64_t distance_ms) {
    return std::ranges::any_of(estimates, [&](const Estimate& other) {
      return other.index != estimate.index &&
             std::abs(estimate.compute_offset(other)) <= distance_ms;
    });
  };
  const auto has_support = [&](const Estimate& estimate) {
    return has_clock_within(estimate, kMaxAgreedOffsetMs);
  };
  const auto supported = std::ranges::find_if(estimates, has_support);
  const MonotonicTime oldest_request_time =
      std::ranges::min(estimates, {}, &Estimate::request_time).request_time;
  std::array<std::optional<MonotonicTime>, kMemberCount + 1> outvoted_since;
  for (const Estimate& estimate : estimates) {
    Clock& clock = clocks_[estimate.index];
    if (has_support(estimate)) {
      // An error near the limit is kept, because a more exact sample may show a disagreement.
      if (std::abs(clock.error_ms) > 2 * kMaxAgreedOffsetMs ||
          has_clock_within(estimate, kMaxAgreedOffsetMs / 2)) {
        clock.error_ms = 0;
      }
    } else if (supported != estimates.end()) {
      outvoted_since[estimate.index] = clock.outvoted_since.value_or(now);
      // After a fault of both local clocks, the older samples agree with them against a new one.
      if (oldest_request_time > *outvoted_since[estimate.index] ||
          reach_injection_point("bug_outvote_clock_with_old_sample")) {
        clock.error_ms = estimate.compute_offset(*supported);
      }
    }
  }
  for (std::size_t index = 0; index < clocks_.size(); ++index)
    clocks_[index].outvoted_since = outvoted_since[index];
}

}  // namespace keelkv::log
