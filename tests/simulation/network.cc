#include "simulation/network.h"

#include <algorithm>
#include <array>

namespace keelkv::simulation {
namespace {

constexpr int kClientSide = 0;
constexpr int kServerSide = 1;
constexpr Duration kCheckInterval = 250ms;
constexpr int kMaxSilentCheckCount = 4;  // This is the idle timeout of io::PeerChannel.
constexpr Duration kMaxReconnectDelay = 100ms;
constexpr Duration kMaxReorderingDelay = 2s;
// TCP detects the loss of a lease renewal when the next one is acknowledged.
constexpr Duration kRetransmissionDelay = 20ms;
constexpr Duration kIterationDuration = 5us;

}  // namespace

struct Network::Socket {
  struct Side {
    log::NodeAddress node;
    SimulatedEnvironment* environment = nullptr;  // It is null once this side has closed.
    log::ConnectionId connection = 0;
    Duration last_arrival_time{};
    std::vector<std::string> held_messages;  // A partition holds these messages for this side.
  };

  std::array<Side, 2> sides;
  int silent_check_count = 0;
  bool has_message_faults = true;
};

void Network::cut_path(const std::string& source_node, const std::string& destination_node) {
  cut_paths_.emplace(source_node, destination_node);
}

void Network::restore_path(const std::string& source_node, const std::string& destination_node) {
  cut_paths_.erase(cut_paths_.find({source_node, destination_node}));
}

bool Network::is_cut(const std::string& source_node, const std::string& destination_node) const {
  return !cut_paths_.empty() && cut_paths_.contains({source_node, destination_node});
}

// `side` is the receiving one, here and in deliver().
void Network::send(const std::shared_ptr<Socket>& socket, int side, std::string bytes) {
  ++message_count_;
  const auto deliver_after = [&](Duration delay, std::string message) {
    scheduler_.schedule(delay, [this, socket, side, message = std::move(message)]() mutable {
      deliver(socket, side, std::move(message));
    });
  };
  const auto draw_late_delay = [&] {
    return draw_delay(*socket) + scheduler_.draw_log_uniform_duration(100us, kMaxReorderingDelay);
  };
  if (socket->has_message_faults && scheduler_.draw_chance(conditions.loss_probability)) return;
  if (socket->has_message_faults && scheduler_.draw_chance(conditions.duplication_probability)) {
    deliver_after(draw_late_delay(), bytes);
  }
  if (socket->has_message_faults && scheduler_.draw_chance(conditions.reordering_probability)) {
    return deliver_after(draw_late_delay(), std::move(bytes));
  }
  Duration& arrival_time = socket->sides[side].last_arrival_time;
  Duration delay = draw_delay(*socket);
  if (!path_delays.empty())
    delay += path_delays[{socket->sides[1 - side].node.name, socket->sides[side].node.name}];
  arrival_time = std::max(arrival_time, scheduler_.get_time() + delay);
  deliver_after(arrival_time - scheduler_.get_time(), std::move(bytes));
}

void Network::deliver(const std::shared_ptr<Socket>& socket, int side, std::string bytes) {
  Socket::Side& receiver = socket->sides[side];
  SimulatedEnvironment* environment = receiver.environment;
  if (environment == nullptr) return;
  if (!receiver.held_messages.empty() ||
      is_cut(socket->sides[1 - side].node.name, receiver.node.name)) {
    receiver.held_messages.push_back(std::move(bytes));
    return;
  }
  environment->thread_.run([environment, socket, side, bytes = std::move(bytes)] {
    environment->handle_message(socket.get(), side, bytes);
  });
}

// Retransmits what a partition held back, and applies the idle timeouts.
void Network::check_socket(const std::shared_ptr<Socket>& socket) {
  auto& [client, server] = socket->sides;
  if (client.environment == nullptr && server.environment == nullptr) return;
  bool is_silent = false;
  for (const int side : {kClientSide, kServerSide}) {
    Socket::Side& receiver = socket->sides[side];
    if (is_cut(socket->sides[1 - side].node.name, receiver.node.name)) {
      is_silent = true;
      continue;
    }
    for (std::string& bytes : std::exchange(receiver.held_messages, {})) {
      deliver(socket, side, std::move(bytes));
    }
  }
  if (client.environment == nullptr) {
    if (!is_silent && ++socket->silent_check_count > 2 * kMaxSilentCheckCount) {
      close_side(socket, kServerSide, false);
    }
  } else if (!client.environment->thread_.is_paused()) {
    is_silent |= server.environment == nullptr || server.environment->thread_.is_paused();
    socket->silent_check_count = is_silent ? socket->silent_check_count + 1 : 0;
    if (socket->silent_check_count > kMaxSilentCheckCount) close_side(socket, kClientSide, false);
  }
  scheduler_.schedule(kCheckInterval, [this, socket] { check_socket(socket); });
}

void Network::close_side(const std::shared_ptr<Socket>& socket, int side, bool notifies_peer) {
  SimulatedEnvironment* environment = std::exchange(socket->sides[side].environment, nullptr);
  if (environment == nullptr) return;
  environment->thread_.schedule(
      {}, [environment, socket, side] { environment->handle_close(socket.get(), side); });
  const Socket::Side& peer = socket->sides[1 - side];
  if (!notifies_peer || is_cut(socket->sides[side].node.name, peer.node.name)) return;
  const Duration delay =
      std::max(draw_delay(*socket), peer.last_arrival_time - scheduler_.get_time());
  scheduler_.schedule(delay, [this, socket, side] { close_side(socket, 1 - side, false); });
}

Duration Network::draw_delay(const Socket& socket) {
  const bool is_local = socket.sides[0].node.site == socket.sides[1].node.site;
  Duration delay = is_local ? conditions.local_delay : conditions.site_delay;
  for (const auto& [site, extra_delay] : extra_site_delays) {
    if ((socket.sides[0].node.site == site) != (socket.sides[1].node.site == site)) {
      delay += extra_delay;
    }
  }
  for (const auto& [name, impairment] : node_impairments) {
    if (socket.sides[0].node.name != name && socket.sides[1].node.name != name) continue;
    delay += impairment.delay;
    if (scheduler_.draw_chance(impairment.packet_loss_probability)) delay += kRetransmissionDelay;
  }
  return delay + scheduler_.draw_duration({}, conditions.max_jitter);
}

SimulatedEnvironment::SimulatedEnvironment(Network& network, Thread& thread, log::NodeAddress node)
    : network_(network), thread_(thread), node_(std::move(node)) {}

SimulatedEnvironment::~SimulatedEnvironment() { close_connections(); }

void SimulatedEnvironment::set_handler(log::ProtocolHandler& handler,
                                       std::function<void()> after_poll) {
  handler_ = &handler;
  after_poll_ = std::move(after_poll);
  request_poll();
}

void SimulatedEnvironment::start_listening() { network_.listeners_[node_.name] = this; }
void SimulatedEnvironment::go_silent() { drop_connections(false); }
void SimulatedEnvironment::close_connections() { drop_connections(true); }

void SimulatedEnvironment::reset_random_connection() {
  if (connections_.empty()) return;
  const std::size_t index = network_.scheduler_.draw_index(connections_.size());
  const Connection& connection = std::next(connections_.begin(), index)->second;
  if (!connection.socket) return;
  network_.close_side(connection.socket, connection.destination ? kClientSide : kServerSide, true);
}

void SimulatedEnvironment::reset_local_connections() {
  for (const auto& [id, connection] : connections_) {
    if (connection.socket && connection.destination && connection.destination->site == node_.site) {
      network_.close_side(connection.socket, kClientSide, true);
    }
  }
}

void SimulatedEnvironment::reset_remote_connections() {
  for (const auto& [id, connection] : connections_) {
    const auto& [destination, socket] = connection;
    if (socket && socket->sides[kClientSide].node.site != socket->sides[kServerSide].node.site)
      network_.close_side(socket, destination ? kClientSide : kServerSide, true);
  }
}

void SimulatedEnvironment::abandon_connection(log::ConnectionId connection,
                                              std::vector<std::string> messages, Duration delay) {
  const auto socket = connections_.extract(connection).mapped().socket;
  network_.close_side(socket, kClientSide, false);
  network_.scheduler_.schedule(delay,
                               [&network = network_, socket, messages = std::move(messages)] {
                                 for (const std::string& message : messages)
                                   network.send(socket, kServerSide, message);
                               });
}

log::ConnectionId SimulatedEnvironment::connect(const log::NodeAddress& node) {
  for (const auto& [id, connection] : connections_) {
    if (connection.destination == node) return id;
  }
  const log::ConnectionId id = next_id_++;
  connections_[id].destination = node;
  const Duration handshake_duration = node.site == node_.site ? 4 * network_.conditions.local_delay
                                                              : 4 * network_.conditions.site_delay;
  thread_.schedule(handshake_duration, [this, id] { attempt_connection(id); });
  return id;
}

std::uint64_t SimulatedEnvironment::count_unanswered_attempts(log::ConnectionId connection) const {
  const auto count = unanswered_attempt_counts_.find(connection);
  return count == unanswered_attempt_counts_.end() ? 0 : count->second;
}

void SimulatedEnvironment::disconnect(log::ConnectionId connection) {
  const auto node = connections_.extract(connection);
  if (node && node.mapped().socket) network_.close_side(node.mapped().socket, kClientSide, true);
}

void SimulatedEnvironment::send(log::ConnectionId connection, std::string_view head,
                                std::string_view payload) {
  const auto iterator = connections_.find(connection);
  if (iterator == connections_.end() || !iterator->second.socket) return;
  const auto& [destination, socket] = iterator->second;
  const int side = destination ? kClientSide : kServerSide;
  if (socket->sides[side].environment == nullptr) return;
  network_.send(socket, 1 - side, std::string(head).append(payload));
}

std::size_t SimulatedEnvironment::get_queued_bytes(log::ConnectionId /*connection*/) const {
  return network_.scheduler_.draw_chance(network_.conditions.congestion_probability) ? kGiB : 0;
}

void SimulatedEnvironment::request_poll() {
  if (std::exchange(is_poll_scheduled_, true)) return;
  thread_.schedule(kIterationDuration, [this] { poll_handler(); });
}

void SimulatedEnvironment::attempt_connection(log::ConnectionId connection) {
  const auto iterator = connections_.find(connection);
  if (iterator == connections_.end()) return;
  const std::string& name = iterator->second.destination->name;
  const auto listener = network_.listeners_.find(name);
  const bool is_cut = network_.is_cut(node_.name, name) || network_.is_cut(name, node_.name);
  if (listener == network_.listeners_.end() || listener->second->thread_.is_paused() || is_cut) {
    if (is_cut) ++unanswered_attempt_counts_[connection];
    thread_.schedule(network_.scheduler_.draw_duration(5ms, kMaxReconnectDelay),
                     [this, connection] { attempt_connection(connection); });
    return;
  }
  SimulatedEnvironment& server = *listener->second;
  const auto socket = std::make_shared<Network::Socket>();
  socket->has_message_faults = has_message_faults_;
  socket->sides[kClientSide] = {node_, this, connection};
  socket->sides[kServerSide] = {server.node_, &server, server.next_id_++};
  iterator->second.socket = socket;
  server.connections_[socket->sides[kServerSide].connection].socket = socket;
  network_.scheduler_.schedule(network_.scheduler_.draw_duration({}, kCheckInterval),
                               [&network = network_, socket] { network.check_socket(socket); });
  request_poll();
  handler_->handle_connected(connection);
}

void SimulatedEnvironment::handle_message(const Network::Socket* socket, int side,
                                          const std::string& bytes) {
  const auto connection = connections_.find(socket->sides[side].connection);
  if (connection == connections_.end() || connection->second.socket.get() != socket) return;
  request_poll();
  handler_->handle_message(connection->first, bytes);
}

void SimulatedEnvironment::handle_close(const Network::Socket* socket, int side) {
  const log::ConnectionId id = socket->sides[side].connection;
  const auto connection = connections_.find(id);
  if (connection == connections_.end() || connection->second.socket.get() != socket) return;
  if (side == kServerSide) {
    connections_.erase(connection);
  } else {
    connection->second.socket.reset();
    thread_.schedule(5ms, [this, id] { attempt_connection(id); });
  }
  request_poll();
  handler_->handle_disconnected(id);
}

void SimulatedEnvironment::drop_connections(bool notifies_peers) {
  std::erase_if(network_.listeners_, [this](const auto& item) { return item.second == this; });
  for (const auto& [id, connection] : std::exchange(connections_, {})) {
    if (!connection.socket) continue;
    network_.close_side(connection.socket, connection.destination ? kClientSide : kServerSide,
                        notifies_peers);
  }
}

void SimulatedEnvironment::poll_handler() {
  is_poll_scheduled_ = false;
  const MonotonicTime deadline = handler_->poll();
  if (after_poll_) after_poll_();
  if (deadline >= timer_deadline_) return;
  timer_deadline_ = deadline;
  thread_.schedule(thread_.get_clock().get_delay_until(deadline), [this, deadline] {
    if (timer_deadline_ != deadline) return;
    timer_deadline_ = MonotonicTime::max();
    request_poll();
  });
}

}  // namespace keelkv::simulation
