// Batches the appends to members that no commit is waiting for. A commit waits for the second
// acknowledgement, so only the second-fastest member needs each entry at once. The others still get
// every entry before it commits. See journal/append-pacing.md.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/types.h"
#include "log/protocol/membership.h"

namespace keelkv::log {

// By member index, the expected time from an append to its acknowledgement. It is absent for a
// member that has not been measured or does not accept appends.
using MemberLatencies = std::array<std::optional<Duration>, kMemberCount>;

// Returns by member index the minimum time between appends that delays no commit. If the two slower
// members are about equally fast, neither is batched, unless `preferred_index` is set.
std::array<Duration, kMemberCount> compute_append_intervals(
    const MemberLatencies& latencies, std::optional<std::size_t> preferred_index);

// The appends on one connection, which all sessions of a LogClient share. A pass is one call of
// LogClient::poll(), and is identified by its `now`.
class AppendChannel {
 public:
  // Returns the moving average of the recorded latencies, or nothing before the first one.
  std::optional<Duration> get_latency() const { return latency_; }
  void record_latency(Duration latency);

  // Returns true if `shard_id` may send in this pass, because another shard does or `min_interval`
  // has passed. Otherwise the shard is deferred until release_deferred_shards() returns it.
  bool reserve_send(ShardId shard_id, Duration min_interval, MonotonicTime now);

  // Returns true if this pass sends a batch of deferred appends whose sync may wait too. Some
  // batches never do, because they measure the latency.
  bool can_defer_sync(MonotonicTime now) const {
    return now == last_batch_time_ && now != last_timed_batch_time_;
  }

  // Returns when the deferred shards are due, or MonotonicTime::max() if there are none.
  MonotonicTime get_deadline() const { return deadline_; }
  // If the deferred shards are due at `due_time` or another shard has sent in this pass, lets them
  // send in this pass and appends them to `shard_ids`.
  void release_deferred_shards(MonotonicTime now, MonotonicTime due_time,
                               std::vector<ShardId>& shard_ids);

 private:
  void record_send(MonotonicTime now);

  std::optional<Duration> latency_;
  MonotonicTime last_send_time_;
  MonotonicTime last_batch_time_;
  MonotonicTime last_timed_batch_time_;
  MonotonicTime deadline_ = MonotonicTime::max();
  std::vector<ShardId> deferred_shards_;
};

}  // namespace keelkv::log
