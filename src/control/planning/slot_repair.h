// Restores one owner for each slot after a forced recovery has lost slot moves, from a shard's log
// or from the cluster map.
#pragma once

#include <set>
#include <vector>

#include "control/messages.h"
#include "control/planning/map_editor.h"

namespace keelkv::control {

SlotSet list_moving_slots(const ClusterMap& map);

// Returns whether a primary has taken part in a move that `map` does not know.
bool has_unknown_moves(const ClusterMap& map, const ClusterView& view);
// Returns the logs on available log nodes whose shards `map` has never had.
std::set<ShardId> list_unknown_logs(const ClusterMap& map, const ClusterView& view);
// Returns the shards whose primaries own other slots than `map` says, apart from the moving ones.
std::vector<ShardId> list_shards_with_wrong_slots(const ClusterMap& map, const ClusterView& view);

// A forced recovery of the system shard may have lost moves. This entry marks the map until every
// shard has had a primary, and the map has followed them.
SharedEntry make_unverified_slots_entry();
bool has_unverified_slots(const ClusterMap& map);
// Fails if a forced recovery could make shard `id` serve slots that it has given to a shard that
// cannot report now. The repair would later delete what clients have written to them. It also fails
// while a log is unknown, because the keys of that shard would read as missing.
Status check_slot_recipients(const ClusterMap& map, const ClusterView& view, ShardId id);
// Fails if a log node that has been down since a forced recovery of `map` may store an unknown log.
Status check_unreported_logs(const ClusterMap& map, const ClusterView& view);
// Returns the slots that a shard must not serve if it was ever recovered by force, because a shard
// that has yet to report may have taken them.
SlotSet list_unverified_slots(const ClusterMap& map, const ClusterView& view);

// Returns whether the recovered `map` has shard `id`, although its three log nodes are available,
// and no node has its log or its data, as after its removal.
bool is_log_deleted(const ClusterMap& map, const ClusterView& view, ShardId id);
// Erases shard `id` if its log is deleted. If the log is unknown instead, has it quarantined.
Status abandon_shard(MapEditor& editor, const ClusterView& view, ShardId id);

// Makes the map follow the shards that own slots, and erases the moves that cannot end.
void plan_slot_map_repair(MapEditor& editor, const PlanningInput& input);
// Once the map needs no repair, makes a shard give up the slots that have another owner too, and
// take those of its own that have none.
void plan_slot_corrections(const ClusterMap& map, const PlanningInput& input,
                           std::vector<CopyCommand>& commands);

}  // namespace keelkv::control
