// This file defines the order in which the copies of a shard campaign. It affects only which copy
// wins and how soon: any order is safe, also one on which the nodes disagree.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "control/cluster_map.h"
#include "control/cluster_view.h"

namespace keelkv::control {

// Returns the nodes of each shard's copies. The preferred node is first. The second is chosen so
// that the loss of any one site leaves the other sites' nodes with equally many primaries, as far
// as the placement of the copies allows.
std::map<ShardId, std::vector<std::string>> compute_election_orders(const ClusterMap& map);

// Returns whether `self` may campaign for the system shard. A node whose peer address differs from
// the recorded one does so only if it reaches no other candidate, because updating that address
// needs a controller.
bool may_be_controller(const ClusterMap& map, const ClusterView& view, const NodeRecord& self);

}  // namespace keelkv::control
