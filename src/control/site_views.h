// Decides which copy of each shard serves the clients of each site.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "control/cluster_view.h"
#include "control/topology.h"

namespace keelkv::control {

// Returns the data nodes whose direct ports extend beyond their first block.
std::set<std::string> list_nodes_without_site_ports(const ClusterMap& map);

// Returns the array "sites" of a status report, with the seed addresses of each site's clients.
nlohmann::ordered_json describe_sites(const ClusterMap& map);

// Returns Topology::site_views for the node `own_name`, given the other fields of `topology`.
std::vector<SiteView> build_site_views(
    const ClusterMap& map, const ClusterView& view, const Topology& topology,
    const std::map<ShardId, std::vector<std::string>>& election_orders,
    const std::string& own_name);

}  // namespace keelkv::control
