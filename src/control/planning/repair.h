#pragma once

#include "control/planning/map_editor.h"

namespace keelkv::control {

// Moves copies and log members off nodes that are leaving or have been unreachable for
// replace_node_after, records finished moves, and erases leaving nodes that hold nothing.
void plan_repairs(MapEditor& editor, const PlanningInput& input);

// Returns whether `node` is leaving, and holds a copy or a log member for which no other node of
// its site has room.
bool is_removal_blocked(const ClusterMap& map, const ClusterView& view, const NodeRecord& node);

}  // namespace keelkv::control
