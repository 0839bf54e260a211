#include "cli/node_environment.h"

#include <algorithm>

#include "base/logging.h"
#include "base/machine_id.h"
#include "io/endpoint.h"
#include "io/file_descriptor.h"
#include "io/host_resolver.h"

namespace keelkv::cli {
namespace {

// Clients must not take the descriptors that the node needs for its peers and listeners.
void fit_clients_into_file_limit(std::uint64_t& max_clients) {
  constexpr std::uint64_t kOtherDescriptorCount = 4096;
  const std::uint64_t limit = io::reserve_descriptors(max_clients + kOtherDescriptorCount);
  const std::uint64_t client_count = limit - std::min(kOtherDescriptorCount, limit / 2);
  if (client_count >= max_clients) return;
  log_warning("lowering max_clients from {} to {}, because the open file limit is {}", max_clients,
              client_count, limit);
  max_clients = client_count;
}

// Debian's /etc/hosts maps a machine's own name to an address that no other machine can reach.
Status choose_bind_host(const config::Configuration& configuration,
                        config::NodeConfiguration& node) {
  constexpr std::string_view kOwnNameAddress = "127.0.1.1";
  const auto is_on_same_host = [&](const auto& other) { return other.host == node.host; };
  if (io::is_numeric_host(node.bind_host) ||
      std::ranges::all_of(configuration.nodes, is_on_same_host)) {
    return {};
  }
  KEELKV_ASSIGN_OR_RETURN(const io::HostAddresses addresses,
                          io::HostResolver::get_instance().wait_for_addresses(node.bind_host));
  if (addresses.front() != kOwnNameAddress) return {};
  if (configuration.security.allow_unauthenticated) {
    return make_error(ErrorCode::kInvalidArgument,
                      "host {:?} resolves to {} here, which other machines cannot reach; set "
                      "bind_host to this machine's address",
                      node.bind_host, kOwnNameAddress);
  }
  log_info("host {:?} resolves to {} here, so the node listens on every interface", node.bind_host,
           kOwnNameAddress);
  node.bind_host = "0.0.0.0";
  return {};
}

}  // namespace

Status prepare_node_environment(config::Configuration& configuration,
                                config::NodeConfiguration& node) {
  if (node.role == config::NodeRole::kData) {
    fit_clients_into_file_limit(configuration.server.max_clients);
  }
  if (is_site_wide(config::get_machine_id(node))) {
    log_warning(
        "the kernel's boot ID is hidden, so this node may share its clocks with any node of site "
        "{:?}, and reads are confirmed across sites; set `machine` for every node",
        node.site);
  }
  // A node may first need a peer during a failure, when the name service may have failed too.
  for (const config::NodeConfiguration& peer : configuration.nodes) {
    io::HostResolver::get_instance().find_addresses(peer.host);
  }
  return choose_bind_host(configuration, node);
}

}  // namespace keelkv::cli
