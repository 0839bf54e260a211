// Connections between simulated threads. Like TCP they deliver in order and hold data back during a
// partition, so that it can arrive long after its sender has given the connection up. On request
// they also lose, duplicate and reorder messages.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "log/protocol/environment.h"
#include "simulation/scheduler.h"

namespace keelkv::simulation {

struct NetworkConditions {
  Duration site_delay = 1ms;  // The delay is one way.
  Duration local_delay = 30us;
  Duration max_jitter = 100us;
  // These are probabilities per message.
  double loss_probability = 0;
  double duplication_probability = 0;
  double reordering_probability = 0;
  double congestion_probability = 0;  // It applies to each call of get_queued_bytes().
};

class SimulatedEnvironment;

class Network {
 public:
  explicit Network(Scheduler& scheduler) : scheduler_(scheduler) {}

  NetworkConditions conditions;
  // Each site has a one-way delay that is added to its traffic with the other sites.
  std::map<std::string, Duration> extra_site_delays;

  // This delay is added to what the first node of a key sends to the second.
  std::map<std::pair<std::string, std::string>, Duration> path_delays;

  // Represents a gray failure of all traffic from and to one node.
  struct NodeImpairment {
    Duration delay{};  // The delay is one way.
    // A lost packet is retransmitted, and delays the rest of its connection until then.
    double packet_loss_probability = 0;
  };
  std::map<std::string, NodeImpairment> node_impairments;

  // Stops what `source_node` sends to `destination_node`, until as many calls of restore_path.
  void cut_path(const std::string& source_node, const std::string& destination_node);
  void restore_path(const std::string& source_node, const std::string& destination_node);
  bool is_cut(const std::string& source_node, const std::string& destination_node) const;

  std::uint64_t get_message_count() const { return message_count_; }

 private:
  friend class SimulatedEnvironment;
  struct Socket;

  void send(const std::shared_ptr<Socket>& socket, int side, std::string bytes);
  void deliver(const std::shared_ptr<Socket>& socket, int side, std::string bytes);
  void check_socket(const std::shared_ptr<Socket>& socket);
  void close_side(const std::shared_ptr<Socket>& socket, int side, bool notifies_peer);
  Duration draw_delay(const Socket& socket);

  Scheduler& scheduler_;
  std::multiset<std::pair<std::string, std::string>> cut_paths_;
  std::map<std::string, SimulatedEnvironment*> listeners_;
  std::uint64_t message_count_ = 0;
};

// Represents the Environment of one thread. Destroying it closes its connections, as the exit of a
// process does.
class SimulatedEnvironment final : public log::Environment {
 public:
  SimulatedEnvironment(Network& network, Thread& thread, log::NodeAddress node);
  ~SimulatedEnvironment() override;

  // `after_poll` runs at the end of each iteration.
  void set_handler(log::ProtocolHandler& handler, std::function<void()> after_poll = {});
  void start_listening();
  // Drops all connections without telling their peers, and sends nothing from now on.
  void go_silent();
  // Closes all connections, as a crash does, and sends nothing from now on.
  void close_connections();
  void reset_random_connection();
  // Resets the outgoing connections that stay inside the site.
  void reset_local_connections();
  // Resets the connections to and from other sites.
  void reset_remote_connections();
  // Its outgoing connections then lose, duplicate and reorder nothing, like TCP.
  void disable_message_faults() { has_message_faults_ = false; }
  // Closes an outgoing connection without telling the peer, which gets `messages` after `delay`.
  void abandon_connection(log::ConnectionId connection, std::vector<std::string> messages,
                          Duration delay);

  MonotonicTime get_time() const override { return thread_.get_clock().get_time(); }
  UnixMilliseconds get_unix_time() const override { return thread_.get_clock().get_unix_time(); }
  log::ConnectionId connect(const log::NodeAddress& node) override;
  std::uint64_t count_unanswered_attempts(log::ConnectionId connection) const override;
  void disconnect(log::ConnectionId connection) override;
  void send(log::ConnectionId connection, std::string_view head, std::string_view payload) override;
  std::size_t get_queued_bytes(log::ConnectionId connection) const override;
  void request_poll() override;

 private:
  friend class Network;

  struct Connection {
    std::optional<log::NodeAddress> destination;  // Only an outgoing connection has one.
    std::shared_ptr<Network::Socket> socket;
  };

  void attempt_connection(log::ConnectionId connection);
  void handle_message(const Network::Socket* socket, int side, const std::string& bytes);
  void handle_close(const Network::Socket* socket, int side);
  void drop_connections(bool notifies_peers);
  void poll_handler();

  Network& network_;
  Thread& thread_;
  const log::NodeAddress node_;
  log::ProtocolHandler* handler_ = nullptr;
  std::function<void()> after_poll_;
  std::map<log::ConnectionId, Connection> connections_;
  std::map<log::ConnectionId, std::uint64_t> unanswered_attempt_counts_;
  log::ConnectionId next_id_ = 1;
  bool is_poll_scheduled_ = false;
  bool has_message_faults_ = true;
  MonotonicTime timer_deadline_ = MonotonicTime::max();
};

}  // namespace keelkv::simulation
