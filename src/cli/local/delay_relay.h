// The process that carries a local cluster's traffic between sites. It delays each direction and
// can withhold the traffic between chosen sites, without closing connections.
#pragma once

#include <memory>
#include <vector>

#include "cli/local/relay_connection.h"
#include "io/peer_listener.h"

namespace keelkv::cli {

struct RelayOptions {
  io::Endpoint endpoint;  // Both endpoints must be loopback addresses.
  io::Endpoint control_endpoint;
  RelayTiming timing;
  unsigned thread_count = 1;
};

struct RelayCommand {
  bool should_unblock_all = false;  // This also removes the delays of nodes.
  BlockedRoutes routes_to_block;
  NodeDelays node_delays;
};

class DelayRelay {
 public:
  // Accepts connections on `loop`, and forwards them on its own threads.
  static Result<std::unique_ptr<DelayRelay>> start(io::EventLoop& loop,
                                                   const RelayOptions& options);
  ~DelayRelay();

  io::Endpoint get_endpoint() const { return listener_->get_endpoint(); }
  io::Endpoint get_control_endpoint() const { return control_listener_->get_endpoint(); }

 private:
  class Forwarder;

  DelayRelay() = default;
  void accept_control_channel(std::unique_ptr<io::PeerChannel> channel);
  void execute_command(const RelayCommand& command);

  std::vector<std::unique_ptr<Forwarder>> forwarders_;
  std::size_t connection_count_ = 0;
  RelayFaults faults_;
  std::unique_ptr<io::Listener> listener_;
  std::unique_ptr<io::PeerListener> control_listener_;
  std::list<std::unique_ptr<io::PeerChannel>> control_channels_;
};

// Returns once the relay at `control_endpoint` has applied `command` to every connection.
Status send_relay_command(const io::Endpoint& control_endpoint, const RelayCommand& command);

}  // namespace keelkv::cli
