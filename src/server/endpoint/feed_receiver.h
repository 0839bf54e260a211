// The endpoint's end of the feeds of one topic; see feed_senders.h. Performs no I/O. Not
// thread-safe.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "control/topology.h"
#include "server/forwarding/link.h"

namespace keelkv::server {

// Keeps a feed open to every copy of every shard.
class FeedReceiver {
 public:
  // Without a primary's heartbeat for this long, a feed of changed keys may have missed some.
  static constexpr Duration kSilenceTimeout = 2s;

  // These must not call the receiver.
  struct Callbacks {
    std::function<Link*(const std::string& node_name, ShardId shard_id)> find_link;
    std::function<MonotonicTime()> read_clock;
    // Returns false if `payload` is malformed.
    std::function<bool(std::string_view payload)> handle_data;
    // Data of some shard may have been lost. It is repeated while that lasts.
    std::function<void()> handle_gap;
  };

  FeedReceiver(FeedTopic topic, Callbacks callbacks);
  ~FeedReceiver();

  // Opens the missing feeds, and detects silence. Call it periodically.
  void update_feeds(const control::Topology& topology);
  // Returns whether each shard's primary has accepted its feed. Any copy can publish shard
  // messages, so for those, each reachable one must have.
  bool is_complete(const control::Topology& topology) const;
  // Counts the feeds that have been opened.
  std::uint64_t get_open_count() const { return open_count_; }

 private:
  class Feed;

  // Holds the epoch or the move ID of the last data that was delivered for a shard or a slot.
  struct Position {
    std::uint64_t value = 0;
    // These are the number of that data's feed, and `open_count_` when `value` changed.
    std::uint64_t feed_number = 0;
    std::uint64_t open_count = 0;
  };

  struct ShardFeeds {
    Position epoch;
    std::map<std::string, std::unique_ptr<Feed>> feeds_by_node;
    // This feed has had the last heartbeat of a primary, with `generation`.
    const Feed* source = nullptr;
    std::uint64_t generation = 0;
    MonotonicTime heartbeat_time;
  };

  void update_shard(const control::ShardRoute& route, MonotonicTime now);
  void handle_heartbeat(ShardFeeds& shard, const Feed& feed, std::uint64_t generation) const;
  // Returns whether data of a later primary, or of a later owner of its slot, has been delivered.
  bool is_overtaken(ShardFeeds& shard, std::uint64_t feed_number, const Item& item);
  // Returns false if `value` precedes `position`.
  bool try_advance(Position& position, std::uint64_t feed_number, std::uint64_t value) const;

  const FeedTopic topic_;
  const Callbacks callbacks_;
  std::map<ShardId, ShardFeeds> shards_;
  std::vector<Position> move_ids_by_slot_;  // It is empty until some data has named a slot.
  std::uint64_t open_count_ = 0;
};

}  // namespace keelkv::server
