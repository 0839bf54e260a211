// Writes the configuration file of a local cluster. Relative to the base port:
//
//   0-899    client ports, divided among the data nodes
//   900-959  peer ports, two per node
//   960-989  metrics ports
//   990, 991 the relay and its control port
//   992-997  the routers, then their metrics ports
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace keelkv::cli {

inline constexpr std::uint16_t kLocalPortCount = 1000;
inline constexpr std::uint16_t kRelayPortOffset = 990;
inline constexpr std::uint16_t kRelayControlPortOffset = 991;
inline constexpr std::uint16_t kRouterPortOffset = 992;
inline constexpr unsigned kMaxLocalNodesPerSite = 5;  // The limit applies to each role.
inline constexpr const char* kLocalHost = "127.0.0.1";

// Holds what is fixed when a local cluster is created.
struct LocalLayout {
  std::uint16_t base_port = 7000;
  std::uint32_t shard_count = 3;
  unsigned data_nodes_per_site = 1;
  unsigned log_nodes_per_site = 1;
};

// Returns TOML. If the shards need more client ports than a third of the range, sites b and c get
// the addresses 127.0.0.2 and 127.0.0.3.
Result<std::string> generate_local_configuration(const LocalLayout& layout);

// Returns `toml_text` with each "SECTION.KEY=VALUE" of `assignments` applied. The sections
// data_nodes and log_nodes stand for every node with that role.
// Precondition: `toml_text` is a valid configuration.
Result<std::string> apply_assignments(std::string_view toml_text,
                                      const std::vector<std::string>& assignments);

}  // namespace keelkv::cli
