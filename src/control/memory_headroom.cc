#include "control/memory_headroom.h"

#include <algorithm>

#include "control/cluster_view.h"
#include "control/topology.h"

namespace keelkv::control {

MemoryHeadroom compute_memory_headroom(const Topology& topology, const ClusterView& view) {
  MemoryHeadroom headroom;
  for (const CopyAssignment& assignment : topology.local_copies) {
    ShardHeadroom& shard = headroom[assignment.port_index];
    for (const CopyAddress& copy : topology.find_shard(assignment.shard_id)->copies) {
      const NodeView& node = view.get_node(copy.node_name);
      if (!node.is_reachable) continue;
      const std::uint64_t free_bytes = node.get_free_memory_bytes();
      const auto reserved_bytes =
          static_cast<std::uint64_t>((1 - kMaxFillRatio) * node.capacity_bytes);
      shard.write_bytes = std::min(shard.write_bytes, free_bytes);
      shard.import_bytes =
          std::min(shard.import_bytes, free_bytes - std::min(free_bytes, reserved_bytes));
    }
  }
  return headroom;
}

}  // namespace keelkv::control
