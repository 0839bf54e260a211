#pragma once

#include "control/cluster_view.h"
#include "control/topology.h"

namespace keelkv::control {

// Returns the Topology of data node `self`. A shard without a live primary keeps the one that it
// has in `previous`.
Topology build_topology(const std::string& cluster_name, const ClusterMap& map,
                        const ClusterView& view, const NodeRecord& self, const Topology& previous);

}  // namespace keelkv::control
