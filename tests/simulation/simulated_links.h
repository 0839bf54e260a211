// Carries the production forwarding links of one data node over the simulated network.
#pragma once

#include <map>
#include <memory>

#include "server/forwarding/link.h"
#include "simulation/cluster.h"

namespace keelkv::simulation {

class SimulatedLinks final : private log::ProtocolHandler {
 public:
  SimulatedLinks(Cluster& cluster, SimulatedDataNode& node, server::Link::Acceptor acceptor);
  ~SimulatedLinks() override;

  server::Link* find_link(const std::string& node_name);
  // Closes the connection to one node without telling it, so that its requests can still arrive.
  void abandon_random_connection();
  void reset_remote_connections() { environment_.reset_remote_connections(); }
  void reset_random_connection() { environment_.reset_random_connection(); }

 private:
  class Link;

  // log::ProtocolHandler
  void handle_connected(log::ConnectionId connection) override;
  void handle_disconnected(log::ConnectionId connection) override { links_.erase(connection); }
  void handle_message(log::ConnectionId connection, std::string_view bytes) override;
  MonotonicTime poll() override { return MonotonicTime::max(); }

  Link& add_link(log::ConnectionId connection, const server::Link::Acceptor& acceptor);

  Cluster& cluster_;
  SimulatedDataNode& node_;
  const server::Link::Acceptor acceptor_;
  SimulatedEnvironment environment_;
  std::map<std::string, log::ConnectionId> outgoing_connections_;
  std::set<log::ConnectionId> abandoned_connections_;
  std::map<log::ConnectionId, std::shared_ptr<Link>> links_;
  std::shared_ptr<Link> local_gateway_end_;
  std::shared_ptr<Link> local_primary_end_;
};

}  // namespace keelkv::simulation
