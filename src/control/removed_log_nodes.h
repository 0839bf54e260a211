#pragma once

#include <set>
#include <string>

#include "control/cluster_map.h"

namespace keelkv::control {

// Erases from `configuration` the log nodes that an earlier map had and `map` lacks, so that no
// election waits for them as non-members. `mapped_node_names` accumulates the nodes of all maps. A
// node that none of them had stays, because the map may have been rolled back.
void forget_removed_log_nodes(const ClusterMap& map, std::set<std::string>& mapped_node_names,
                              config::Configuration& configuration);

}  // namespace keelkv::control
