#pragma once

#include <cstdint>
#include <map>

namespace keelkv::control {

struct ClusterView;
struct Topology;

// The number of bytes by which a shard may grow.
struct ShardHeadroom {
  std::uint64_t write_bytes = UINT64_MAX;
  std::uint64_t import_bytes = UINT64_MAX;  // A slot move stops at kMaxFillRatio.

  bool operator==(const ShardHeadroom&) const = default;
};

// The key is the port index of a local copy.
using MemoryHeadroom = std::map<std::uint16_t, ShardHeadroom>;

// A replica has to apply every committed write, so the fullest node with a copy sets the headroom.
// An unreachable node does not count, because its failure must not stop writes.
MemoryHeadroom compute_memory_headroom(const Topology& topology, const ClusterView& view);

}  // namespace keelkv::control
