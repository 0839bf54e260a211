// The part of a ClientPort that only an endpoint has: its share of the node's connections, and what
// it does while the cluster or the node cannot serve them.
#include "server/client_port.h"
#include "server/endpoint/router_socket.h"
#include "server/port_placement.h"

namespace keelkv::server {
namespace {

constexpr std::string_view kUnfinalizedUpgradeProblem =
    "endpoints need cluster version 4; run `keelkv cluster finalize-upgrade` once every node is "
    "upgraded, and use a site address until then";

bool awaits_finalization(const control::Topology& topology) {
  return topology.is_initialized && topology.cluster_version < ClusterVersion::k4;
}

void refuse_before_finalization(ClientConnection& connection) {
  connection.close_with_error(fmt::format("ERR {}", kUnfinalizedUpgradeProblem));
}

// A node that listens on every interface has several addresses. A name is kept if the operator has
// chosen it for clients, or if they check it against the certificate.
std::string select_presented_address(const NodeContext& node, const io::Endpoint& local_address) {
  const config::NodeConfiguration& self = node.self;
  if (!self.load_balancer_address.empty()) return self.load_balancer_address;
  const bool uses_client_host =
      self.bind_host == self.host || self.client_host != self.host || node.client_tls;
  if (uses_client_host) return io::format_endpoint({self.client_host, local_address.port});
  constexpr std::string_view kMappedIpv4Prefix = "::ffff:";
  const bool is_mapped = local_address.host.starts_with(kMappedIpv4Prefix);
  return io::format_endpoint(
      {local_address.host.substr(is_mapped ? kMappedIpv4Prefix.size() : 0), local_address.port});
}

// The task follows a connection that moves meanwhile.
void post_to_connection(NodeContext& node, std::uint64_t session_id,
                        PortExecutor::SessionTask task) {
  const auto owner = node.placement->find_connection(session_id);
  if (!owner) return;
  Worker* const worker = node.workers[owner->worker_index];
  worker->post([worker, kind = owner->kind, session_id, task = std::move(task)]() mutable {
    Session* const session = get_endpoint_port(*worker, kind).find_session(session_id);
    session != nullptr ? task(*session)
                       : post_to_connection(worker->get_node(), session_id, std::move(task));
  });
}

}  // namespace

void ClientPort::distribute_connection(io::FileDescriptor socket) {
  // Another worker may have finished its shutdown, and would not close the connection in time.
  if (worker_.is_shutting_down()) return accept_connection(control::kDirectView, std::move(socket));
  Worker* const worker = get_node().workers[get_node().placement->assign_connection()];
  worker->post([worker, kind = get_endpoint_kind(), socket = std::move(socket)]() mutable {
    get_endpoint_port(*worker, kind).accept_connection(control::kDirectView, std::move(socket));
    worker->get_node().placement->release_connection(worker->get_index());
  });
}

void ClientPort::register_endpoint_connection(std::uint64_t id) const {
  get_node().placement->add_connection(id, {worker_.get_index(), get_endpoint_kind()});
}

std::function<void(PortExecutor::SessionTask)> ClientPort::find_endpoint_poster(
    std::uint64_t session_id) {
  if (!is_endpoint() || !get_node().placement->find_connection(session_id)) return {};
  return std::bind_front(post_to_connection, std::ref(get_node()), session_id);
}

void ClientPort::prepare_endpoint_connection(ClientConnection& connection,
                                             const io::Endpoint& local_address) {
  connection.use_endpoint_channel(worker_.get_endpoint_streams());
  register_endpoint_connection(connection.get_id());
  if (get_endpoint_kind() == EndpointKind::kCluster)
    connection.get_info().endpoint_address = select_presented_address(get_node(), local_address);
  if (awaits_finalization(get_topology())) refuse_before_finalization(connection);
}

void ClientPort::apply_endpoint_state(const SharedState& previous) {
  for (const auto& [key, router] : routers_) router->apply_state();
  if (awaits_finalization(get_topology()) && !awaits_finalization(*previous.topology)) {
    for (const auto& [id, connection] : connections_) refuse_before_finalization(*connection);
  }
  update_endpoint();
}

void ClientPort::update_endpoint() {
  endpoint_feeds_.update_feeds();
  retirement_.update(MonotonicClock::now());
  // A load balancer then tries another node at once.
  if (worker_.is_shutting_down() && !retirement_.may_redirect()) listeners_.close_all();
}

std::string ClientPort::describe_endpoint_problem() const {
  const control::Topology& topology = get_topology();
  if (!topology.is_initialized) return "the cluster map has not been read";
  if (awaits_finalization(topology)) return std::string(kUnfinalizedUpgradeProblem);
  if (!topology.is_member) return "this node is not in the cluster map with its address";
  if (topology.are_endpoints_retiring) return "this node is drained, leaving or stopping";
  if (!get_context().users.has_lease(MonotonicClock::now()))
    return "this node cannot confirm that its users are current";
  return get_listener_problem();
}

}  // namespace keelkv::server
