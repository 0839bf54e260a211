// Chooses the endpoint ports that a configuration file does not set. See journal/endpoint-ports.md.
#pragma once

#include <span>

#include "config/configuration.h"

namespace keelkv::config {

struct UnsetEndpoint {
  std::size_t node_index = 0;
  EndpointKind kind = EndpointKind::kNone;
};

// Gives each of `endpoints`, in their order, the highest port below its node's client_port that the
// file does not use on any host. In a cluster with a delay relay, the search starts below the
// relay's port. Nodes with the same client_port have different addresses, and get the same ports.
void assign_default_endpoint_ports(Configuration& configuration,
                                   std::span<const UnsetEndpoint> endpoints);

}  // namespace keelkv::config
