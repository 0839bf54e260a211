// Bounds a primary's uncommitted writes in time, so that overload leads to refusals before
// execution and not to unknown outcomes. See journal/overload.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/clock.h"
#include "base/types.h"

namespace keelkv::shard {

// Finds the size of the backlog that commits within a target time. Each shard has its own, and they
// share the log nodes' bandwidth as TCP connections share a link.
class BacklogLimit {
 public:
  static constexpr std::uint64_t kMinBytes = 256 * kKiB;
  // An unused limit returns to this size, which all shards together can send in one burst.
  static constexpr std::uint64_t kInitialBytes = 2 * kMiB;
  static constexpr std::uint64_t kMaxBytes = kGiB;

  explicit BacklogLimit(Duration target_latency) : target_latency_(target_latency) {}

  std::uint64_t get_bytes() const { return limit_bytes_; }
  void record_full_backlog() { was_full_ = true; }

  // Call this for one record at a time, each appended after the previous one has committed.
  void record_commit_latency(Duration latency) {
    const double ratio = to_seconds(target_latency_) / to_seconds(std::max(latency, Duration(1)));
    double bytes = static_cast<double>(limit_bytes_) * std::min(ratio, 2.0);
    if (!std::exchange(was_full_, false)) {
      bytes = std::min<double>(bytes, std::max(kInitialBytes, limit_bytes_ / 8 * 7));
    }
    limit_bytes_ = std::clamp(static_cast<std::uint64_t>(bytes), kMinBytes, kMaxBytes);
  }

 private:
  Duration target_latency_;
  std::uint64_t limit_bytes_ = kInitialBytes;
  bool was_full_ = false;
};

// Represents the wait of one write for room in the backlog.
struct BacklogWait {
  std::int64_t ticket = 0;  // Waiting writes are woken in this order. It is 0 without a wait.
  Lsn initial_lsn = 0;      // This was the last record when the wait began.
  // The timeout runs from the first time that other writes took the room. A log that commits
  // nothing is not overloaded, and has a longer timeout.
  MonotonicTime deadline = MonotonicTime::max();
};

}  // namespace keelkv::shard
