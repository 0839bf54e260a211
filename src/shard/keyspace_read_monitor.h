#pragma once

#include <algorithm>

#include "base/clock.h"
#include "commands/shard_counters.h"

namespace keelkv::shard {

// Detects a client that counts or scans the keys of one shard after another. Slots that changed
// their owner meanwhile would be counted twice or never, so a move waits for such a client.
class KeyspaceReadMonitor {
 public:
  // Reads that follow each other more closely than this form one burst.
  static constexpr Duration kMaxReadGap = commands::kMaxKeyspaceReadGap;

  // `read_count` is DatabaseStatistics::keyspace_read_count.
  void record_sample(std::uint64_t read_count, MonotonicTime now) {
    if (std::exchange(read_count_, read_count) != read_count) record_read(now);
  }

  // A new primary calls this too, because its predecessor may just have answered a read.
  void record_read(MonotonicTime now) {
    burst_duration_ += now + kMaxReadGap - std::max(now, burst_end_time_);
    burst_end_time_ = now + kMaxReadGap;
  }

  // Returns whether a client that has read this shard may be about to read another.
  bool is_being_read(MonotonicTime now) const { return now < burst_end_time_; }

  // Returns whether move `move_id`, which is ready to freeze its slots, has to wait. Reads that go
  // on for longer than a fan-out in all are a steady workload, which must not stop a resharding.
  // The other shard of the move then refuses such reads briefly (commands::check_keyspace_read).
  bool should_delay_move(std::uint64_t move_id, MonotonicTime now) {
    if (std::exchange(move_id_, move_id) != move_id) burst_duration_ = {};
    return is_being_read(now) && burst_duration_ <= commands::kMaxFanOutDuration;
  }

 private:
  std::uint64_t read_count_ = 0;
  std::uint64_t move_id_ = 0;
  Duration burst_duration_{};  // This is the total since that move became ready.
  MonotonicTime burst_end_time_ = MonotonicTime::min();
};

}  // namespace keelkv::shard
