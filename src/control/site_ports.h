// A data node's client port range has four equal blocks. A copy with port index i listens on port i
// of each block:
//
//   block 0      direct clients
//   block 1      the clients of the node's own site
//   blocks 2, 3  the clients of the other two sites, while their own copy cannot serve them
//
// See journal/site-ports.md.
#pragma once

#include <cstdint>

#include "config/configuration.h"

namespace keelkv::control {

// Selects the topology that a client sees. View i + 1 belongs to site i in the order of their
// names, so a value means the same on every node.
using ViewId = std::uint8_t;
inline constexpr ViewId kDirectView = 0;
inline constexpr ViewId kViewCount = config::kSiteCount + 1;

// A node has site ports only while the port indexes of its copies are below this.
constexpr std::uint16_t get_port_block_size(std::uint16_t client_port_count) {
  return client_port_count / kViewCount;
}

// Returns the distance from a direct port to the port for site `client_site_index`, on a node in
// site `node_site_index`.
constexpr std::uint16_t get_site_port_offset(std::uint16_t client_port_count,
                                             std::size_t node_site_index,
                                             std::size_t client_site_index) {
  const std::size_t block_index =
      1 + ((client_site_index + config::kSiteCount - node_site_index) % config::kSiteCount);
  return block_index * get_port_block_size(client_port_count);
}

}  // namespace keelkv::control
