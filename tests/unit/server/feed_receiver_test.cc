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

  // Sends an event of slot 0, unless `move_id` is absent.
  void send_data(std::string_view payload, Epoch epoch, std::optional<std::uint64_t> move_id = {}) {
    endpoint_end.deliver_items(copy_end);
    copy_end.send_item(stream_number, {ItemType::kFeedData, move_id ? 1U : 0U, epoch,
                                       move_id.value_or(0), payload});
    copy_end.deliver_items(endpoint_end);
  }

  FeedTopic topic = FeedTopic::kChangedKeys;
  StreamNumber stream_number = 0;
  ManualLink endpoint_end{Link::Acceptor()};
  ManualLink copy_end{[this](Link&, StreamNumber number, ShardId, const StreamRequest& request) {
    stream_number = number;
    return request.feed_topic == topic;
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

// Shard 0 has copies on the nodes "a" and "b", and shard 1 on "c".
class FeedOrderTest : public testing::Test {
 protected:
  void open_feeds(FeedTopic topic) {
    for (const char* node : {"a", "b", "c"}) copies_[node].topic = topic;
    topology_.shards = {{.id = 0, .copies = {{.node_name = "a"}, {.node_name = "b"}}},
                        {.id = 1, .copies = {{.node_name = "c"}}}};
    receiver_.emplace(
        topic,
        FeedReceiver::Callbacks{
            .find_link = [this](const std::string& node,
                                ShardId) { return &copies_[node].endpoint_end; },
            .read_clock = [] { return MonotonicTime(); },
            .handle_data = [this](std::string_view payload) { return !(data_ += payload).empty(); },
            .handle_gap = [] {}});
    receiver_->update_feeds(topology_);
  }

  control::Topology topology_{.is_initialized = true};
  std::map<std::string, RemoteCopy> copies_;
  std::string data_;
  std::optional<FeedReceiver> receiver_;
};

TEST_F(FeedOrderTest, DataOfADeposedPrimaryDoesNotFollowItsSuccessors) {
  open_feeds(FeedTopic::kCommands);
  copies_["a"].send_data("1", 5);
  copies_["b"].send_data("3", 6);
  copies_["a"].send_data("2", 5);
  copies_["c"].send_data("x", 1);
  copies_["a"].send_data("4", 7);
  EXPECT_EQ(data_, "13x4");
}

TEST_F(FeedOrderTest, EventOfAMovedSlotDoesNotFollowThatOfItsNewOwner) {
  open_feeds(FeedTopic::kKeyspaceEvents);
  copies_["c"].send_data("2", 1, 8);
  copies_["a"].send_data("1", 5, 0);
  copies_["a"].send_data("x", 5);
  copies_["a"].send_data("3", 5, 9);
  EXPECT_EQ(data_, "2x3");
}

TEST_F(FeedOrderTest, LowerEpochIsAcceptedFromTheSameFeedANewFeedAndRelease05) {
  open_feeds(FeedTopic::kKeyspaceEvents);
  copies_["b"].send_data("1", 9);
  copies_["a"].send_data("2", 0);
  copies_["b"].send_data("3", 8);
  copies_["a"].endpoint_end.close_streams();
  receiver_->update_feeds(topology_);
  copies_["a"].send_data("4", 7);
  EXPECT_EQ(data_, "1234");
}

TEST_F(FeedOrderTest, LateInvalidationIsDelivered) {
  open_feeds(FeedTopic::kChangedKeys);
  copies_["b"].send_data("2", 6);
  copies_["a"].send_data("1", 5);
  EXPECT_EQ(data_, "21");
}

}  // namespace
}  // namespace keelkv::server
