// The state of the system shard: nodes, placement, slot owners and users.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace keelkv::control {

struct LogMember {
  std::string node_name;
  std::string site;
  std::string address;  // "HOST:PORT"
  std::uint64_t incarnation = 0;

  bool operator==(const LogMember&) const = default;
};

// Cluster-wide entries whose values only the server interprets.
using SharedTable = std::map<std::string, std::string, std::less<>>;
enum class SharedTableId : std::uint8_t { kUsers, kSettings };

}  // namespace keelkv::control
