#pragma once

#include "control/planning/map_editor.h"

namespace keelkv::control {

// While ClusterRecord::is_rebalancing is set, evens out copies by memory and log members by size
// within each site, and then primaries by command rate across all data nodes. Clears the flag once
// every node is reachable and no move is an improvement.
void plan_rebalancing(MapEditor& editor, const PlanningInput& input);

}  // namespace keelkv::control
