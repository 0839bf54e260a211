#include "control/handover_backoff.h"

#include <algorithm>

namespace keelkv::control {

bool HandoverBackoff::try_start_handover(ShardId shard_id, const Handover& handover,
                                         MonotonicTime now) {
  const auto [entry, is_first] = attempts_.try_emplace(shard_id, handover, now);
  if (is_first) return true;
  Attempt& last = entry->second;
  const Duration elapsed = now - last.start_time;
  const bool has_same_source = handover.source_node == last.handover.source_node;
  last.has_slowness_followed |= elapsed < kMinInterval && !has_same_source &&
                                handover.is_source_slow && last.handover.is_source_slow;
  const Duration doubled_interval = std::min(2 * last.interval, kMaxInterval);
  const bool has_failed = has_same_source &&
                          handover.successor_node == last.handover.successor_node &&
                          elapsed < 2 * doubled_interval;
  const bool has_not_helped = last.has_slowness_followed && elapsed < 2 * kMaxInterval;
  const Duration interval = has_failed || has_not_helped ? doubled_interval : kMinInterval;
  // A failed handover may only have lost its command, so its first repetition is not delayed.
  if (elapsed < (has_failed ? last.interval : interval)) return false;
  last = {handover, now, interval};
  return true;
}

}  // namespace keelkv::control
