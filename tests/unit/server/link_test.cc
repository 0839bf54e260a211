#include "server/forwarding/link.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "base/injection.h"
#include "shard/receipt.h"
#include "shard/record.h"
#include "support/scripted_port.h"

namespace keelkv::server {
namespace {

using testing::ElementsAre;

struct TestReceiver final : Link::Receiver {
  bool handle_item(const Item& item) override {
    events.emplace_back(item.type == ItemType::kCloseStream ? "stream closed" : item.payload);
    return item.payload != "invalid";
  }
  void handle_link_space() override { events.emplace_back("room"); }
  void handle_link_close() override { events.emplace_back("link closed"); }

  std::vector<std::string> events;
};

struct LinkTest : testing::Test {
  static constexpr ShardId kServedShardId = 7;

  TestReceiver gateway;
  TestReceiver primary;
  ScriptedLink gateway_end;
  ScriptedLink primary_end{
      [this](Link& link, StreamNumber number, ShardId id, const StreamRequest&) {
        if (id == kServedShardId) link.attach_receiver(number, primary);
        return id == kServedShardId;
      }};
};

TEST_F(LinkTest, RefusedStreamIsClosedAndItsItemsAreDropped) {
  const StreamNumber refused_number = gateway_end.open_stream(kServedShardId + 1, {}, gateway);
  const StreamNumber number = gateway_end.open_stream(kServedShardId, {}, gateway);
  gateway_end.send_item(refused_number, {.type = ItemType::kRequests, .payload = "dropped"});
  gateway_end.send_item(number, {.type = ItemType::kRequests, .payload = "delivered"});
  ASSERT_TRUE(primary_end.handle_frame(gateway_end.take_frame()));
  ASSERT_TRUE(gateway_end.handle_frame(primary_end.take_frame()));
  primary_end.close_streams();
  EXPECT_THAT(primary.events, ElementsAre("delivered", "link closed"));
  EXPECT_THAT(gateway.events, ElementsAre("stream closed"));
}

TEST_F(LinkTest, TruncatedOrInvalidItemIsAnError) {
  const StreamNumber number = gateway_end.open_stream(kServedShardId, {}, gateway);
  const std::string opening_frame = gateway_end.take_frame();
  EXPECT_FALSE(ScriptedLink().handle_frame(opening_frame));
  ASSERT_TRUE(primary_end.handle_frame(opening_frame));
  gateway_end.send_item(number, {ItemType::kRequests, 300, 70'000, 1, "invalid"});
  const std::string frame = gateway_end.take_frame();
  for (std::size_t size = 1; size <= frame.size(); ++size) {
    EXPECT_FALSE(primary_end.handle_frame(frame.substr(0, size))) << size;
  }
  EXPECT_THAT(primary.events, ElementsAre("invalid"));
}

TEST_F(LinkTest, InvalidItemOfALocalFrameEndsOnlyItsStream) {
  const StreamNumber number = gateway_end.open_stream(kServedShardId, {}, gateway);
  const StreamNumber other_number = gateway_end.open_stream(kServedShardId, {}, gateway);
  gateway_end.send_item(number, {.type = ItemType::kRequests, .payload = "invalid"});
  gateway_end.send_item(number, {.type = ItemType::kRequests, .payload = "dropped"});
  gateway_end.send_item(other_number, {.type = ItemType::kRequests, .payload = "delivered"});
  primary_end.handle_local_frame(gateway_end.take_frame());
  gateway_end.handle_local_frame(primary_end.take_frame());
  EXPECT_THAT(primary.events, ElementsAre("invalid", "link closed", "delivered"));
  EXPECT_THAT(gateway.events, ElementsAre("stream closed"));
}

TEST_F(LinkTest, FramesEndAtItemBoundariesAndAnOversizedItemEndsOnlyItsStream) {
  constexpr std::size_t kMaxFrameBytes = 32;
  const StreamNumber number = gateway_end.open_stream(kServedShardId, {}, gateway);
  const StreamNumber other_number = gateway_end.open_stream(kServedShardId, {}, gateway);
  gateway_end.send_item(number, {.type = ItemType::kRequests, .payload = "first payload"});
  gateway_end.send_item(other_number, {.type = ItemType::kRequests, .payload = "second payload"});
  gateway_end.send_item(number,
                        {.type = ItemType::kRequests, .payload = std::string(kMaxFrameBytes, 'x')});
  gateway_end.send_item(other_number, {.type = ItemType::kRequests, .payload = "third payload"});
  gateway_end.send_item(number, {.type = ItemType::kRequests, .payload = "dropped"});
  gateway_end.send_item(other_number, {.type = ItemType::kRequests, .payload = "last payload"});
  gateway_end.cut_frames(gateway_end.take_frame(), kMaxFrameBytes, [&](std::string_view frame) {
    EXPECT_LE(frame.size(), kMaxFrameBytes);
    EXPECT_TRUE(primary_end.handle_frame(frame));
  });
  ASSERT_TRUE(primary_end.handle_frame(gateway_end.take_frame()));
  EXPECT_THAT(primary.events, ElementsAre("first payload", "second payload", "third payload",
                                          "last payload", "stream closed"));
  EXPECT_THAT(gateway.events, ElementsAre("link closed"));
}

TEST_F(LinkTest, LargePayloadWaitsWhileSmallOnesPass) {
  gateway_end.open_stream(kServedShardId, {}, gateway);
  gateway_end.set_queued_bytes(kMiB);
  EXPECT_TRUE(gateway_end.has_space(100));
  EXPECT_FALSE(gateway_end.has_space(kMaxChunkBytes));
  gateway_end.set_queued_bytes(0);
  EXPECT_THAT(gateway.events, ElementsAre("room"));
  EXPECT_TRUE(gateway_end.has_space(kMaxChunkBytes));
}

TEST_F(LinkTest, DeferrableItemSharesTheFrameOfTheNextItem) {
  const StreamNumber number = gateway_end.open_stream(kServedShardId, {}, gateway);
  ASSERT_TRUE(primary_end.handle_frame(gateway_end.take_frame()));
  primary_end.send_deferrable_item(number, {.type = ItemType::kCommit, .payload = "commit"});
  EXPECT_EQ(primary_end.deferred_flush_request_count, 1);
  EXPECT_EQ(primary_end.flush_request_count, 0);
  primary_end.send_item(number, {.type = ItemType::kReply, .payload = "reply"});
  EXPECT_EQ(primary_end.flush_request_count, 1);
  ASSERT_TRUE(gateway_end.handle_frame(primary_end.take_frame()));
  EXPECT_THAT(gateway.events, ElementsAre("commit", "reply"));
}

TEST_F(LinkTest, StreamsOfBothEndsStaySeparate) {
  TestReceiver reverse_gateway;
  TestReceiver reverse_primary;
  ScriptedLink connecting_end(
      [&](Link& link, StreamNumber number, ShardId, const StreamRequest&) {
        link.attach_receiver(number, reverse_primary);
        return true;
      },
      Link::End::kConnecting);
  connecting_end.send_item(connecting_end.open_stream(kServedShardId, {}, gateway),
                           {.type = ItemType::kRequests, .payload = "forward"});
  primary_end.send_item(primary_end.open_stream(0, {}, reverse_gateway),
                        {.type = ItemType::kRequests, .payload = "reverse"});
  const std::string frame = connecting_end.take_frame();
  ASSERT_TRUE(primary_end.handle_frame(frame));
  ASSERT_TRUE(connecting_end.handle_frame(primary_end.take_frame()));
  EXPECT_THAT(primary.events, ElementsAre("forward"));
  EXPECT_THAT(reverse_primary.events, ElementsAre("reverse"));
  primary_end.close_streams();
  connecting_end.close_streams();
  // The peer must not open a stream with one of this end's numbers.
  EXPECT_FALSE(connecting_end.handle_frame(frame));
}

// A stream to a primary is open.
struct PrimaryStreamTest : testing::Test {
  PrimaryStreamTest() { exchange_frames(); }
  ~PrimaryStreamTest() override { injection_handler = nullptr; }

  void send_increment(const std::string& user_name) {
    gateway_end.send_item(number, {ItemType::kSessionState, 0, 1, 0,
                                   encode(SessionState{.user_name = user_name, .address = {}})});
    gateway_end.send_item(number, {ItemType::kRequests, 0, 1, 0, "INCR k\r\n"});
    ASSERT_TRUE(primary_end.handle_frame(gateway_end.take_frame()));
  }

  void exchange_frames() {
    ASSERT_TRUE(primary_end.handle_frame(gateway_end.take_frame()));
    node.run_until_idle();
    ASSERT_TRUE(gateway_end.handle_frame(primary_end.take_frame()));
  }

  // Returns whether a request that arrives in the primary's next term is logged.
  bool try_write_in_next_term() {
    node.copy.session->depose();
    node.copy.session->become_leader();
    const Lsn lsn = node.copy.shard.get_applied_lsn();
    send_increment("default");
    exchange_frames();
    return node.copy.shard.get_applied_lsn() > lsn;
  }

  ScriptedPort node;
  TestReceiver gateway;
  ScriptedLink gateway_end;
  ScriptedLink primary_end{
      [this](Link& link, StreamNumber new_number, ShardId, const StreamRequest& request) {
        return node.port.get_primary_streams().accept_stream(link, new_number, request);
      }};
  const StreamNumber number = gateway_end.open_stream(0, {"gateway", "b"}, gateway);
};

TEST_F(PrimaryStreamTest, EndsWithItsTerm) { EXPECT_FALSE(try_write_in_next_term()); }

TEST_F(PrimaryStreamTest, DeliberateBugKeepsItAcrossTerms) {
  injection_handler = [](std::string_view name) { return name == "bug_keep_stream_across_terms"; };
  EXPECT_TRUE(try_write_in_next_term());
}

TEST_F(PrimaryStreamTest, RefusesOnlyAUserThatItsConfirmedTableLacks) {
  send_increment("deleted");
  EXPECT_EQ(node.port.find_session(std::uint64_t{1} << 32)->get_request_state(),
            RequestState::kAuthorizing);
  exchange_frames();
  EXPECT_THAT(gateway.events.back(), testing::StartsWith("-NOAUTH"));
  send_increment("default");
  exchange_frames();
  EXPECT_EQ(gateway.events.back(), ":1\r\n");
}

TEST(Receipts, HaveTheDocumentedEncoding) {
  const std::string effects = "\x01\x01k\x01v\xAC\x02";
  std::string record;
  shard::append_receipt(record, {.fence_lsn = 300, .body = "xy"});
  EXPECT_EQ(record, "\x40\xAC\x02\x02xy");
  EXPECT_EQ(shard::decode_record(record + effects).get_data(), effects);
  EXPECT_EQ(shard::decode_record(effects).get_data(), effects);
  EXPECT_EQ(shard::decode_record("\x44node").get_data(), "");
  record.pop_back();
  EXPECT_EQ(shard::decode_record(record).get_data(), record);
}

}  // namespace
}  // namespace keelkv::server
