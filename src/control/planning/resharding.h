// Moves slots until ClusterRecord::target_shard_count shards own equal shares. Those are the shards
// with the lowest ids; the others are emptied and deleted. While the shares are unequal, it
// carries out ClusterRecord::slot_assignments instead.
#pragma once

#include <set>

#include "control/planning/map_editor.h"

namespace keelkv::control {

// Returns share `index` of `share_count` equal, contiguous shares of all slots.
SlotRange get_slot_share(std::size_t index, std::size_t share_count);

// Returns how many slots have yet to move.
std::size_t count_misplaced_slots(const ClusterMap& map);

bool is_resharding(const ClusterMap& map);

// Returns the shards that have yet to gain slots.
std::set<ShardId> list_growing_shards(const ClusterMap& map);

// Returns the data nodes that lack the memory for the next slot moves.
std::set<std::string> list_nodes_blocking_moves(const ClusterMap& map, const ClusterView& view);

// Records the outcome of finished slot moves, starts new ones, and erases emptied shards.
void plan_resharding(MapEditor& editor, const PlanningInput& input);

// Returns the argument of LogClient::delete_log for the removed shard `id`, which may be empty.
std::string_view find_removed_log_lineage(const ClusterMap& map, ShardId id);
// Returns a lineage with which every log node quarantines all of the log `id`.
SharedEntry make_abandoned_lineage_entry(ShardId id);

}  // namespace keelkv::control
