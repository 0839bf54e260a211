#include "control/topology.h"

#include <algorithm>

#include "base/checksum.h"

namespace keelkv::control {

std::string make_cluster_node_id(std::string_view identity) {
  constexpr std::size_t kClusterNodeIdLength = 40;
  std::string id = fmt::format("{:016x}{:016x}{:016x}", compute_checksum(identity, 0),
                               compute_checksum(identity, 1), compute_checksum(identity, 2));
  id.resize(kClusterNodeIdLength);
  return id;
}

const CopyAddress* ShardRoute::find_copy(std::string_view node_name) const {
  const auto copy = std::ranges::find(copies, node_name, &CopyAddress::node_name);
  return copy == copies.end() ? nullptr : &*copy;
}

bool ShardRoute::has_reachable_copy_besides(std::string_view node_name) const {
  return std::ranges::any_of(copies, [node_name](const CopyAddress& copy) {
    return copy.is_reachable && copy.node_name != node_name;
  });
}

const CopyAddress* SiteView::find_gateway(ShardId shard_id) const {
  const auto shard = std::ranges::lower_bound(shards, shard_id, {}, &ShardRoute::id);
  return shard != shards.end() && shard->id == shard_id ? &shard->get_primary() : nullptr;
}

const ShardRoute* Topology::find_shard(ShardId id) const {
  const auto shard = std::ranges::lower_bound(shards, id, {}, &ShardRoute::id);
  return shard != shards.end() && shard->id == id ? &*shard : nullptr;
}

}  // namespace keelkv::control
