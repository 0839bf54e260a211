// Describes what Redis Cluster clients see as one node: a listening port, its sessions, and at most
// one shard copy. A port stays open after its copy is removed, and redirects its clients. Each
// worker also has a port without a copy for each kind of endpoint; client_port_endpoint.cc has
// their part.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "server/connection/client_connection.h"
#include "server/connection/connection_mover.h"
#include "server/endpoint/endpoint_feeds.h"
#include "server/endpoint/endpoint_retirement.h"
#include "server/endpoint/router_guard.h"
#include "server/executor/port_executor.h"
#include "server/port_listeners.h"
#include "server/shard_copy.h"
#include "server/view_usage.h"
#include "server/worker.h"

namespace keelkv::server {

class RouterSocket;

// The indexes of the endpoints in Worker::get_ports() follow those of all copies.
constexpr std::uint16_t get_endpoint_port_index(EndpointKind kind) {
  return UINT16_MAX - kEndpointKinds.size() + std::to_underlying(kind);
}

inline ClientPort& get_endpoint_port(const Worker& worker, EndpointKind kind) {
  return *worker.get_ports().at(get_endpoint_port_index(kind));
}

class ClientPort final : public PortExecutor {
 public:
  using ConnectionMap = std::map<std::uint64_t, std::unique_ptr<ClientConnection>>;

  ClientPort(Worker& worker, std::uint16_t port_index);
  ~ClientPort() override;

  // --- For the worker ---

  // After a failure, tick() tries again.
  Status open_listener();
  // Starts, updates or, if `assignment` is null, stops the copy.
  void apply_assignment(const control::CopyAssignment* assignment);
  // Follows a change of the worker's state.
  void apply_state(const SharedState& previous);
  void tick(MonotonicTime now);
  // Disconnects stalled clients, the largest first, until the memory budget has `needed_bytes`. If
  // a write needs the memory, it continues with those that are only slow.
  void evict_slow_sessions(MonotonicTime now, std::uint64_t needed_bytes = 0);
  // Stops listening, and calls ClientConnection::close_after_next_reply() of each connection.
  void close_sessions_after_next_reply();
  // Closes each connection once it has answered the requests received so far.
  void close_sessions();

  // --- Surroundings ---

  Worker& get_worker() const { return worker_; }
  NodeContext& get_node() const { return worker_.get_node(); }
  std::uint16_t get_index() const { return index_; }
  // The result is empty while the port listens.
  std::string get_listener_problem() const { return listeners_.describe_problem(); }
  const ViewUsage& get_view_usage() const { return view_usage_; }

  // --- The copy ---

  ShardCopy* find_copy() const { return copy_.get(); }
  ShardCopy& get_copy() const { return *copy_; }
  // Follows a change of the copy's role or slots, or a rollback.
  void handle_shard_change();

  // --- Connections ---

  const ConnectionMap& get_connections() const { return connections_; }
  // These two leave the node's count of clients and its record of the connection's worker alone.
  ClientConnection& insert_connection(std::unique_ptr<ClientConnection> connection);
  void erase_connection(std::uint64_t id);

  // --- Endpoints ---

  // Returns why a load balancer should not send clients here, or an empty string.
  std::string describe_endpoint_problem() const;
  const EndpointRetirement& get_retirement() const { return retirement_; }
  ConnectionMover& get_mover() { return mover_; }
  // Counts a new connection for this worker, and lets the node's other workers find it.
  void register_endpoint_connection(std::uint64_t id) const;
  // Passes the socket of `connection` to a RouterSocket. client_port_routers.cc has these three.
  Status upgrade_connection(ClientConnection& connection);
  // Returns null at max_clients.
  ClientConnection* add_routed_connection(ClientConnection::TransportFactory make_transport);
  void remove_router(const RouterSocket& router);
  RouterGuard& get_router_guard() { return router_guard_; }

  // --- Pub/Sub ---

  // Both write the confirmation to the connection.
  void subscribe(ClientConnection& connection, SubscriptionKind kind, std::string_view name);
  void unsubscribe(ClientConnection& connection, SubscriptionKind kind, std::string_view name);
  // Returns whether `connection` must subscribe on its site's present gateway instead.
  bool redirects_subscriptions(const ClientConnection& connection);
  bool redirects_shard_channel(const ClientConnection& connection, std::string_view channel);
  // Data nodes send their messages only to the nodes of the cluster map.
  bool misses_messages() const {
    return get_topology().is_initialized && !get_topology().is_member;
  }
  // Without the lease on the users, it drops the message, and the subscribers are closed soon.
  void deliver_message(const Message& message);
  void close_subscribers() const;
  // Delivers a primary's keyspace event. `stream_number` changes with each new stream to a primary.
  void deliver_forwarded_event(Message event, std::uint64_t stream_number);
  // Delivers the held keyspace events if the users have been confirmed since their stream began.
  void release_held_events();

