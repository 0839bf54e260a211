// This file defines the controller's decisions, as functions of the committed map and the current
// view. They keep no state of their own, so a new controller continues wherever the previous one
// stopped.
#pragma once

#include "control/messages.h"
#include "control/planning/map_editor.h"

namespace keelkv::control {

// Returns the changes to commit next. Precondition: map.is_initialized().
std::vector<MapChange> plan_map_changes(const ClusterMap& map, const PlanningInput& input);

// Returns the commands that bring the shards closer to `map`.
std::vector<CopyCommand> plan_copy_commands(const ClusterMap& map, const PlanningInput& input);

// Returns the node that should take `shard` over from `primary`: the preferred one if it can, or
// else the one with the fewest primaries in `primary_counts`. A slow copy comes last. Returns
// nullptr if none can.
const CopyRecord* choose_successor(const ClusterMap& map, const ShardRecord& shard,
                                   const CopyStatus& primary, const ClusterView& view,
                                   const std::map<std::string, std::size_t>& primary_counts = {});

}  // namespace keelkv::control
