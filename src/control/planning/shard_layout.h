// Chooses the data nodes of new shards, so that copies and primaries are spread evenly, and the
// primaries still are after the loss of any one site.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "control/cluster_map.h"
#include "control/cluster_view.h"

namespace keelkv::control {

struct ShardLayout {
  std::string primary_site;
  std::map<std::string, std::string> nodes;  // The key is the site.
};

// Fails if a site has too few free client ports for `shard_count` more copies.
Result<std::vector<ShardLayout>> plan_shard_layouts(const ClusterMap& map, const ClusterView& view,
                                                    std::size_t shard_count);

}  // namespace keelkv::control
