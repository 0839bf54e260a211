#include "server/endpoint/feed_receiver.h"

#include <gtest/gtest.h>

namespace keelkv::server {
namespace {

class ManualLink final : public Link {
 public:
  using Link::Link;

  void deliver_items(Link& peer) {
    flush_items([&peer](std::string_view frame) { ASSERT_TRUE(peer.handle_frame(frame)); });
  }

 private:
  void schedule_flush() override {}
};

// Represents a node with a copy of the shard.
struct RemoteCopy {
  void send_heartbeat(std::uint64_t generation) {
    endpoint_end.deliver_items(copy_end);
    copy_end.send_item(stream_number, {.type = ItemType::kFeedHeartbeat, .value = generation});
    copy_end.deliver_items(endpoint_end);
  }

  StreamNumber stream_number = 0;
  ManualLink endpoint_end{Link::Acceptor()};
  ManualLink copy_end{[this](Link&, StreamNumber number, ShardId, const StreamRequest& request) {
    stream_number = number;
    return request.feed_topic == FeedTopic::kChangedKeys;
  }};
};

class FeedReceiverTest : public testing::Test {
 protected:
  FeedReceiverTest() {
    topology_.shards = {{.slots = {{0, kSlotCount - 1}},
                         .copies = {{.node_name = "a", .is_reachable = true},
                                    {.node_name = "b", .is_reachable = true}}}};
    receiver_.update_feeds(topology_);
  }

  void open_feeds() {
    copies_["a"].send_heartbeat(1);
    copies_["b"].send_heartbeat(0);
    take_gap_count();
  }
  void advance_time(Duration duration) {
    now_ += duration;
    receiver_.update_feeds(topology_);
  }
  int take_gap_count() { return std::exchange(gap_count_, 0); }

  control::Topology topology_{.is_initialized = true};
  std::map<std::string, RemoteCopy> copies_;
  MonotonicTime now_;
  int gap_count_ = 0;
  FeedReceiver receiver_{FeedTopic::kChangedKeys,
                         {.find_link = [this](const std::string& node,
                                              ShardId) { return &copies_[node].endpoint_end; },
                          .read_clock = [this] { return now_; },
                          .handle_data = [](std::string_view) { return true; },
                          .handle_gap = [this] { ++gap_count_; }}};
};

TEST_F(FeedReceiverTest, IsCompleteOnceThePrimaryHasAnswered) {
  EXPECT_FALSE(receiver_.is_complete(topology_));
  copies_["a"].send_heartbeat(1);
  EXPECT_TRUE(receiver_.is_complete(topology_));
  copies_["a"].send_heartbeat(0);
  EXPECT_FALSE(receiver_.is_complete(topology_));
}

TEST_F(FeedReceiverTest, NewGenerationOrPrimaryIsAGap) {
  open_feeds();
  copies_["a"].send_heartbeat(1);
  copies_["b"].send_heartbeat(0);
  EXPECT_EQ(take_gap_count(), 0);
  copies_["a"].send_heartbeat(2);
  EXPECT_EQ(take_gap_count(), 1);
  copies_["b"].send_heartbeat(2);
  EXPECT_EQ(take_gap_count(), 1);
}

TEST_F(FeedReceiverTest, EndOfThePrimarysFeedIsAGapAndSoIsItsReopening) {
  open_feeds();
  copies_["b"].endpoint_end.close_streams();
  EXPECT_EQ(take_gap_count(), 0);
  copies_["a"].endpoint_end.close_streams();
  EXPECT_EQ(take_gap_count(), 1);
  advance_time(1ms);
  copies_["a"].send_heartbeat(1);
  EXPECT_EQ(take_gap_count(), 1);
}

TEST_F(FeedReceiverTest, SilenceIsAGapWhileItLastsAndWhenItEnds) {
  open_feeds();
  advance_time(FeedReceiver::kSilenceTimeout - 1ms);
  EXPECT_EQ(take_gap_count(), 0);
  copies_["b"].send_heartbeat(0);
  advance_time(1ms);
  EXPECT_EQ(take_gap_count(), 1);
  advance_time(FeedReceiver::kSilenceTimeout);
  EXPECT_EQ(take_gap_count(), 1);
  copies_["a"].send_heartbeat(1);
  EXPECT_EQ(take_gap_count(), 1);
}

}  // namespace
}  // namespace keelkv::server
