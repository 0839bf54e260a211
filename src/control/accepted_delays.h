// The map keeps the delay that a slow copy had when an operator chose it as the primary, so that
// the SlowCopyMonitor of a restarted node does not reverse that choice.
#pragma once

#include "control/copy_delay.h"
#include "control/planning/map_editor.h"

namespace keelkv::control {

// Records the present delay of the shard's preferred copy, if that is slow.
void record_accepted_delay(MapEditor& editor, const ClusterView& view, const ShardRecord& shard);
// Returns the recorded delay of the shard's preferred copy.
std::optional<CopyDelay> find_accepted_delay(const ClusterMap& map, const ShardRecord& shard);
// Erases the delays of the copies that are no longer preferred, or no longer slow.
void plan_accepted_delay_cleanup(MapEditor& editor, const PlanningInput& input);

}  // namespace keelkv::control
