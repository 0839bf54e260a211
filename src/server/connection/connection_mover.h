#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "io/event_loop.h"
#include "io/stream.h"

namespace keelkv::server {

class ClientConnection;
class ClientPort;
struct MoveStep;

// Moves connections from one worker's port of an endpoint to another worker's. A connection moves
// between two requests, and only while its state has no reference into its worker. The client
// notices nothing. See journal/connection-moves.md.
class ConnectionMover {
 public:
  ConnectionMover(ClientPort& port, io::EventLoop& loop);

  // Starts to move the connections of `step`, among those that have had a request since
  // `active_time`.
  void move_connections(const MoveStep& step, MonotonicTime active_time);
  std::uint64_t get_moved_count() const { return moved_count_; }

 private:
  struct ConnectionState;

  static bool is_between_requests(ClientConnection& connection);
  bool has_movable_state(ClientConnection& connection) const;
  bool try_start_move(ClientConnection& connection);
  void check_draining_connections();
  // Takes `stream` and destroys the connection, unless it returns false.
  bool try_move(ClientConnection& connection, std::size_t target_index, io::ReleasedStream& stream);
  static void restore_connection(ClientPort& port, ConnectionState state);

  ClientPort& port_;
  std::size_t target_index_ = 0;
  // These connections read no input, and move once they have their replies.
  std::vector<std::uint64_t> draining_ids_;
  MonotonicTime drain_deadline_;
  io::Timer drain_timer_;
  std::uint64_t last_visited_id_ = 0;
  std::uint64_t moved_count_ = 0;
};

}  // namespace keelkv::server
