// A fan-out is one command, such as DBSIZE or FLUSHALL, that a client sends to every shard. This
// records those that have passed a copy on this node, so that another shard can tell whether every
// fan-out of a host began after its last slot move. It is thread-safe.
// journal/refusal-for-each-shard.md has the alternatives.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/clock.h"

namespace keelkv::server {

// A client has no identity across its connections, so all clients of one host share a key.
struct FanOutKey {
  std::string client_host;
  std::string command;

  auto operator<=>(const FanOutKey&) const = default;
};

class FanOutRegistry {
 public:
  // A client may continue a fan-out for this long after it has closed its first connection.
  static constexpr Duration kClosedConnectionRetention = std::chrono::minutes(10);

  // Records a command on the cluster's first shard, which replaces the connection's previous one.
  // The moves with ids below `finished_move_limit` have ended, and the client was told of those
  // below `known_move_limit`.
  void record_fan_out(const FanOutKey& key, std::uint64_t connection_id,
                      std::uint64_t finished_move_limit, std::uint64_t known_move_limit,
                      MonotonicTime now);
  // Does the same for any other shard. Such a command never counts as informed.
  void record_other_shard_command(const FanOutKey& key, std::uint64_t connection_id,
                                  std::uint64_t finished_move_limit);
  void close_connection(const FanOutKey& key, std::uint64_t connection_id, MonotonicTime now);

  // The copy may replace one whose records are lost, in an earlier process or on another node.
  void record_copy_start(MonotonicTime now);
  bool is_complete_since(MonotonicTime time);

  // Returns the number of clients that have just begun their first fan-out since they were told of
  // `move_id`, or nothing if a fan-out may have begun before that move. After a result of 0, the
  // caller tells the client.
  std::optional<std::size_t> count_informed_fan_outs(const FanOutKey& key, std::uint64_t move_id,
                                                     MonotonicTime now);

 private:
  struct FanOut {
    std::uint64_t finished_move_limit = 0;
    std::uint64_t known_move_limit = 0;
    std::uint64_t reported_move_limit = 0;  // Another shard has told the client of these moves.
    MonotonicTime deadline = MonotonicTime::min();
  };

  struct FanOuts {
    std::map<std::uint64_t, FanOut> by_connection;
    FanOut of_closed_connections;  // It has their lowest `finished_move_limit`.
  };

  std::mutex mutex_;
  std::map<FanOutKey, FanOuts> fan_outs_;
  MonotonicTime last_copy_start_time_ = MonotonicTime::min();
  MonotonicTime next_cleanup_time_ = MonotonicTime::min();
};

}  // namespace keelkv::server
