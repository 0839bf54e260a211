// Runs the production streams and connections of both endpoints on a simulated data node.
#pragma once

#include <deque>
#include <list>

#include "server/endpoint/endpoint_streams.h"
#include "simulation/endpoint_client.h"
#include "simulation/simulated_links.h"
#include "simulation/simulated_pipe.h"

namespace keelkv::simulation {

// Plays the controller, which tells the endpoints the owners of the slots and each site's gateways.
class SimulatedTopology {
 public:
  static constexpr EndpointPorts kPorts{1, 2};

  SimulatedTopology(Cluster& cluster, std::vector<ShardId> slot_owners);

  const std::shared_ptr<const control::Topology>& get_topology() const { return topology_; }
  void set_slot_owner(Slot slot, ShardId shard_id);

 private:
  control::ShardRoute make_route(ShardId shard_id);
  void update_topology();

  Cluster& cluster_;
  std::vector<std::uint16_t> slot_owners_;
  std::shared_ptr<const control::Topology> topology_;
};

class SimulatedEndpoint final : private server::EndpointStreams::Host, private server::TestWorker {
 public:
  // It is a little above the shards' reply timeout, as on a real node.
  static constexpr Duration kRequestTimeout = 850ms;

  SimulatedEndpoint(EndpointWorkload& workload, SimulatedTopology& topology,
                    SimulatedDataNode& node, SimulatedLinks& links, Duration request_timeout,
                    std::size_t client_count);

  ~SimulatedEndpoint() override;

  void accept_router(SimulatedPipe& pipe, EndpointKind kind);
  server::EndpointStreams& get_streams() { return streams_; }
  const std::deque<ClientGroup>& get_clients() const { return clients_; }

 private:
  class RouterHost;

  server::TestPort& get_port(EndpointKind kind) {
    return kind == EndpointKind::kCluster ? cluster_port_ : standalone_port_;
  }
  void refresh_topology();

  // server::EndpointStreams::Host
  MonotonicTime read_clock() const override { return node_.get_clock().get_time(); }
  UnixMilliseconds read_unix_time() const override { return node_.get_clock().get_unix_time(); }
  server::Link* find_link(const std::string& node_name, ShardId /*shard_id*/) override {
    return links_.find_link(node_name);
  }
  void schedule_update_at(MonotonicTime time) override;

  // server::TestWorker
  server::Link* find_link(const std::string& /*node_name*/) override { return nullptr; }
  void schedule_at(MonotonicTime time, std::function<void()> action) override;
  void schedule_offload_step(std::function<void()> action) override {
    schedule_at(read_clock(), std::move(action));
  }
  void handle_message(const server::Message& /*message*/) override {}
  void destroy_connection(std::uint64_t id) override { routed_connections_.extract(id); }

  SimulatedTopology& topology_;
  SimulatedDataNode& node_;
  SimulatedLinks& links_;
  std::uint64_t update_number_ = 0;
  std::uint64_t connection_count_ = 0;
  server::EndpointStreams streams_;
  server::TestPort cluster_port_;
  server::TestPort standalone_port_;
  std::deque<ClientGroup> clients_;
  std::map<std::uint64_t, std::unique_ptr<server::ClientConnection>> routed_connections_;
  std::list<std::unique_ptr<RouterHost>> routers_;
};

}  // namespace keelkv::simulation
