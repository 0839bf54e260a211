// This file implements work that yields to an event loop's I/O, timers and hooks. It gets the
// loop's idle time, and a guaranteed share of a busy loop. See journal/background-work.md.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <functional>

#include "base/clock.h"

namespace keelkv::io {

class BackgroundScheduler;

// The jobs of one group take turns, and divide the group's share among them.
enum class BackgroundGroup : std::uint8_t {
  kScan,         // Nothing waits for it: snapshots and defragmentation.
  kMaintenance,  // Expiry, freeing, slot moves and the logging of large results.
  kReplay,       // Replicas apply recent entries.
  kCatchUp,      // Replicas that are behind apply entries.
};

class BackgroundJob : public boost::intrusive::list_base_hook<
                          boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // `step` should take tens of microseconds, and calls schedule() if more work is left. It may
  // destroy the job.
  BackgroundJob(BackgroundScheduler& scheduler, std::function<void()> step)
      : scheduler_(scheduler), step_(std::move(step)) {}
  BackgroundJob(const BackgroundJob&) = delete;
  BackgroundJob& operator=(const BackgroundJob&) = delete;

  // Runs one step later, however often it is called until then.
  void schedule(BackgroundGroup group);

 private:
  friend class BackgroundScheduler;

  BackgroundScheduler& scheduler_;
  std::function<void()> step_;
  BackgroundGroup group_ = BackgroundGroup::kScan;
};

class BackgroundScheduler {
 public:
  // A quantum ends with the step that reaches this duration.
  static constexpr Duration kQuantumDuration = 25us;

  explicit BackgroundScheduler(std::function<MonotonicTime()> read_clock = MonotonicClock::now)
      : read_clock_(std::move(read_clock)) {}

  bool has_jobs() const;

  // Credits each group with its share. `is_overloaded`: foreground work is left over.
  void record_foreground_work(Duration duration, bool is_overloaded);

  // Runs one quantum of a group that has credit, and returns false if none has.
  bool run_guaranteed_quantum() { return run_quantum(/*needs_credit=*/true); }
  // Runs one quantum of any group, and returns false if there is no job.
  bool run_idle_quantum() { return run_quantum(/*needs_credit=*/false); }

 private:
  friend class BackgroundJob;

  struct Group {
    boost::intrusive::list<BackgroundJob, boost::intrusive::constant_time_size<false>> jobs;
    Duration credit{};  // This is negative after the group has run for more than its share.
  };

  bool run_quantum(bool needs_credit);

  const std::function<MonotonicTime()> read_clock_;
  std::array<Group, 4> groups_;  // It is indexed by BackgroundGroup.
  std::size_t next_group_index_ = 0;
};

}  // namespace keelkv::io
