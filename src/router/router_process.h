// Runs a Router on sockets, with its listeners, signals and program.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/tls.h"
#include "router/router.h"

namespace keelkv::router {

struct ProcessOptions {
  RouterOptions router;
  std::string listen_address;  // See open_client_socket().
  std::optional<io::Endpoint> metrics_address;
  std::shared_ptr<io::TlsContext> tls;
  std::vector<std::string> program;
  // In a local cluster, the router is in `site`, and reaches the other sites through `relay`.
  std::optional<io::Endpoint> relay;
  std::string site;
  std::map<io::Endpoint, std::string> endpoint_sites;
};

// Returns the exit status, which is the program's if there is one. Call it before any thread
// starts.
Result<int> run_router(const ProcessOptions& options);

}  // namespace keelkv::router
