// Decides whether the event loop submits journal writes with Linux AIO, or a thread makes them.
// AIO is faster, but a kernel thread completes it on the core of the disk's interrupt, and waits
// there for milliseconds if any program keeps that core busy (journal/journal-writes.md). Performs
// no I/O.
#pragma once

#include <optional>

#include "base/clock.h"

namespace keelkv::log {

class JournalPathPolicy {
 public:
  bool should_use_async_io(MonotonicTime now) const { return now >= thread_end_time_; }

  // `latency` is that of a write that has completed at `now`, on either path.
  void record_write(Duration latency, MonotonicTime now);

 private:
  void switch_path(MonotonicTime now);

  std::optional<Duration> typical_latency_;
  MonotonicTime period_start_time_;
  int stall_count_ = 0;
  MonotonicTime thread_end_time_;
  Duration thread_duration_{};
};

}  // namespace keelkv::log
