// Moves the clients off one endpoint's port while its node stops, is drained or leaves. Routers
// move their own. Not thread-safe. See docs/operators/endpoints.md.
#pragma once

#include <optional>

#include "base/clock.h"
#include "io/event_loop.h"

namespace keelkv::server {

class ClientPort;

// A cluster endpoint names a successor in its topology, and redirects to it. Other endpoints, and
// one behind a load balancer, close their connections between requests. WorkerShutdown closes the
// connections that remain.
class EndpointRetirement {
 public:
  EndpointRetirement(ClientPort& port, io::EventLoop& loop);
  EndpointRetirement(const EndpointRetirement&) = delete;
  EndpointRetirement& operator=(const EndpointRetirement&) = delete;
  ~EndpointRetirement() { report_watches(false); }

  // Call this periodically, and after a change of the topology.
  void update(MonotonicTime now);
  bool may_redirect() const;
  // Returns whether the port will name a successor once the node's connections have no watches.
  bool awaits_watches() const { return watch_timer_.is_running(); }

 private:
  // Returns false while the successor must not be named.
  bool try_end_watch_wait(MonotonicTime now);
  void report_watches(bool has_watches);
  void redirect_blocked_clients() const;
  void close_connections(MonotonicTime now);

  ClientPort& port_;
  io::Timer watch_timer_;
  std::optional<MonotonicTime> watch_wait_start_time_;
  bool has_watches_ = false;  // NodeContext::watching_port_count includes this port.
  std::optional<MonotonicTime> start_time_;
  std::size_t round_index_ = 0;
  // While a round of closing runs, this is its start.
  std::optional<MonotonicTime> round_start_time_;
};

}  // namespace keelkv::server
