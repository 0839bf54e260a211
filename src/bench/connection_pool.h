#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "bench/operation.h"
#include "io/event_loop.h"

namespace keelkv::bench {

class ConnectionPool;

// Each request that a pool accepts leads to exactly one of these calls. They may submit requests.
class PoolListener {
 public:
  virtual ~PoolListener() = default;

  // `replies` holds the replies to all of the request's commands; none is an error.
  virtual void handle_reply(const LoadRequest& request, std::string_view replies,
                            MonotonicTime now) = 0;
  // `error` is the first error reply, without its framing.
  virtual void handle_error(ConnectionPool& pool, const LoadRequest& request,
                            std::string_view error, MonotonicTime now) = 0;
  // The connection closed or timed out. `outcome` is kNotExecuted if nothing was sent on it.
  virtual void handle_loss(const LoadRequest& request, Outcome outcome, MonotonicTime now) = 0;
};

struct PoolLimits {
  std::uint32_t connection_count = 1;
  std::uint32_t pipeline_depth = 1;

  bool operator==(const PoolLimits&) const = default;
};

// Represents one thread's connections to one server. Requests wait in a queue while every
// connection is full.
class ConnectionPool {
 public:
  ConnectionPool(io::EventLoop& loop, io::Endpoint endpoint, const Options& options,
                 const Dataset& dataset, PoolListener& listener);
  ~ConnectionPool();

  const io::Endpoint& get_endpoint() const { return endpoint_; }

  // Closes all connections. They open at the next request. Precondition: no request is pending.
  void set_limits(PoolLimits limits);

  void submit_request(const LoadRequest& request, MonotonicTime now);

  // Sends queued requests. Requests submitted until the next call then share another connection.
  void flush_queue(MonotonicTime now);

  // Sends nothing for a moment, after the server refused a request.
  void back_off(MonotonicTime now);

  // Returns whether a request is pending, and this server has sent no successful reply for a while
  // or since a connection to it was lost.
  bool is_unresponsive(MonotonicTime now) const;

  // Closes the connections that have sent a request before `time` and have no reply to it yet.
  void close_stalled_connections(MonotonicTime time, MonotonicTime now);

  std::deque<LoadRequest>& get_queue() { return queue_; }

 private:
  class Connection;

  bool can_send(MonotonicTime now) const { return !available_.empty() && now >= resume_time_; }
  void send_request(const LoadRequest& request, MonotonicTime now);

  io::EventLoop& loop_;
  const io::Endpoint endpoint_;
  const Options& options_;
  const Dataset& dataset_;
  PoolListener& listener_;
  PoolLimits limits_;
  std::vector<std::unique_ptr<Connection>> connections_;
  // These are the connections with room in their pipeline. New requests go to the first.
  std::deque<Connection*> available_;
  bool has_used_first_available_ = false;
  std::deque<LoadRequest> queue_;
  std::size_t in_flight_count_ = 0;
  MonotonicTime resume_time_;
  MonotonicTime waiting_since_ = MonotonicTime::max();
};

}  // namespace keelkv::bench
