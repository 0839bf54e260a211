#include "control/memory_headroom.h"

#include <algorithm>

#include "control/cluster_view.h"
#include "control/topology.h"

namespace keelkv::control {

MemoryHeadroom compute_memory_headroom(const Topology& topology, const ClusterView& view) {
  MemoryHeadroom headroom;
  for (const CopyAssignment& assignment : topology.local_copies) {
    std::uint64_t free_bytes = UINT64_MAX;
    for (const CopyAddress& copy : topology.find_shard(assignment.shard_id)->copies) {
      const NodeView& node = view.get_node(copy.node_name);
      if (node.is_reachable) free_bytes = std::min(free_bytes, node.get_free_memory_bytes());
    }
    headroom.emplace(assignment.port_index, free_bytes);
  }
  return headroom;
}

}  // namespace keelkv::control
