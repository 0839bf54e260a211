// A kernel thread completes an AIO write on the core that took the disk's interrupt, and waits
// there for milliseconds if any program keeps that core busy (journal/journal-writes.md).
#pragma once

#include <atomic>
#include <cstdint>
#include <istream>
#include <map>
#include <set>
#include <thread>

namespace keelkv::log {

// Interprets successive readings of /proc/interrupts and /proc/stat.
class InterruptCoreSampler {
 public:
  // Returns whether the cores that take disk interrupts are known, and have had idle time and run
  // no program since the previous call.
  bool are_cores_idle(std::istream& interrupts, std::istream& core_times);

 private:
  // These are totals since the machine started.
  struct CoreCounters {
    std::int64_t interrupt_count = 0;
    std::int64_t user_ticks = 0;
    std::int64_t idle_ticks = 0;
    std::int64_t total_ticks = 0;
  };
  using Counters = std::map<int, CoreCounters>;

  static void read_interrupt_counts(std::istream& interrupts, Counters& counters);
  static void read_core_times(std::istream& core_times, Counters& counters);

  Counters previous_counters_;
  // A core stays here while it is busy, because interrupts may follow the submitting thread back.
  std::set<int> busy_cores_;
};

// Samples on its own thread, because the kernel needs up to milliseconds to format those files.
class InterruptCoreMonitor {
 public:
  InterruptCoreMonitor();

  bool are_cores_idle() const;

 private:
  void run(const std::stop_token& stop_token);

  std::atomic<bool> are_cores_idle_ = false;
  std::jthread thread_;
};

}  // namespace keelkv::log
