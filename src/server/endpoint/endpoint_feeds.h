// Opens the feeds that the clients of one endpoint's port need, and delivers their data. While no
// client subscribes, tracks or monitors, there is no feed. Not thread-safe.
#pragma once

#include <array>
#include <memory>
#include <set>

#include "io/event_loop.h"
#include "server/endpoint/feed_receiver.h"
#include "server/executor/session_row.h"

namespace keelkv::server {

class ClientPort;

class EndpointFeeds {
 public:
  explicit EndpointFeeds(ClientPort& port);

  // Returns false if the request of the session `session_id` needs feeds that are still opening.
  // The session is then woken once they are complete, or after a timeout.
  bool prepare_request(std::uint64_t session_id, const commands::CommandSpec& spec,
                       commands::Arguments arguments);
  // Call this periodically, and after a change of the topology.
  void update_feeds();

 private:
  struct TopicState {
    std::unique_ptr<FeedReceiver> receiver;
    MonotonicTime last_use_time;
    // Requests wait until this time, unless the feeds are complete earlier.
    MonotonicTime opening_deadline = MonotonicTime::min();
  };

  bool is_used(FeedTopic topic) const;
  TopicState& use_topic(FeedTopic topic, MonotonicTime now);
  bool deliver_data(FeedTopic topic, std::string_view payload);

  ClientPort& port_;
  std::array<TopicState, kFeedTopicCount> topics_;
  std::set<std::uint64_t> waiting_session_ids_;
  std::uint64_t closed_feed_count_ = 0;
  io::Timer opening_timer_;
};

}  // namespace keelkv::server
