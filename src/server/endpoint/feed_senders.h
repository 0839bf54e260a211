// A feed is a stream on which a shard's copy tells an endpoint's worker what happens in the shard.
// This file defines the copy's end. Performs no I/O. Not thread-safe.
// See journal/endpoint-feeds.md.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <span>

#include "server/forwarding/link.h"
#include "server/subscription_registry.h"

namespace keelkv::server {

class PortExecutor;

// Holds a committed change of a key, and the result of make_writer_id() for its client or 0.
using KeyChange = std::pair<std::string, std::uint64_t>;

// Every copy accepts feeds, and sends data on them while it is the primary. So a failover needs no
// new stream.
class FeedSenders {
 public:
  // A primary repeats kFeedHeartbeat this often on a feed of changed keys.
  static constexpr Duration kHeartbeatInterval = 250ms;

  explicit FeedSenders(PortExecutor& port);
  ~FeedSenders();

  // Returns false if the port has no copy.
  bool accept_feed(Link& link, StreamNumber number, FeedTopic topic);
  // Follows a change of the copy's role.
  void update_role();
  void close_feeds();
  void tick(MonotonicTime now);

  bool has_feeds(FeedTopic topic) const { return !senders_[std::to_underlying(topic)].empty(); }
  // Returns whether the port must report the data of `topic`.
  bool is_sending(FeedTopic topic) const { return is_primary_ && has_feeds(topic); }

  void send_event(const Message& event);
  void send_changes(std::span<const KeyChange> changes);
  void send_change_of_all_keys();

 private:
  class Sender;
  using SenderMap = std::map<const Sender*, std::unique_ptr<Sender>>;

  SenderMap& get_senders(FeedTopic topic) { return senders_[std::to_underlying(topic)]; }
  void send_data(FeedTopic topic, std::string_view payload, std::optional<Slot> slot = {});
  void update_observers();

  PortExecutor& port_;
  std::array<SenderMap, kFeedTopicCount> senders_;
  bool is_primary_ = false;
  MonotonicTime next_heartbeat_time_;
};

}  // namespace keelkv::server
