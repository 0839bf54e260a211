// Keeps a process's other threads off the cores that pinned threads have reserved. The kernel
// otherwise runs a woken thread, such as a snapshot's compressor, on its waker's core for a time
// slice of milliseconds (journal/core-pinning.md).
#pragma once

#include <sched.h>

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <thread>

#include "base/clock.h"

namespace keelkv::io {

// Thread-safe.
class ThreadConfiner {
 public:
  // A thread with this nice value never gets the reserved cores while there are others.
  static constexpr int kDeferrableNiceValue = 11;

  // Returns the process's instance, which exists while it has an owner.
  static std::shared_ptr<ThreadConfiner> acquire_instance();
  // Undoes the pinning that the calling thread may have inherited from its creator.
  static void unpin_new_thread();

  // If the cpuset ever lacks one of `allowed_cores`, all threads get the whole cpuset for good.
  explicit ThreadConfiner(const cpu_set_t& allowed_cores);
  ~ThreadConfiner();

  // Returns the cores of the process before any thread was pinned or confined.
  const cpu_set_t& get_allowed_cores() const { return allowed_cores_; }

  // Both apply to the calling thread. pin_thread() returns whether the kernel accepted `core`.
  bool pin_thread(int core);
  void unpin_thread();

 private:
  void run(const std::stop_token& stop_token);
  // Returns the time that the unpinned threads have waited for a core since the previous call.
  Duration measure_run_queue_duration();
  cpu_set_t find_unreserved_cores() const;
  void confine_threads(const cpu_set_t& cores, const cpu_set_t& deferrable_cores);

  const cpu_set_t allowed_cores_;
  std::map<pid_t, Duration> run_queue_durations_;  // These are totals, and belong to `thread_`.
  std::mutex mutex_;
  bool has_lost_cores_ = false;
  std::set<pid_t> pinned_threads_;
  cpu_set_t shared_cores_;  // The unpinned threads run on these.
  std::jthread thread_;
};

}  // namespace keelkv::io
