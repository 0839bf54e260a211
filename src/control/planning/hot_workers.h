// Relieves a saturated worker that has far more load than the others. See journal/hot-shards.md.
#pragma once

#include "control/planning/map_editor.h"

namespace keelkv::control {

// Assigns slots of the worker's hot shards to shards of other workers. If those cannot be divided
// further, it prefers other nodes for the worker's remaining primaries.
void plan_hot_worker_relief(MapEditor& editor, const PlanningInput& input);

}  // namespace keelkv::control
