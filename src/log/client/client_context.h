// Describes what the sessions of one LogClient share.
#pragma once

#include <algorithm>
#include <map>
#include <random>
#include <vector>

#include "log/client/confirmation_channel.h"
#include "log/client/log_client.h"
#include "log/protocol/messages.h"

namespace keelkv::log {

class ClientContext {
 public:
  ClientContext(LogClientOptions options, Environment& environment, LeaseTable& lease_table,
                std::uint64_t random_seed);

  const LogClientOptions& get_options() const { return options_; }
  Environment& get_environment() const { return environment_; }
  LeaseTable& get_lease_table() const { return lease_table_; }
  const std::vector<NodeAddress>& get_log_nodes() const { return log_nodes_; }
  void set_log_nodes(const std::vector<NodeAddress>& nodes) { log_nodes_ = nodes; }
  ClusterVersion get_cluster_version() const { return cluster_version_; }
  void set_cluster_version(ClusterVersion version) { cluster_version_ = version; }
  const std::string& get_cluster_id() const { return cluster_id_; }
  void set_cluster_id(std::string cluster_id) { cluster_id_ = std::move(cluster_id); }
  bool is_from_other_cluster(const LogStatus& status) const;

  void send(ConnectionId connection, ShardId shard_id, const MessageBody& body,
            std::string_view payload = {}) {
    sender_.send(connection, shard_id, body, payload);
  }

  // Returns a random value other than 0.
  std::uint64_t generate_id();
  Duration generate_delay(Duration max_delay);

  // A connection stays open until each acquire_connection has had its release_connection.
  ConnectionId acquire_connection(const NodeAddress& node);
  void release_connection(ConnectionId connection);
  bool is_connected(ConnectionId connection) const;
  void set_connected(ConnectionId connection, bool is_connected);
  bool is_in_local_site(ConnectionId connection) const;

  // Returns `now` if min_append_interval lets the caller seal an entry in the pass that began at
  // `now`, and otherwise the time when it will.
  MonotonicTime reserve_append_time(MonotonicTime now);

  // Returns whether the shard may seal an entry now. Otherwise take_deferred_shards() lists it.
  bool try_start_append(ShardId shard_id);
  // Appends the shards that may now seal their entries to `shard_ids`.
  void take_deferred_shards(std::vector<ShardId>& shard_ids);

  // Collects the claims of all sessions into one LeaseRequest per connection.
  void add_lease_claim(ConnectionId connection, const LeaseClaim& claim);
  // Adds one request without claims for all sessions. Its result has the node's wall clock.
  void request_clock_sample(ConnectionId connection);
  void send_lease_claims();
  // Reports a round trip during which the local clock stayed at `time`. A leader without a running
  // clock has no timeouts and no expiry, so no claims are sent until it advances, and leases end.
  void record_stopped_clock(MonotonicTime time) { stopped_time_ = time; }

  // Returns the round of a read that has arrived by now.
  ReadRound get_read_round() const { return read_round_; }
  // Returns the same, and puts the reads that arrive later into the next round.
  ReadRound close_read_round() { return read_round_++; }

  // The result is valid for as long as the connection is acquired.
  ConfirmationChannel& get_confirmation_channel(ConnectionId connection);
  // Sends those that are due, and returns when the next one is.
  MonotonicTime poll_confirmation_requests(MonotonicTime now);

  // The followers that are behind share one window of unacknowledged feed data, which bounds the
  // time for which they can keep the worker from its primaries.
  void add_lagging_feed() { ++lagging_feed_count_; }
  void remove_lagging_feed() { --lagging_feed_count_; }
  std::uint64_t get_feed_window_bytes() const;

 private:
  struct Connection {
    std::size_t user_count = 0;
    bool is_in_local_site = false;
    bool is_connected = false;
    bool needs_clock_sample = false;
    std::vector<LeaseClaim> unsent_claims;
  };

  void send_confirmation_request(ConnectionId connection, ConfirmationChannel& channel);

  const LogClientOptions options_;
  Environment& environment_;
  LeaseTable& lease_table_;
  std::vector<NodeAddress> log_nodes_;
  ClusterVersion cluster_version_ = kOldestClusterVersion;
  std::string cluster_id_;
  MessageSender sender_;
  std::mt19937_64 random_;
  std::map<ConnectionId, Connection> connections_;
  MonotonicTime stopped_time_ = MonotonicTime::min();
  MonotonicTime last_append_time_;
  std::map<ConnectionId, ConfirmationChannel> confirmation_channels_;
  std::vector<ShardId> deferred_shards_;
  ReadRound read_round_ = 1;
  bool has_unsent_claims_ = false;
  std::size_t lagging_feed_count_ = 0;
};

// Owns one acquire_connection.
class ConnectionHandle {
 public:
  ConnectionHandle(ClientContext& context, const NodeAddress& node)
      : context_(&context), id_(context.acquire_connection(node)) {}
  ConnectionHandle(ConnectionHandle&& other) noexcept
      : context_(other.context_), id_(std::exchange(other.id_, 0)) {}
  ConnectionHandle& operator=(ConnectionHandle&& other) noexcept {
    std::swap(id_, other.id_);
    return *this;
  }
  ~ConnectionHandle() {
    if (id_ != 0) context_->release_connection(id_);
  }

  ConnectionId get_id() const { return id_; }

 private:
  ClientContext* context_;
  ConnectionId id_;
};

// Doubles `timeout` for each of up to five earlier attempts that ran into it, so that a slow disk
// or link delays an operation and does not prevent it.
inline Duration extend_timeout(Duration timeout, int timeout_count) {
  return timeout * (1 << std::min(timeout_count, 5));
}

// Rounds up to a multiple of `period`, so that the timers of all sessions expire together.
inline MonotonicTime get_next_tick(MonotonicTime now, Duration period) {
  return MonotonicTime((now.time_since_epoch() / period + 1) * period);
}

}  // namespace keelkv::log
