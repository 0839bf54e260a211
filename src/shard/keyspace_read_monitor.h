#pragma once

#include "base/clock.h"
#include "commands/shard_counters.h"

namespace keelkv::shard {

// Detects a client that counts or scans the keys of one shard after another. Slots that changed
// their owner meanwhile would be counted twice or never, so a move waits for such a client.
class KeyspaceReadMonitor {
 public:
  // Reads that follow each other more closely than this form one burst.
  static constexpr Duration kMaxReadGap = 250ms;

  // `read_count` is DatabaseStatistics::keyspace_read_count.
  void record_sample(std::uint64_t read_count, MonotonicTime now) {
    if (std::exchange(read_count_, read_count) == read_count) return;
    if (now >= burst_end_time_) burst_start_time_ = now;
    burst_end_time_ = now + kMaxReadGap;
  }

  // A burst that does not end is a steady workload, which must not stop a resharding.
  bool is_in_burst(MonotonicTime now) const {
    return now < burst_end_time_ && now - burst_start_time_ < commands::kMaxFanOutDuration;
  }

 private:
  std::uint64_t read_count_ = 0;
  MonotonicTime burst_start_time_;
  MonotonicTime burst_end_time_ = MonotonicTime::min();
};

}  // namespace keelkv::shard
