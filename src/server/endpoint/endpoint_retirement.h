// Moves the clients off one endpoint's port while its node stops, is drained or leaves. Routers
// move their own. Not thread-safe. See docs/operators/endpoints.md.
#pragma once

#include <optional>

#include "base/clock.h"

namespace keelkv::server {

class ClientPort;

// A cluster endpoint names a successor in its topology, and redirects to it. Other endpoints, and
// one behind a load balancer, close their connections between requests. WorkerShutdown closes the
// connections that remain.
class EndpointRetirement {
 public:
  explicit EndpointRetirement(ClientPort& port) : port_(port) {}

  // Call this periodically, and after a change of the topology.
  void update(MonotonicTime now);
  bool may_redirect() const;

 private:
  void redirect_blocked_clients() const;
  void close_connections(MonotonicTime now);

  ClientPort& port_;
  std::optional<MonotonicTime> start_time_;
  std::size_t round_index_ = 0;
  // While a round of closing runs, this is its start.
  std::optional<MonotonicTime> round_start_time_;
};

}  // namespace keelkv::server
