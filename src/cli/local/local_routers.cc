#include "cli/local/local_routers.h"

#include <algorithm>
#include <set>

namespace keelkv::cli {
namespace {

io::Endpoint get_local_address(const LocalDirectory& directory, std::size_t port_offset) {
  return {kLocalHost,
          static_cast<std::uint16_t>(directory.get_state().layout.base_port + port_offset)};
}

}  // namespace

std::vector<LocalRouter> list_local_routers(const LocalDirectory& directory) {
  std::set<std::string> sites;
  for (const config::NodeConfiguration& node : directory.get_configuration().nodes)
    sites.insert(node.site);
  std::vector<LocalRouter> routers;
  for (const std::string& site : sites) {
    const std::size_t port_offset = kRouterPortOffset + routers.size();
    routers.push_back({"router-" + site, site, get_local_address(directory, port_offset),
                       get_local_address(directory, port_offset + config::kSiteCount)});
  }
  return routers;
}

std::vector<std::string> make_router_arguments(const LocalDirectory& directory,
                                               const LocalRouter& router) {
  std::vector<std::string> arguments{
      "router", "--site=" + router.site, "--listen=" + io::format_endpoint(router.address),
      "--metrics-address=" + io::format_endpoint(router.metrics_address),
      "--relay=" + io::format_endpoint(get_local_address(directory, kRelayPortOffset))};
  const EndpointKind kind = directory.get_state().router_kind == "standalone"
                                ? EndpointKind::kStandalone
                                : EndpointKind::kCluster;
  std::vector<config::NodeConfiguration> nodes = directory.get_configuration().nodes;
  std::ranges::stable_partition(nodes, [&](const auto& node) { return node.site == router.site; });
  for (const config::NodeConfiguration& node : nodes) {
    const io::Endpoint endpoint{node.client_host, node.endpoint_ports.get_port(kind)};
    if (endpoint.port == 0) continue;
    arguments.push_back("--address=" + io::format_endpoint(endpoint));
    arguments.push_back(
        fmt::format("--server-site={}={}", node.site, io::format_endpoint(endpoint)));
  }
  if (const auto tls = find_client_tls_options(directory.get_configuration().security)) {
    arguments.insert(arguments.end(),
                     {"--tls-ca-file=" + tls->ca_file, "--tls-key-file=" + tls->key_file,
                      "--tls-certificate-file=" + tls->certificate_file});
  }
  return arguments;
}

std::optional<io::TlsOptions> find_client_tls_options(const config::SecuritySettings& security) {
  const std::optional<config::TlsSettings>& tls = security.client_tls;
  if (!tls) return std::nullopt;
  // Without a certificate authority of its own, the certificate is checked against that of the
  // nodes, or else against itself.
  std::filesystem::path ca_file =
      security.peer_tls ? security.peer_tls->ca_file : tls->certificate_file;
  if (!tls->ca_file.empty()) ca_file = tls->ca_file;
  return io::TlsOptions{tls->certificate_file, tls->key_file, ca_file};
}

}  // namespace keelkv::cli
