#include "simulation/simulated_endpoint.h"

#include "server/endpoint/router_link.h"

namespace keelkv::simulation {

// --- SimulatedTopology ---

SimulatedTopology::SimulatedTopology(Cluster& cluster, std::vector<ShardId> slot_owners)
    : cluster_(cluster), slot_owners_(slot_owners.begin(), slot_owners.end()) {
  update_topology();
}

void SimulatedTopology::set_slot_owner(Slot slot, ShardId shard_id) {
  slot_owners_[slot] = static_cast<std::uint16_t>(shard_id);
}

// Every simulated node has a copy of every shard, but only one node of each site is listed. The
// endpoints of its other nodes therefore have no copy of their own.
control::ShardRoute SimulatedTopology::make_route(ShardId shard_id) {
  constexpr std::size_t kSiteCount = 3;
  const std::size_t node_count = cluster_.get_data_nodes().size();
  const SimulatedDataNode* const leader = cluster_.find_leader(shard_id);
  control::ShardRoute route{.id = shard_id, .has_live_primary = leader != nullptr};
  for (std::size_t site_index = 0; site_index < std::min(kSiteCount, node_count); ++site_index) {
    const std::size_t site_node_count = (node_count - site_index + kSiteCount - 1) / kSiteCount;
    const SimulatedDataNode& node =
        cluster_.get_data_node(site_index + (kSiteCount * (shard_id % site_node_count)));
    if (&node == leader) route.primary_index = route.copies.size();
    route.copies.push_back({.node_name = node.get_name(),
                            .site = node.get_site(),
                            .is_reachable = node.is_running(),
                            .is_serving = node.is_running()});
  }
  return route;
}

void SimulatedTopology::update_topology() {
  cluster_.get_scheduler().schedule(50ms, [this] { update_topology(); });
  auto topology = std::make_shared<control::Topology>();
  topology->is_initialized = topology->is_member = true;
  topology->cluster_id = "simulation";
  topology->cluster_version = kNewestClusterVersion;
  topology->shard_index_by_slot = slot_owners_;
  for (ShardId shard_id = 0; shard_id < cluster_.get_options().shard_count; ++shard_id) {
    const control::ShardRoute& route = topology->shards.emplace_back(make_route(shard_id));
    topology->site_views.resize(route.copies.size());
    for (std::size_t index = 0; index < route.copies.size(); ++index) {
      topology->site_views[index].site = route.copies[index].site;
      topology->site_views[index].shards.push_back(
          {.id = shard_id, .copies = {route.copies[index]}});
    }
  }
  for (const auto& node : cluster_.get_data_nodes())
    topology->endpoints.push_back({node->get_name(), node->get_site(), node->get_name(), kPorts});
  if (!topology_ || *topology != *topology_) topology_ = std::move(topology);
}

// --- SimulatedEndpoint ---

class SimulatedEndpoint::RouterHost final : private server::RouterLink::Host,
                                            private io::StreamHandler {
 public:
  RouterHost(SimulatedEndpoint& endpoint, SimulatedPipe& pipe, EndpointKind kind)
      : endpoint_(endpoint),
        worker_(endpoint.node_.get_worker()),
        port_(endpoint.get_port(kind)),
        connection_(pipe.open_side(1, worker_, *this)) {}

 private:
  void schedule_action(Duration delay, std::function<void()> action) {
    worker_.schedule(delay, [link = std::weak_ptr(link_), action = std::move(action)] {
      if (!link.expired()) action();
    });
  }

  void schedule_tick() {
    schedule_action(server::RouterLink::kTickInterval, [this] {
      schedule_tick();
      link_->tick();
    });
  }

  // io::StreamHandler
  std::size_t handle_input(std::string_view input) override {
    if (link_) return link_->handle_input(input);
    link_ = std::make_shared<server::RouterLink>(static_cast<server::RouterLink::Host&>(*this),
                                                 port_, "ticket key");
    link_->start();
    schedule_tick();
    return router::kUpgradeRequest.size();
  }
  void handle_close(const Error& error) override { close_link(error); }
  void handle_output_drained() override { schedule_flush(); }

  // server::RouterLink::Host
  router::Connection& get_connection() override { return *connection_; }
  UnixMilliseconds read_unix_time() const override { return endpoint_.read_unix_time(); }
  router::Health poll_health(bool /*has_late_request*/) override {
    return router::Health::kServing;
  }
  Duration get_write_timeout() const override {
    return std::max<Duration>(endpoint_.streams_.get_options().request_timeout - 250ms, 1ms);
  }
  server::ClientConnection* add_connection(
      server::ClientConnection::TransportFactory make_transport) override {
    const std::uint64_t id = ++endpoint_.connection_count_;
    auto& connection = endpoint_.routed_connections_[id];
    connection = std::make_unique<server::ClientConnection>(port_, id, make_transport);
    connection->use_endpoint_channel(endpoint_.streams_);
    return connection.get();
  }
  std::unique_ptr<server::InputMemoryWait> start_memory_wait(
      MemoryBudget& /*budget*/, std::function<void()> /*retry*/) override {
    return nullptr;
  }
  void schedule_flush() override {
    schedule_action({}, [this] { link_->flush(); });
  }
  void close_link(const Error& error) override {
    if (error.code == ErrorCode::kCorruption)
      worker_.get_scheduler().report_violation("{}", error.message);
    endpoint_.routers_.remove_if([this](const auto& host) { return host.get() == this; });
  }

  SimulatedEndpoint& endpoint_;
  Thread& worker_;
  server::TestPort& port_;
  const std::unique_ptr<router::Connection> connection_;
  std::shared_ptr<server::RouterLink> link_;
};

SimulatedEndpoint::SimulatedEndpoint(EndpointWorkload& workload, SimulatedTopology& topology,
                                     SimulatedDataNode& node, SimulatedLinks& links,
                                     Duration request_timeout, std::size_t client_count)
    : topology_(topology),
      node_(node),
      links_(links),
      streams_(*this, {node.get_name(), node.get_site(), workload.scheduler.draw_integer(),
                       request_timeout, node.has_local_reads()}),
      cluster_port_(*this, EndpointKind::kCluster, node.get_name(), node.get_site()),
      standalone_port_(*this, EndpointKind::kStandalone, node.get_name(), node.get_site()) {
  refresh_topology();
  for (const EndpointKind kind : {EndpointKind::kCluster, EndpointKind::kStandalone}) {
    const auto connect = [this, kind](ClientSocket::ReplyHandler handle_reply) {
      auto socket = std::make_unique<PortSocket>(get_port(kind), ++connection_count_,
                                                 std::move(handle_reply));
      socket->get_connection().use_endpoint_channel(streams_);
      return socket;
    };
    clients_.emplace_back(workload, node.get_worker(), node.get_name(), kind, connect,
                          client_count);
  }
}

SimulatedEndpoint::~SimulatedEndpoint() = default;

void SimulatedEndpoint::accept_router(SimulatedPipe& pipe, EndpointKind kind) {
  routers_.push_back(std::make_unique<RouterHost>(*this, pipe, kind));
}

void SimulatedEndpoint::refresh_topology() {
  cluster_port_.state.topology = standalone_port_.state.topology = topology_.get_topology();
  streams_.apply_topology(cluster_port_.state.topology);
  Thread& worker = node_.get_worker();
  worker.schedule(worker.get_scheduler().draw_log_uniform_duration(20ms, 400ms),
                  [this] { refresh_topology(); });
}

void SimulatedEndpoint::schedule_update_at(MonotonicTime time) {
  node_.get_worker().schedule(node_.get_clock().get_delay_until(time),
                              [this, number = ++update_number_] {
                                if (number == update_number_) streams_.update_streams();
                              });
}

// A busy worker handles further items of its links before it wakes a client.
void SimulatedEndpoint::schedule_at(MonotonicTime time, std::function<void()> action) {
  Scheduler& scheduler = node_.get_worker().get_scheduler();
  if (scheduler.draw_stall(0.1)) time += scheduler.draw_log_uniform_duration(10us, 10ms);
  node_.get_worker().schedule(node_.get_clock().get_delay_until(time), std::move(action));
}

}  // namespace keelkv::simulation
