#include "simulation/simulated_router.h"

#include "base/check.h"

namespace keelkv::simulation {
namespace {

class RouterSocket final : public ClientSocket, private io::StreamHandler {
 public:
  RouterSocket(SimulatedPipe& pipe, Thread& thread, ReplyHandler handle_reply)
      : handle_reply_(std::move(handle_reply)), connection_(pipe.open_side(0, thread, *this)) {}

  void send_command(const Command& command) override {
    resp::ReplyWriter(connection_->get_output()).write_bulk_string_array(command);
  }
  bool is_closed() const override { return is_closed_; }

 private:
  std::size_t handle_input(std::string_view input) override {
    for (std::size_t offset = 0;;) {
      resp::Reply reply;
      const resp::ParseResult result = resp::parse_reply(input.substr(offset), reply);
      KEELKV_CHECK(result.status != resp::ParseStatus::kError, "invalid reply {:?}", input);
      if (result.status != resp::ParseStatus::kComplete) return offset;
      offset += result.byte_count;
      handle_reply_(std::move(reply));
    }
  }
  void handle_close(const Error& /*error*/) override { is_closed_ = true; }

  const ReplyHandler handle_reply_;
  bool is_closed_ = false;
  const std::unique_ptr<router::Connection> connection_;
};

router::RouterOptions make_options(Cluster& cluster, const std::string& name, EndpointKind kind) {
  const std::uint16_t port = SimulatedTopology::kPorts.get_port(kind);
  return {.addresses = {{cluster.get_data_node(0).get_name(), port},
                        {cluster.get_data_node(1).get_name(), port}},
          .secret = name};
}

}  // namespace

SimulatedRouter::SimulatedRouter(Cluster& cluster, EndpointWorkload& workload, std::string name,
                                 EndpointKind kind, EndpointFinder find_endpoint)
    : cluster_(cluster),
      name_(std::move(name)),
      kind_(kind),
      find_endpoint_(std::move(find_endpoint)),
      clock_(cluster.get_scheduler(), /*max_rate_error=*/0),
      thread_(cluster.get_scheduler(), clock_),
      router_(*this, make_options(cluster, name_, kind)) {
  router_.set_advertised_address({"127.0.0.1", 6379});
  thread_.schedule_periodically(router::Router::kTickInterval, [this] { router_.tick(); });
  clients_.emplace(workload, thread_, name_, kind,
                   std::bind_front(&SimulatedRouter::connect_client, this), /*client_count=*/4);
}

SimulatedDataNode& SimulatedRouter::find_node(const std::string& node_name) const {
  return **std::ranges::find(cluster_.get_data_nodes(), node_name, &SimulatedDataNode::get_name);
}

SimulatedDataNode* SimulatedRouter::find_path_node() const {
  const router::EndpointSelector::Candidate* const path = router_.get_selector().find_path();
  return path == nullptr ? nullptr : &find_node(path->address.host);
}

std::unique_ptr<ClientSocket> SimulatedRouter::connect_client(
    ClientSocket::ReplyHandler handle_reply) {
  const auto pipe = std::make_shared<SimulatedPipe>(cluster_.get_scheduler(), 10us);
  auto socket = std::make_unique<RouterSocket>(*pipe, thread_, std::move(handle_reply));
  router_.add_client("127.0.0.1:1", [&](io::StreamHandler& handler) {
    return pipe->open_side(1, thread_, handler);
  });
  return socket;
}

// The router shares the faults of the network with the first log node.
std::unique_ptr<router::Connection> SimulatedRouter::connect(const io::Endpoint& address,
                                                             std::string_view /*site*/,
                                                             io::StreamHandler& handler) {
  SimulatedDataNode& node = find_node(address.host);
  const log::NodeAddress& neighbor = cluster_.get_log_node(0).get_address();
  const auto is_cut = [this, &node, &neighbor](int side) {
    const Network& network = cluster_.get_network();
    return std::ranges::any_of(std::array{&name_, &neighbor.name}, [&](const std::string* name) {
      return side == 0 ? network.is_cut(*name, node.get_name())
                       : network.is_cut(node.get_name(), *name);
    });
  };
  Scheduler& scheduler = cluster_.get_scheduler();
  const Duration delay = node.get_site() == neighbor.site ? 50us : 1ms;
  const auto pipe = std::make_shared<SimulatedPipe>(scheduler, delay, is_cut);
  scheduler.schedule(delay, [this, &node, pipe] {
    if (!node.is_running()) return pipe->refuse_connection();
    node.get_worker().run(
        [this, &node, pipe] { find_endpoint_(node).accept_router(*pipe, kind_); });
  });
  return pipe->open_side(0, thread_, handler);
}

void SimulatedRouter::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  thread_.schedule({}, [this] {
    is_flush_scheduled_ = false;
    router_.flush();
  });
}

}  // namespace keelkv::simulation