  // --- Statistics ---

  void reset_statistics();
  std::uint64_t get_commands_per_second() const { return commands_per_second_; }

 private:
  ClientPort(Worker& worker, std::uint16_t port_index,
             std::unique_ptr<OffloadThread> offload_thread);

  // PortExecutor
  MonotonicTime read_clock() const override { return MonotonicClock::now(); }
  void schedule_deferred_work() override { deferred_work_hook_.schedule(); }
  void schedule_deferred_work_at(MonotonicTime time) override {
    deferred_work_timer_.start_at(time);
  }
  void handle_write() override { copy_->update_memory_accounting(); }
  std::unique_ptr<RemoteReservation> open_memory_reservation(bool is_removal) override;
  std::unique_ptr<RemoteReservation> open_log_reservation() override;
  void send_messages(std::vector<Message> messages) override;
  EndpointStreams* find_endpoint_streams() override;
  Link* find_link(const std::string& node_name) override;
  std::uint64_t allocate_session_id() override { return get_node().next_client_id++; }
  ReadRound get_read_round() const override { return worker_.get_log_client().get_read_round(); }
  std::function<void(SessionTask)> make_session_poster(std::uint64_t session_id) override;
  std::function<void(SessionTask)> find_endpoint_poster(std::uint64_t session_id) override;
  bool prepare_feeds(std::uint64_t session_id, const ClientRequest& request) override {
    return endpoint_feeds_.prepare_request(session_id, *request.spec, request.arguments);
  }
  void run_short_task(std::function<void()> task) override;
  void destroy_connection(std::uint64_t id) override;
  void schedule_connection_destruction(std::uint64_t id) override;
  void record_redirection(std::uint64_t session_id, Slot slot) override;
  void handle_subscription_change() override;
  void confirm_users(std::uint64_t session_id, Duration timeout) override;
  void confirm_fan_out(std::uint64_t session_id, const FanOutKey& key,
                       shard::MoveId move_id) override;

  void apply_users();
  void apply_settings();
  void prepare_links();
  void update_listeners();
  void count_client(control::ViewId view);
  void accept_connection(control::ViewId view, io::FileDescriptor socket);
  // Passes a connection from the endpoint's only listener to one of the workers.
  void distribute_connection(io::FileDescriptor socket);
  void prepare_endpoint_connection(ClientConnection& connection, const io::Endpoint& local_address);
  void apply_endpoint_state(const SharedState& previous);
  void update_endpoint();
  ClientConnection& register_connection(std::unique_ptr<ClientConnection> connection);
  void handle_deferred_work();
  void run_periodic_work(MonotonicTime now);
  void close_idle_connections(MonotonicTime now);
  void free_idle_buffers(MonotonicTime now);
  void unsubscribe_from_moved_channels();
  void end_redirected_subscriptions();

  Worker& worker_;
  const std::uint16_t index_;
  const std::unique_ptr<OffloadThread> offload_thread_;
  std::unique_ptr<ShardCopy> copy_;
  bool has_had_copy_ = false;
  bool has_dropped_message_ = false;
  bool had_user_lease_ = false;  // This is as of the last periodic work.
  // The stream that sent the last keyspace event, and the time of its first one.
  std::uint64_t event_stream_number_ = 0;
  MonotonicTime first_event_time_;
  std::vector<Message> held_events_;
  std::size_t held_event_bytes_ = 0;
  PortListeners listeners_;
  std::array<std::uint16_t, control::kViewCount> view_ports_{};  // A closed port has the number 0.
  ViewUsage view_usage_;
  io::IterationHook deferred_work_hook_;
  io::Timer deferred_work_timer_;
  std::vector<std::uint64_t> aborted_connection_ids_;
  MonotonicTime period_start_;
  std::uint64_t period_start_command_count_ = 0;
  std::uint64_t commands_per_second_ = 0;
  EndpointFeeds endpoint_feeds_{*this};
  EndpointRetirement retirement_{*this, worker_.get_loop()};
  ConnectionMover mover_{*this, worker_.get_loop()};
  ConnectionMap connections_;
  RouterGuard router_guard_;
  std::map<const RouterSocket*, std::unique_ptr<RouterSocket>> routers_;
};

inline ClientPort& Session::get_port() const { return static_cast<ClientPort&>(port_); }

// Writes the push that confirms a subscription or its end. `name` is empty if nothing was ended.
void write_subscription_reply(ClientConnection& connection, SubscriptionKind kind,
                              bool is_subscribe, std::optional<std::string_view> name);

}  // namespace keelkv::server
