#pragma once

#include "base/check.h"
#include "control/planning/map_requests.h"

namespace keelkv::simulation {

// Returns the map of a new cluster with that many data nodes, and log nodes, in each site.
inline control::ClusterMap make_cluster_map(std::uint32_t shard_count, int nodes_per_site) {
  control::InitializeCluster request{.cluster_id = "id", .shard_count = shard_count};
  control::ClusterView view;
  for (const std::string prefix : {"data-a", "data-b", "data-c", "log-a", "log-b", "log-c"}) {
    for (int number = 1; number <= nodes_per_site; ++number) {
      const std::string name = prefix + std::to_string(number);
      const auto role = name.starts_with("data") ? config::NodeRole::kData : config::NodeRole::kLog;
      request.nodes.push_back({name, role, {prefix.back()}, name, 9000, name, 7000, 512});
      view.nodes[name] = {.is_reachable = true, .capacity_bytes = 100 * kGiB};
    }
  }
  const control::ClusterMap empty_map;
  control::MapEditor editor(empty_map);
  KEELKV_CHECK(control::apply_map_request(editor, view, request));
  control::ClusterMap map = editor.get_map();
  for (auto& [id, shard] : map.shards) shard.state = control::ShardState::kActive;
  return map;
}

}  // namespace keelkv::simulation
