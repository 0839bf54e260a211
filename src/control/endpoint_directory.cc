#include "control/endpoint_directory.h"

#include <nlohmann/json.hpp>

#include "control/planning/draining.h"

namespace keelkv::control {
namespace {

EndpointPorts find_endpoint_ports(const ClusterView& view,
                                  const std::vector<config::NodeConfiguration>& configured_nodes,
                                  const std::string& name) {
  if (const auto& reported_ports = view.get_node(name).endpoint_ports) return *reported_ports;
  const auto node = std::ranges::find(configured_nodes, name, &config::NodeConfiguration::name);
  return node == configured_nodes.end() ? EndpointPorts() : node->endpoint_ports;
}

}  // namespace

void describe_endpoints(const ClusterMap& map, const ClusterView& view,
                        const std::vector<config::NodeConfiguration>& configured_nodes,
                        nlohmann::ordered_json& sites) {
  for (nlohmann::ordered_json& site : sites) {
    for (const EndpointKind kind : kEndpointKinds) {
      std::vector<std::string> addresses;
      for (const auto& [name, node] : map.nodes) {
        if (site.at("name") != node.site) continue;
        const std::uint16_t port = find_endpoint_ports(view, configured_nodes, name).get_port(kind);
        if (port != 0) addresses.push_back(io::format_endpoint({node.client_host, port}));
      }
      site[fmt::format("{}_endpoints", get_endpoint_name(kind))] = addresses;
    }
  }
}

bool are_endpoints_retiring(const ClusterMap& map, const ClusterView& view,
                            const std::string& name) {
  const NodeRecord* const node = map.find_node(name);
  return node == nullptr || node->is_leaving || is_drained(map, name) ||
         view.get_node(name).is_shutting_down;
}

std::vector<NodeEndpoints> list_endpoints(const ClusterMap& map, const ClusterView& view) {
  std::vector<NodeEndpoints> endpoints;
  for (const auto& [name, node] : map.nodes) {
    const NodeView& state = view.get_node(name);
    if (!state.endpoint_ports) continue;
    endpoints.push_back({name, node.site, node.client_host, *state.endpoint_ports,
                         state.is_reachable && !are_endpoints_retiring(map, view, name)});
  }
  return endpoints;
}

}  // namespace keelkv::control
