#include "config/peer_context.h"

#include <algorithm>

#include "io/peer_host_check.h"
#include "io/tls.h"

namespace keelkv::config {
namespace {

// Returns nothing if applications need no certificates.
std::shared_ptr<io::PeerHostCheck> make_host_check(const Configuration& configuration) {
  const std::optional<TlsSettings>& client_tls = configuration.security.client_tls;
  if (!client_tls || client_tls->ca_file.empty()) return nullptr;
  // A node is added to the file while the others run.
  const auto list_hosts = [current = configuration]() mutable {
    current = load_configuration(current.path).value_or(current);
    std::vector<std::string> hosts;
    std::ranges::transform(current.nodes, std::back_inserter(hosts), &NodeConfiguration::host);
    return hosts;
  };
  return std::make_shared<io::PeerHostCheck>(client_tls->ca_file, list_hosts);
}

}  // namespace

Result<io::PeerContext> make_peer_context(const Configuration& configuration,
                                          const NodeConfiguration& node) {
  io::PeerContext context{
      .cluster = configuration.cluster.name, .node = node.name, .site = node.site};
  if (!configuration.cluster.relay_address.empty()) {
    KEELKV_ASSIGN_OR_RETURN(context.relay, io::parse_endpoint(configuration.cluster.relay_address));
  }
  if (const std::optional<TlsSettings>& tls = configuration.security.peer_tls) {
    // A tool has no host, and only connects.
    const io::TlsRole role =
        node.host.empty() ? io::TlsRole::kClient : io::TlsRole::kClientAndServer;
    const io::TlsOptions options{.certificate_file = tls->certificate_file,
                                 .key_file = tls->key_file,
                                 .ca_file = tls->ca_file,
                                 .require_client_certificate = true,
                                 .own_host = node.host,
                                 .role = role,
                                 .peer_host_check = make_host_check(configuration)};
    KEELKV_ASSIGN_OR_RETURN(context.tls, io::TlsContext::load(options));
  }
  return context;
}

}  // namespace keelkv::config
