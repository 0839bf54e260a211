// This file defines one connection through the delay relay.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "io/endpoint.h"
#include "io/event_loop.h"
#include "io/watcher.h"

namespace keelkv::cli {

// Pairs of (source site, destination site) whose traffic the relay withholds.
using BlockedRoutes = std::set<std::pair<std::string, std::string>>;

// Maps the name of a node to the time that is added to the delay of its traffic, in each direction.
using NodeDelays = std::map<std::string, Duration>;

struct RelayFaults {
  BlockedRoutes blocked_routes;
  NodeDelays node_delays;
};

struct RelayTiming {
  Duration delay{};
  // A busy connection polls for this last part of the delay, which hides the timer's wake-up time.
  Duration spin_duration{};
};

// Reads an io::RelayRequest, connects to its destination, and forwards bytes and the end of the
// stream in both directions, each `delay` after the sender wrote it.
class RelayConnection {
 public:
  // `faults` must outlive the connection. `handle_finish` destroys the connection.
  RelayConnection(io::EventLoop& loop, io::FileDescriptor socket, const RelayTiming& timing,
                  const RelayFaults& faults, std::function<void()> handle_finish);

  // Call after `faults` has changed.
  void apply_faults();

 private:
  struct Chunk {
    MonotonicTime deadline;
    std::size_t byte_count = 0;
    bool should_spin = false;
  };

  // Represents one peer's socket, and the bytes received from it that are not forwarded yet.
  struct Side {
    std::string site;
    std::string node;
    io::FileDescriptor socket;
    std::optional<io::Watcher> watcher;
    std::string buffer;
    std::size_t forwarded_bytes = 0;  // These are the leading bytes of `buffer` that were sent.
    std::size_t due_bytes = 0;        // These are the following bytes, whose delay has passed.
    std::deque<Chunk> chunks;         // This is the rest, then an empty chunk if has_ended.
    MonotonicTime last_receive_time;
    bool has_ended = false;
    bool is_blocked = false;
  };

  Side& get_other_side(const Side& side);
  void watch_socket(Side& side, io::FileDescriptor socket);
  void handle_events(Side& side, std::uint32_t events);
  void receive_bytes(Side& side);
  void end_side(Side& side);
  void read_request();
  void connect_to_destination();
  void forward_due_bytes(Side& source, MonotonicTime now);
  void update_events(Side& side);
  bool is_finished() const;
  void schedule_wake_up(MonotonicTime now);
  // Forwards what is due. May destroy the connection.
  void advance();

  io::EventLoop& loop_;
  const RelayTiming timing_;
  const RelayFaults& faults_;
  Duration delay_ = timing_.delay;
  std::function<void()> handle_finish_;
  std::optional<io::SocketAddress> destination_;
  std::array<Side, 2> sides_;  // This is the connecting side, then the destination.
  io::Timer timer_;
  io::IterationHook spin_hook_;
};

}  // namespace keelkv::cli
