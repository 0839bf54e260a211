#include "server/forwarding/link.h"

#include <gmock/gmock.h>

#include "shard/receipt.h"

namespace keelkv::server {
namespace {

using testing::ElementsAre;

struct TestLink final : Link {
  using Link::Link;
  using Link::set_queued_bytes;

  void schedule_flush() override {}
  std::string take_frame() {
    std::string result;
    flush_items([&result](std::string_view frame) { result = frame; });
    return result;
  }
};

struct TestReceiver final : Link::Receiver {
  bool handle_item(const Item& item) override {
    events.emplace_back(item.type == ItemType::kCloseStream ? "stream closed" : item.payload);
    return item.payload != "invalid";
  }
  void handle_link_room() override { events.emplace_back("room"); }
  void handle_link_close() override { events.emplace_back("link closed"); }

  std::vector<std::string> events;
};

struct LinkTest : testing::Test {
  static constexpr ShardId kServedShardId = 7;

  TestReceiver gateway;
  TestReceiver primary;
  TestLink gateway_end;
  TestLink primary_end{[this](Link& link, StreamNumber number, ShardId id, const StreamRequest&) {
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
  EXPECT_FALSE(TestLink().handle_frame(opening_frame));
  ASSERT_TRUE(primary_end.handle_frame(opening_frame));
  gateway_end.send_item(number, {ItemType::kRequests, 300, 70'000, 1, "invalid"});
  const std::string frame = gateway_end.take_frame();
  for (std::size_t size = 1; size <= frame.size(); ++size) {
    EXPECT_FALSE(primary_end.handle_frame(frame.substr(0, size))) << size;
  }
  EXPECT_THAT(primary.events, ElementsAre("invalid"));
}

TEST_F(LinkTest, LargePayloadWaitsWhileSmallOnesPass) {
  gateway_end.open_stream(kServedShardId, {}, gateway);
  gateway_end.set_queued_bytes(kMiB);
  EXPECT_TRUE(gateway_end.has_room(100));
  EXPECT_FALSE(gateway_end.has_room(kMaxChunkBytes));
  gateway_end.set_queued_bytes(0);
  EXPECT_THAT(gateway.events, ElementsAre("room"));
  EXPECT_TRUE(gateway_end.has_room(kMaxChunkBytes));
}

TEST(Receipts, HaveTheDocumentedEncoding) {
  const std::string effects = "\x01\x01k\x01v\xAC\x02";
  std::string record;
  shard::append_receipt(record, {.fence_lsn = 300, .body = "xy"});
  EXPECT_EQ(record, "\x40\xAC\x02\x02xy");
  EXPECT_EQ(shard::strip_forwarding_data(record + effects), effects);
  EXPECT_EQ(shard::strip_forwarding_data(effects), effects);
  EXPECT_EQ(shard::strip_forwarding_data("\x44node"), "");
  record.pop_back();
  EXPECT_EQ(shard::strip_forwarding_data(record), record);
}

}  // namespace
}  // namespace keelkv::server
