#include "server/endpoint/router_socket.h"

#include "base/logging.h"
#include "control/control_plane.h"
#include "server/client_port.h"

namespace keelkv::server {

RouterSocket::RouterSocket(ClientPort& port, io::ReleasedStream stream, std::string ticket_key)
    : port_(port),
      address_(io::format_endpoint(io::get_remote_endpoint(stream.socket.get()))),
      flush_hook_(port.get_worker().get_loop(), [this] { link_.flush(); }),
      tick_timer_(port.get_worker().get_loop(), [this] { link_.tick(); }),
      link_(*this, port, std::move(ticket_key)),
      connection_(port.get_worker().get_loop(), std::move(stream), link_) {
  ++port_.get_node().client_count;
  link_.start();
  tick_timer_.start_periodic(RouterLink::kTickInterval);
}

RouterSocket::~RouterSocket() { --port_.get_node().client_count; }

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
    log_warning("disconnecting the router at {}: {}", address_, error.message);
  port_.remove_router(*this);
}

}  // namespace keelkv::server
