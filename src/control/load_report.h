#pragma once

#include <string>

#include "control/cluster_map.h"
#include "control/cluster_view.h"

namespace keelkv::control {

// Returns the JSON of `keelkv cluster top`: the hottest workers, shards, slots, keys and users.
std::string make_load_report(const ClusterMap& map, const ClusterView& view);

}  // namespace keelkv::control
