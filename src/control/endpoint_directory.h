// Finds the endpoints of the data nodes. Each node reports its own ports, so changing them takes
// only its restart.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "control/cluster_view.h"
#include "control/topology.h"

namespace keelkv::control {

// Adds "cluster_endpoints" and "standalone_endpoints" to each entry of `sites`, which is a result
// of describe_sites(). `configured_nodes` supplies the ports of the nodes that have not reported.
void describe_endpoints(const ClusterMap& map, const ClusterView& view,
                        const std::vector<config::NodeConfiguration>& configured_nodes,
                        nlohmann::ordered_json& sites);

// Returns whether the endpoints of the data node `name` should lose their clients.
bool are_endpoints_retiring(const ClusterMap& map, const ClusterView& view,
                            const std::string& name);

// Returns Topology::endpoints.
std::vector<NodeEndpoints> list_endpoints(const ClusterMap& map, const ClusterView& view);

}  // namespace keelkv::control
