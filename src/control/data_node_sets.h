// A majority of the data nodes can confirm a cluster map without the system log. Nodes that are cut
// off count that majority in their own, earlier map. So the map keeps each earlier set of data
// nodes for as long as such a majority may exist.
#pragma once

#include <set>
#include <string>

#include "control/planning/map_editor.h"

namespace keelkv::control {

using NodeNames = std::set<std::string>;

NodeNames list_data_nodes(const ClusterMap& map);

// Returns whether `names` has more than half of the data nodes of `map`, and spans two sites.
bool is_data_node_majority(const ClusterMap& map, const NodeNames& names);

// Returns whether the data nodes `outdated_nodes`, together with removed ones, are a majority in
// `map` or in an earlier map that they may have.
bool may_confirm_outdated_map(const ClusterMap& map, const NodeNames& outdated_nodes);

// Call this before a data node is added, changed or erased.
void keep_data_node_set(MapEditor& editor);
// Erases the earlier sets in which the nodes that may lack the current map are no majority.
void plan_data_node_set_cleanup(MapEditor& editor, const ClusterView& view);

// Returns "NAME at HOST:PORT" for the removed or replaced nodes that, if they still run, are a
// majority that confirms its outdated map.
std::set<std::string> list_unconfirmed_removals(const ClusterMap& map);
// Takes the operator's word that those nodes have stopped.
void confirm_removals(MapEditor& editor);

}  // namespace keelkv::control
