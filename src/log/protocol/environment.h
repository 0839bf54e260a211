// This file defines the boundary between the protocol's state machines and the outside.
// PeerEnvironment implements it with sockets and real clocks, and the simulator with a seeded model
// of both.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/clock.h"
#include "log/protocol/membership.h"

namespace keelkv::log {

// An ID is never 0, and is never reused within one Environment.
using ConnectionId = std::uint64_t;

// No method calls back into the ProtocolHandler before it returns.
class Environment {
 public:
  virtual ~Environment() = default;

  // Reads the clock. Leases are unsafe with a cached value.
  virtual MonotonicTime get_time() const = 0;
  virtual UnixMilliseconds get_unix_time() const = 0;

  // Returns the outgoing connection to the log service of `node`, which is opened on first use and
  // reopened under the same id whenever it breaks or stays silent for a second.
  virtual ConnectionId connect(const NodeAddress& node) = 0;
  // Counts the times that an attempt to reopen `connection` got neither an answer nor a refusal for
  // a second. Its node may have been running behind a partition then.
  virtual std::uint64_t count_unanswered_attempts(ConnectionId connection) const = 0;
  // Closes an outgoing connection for good.
  virtual void disconnect(ConnectionId connection) = 0;

  // Sends `head` and `payload` as one message. It may be lost, delayed or duplicated.
  virtual void send(ConnectionId connection, std::string_view head, std::string_view payload) = 0;
  virtual std::size_t get_queued_bytes(ConnectionId connection) const = 0;

  // Calls ProtocolHandler::poll() at the end of this event loop iteration.
  virtual void request_poll() = 0;
  // Returns whether the running poll() may send appends and confirmation requests. Otherwise
  // another poll() follows soon, which sends them together with later ones.
  virtual bool try_send_batch() { return true; }
};

// Represents a state machine that an Environment drives on one thread.
class ProtocolHandler {
 public:
  virtual ~ProtocolHandler() = default;

  // An outgoing connection was established, for the first time or again.
  virtual void handle_connected(ConnectionId connection) = 0;
  virtual void handle_disconnected(ConnectionId connection) = 0;
  virtual void handle_message(ConnectionId connection, std::string_view bytes) = 0;

  // Runs expired timers and sends accumulated output. It is called at the end of each iteration in
  // which one of the methods above or request_poll() was called, and at the time that it last
  // returned.
  virtual MonotonicTime poll() = 0;
};

}  // namespace keelkv::log
