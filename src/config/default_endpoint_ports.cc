#include "config/default_endpoint_ports.h"

#include <bitset>
#include <map>

#include "io/endpoint.h"

namespace keelkv::config {
namespace {

constexpr std::uint16_t kFirstUnprivilegedPort = 1024;

using PortSet = std::bitset<UINT16_MAX + 1>;

// The search wraps around. Returns 0 if every unprivileged port is used.
std::uint16_t take_port_below(std::uint16_t limit, PortSet& used_ports) {
  for (std::uint16_t port = limit - 1; port != limit; --port) {
    if (port < kFirstUnprivilegedPort || used_ports[port]) continue;
    used_ports.set(port);
    return port;
  }
  return 0;
}

}  // namespace

void assign_default_endpoint_ports(Configuration& configuration,
                                   std::span<const UnsetEndpoint> endpoints) {
  // Different host names may belong to one machine, so the ports of all nodes count.
  PortSet used_ports;
  for (const NodeConfiguration& node : configuration.nodes) {
    for (const PortRange& range : list_port_ranges(node)) {
      for (std::uint32_t index = 0; index < range.count; ++index)
        used_ports.set(range.first + index);
    }
  }
  const Result<io::Endpoint> relay = io::parse_endpoint(configuration.cluster.relay_address);
  if (relay) used_ports.set(relay->port);
  std::map<std::uint16_t, EndpointPorts> defaults_by_client_port;
  for (const auto& [node_index, kind] : endpoints) {
    NodeConfiguration& node = configuration.nodes[node_index];
    std::uint16_t& port = defaults_by_client_port[node.client_port].get_port(kind);
    if (port == 0) port = take_port_below(relay ? relay->port : node.client_port, used_ports);
    node.endpoint_ports.get_port(kind) = port;
  }
}

}  // namespace keelkv::config
