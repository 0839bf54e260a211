#include "log/client/append_channel.h"

#include <algorithm>

#include "base/injection.h"

namespace keelkv::log {
namespace {

// Bounds how far a member lags, and how long writes wait when the second-fastest member fails.
constexpr Duration kMaxAppendInterval = 2ms;
// A shorter wait would cost more for its timer than it saves.
constexpr Duration kMinAppendInterval = 200us;
constexpr Duration kMaxPreferenceCost = 150us;
// A sample has this inverse weight in the moving average, as in TCP's round-trip estimate.
constexpr int kLatencySmoothingDivisor = 8;
constexpr Duration kTimedBatchInterval = 10ms;

}  // namespace

std::array<Duration, kMemberCount> compute_append_intervals(
    const MemberLatencies& latencies, std::optional<std::size_t> preferred_index) {
  static_assert(kMemberCount == 3 && kQuorumSize == 2);
  std::array<std::size_t, kMemberCount> indexes{0, 1, 2};
  std::ranges::sort(indexes, {}, [&latencies](std::size_t index) {
    return latencies[index].value_or(Duration::max());
  });
  auto [fastest, second, slowest] = indexes;
  std::array<Duration, kMemberCount> intervals{};
  if (!latencies[second]) return intervals;
  if (slowest == preferred_index && latencies[slowest] &&
      *latencies[slowest] - *latencies[second] < kMaxPreferenceCost) {
    std::swap(second, slowest);
  }
  // Half of the fastest member's lead remains for the variation of its latency.
  intervals[fastest] = std::min((*latencies[second] - *latencies[fastest]) / 2, kMaxAppendInterval);
  // A member that is at most a quarter slower often answers first.
  if (latencies[slowest] && (preferred_index || *latencies[slowest] > *latencies[second] * 5 / 4)) {
    intervals[slowest] = std::min(*latencies[second] / 2, kMaxAppendInterval);
  }
  std::ranges::replace_if(
      intervals, [](Duration interval) { return interval < kMinAppendInterval; }, Duration::zero());
  return intervals;
}

void AppendChannel::record_latency(Duration latency) {
  latency = std::max(latency, Duration::zero());
  latency_ = latency_ ? *latency_ + (latency - *latency_) / kLatencySmoothingDivisor : latency;
}

bool AppendChannel::reserve_send(ShardId shard_id, Duration min_interval, MonotonicTime now) {
  const MonotonicTime send_time = last_send_time_ + min_interval;
  if (now <= last_send_time_ || now >= send_time) {
    record_send(now);
    return true;
  }
  reach_injection_point("log_append_deferred");
  deadline_ = std::min(deadline_, send_time);
  if (std::ranges::find(deferred_shards_, shard_id) == deferred_shards_.end()) {
    deferred_shards_.push_back(shard_id);
  }
  return false;
}

void AppendChannel::release_deferred_shards(MonotonicTime now, MonotonicTime due_time,
                                            std::vector<ShardId>& shard_ids) {
  if (deferred_shards_.empty() || (now > last_send_time_ && deadline_ > due_time)) return;
  record_send(now);
  deadline_ = MonotonicTime::max();
  shard_ids.insert(shard_ids.end(), deferred_shards_.begin(), deferred_shards_.end());
  deferred_shards_.clear();
}

void AppendChannel::record_send(MonotonicTime now) {
  last_send_time_ = now;
  if (deferred_shards_.empty()) return;
  last_batch_time_ = now;
  if (now >= last_timed_batch_time_ + kTimedBatchInterval) last_timed_batch_time_ = now;
}

}  // namespace keelkv::log
