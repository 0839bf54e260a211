// This file defines an endpoint's end of a router's connection. It performs no I/O, and reads
// clocks only through its port and its host. docs/contributors/router.md describes the protocol.
#pragma once

#include <boost/intrusive/list.hpp>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <unordered_map>

#include "router/connection.h"
#include "router/protocol.h"
#include "router/ticket.h"
#include "server/connection/client_connection.h"
#include "server/endpoint/routed_session.h"

namespace keelkv::server {

// Multiplexes the sessions of one router. Each is a ClientConnection of the port, whose transport
// is a RoutedSession. They end with the link, and the router resumes them on another.
class RouterLink final : public io::StreamHandler {
 public:
  static constexpr Duration kTickInterval = 50ms;

  class Host {
   public:
    virtual ~Host() = default;

    virtual router::Connection& get_connection() = 0;
    virtual UnixMilliseconds read_unix_time() const = 0;
    virtual router::Health poll_health(bool has_late_request) = 0;
    virtual Duration get_write_timeout() const = 0;
    // Adds a connection with an EndpointChannel to the port. Returns null at max_clients.
    virtual ClientConnection* add_connection(ClientConnection::TransportFactory make_transport) = 0;
    // See ClientTransport.
    virtual std::unique_ptr<InputMemoryWait> start_memory_wait(MemoryBudget& budget,
                                                               std::function<void()> retry) = 0;
    // Asks for a call of flush() after the sessions' turns.
    virtual void schedule_flush() = 0;
    // Destroys the link, possibly at once.
    virtual void close_link(const Error& error) = 0;

    // A host without sockets, limits or other nodes needs none of the following.

    // Returns the IP address of the router's machine.
    virtual std::string get_peer_host() const { return {}; }
    virtual bool is_near_max_clients() const { return false; }
    // The link has no authenticated session, and buffers this much. It may be destroyed at once.
    virtual void charge_unauthenticated_bytes(std::size_t /*byte_count*/) {}
    // See RouterGuard.
    virtual std::optional<UnixMilliseconds> find_kill_time(const std::string& /*user_name*/) const {
      return std::nullopt;
    }
    // See control::PeerConnections.
    virtual std::set<std::string> list_sites_with_lost_nodes(MonotonicTime /*min_time*/) const {
      return {};
    }
  };

  // `ticket_key` is the cluster's.
  RouterLink(Host& host, PortExecutor& port, std::string ticket_key);
  ~RouterLink() override;

  // --- For the host ---

  // Sends the reply to KEELKV ROUTE, and the first frames.
  void start();
  // Call this every kTickInterval, and after each change of the port's state.
  void tick();
  void flush();

  // io::StreamHandler
  std::size_t handle_input(std::string_view input) override;
  void handle_close(const Error& error) override { host_.close_link(error); }
  void handle_output_drained() override { host_.schedule_flush(); }

  // --- For the sessions ---

  Host& get_host() const { return host_; }
  const router::TicketSigner& get_signer() const { return *signer_; }
  void write_frame(const router::EndpointFrame& frame) {
    router::write_frame(host_.get_connection().get_output(), frame);
  }
  void schedule_sending(RoutedSession& session) {
    if (session.ready_hook.is_linked()) return;
    ready_sessions_.push_back(session);
    host_.schedule_flush();
  }
  RoutedSession* find_session(router::SessionId id) const;
  void remove_session(router::SessionId id, std::string_view error);
  // See RoutedSession::accept_message().
  bool accept_message(const MessageId& id);
  // Returns whether data nodes of two sites seem to have crashed within the last `duration`.
  bool have_two_sites_lost_nodes(Duration duration) const;
  void raise_min_stamp(router::Stamp stamp);
  void start_timer(router::SessionId id, ClientTransport::Timer timer, Duration delay,
                   std::function<void()> action);
  // Calls RoutedSession::restore_tracking() of `tracker_id` once `receiver_id` has been restored.
  void await_receiver(router::SessionId tracker_id, router::SessionId receiver_id);
  void handle_restored_session(router::SessionId id);

 private:
  using ReadyList = boost::intrusive::list<
      RoutedSession,
      boost::intrusive::member_hook<RoutedSession, Session::ListHook, &RoutedSession::ready_hook>,
      boost::intrusive::constant_time_size<false>>;

  struct RunningTimer {
    MonotonicTime deadline;
    std::function<void()> action;
  };

  Status handle_frame(const router::Attach& frame);
  Status handle_frame(const router::Heartbeat& frame);
  Status handle_frame(const router::AcknowledgeOrigin& frame);
  Status handle_frame(const router::OpenSession& frame);
  Status handle_frame(const router::AbortSession& frame);
  template <typename SessionFrame>
  Status handle_frame(const SessionFrame& frame);

  void send_status(router::Health health, bool answers_heartbeat);
  void update_directory();
  void record_authentication(const RoutedSession& session);
  std::string make_client_address(std::string_view stated_address) const;
  void run_timers(MonotonicTime now);

  Host& host_;
  PortExecutor& port_;
  const std::string ticket_key_;
  // These five are set by Attach.
  std::optional<router::TicketSigner> signer_;
  std::shared_ptr<Origin> origin_;
  std::string router_address_;
  std::string silent_node_;
  std::string failed_site_;
  bool is_authenticated_ = false;  // One of the sessions has had a user.
  router::Health health_ = router::Health::kServing;
  router::Stamp min_stamp_ = 0;
  router::Directory directory_;
  SharedState state_;  // tick() has last seen this.
  MonotonicTime next_refresh_time_;
  bool is_closing_ = false;
  std::unordered_map<router::SessionId, RoutedSession*> sessions_;
  ReadyList ready_sessions_;
  // These have the highest sequence of each source of messages: from the router's earlier paths,
  // and since the last flush.
  std::map<std::uint64_t, std::uint64_t> earlier_sequences_;
  std::map<std::uint64_t, std::uint64_t> unreported_sequences_;
  std::map<std::pair<router::SessionId, ClientTransport::Timer>, RunningTimer> timers_;
  std::multimap<router::SessionId, router::SessionId> trackers_by_receiver_;
};

}  // namespace keelkv::server
