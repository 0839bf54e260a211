#include "config/peer_context.h"

#include "io/tls.h"

namespace keelkv::config {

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
                                 .role = role};
    KEELKV_ASSIGN_OR_RETURN(context.tls, io::TlsContext::load(options));
  }
  return context;
}

}  // namespace keelkv::config
