// Keeps ClusterRecord::slot_assignments, which plan_resharding() carries out.
#pragma once

#include "control/planning/map_editor.h"

namespace keelkv::control {

// The slots of `assignment` leave any earlier one. From then on, the shards keep unequal shares.
Status assign_slots(MapEditor& editor, const SlotAssignment& assignment);

// Returns to equal shares. Moves that have begun still finish.
void cancel_slot_assignments(ClusterRecord& cluster);

// Forgets the slots that have reached their targets.
void finish_slot_assignments(MapEditor& editor);

}  // namespace keelkv::control
