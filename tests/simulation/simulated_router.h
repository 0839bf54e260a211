// Runs the production core of a router on a machine of its own in the first site, with its clients.
#pragma once

#include "router/router.h"
#include "simulation/simulated_endpoint.h"

namespace keelkv::simulation {

class SimulatedRouter final : private router::Host {
 public:
  // Returns the endpoint of a running node.
  using EndpointFinder = std::function<SimulatedEndpoint&(SimulatedDataNode&)>;

  // The network can cut the paths between `name` and the data nodes.
  SimulatedRouter(Cluster& cluster, EndpointWorkload& workload, std::string name, EndpointKind kind,
                  EndpointFinder find_endpoint);

  const std::string& get_name() const { return name_; }
  Thread& get_thread() { return thread_; }
  const ClientGroup& get_clients() const { return *clients_; }
  // Returns the node whose endpoint carries the requests, or null.
  SimulatedDataNode* find_path_node() const;

 private:
  SimulatedDataNode& find_node(const std::string& node_name) const;
  std::unique_ptr<ClientSocket> connect_client(ClientSocket::ReplyHandler handle_reply);

  // router::Host
  MonotonicTime read_clock() const override { return clock_.get_time(); }
  std::unique_ptr<router::Connection> connect(const io::Endpoint& address, std::string_view site,
                                              io::StreamHandler& handler) override;
  void schedule_flush() override;

  Cluster& cluster_;
  const std::string name_;
  const EndpointKind kind_;
  const EndpointFinder find_endpoint_;
  Clock clock_;
  Thread thread_;
  bool is_flush_scheduled_ = false;
  router::Router router_;
  std::optional<ClientGroup> clients_;
};

}  // namespace keelkv::simulation
