#include "server/connection/connection_mover.h"

#include "server/client_port.h"
#include "server/connection/client_socket.h"
#include "server/endpoint/endpoint_channel.h"
#include "server/port_placement.h"

namespace keelkv::server {
namespace {

// This bounds the time of one call. The next continues with the following connection.
constexpr std::size_t kMaxVisitedCount = 256;
constexpr Duration kDrainCheckInterval = 500us;
constexpr Duration kMaxDrainDuration = 100ms;

}  // namespace

struct ConnectionMover::ConnectionState {
  std::uint64_t id = 0;
  io::ReleasedStream stream;
  ClientInfo info;
  std::string user_name;
  std::uint64_t user_id = 0;
  resp::Protocol protocol = resp::Protocol::kResp2;
  bool is_read_only = false;
  const commands::CommandSpec* last_command = nullptr;
  MonotonicTime last_request_time;
  ReplicaWaiter replica_waiter;
};

ConnectionMover::ConnectionMover(ClientPort& port, io::EventLoop& loop)
    : port_(port), drain_timer_(loop, [this] { check_draining_connections(); }) {}

void ConnectionMover::move_connections(const MoveStep& step, MonotonicTime active_time) {
  if (step.count == 0 || !draining_ids_.empty()) return;
  target_index_ = step.target_index;
  const ClientPort::ConnectionMap& connections = port_.get_connections();
  const std::size_t visited_count = std::min(connections.size(), kMaxVisitedCount);
  std::size_t missing_count = step.count;
  std::vector<ClientConnection*> busy_connections;
  auto entry = connections.upper_bound(last_visited_id_);
  for (std::size_t index = 0; index < visited_count && missing_count > 0; ++index, ++entry) {
    if (entry == connections.end()) entry = connections.begin();
    last_visited_id_ = entry->first;
    ClientConnection& connection = *entry->second;
    if (connection.get_last_request_time() < active_time || !has_movable_state(connection))
      continue;
    if (is_between_requests(connection)) {
      missing_count -= try_start_move(connection);
    } else if (step.may_drain && !connection.find_endpoint_channel()->has_blocking_request()) {
      busy_connections.push_back(&connection);
    }
  }
  for (ClientConnection* connection : busy_connections) {
    if (draining_ids_.size() < missing_count && connection->get_transport().try_hold_input(true))
      draining_ids_.push_back(connection->get_id());
  }
  if (draining_ids_.empty()) return;
  drain_deadline_ = MonotonicClock::now() + kMaxDrainDuration;
  drain_timer_.start_after(kDrainCheckInterval);
}

void ConnectionMover::check_draining_connections() {
  const bool is_overdue = MonotonicClock::now() >= drain_deadline_;
  std::erase_if(draining_ids_, [this, is_overdue](std::uint64_t id) {
    ClientConnection* const connection = port_.find_connection(id);
    if (connection == nullptr) return true;
    const bool is_movable = has_movable_state(*connection);
    if (is_movable && !is_overdue && connection->has_forwarded_request() &&
        !connection->find_endpoint_channel()->has_blocking_request()) {
      return false;
    }
    connection->get_transport().try_hold_input(false);
    if (is_movable && is_between_requests(*connection)) try_start_move(*connection);
    return true;
  });
  if (!draining_ids_.empty()) drain_timer_.start_after(kDrainCheckInterval);
}

bool ConnectionMover::is_between_requests(ClientConnection& connection) {
  return connection.get_request_state() == RequestState::kIdle &&
         connection.get_input().get_size() == 0 && connection.find_large_request() == nullptr &&
         !connection.has_forwarded_request() && connection.get_output().get_gate().is_empty() &&
         !connection.find_endpoint_channel()->has_unanswered_request();
}

// A write that has failed may still execute, and only its own channel orders it before later ones.
bool ConnectionMover::has_movable_state(ClientConnection& connection) const {
  const bool is_open = connection.phase_ == ClientConnection::Phase::kOpen &&
                       !connection.is_closing() && !connection.overflow_admission_ &&
                       connection.get_authorization().is_admission_confirmed();
  return is_open && connection.has_used_key() && connection.find_command_queue() == nullptr &&
         connection.get_watches().is_empty() && !connection.get_watches().is_invalid() &&
         connection.find_tracker() == nullptr && !connection.has_subscriptions() &&
         !connection.is_monitor() && connection.get_output().get_mode() == ReplyMode::kOn &&
         !connection.publish_guard_.has_failure() && port_.get_outbox().is_empty() &&
         !port_.get_topology().are_endpoints_retiring && !port_.get_worker().is_shutting_down();
}

bool ConnectionMover::try_start_move(ClientConnection& connection) {
  return connection.get_transport().try_offer_stream(
      std::bind_front(&ConnectionMover::try_move, this, std::ref(connection), target_index_));
}

bool ConnectionMover::try_move(ClientConnection& connection, std::size_t target_index,
                               io::ReleasedStream& stream) {
  if (!has_movable_state(connection) || !is_between_requests(connection)) return false;
  const std::uint64_t id = connection.get_id();
  Worker* const target = port_.get_node().workers[target_index];
  const auto post_connection = [&] {
    target->post(
        [target, kind = port_.get_endpoint_kind(),
         state = ConnectionState{
             .id = id,
             .stream = std::move(stream),
             .info = connection.get_info(),
             .user_name = connection.get_user_name(),
             .user_id = connection.get_user()->get_id(),
             .protocol = connection.get_reply().get_protocol(),
             .is_read_only = connection.is_read_only(),
             .last_command = connection.get_last_command(),
             .last_request_time = connection.get_last_request_time(),
             .replica_waiter = connection.find_endpoint_channel()->get_replica_waiter(),
         }]() mutable { restore_connection(get_endpoint_port(*target, kind), std::move(state)); });
  };
  if (!port_.get_node().placement->try_move_connection(id, target_index, post_connection))
    return false;
  port_.erase_connection(id);
  ++moved_count_;
  return true;
}

// Both workers have the same users, because no task for all workers was under way.
void ConnectionMover::restore_connection(ClientPort& port, ConnectionState state) {
  Worker& worker = port.get_worker();
  auto connection =
      std::make_unique<ClientConnection>(port, state.id, [&](io::StreamHandler& handler) {
        return std::make_unique<ClientSocket>(worker.get_exchange(), state.id,
                                              std::move(state.stream), handler);
      });
  connection->get_info() = std::move(state.info);
  connection->get_authorization().adopt_user(state.user_name, state.user_id);
  connection->refresh_input_limits();
  connection->get_reply().set_protocol(state.protocol);
  connection->set_read_only(state.is_read_only);
  connection->set_last_request(state.last_command, state.last_request_time);
  connection->mark_key_use();
  connection->use_endpoint_channel(worker.get_endpoint_streams());
  connection->find_endpoint_channel()->get_replica_waiter() = state.replica_waiter;
  port.insert_connection(std::move(connection));
}

}  // namespace keelkv::server
