#include "server/endpoint/router_socket.h"

#include "base/logging.h"
#include "control/control_plane.h"
#include "server/client_port.h"

namespace keelkv::server {

RouterSocket::RouterSocket(ClientPort& port, io::ReleasedStream stream, std::string ticket_key)
    : port_(port),
      address_(io::get_remote_endpoint(stream.socket.get())),
      flush_hook_(port.get_worker().get_loop(), [this] { link_.flush(); }),
      tick_timer_(port.get_worker().get_loop(), [this] { link_.tick(); }),
      link_(*this, port, std::move(ticket_key)),
      connection_(port.get_worker().get_loop(), std::move(stream), link_) {
  ++port_.get_node().client_count;
  link_.start();
  tick_timer_.start_periodic(RouterLink::kTickInterval);
}

RouterSocket::~RouterSocket() {
  port_.get_router_guard().set_buffer_bytes(*this, 0);
  --port_.get_node().client_count;
}

router::Health RouterSocket::poll_health(bool has_late_request) {
  if (port_.get_node().control_plane->poll_isolation(has_late_request))
    return router::Health::kIsolated;
  const control::Topology& topology = port_.get_topology();
  if (!topology.is_member || port_.get_worker().find_shutdown() != nullptr ||
      !port_.get_context().users.has_lease(MonotonicClock::now())) {
    return router::Health::kUnavailable;
  }
  return topology.are_endpoints_retiring || topology.responds_slowly ? router::Health::kDegraded
                                                                     : router::Health::kServing;
}

Duration RouterSocket::get_write_timeout() const {
  return port_.get_node().configuration.server.write_timeout;
}

ClientConnection* RouterSocket::add_connection(ClientConnection::TransportFactory make_transport) {
  return port_.add_routed_connection(make_transport);
}

std::unique_ptr<InputMemoryWait> RouterSocket::start_memory_wait(MemoryBudget& budget,
                                                                 std::function<void()> retry) {
  return std::make_unique<InputMemoryWait>(port_.get_worker().get_loop(), budget, std::move(retry));
}

void RouterSocket::close_link(const Error& error) {
  if (error.code == ErrorCode::kCorruption)
    log_warning("disconnecting the router at {}: {}", io::format_endpoint(address_), error.message);
  port_.remove_router(*this);
}

bool RouterSocket::is_near_max_clients() const {
  const NodeContext& node = port_.get_node();
  return node.client_count >= node.configuration.server.max_clients / 10 * 9;
}

void RouterSocket::charge_unauthenticated_bytes(std::size_t byte_count) {
  // A standby link is always unauthenticated, and its heartbeats need less.
  constexpr std::size_t kFreeBytes = 4 * kKiB;
  RouterGuard& guard = port_.get_router_guard();
  guard.set_buffer_bytes(*this, byte_count - std::min(byte_count, kFreeBytes));
  guard.enforce_buffer_limit();
}

void RouterSocket::evict_link() {
  ++port_.get_statistics().buffer_limit_disconnection_count;
  port_.remove_router(*this);
}

std::optional<UnixMilliseconds> RouterSocket::find_kill_time(const std::string& user_name) const {
  return port_.get_router_guard().find_kill_time(user_name);
}

std::set<std::string> RouterSocket::list_sites_with_lost_nodes(MonotonicTime min_time) const {
  return port_.get_node().control_plane->list_sites_with_lost_nodes(min_time);
}

}  // namespace keelkv::server
