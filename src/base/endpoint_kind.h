// An endpoint is a port of a data node that serves the keys of all shards.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace keelkv {

enum class EndpointKind : std::uint8_t {
  kNone,        // The port belongs to one shard copy.
  kCluster,     // It presents a Redis Cluster of one primary, and orders requests within each slot.
  kStandalone,  // It presents one Redis without cluster mode, and orders all requests.
};

inline constexpr std::array kEndpointKinds{EndpointKind::kCluster, EndpointKind::kStandalone};

constexpr std::string_view get_endpoint_name(EndpointKind kind) {
  return kind == EndpointKind::kCluster      ? "cluster"
         : kind == EndpointKind::kStandalone ? "standalone"
                                             : "none";
}

// A data node's endpoints. The port 0 means that it does not have that one.
struct EndpointPorts {
  std::uint16_t cluster = 0;
  std::uint16_t standalone = 0;

  std::uint16_t& get_port(EndpointKind kind) {
    return kind == EndpointKind::kCluster ? cluster : standalone;
  }
  std::uint16_t get_port(EndpointKind kind) const {
    return kind == EndpointKind::kCluster ? cluster : standalone;
  }
  bool operator==(const EndpointPorts&) const = default;
};

}  // namespace keelkv
