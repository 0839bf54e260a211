#include "control/handover_backoff.h"

#include <algorithm>

namespace keelkv::control {

bool HandoverBackoff::try_start_handover(ShardId shard_id, const std::string& successor_node,
                                         MonotonicTime now) {
  const auto [entry, is_first] = attempts_.try_emplace(shard_id, successor_node, now);
  if (is_first) return true;
  Attempt& last = entry->second;
  const Duration elapsed = now - last.start_time;
  // The source does not matter, because the third copy can win the election of a failed handover.
  const Duration doubled_interval = std::min(2 * last.interval, kMaxInterval);
  const bool has_failed = !last.has_succeeded && successor_node == last.successor_node &&
                          elapsed < 2 * doubled_interval;
  // A failed handover may only have lost its command, so its first repetition is not delayed.
  if (elapsed < (has_failed ? last.interval : kMinInterval)) return false;
  last = {successor_node, now, has_failed ? doubled_interval : kMinInterval};
  return true;
}

void HandoverBackoff::record_requested_handovers(
    absl::FunctionRef<bool(ShardId, const std::string& node)> is_primary) {
  for (auto& [shard_id, attempt] : attempts_)
    attempt.has_succeeded = attempt.has_succeeded || is_primary(shard_id, attempt.successor_node);
}

}  // namespace keelkv::control
