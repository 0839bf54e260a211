#include "io/core_pinner.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "io/cores.h"

namespace keelkv::io {
namespace {

constexpr double kBusyWakeupsPerSecond = 1000;
constexpr double kBusyUtilization = 0.2;
// A pinned thread stays pinned down to this part of the two thresholds.
constexpr double kHysteresis = 0.25;
constexpr double kMinSharedCoreUtilization = 0.5;
constexpr double kMaxRunQueueFraction = 0.1;
constexpr int kMaxContendedPeriodCount = 2;
constexpr int kBackOffPeriodCount = 5;

}  // namespace

bool PinningPolicy::should_be_pinned(bool is_pinned, const ThreadActivity& activity) {
  const bool is_contended =
      is_pinned && activity.run_queue_duration > kMaxRunQueueFraction * activity.period;
  contended_period_count_ = is_contended ? contended_period_count_ + 1 : 0;
  // During the back-off, the kernel moves the thread to a core with less contention.
  if (contended_period_count_ >= kMaxContendedPeriodCount) {
    remaining_back_off_period_count_ = kBackOffPeriodCount;
  }
  if (remaining_back_off_period_count_ > 0) {
    --remaining_back_off_period_count_;
    return false;
  }
  const double threshold_seconds = to_seconds(activity.period) * (is_pinned ? kHysteresis : 1);
  return activity.wakeup_count >= kBusyWakeupsPerSecond * threshold_seconds ||
         to_seconds(activity.busy_duration) >= kBusyUtilization * threshold_seconds;
}

CorePinner::CorePinner(double shared_core_fraction) {
  const cpu_set_t& allowed_cores = confiner_->get_allowed_cores();
  const int core_count = CPU_COUNT(&allowed_cores);
  if (core_count < kMinCoreCountForPinning) return;
  for (int core = 0, index = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &allowed_cores)) continue;
    const bool is_shared = index++ < shared_core_fraction * core_count;
    CPU_SET(core, is_shared ? &shared_cores_ : &preferred_cores_);
  }
}

void CorePinner::finish_period(MonotonicTime now, Duration idle_duration,
                               std::uint64_t wakeup_count) {
  const auto take_increase = [](auto& previous_total, auto total) {
    return total - std::exchange(previous_total, total);
  };
  ThreadActivity activity{.period = take_increase(period_start_, now),
                          .wakeup_count = take_increase(wakeup_count_, wakeup_count)};
  activity.busy_duration = activity.period - take_increase(idle_duration_, idle_duration);
  utilization_ = to_seconds(activity.busy_duration) / to_seconds(activity.period);
  if (is_pinned()) {
    activity.run_queue_duration =
        take_increase(run_queue_duration_, read_run_queue_duration(scheduler_statistics_));
  }
  if (!policy_.should_be_pinned(is_pinned(), activity)) {
    unpin_thread();
  } else if (!is_pinned() && !try_pin_thread(preferred_cores_) &&
             utilization_ >= kMinSharedCoreUtilization) {
    try_pin_thread(shared_cores_);
  }
}

// The current core comes first, because the kernel has chosen it and its caches are warm.
bool CorePinner::try_pin_thread(const cpu_set_t& cores) {
  const int current_core = std::max(sched_getcpu(), 0);
  for (int offset = 0; offset < CPU_SETSIZE; ++offset) {
    const int core = (current_core + offset) % CPU_SETSIZE;
    if (CPU_ISSET(core, &cores) && try_pin_thread_to(core)) return true;
  }
  return false;
}

bool CorePinner::try_pin_thread_to(int core) {
  FileDescriptor reservation = reserve_core(core);
  if (!reservation.is_valid()) return false;
  // Without these statistics, contention for the core would go unnoticed.
  scheduler_statistics_ = open_scheduler_statistics(gettid());
  if (!scheduler_statistics_.is_valid() || !confiner_->pin_thread(core)) return false;
  run_queue_duration_ = read_run_queue_duration(scheduler_statistics_);
  reservation_ = std::move(reservation);
  return true;
}

void CorePinner::unpin_thread() {
  if (!is_pinned()) return;
  confiner_->unpin_thread();
  reservation_.reset();
}

}  // namespace keelkv::io
