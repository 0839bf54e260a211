// Describes the routers of a local cluster. Each site has one, which runs only on request.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/local/local_directory.h"
#include "io/tls.h"

namespace keelkv::cli {

struct LocalRouter {
  std::string name;
  std::string site;
  io::Endpoint address;
  io::Endpoint metrics_address;
};

std::vector<LocalRouter> list_local_routers(const LocalDirectory& directory);

// Returns the arguments of `keelkv` that run `router`. It prefers the endpoints of its site.
std::vector<std::string> make_router_arguments(const LocalDirectory& directory,
                                               const LocalRouter& router);

// Returns the files with which a tool connects to the cluster, if that uses TLS for clients.
std::optional<io::TlsOptions> find_client_tls_options(const config::SecuritySettings& security);

}  // namespace keelkv::cli
