// Snapshots that the controller or an operator asks for. Copies schedule the others themselves.
#pragma once

#include "control/messages.h"
#include "control/planning/map_editor.h"

namespace keelkv::control {

// Returns the command for the copy that is best suited, or nothing if no copy serves.
std::optional<CopyCommand> plan_snapshot(const ClusterView& view, ShardId shard_id);

// Trims the largest log of each log node whose logs take more space than its disk has left, and
// takes the snapshots that a damaged archive needs.
void plan_trimming(const ClusterMap& map, const PlanningInput& input,
                   std::vector<CopyCommand>& commands);

}  // namespace keelkv::control
