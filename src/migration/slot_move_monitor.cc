#include "migration/slot_move_monitor.h"

#include <algorithm>

#include "migration/cluster_nodes.h"

namespace keelkv::migration {

SlotMoveMonitor::SlotMoveMonitor(client::ClusterOptions options, const SourceShard& shard,
                                 ReplicationLink& link,
                                 const std::atomic<std::int64_t>& applied_offset)
    : shard_(shard),
      link_(link),
      applied_offset_(applied_offset),
      source_(std::move(options)),
      poller_([this](const std::stop_token& stop_token) { run_polls(stop_token); }) {}

Result<SlotMoveMonitor::Observation> SlotMoveMonitor::observe_slots(std::int64_t min_offset) {
  if (const std::lock_guard lock(observation_mutex_); observation_.offset >= min_offset)
    return observation_;
  const std::lock_guard source_lock(source_mutex_);
  Observation observation{link_.get_received_offset(), {}};
  KEELKV_ASSIGN_OR_RETURN(const auto nodes, read_cluster_nodes(source_, shard_.primary));
  // After a failover, the next session asks the new primary.
  const auto has_same_slots = [this](const ClusterNode& node) {
    return node.slots.count() == shard_.slots.size() &&
           std::ranges::all_of(shard_.slots, [&](Slot slot) { return node.slots[slot]; });
  };
  if (nodes.front().is_replica && std::ranges::any_of(nodes, has_same_slots)) {
    return make_error(ErrorCode::kUnavailable, "{} is not a primary",
                      io::format_endpoint(shard_.primary));
  }
  for (const Slot slot : shard_.slots) {
    observation.departing_slots[slot] =
        nodes.front().exported_slots[slot] || !nodes.front().slots[slot];
  }
  const std::lock_guard lock(observation_mutex_);
  return observation_ = observation;
}

void SlotMoveMonitor::run_polls(const std::stop_token& stop_token) {
  constexpr Duration kPollInterval = 50ms;
  while (!stop_token.stop_requested()) {
    const std::int64_t offset = link_.get_received_offset();
    std::this_thread::sleep_for(kPollInterval);
    if (offset > applied_offset_ && link_.get_status()) std::ignore = observe_slots(offset);
  }
}

}  // namespace keelkv::migration
