// Gives a busy thread a core of its own. The kernel tends to run a woken thread on its waker's
// core, where it waits although other cores are idle (journal/core-pinning.md).
#pragma once

#include <sched.h>

#include <cstdint>

#include "base/clock.h"
#include "io/file_descriptor.h"
#include "io/thread_confiner.h"

namespace keelkv::io {

// Holds what a thread did during one period.
struct ThreadActivity {
  Duration period{};
  Duration busy_duration{};
  Duration run_queue_duration{};  // It was runnable, and another thread had its core.
  std::uint64_t wakeup_count = 0;
};

// Decides whether a thread should be pinned. Performs no I/O.
class PinningPolicy {
 public:
  bool should_be_pinned(bool is_pinned, const ThreadActivity& activity);

 private:
  int contended_period_count_ = 0;
  int remaining_back_off_period_count_ = 0;
};

// Pins the thread that calls update() while PinningPolicy says so. It reserves its core first, so
// no two threads choose the same one.
class CorePinner {
 public:
  // The first `shared_core_fraction` of the cores that the process may use are reserved last, and
  // only by a thread that would take most of a core anyway.
  explicit CorePinner(double shared_core_fraction);
  ~CorePinner() { unpin_thread(); }

  bool is_pinned() const { return reservation_.is_valid(); }
  // Returns the part of the last period in which the thread was busy.
  double get_utilization() const { return utilization_; }

  // `idle_duration` and `wakeup_count` are the thread's totals.
  void update(MonotonicTime now, Duration idle_duration, std::uint64_t wakeup_count) {
    if (now - period_start_ >= kPeriod) [[unlikely]] {
      finish_period(now, idle_duration, wakeup_count);
    }
  }

 private:
  static constexpr Duration kPeriod = 100ms;

  void finish_period(MonotonicTime now, Duration idle_duration, std::uint64_t wakeup_count);
  bool try_pin_thread(const cpu_set_t& cores);
  bool try_pin_thread_to(int core);
  void unpin_thread();

  const std::shared_ptr<ThreadConfiner> confiner_ = ThreadConfiner::acquire_instance();
  cpu_set_t preferred_cores_{};
  cpu_set_t shared_cores_{};
  PinningPolicy policy_;
  FileDescriptor reservation_;
  FileDescriptor scheduler_statistics_;
  double utilization_ = 0;
  // These are the totals at the start of the period.
  MonotonicTime period_start_;
  Duration idle_duration_{};
  Duration run_queue_duration_{};
  std::uint64_t wakeup_count_ = 0;
};

}  // namespace keelkv::io
