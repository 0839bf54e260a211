// An operator drains a node for maintenance. It keeps its copies or log members, also while it is
// down, and receives no others. A drained copy is a primary or a gateway only if no other can be.
// See journal/draining.md.
#pragma once

#include "control/messages.h"
#include "control/planning/map_editor.h"

namespace keelkv::control {

bool is_drained(const ClusterMap& map, std::string_view node);

// Call this for a node that leaves the map too. `is_now_drained` needs ClusterVersion::k4.
void mark_drained(MapEditor& editor, std::string_view node, bool is_now_drained);

// Fails if the cluster version is too old, or if a shard would have only drained copies.
Status apply_drain_request(MapEditor& editor, const SetDrained& request);

}  // namespace keelkv::control
