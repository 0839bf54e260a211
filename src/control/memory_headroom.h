#pragma once

#include <cstdint>
#include <map>

namespace keelkv::control {

struct ClusterView;
struct Topology;

// Maps the port index of each local copy to the number of bytes by which its shard may grow.
using MemoryHeadroom = std::map<std::uint16_t, std::uint64_t>;

// A replica has to apply every committed write, so the fullest node with a copy sets the headroom.
// An unreachable node does not count, because its failure must not stop writes.
MemoryHeadroom compute_memory_headroom(const Topology& topology, const ClusterView& view);

}  // namespace keelkv::control
