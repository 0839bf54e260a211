#pragma once

#include "io/endpoint.h"
#include "server/endpoint/router_guard.h"
#include "server/endpoint/router_link.h"

namespace keelkv::server {

class ClientPort;

// Runs a RouterLink on the socket of a connection that has sent KEELKV ROUTE.
class RouterSocket final : private RouterLink::Host, private RouterGuard::Buffers {
 public:
  RouterSocket(ClientPort& port, io::ReleasedStream stream, std::string ticket_key);
  ~RouterSocket() override;

  // Follows a change of the port's state.
  void apply_state() { link_.tick(); }

 private:
  // RouterLink::Host
  router::Connection& get_connection() override { return connection_; }
  UnixMilliseconds read_unix_time() const override { return get_unix_milliseconds(); }
  router::Health poll_health(bool has_late_request) override;
  Duration get_write_timeout() const override;
  ClientConnection* add_connection(ClientConnection::TransportFactory make_transport) override;
  std::unique_ptr<InputMemoryWait> start_memory_wait(MemoryBudget& budget,
                                                     std::function<void()> retry) override;
  void schedule_flush() override { flush_hook_.schedule(); }
  void close_link(const Error& error) override;
  std::string get_peer_host() const override { return address_.host; }
  bool is_near_max_clients() const override;
  void charge_unauthenticated_bytes(std::size_t byte_count) override;
  std::optional<UnixMilliseconds> find_kill_time(const std::string& user_name) const override;
  std::set<std::string> list_sites_with_lost_nodes(MonotonicTime min_time) const override;

  // RouterGuard::Buffers
  void evict_link() override;

  ClientPort& port_;
  const io::Endpoint address_;
  io::IterationHook flush_hook_;
  io::Timer tick_timer_;
  RouterLink link_;
  router::StreamConnection connection_;
};

}  // namespace keelkv::server
