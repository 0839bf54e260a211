#include "server/publisher_order.h"

#include <gtest/gtest.h>

#include "server/outgoing_messages.h"

namespace keelkv::server {
namespace {

TEST(PublisherOrderTest, LateMessageOfAnEarlierPathIsDropped) {
  PublisherOrder order;
  EXPECT_TRUE(order.accept_message({.id = 1, .generation = 1}));
  EXPECT_TRUE(order.accept_message({.id = 1, .generation = 2}));
  for (std::uint64_t id = 2; id < 40'000; ++id) ASSERT_TRUE(order.accept_message({id, 1}));
  EXPECT_FALSE(order.accept_message({.id = 1, .generation = 1}));
  EXPECT_TRUE(order.accept_message({.id = 1, .generation = 2}));
  EXPECT_TRUE(order.accept_message({}));
}

TEST(PublisherOrderTest, BroadcastHasIdentitiesOnlyFromVersion4) {
  const std::vector<Message> messages{{MessageScope::kCluster, "c", "m", {{7, 8}}, {{9, 2}}}};
  EXPECT_EQ(encode_broadcast(messages, kOldestClusterVersion), std::string("\1\0\1c\1m", 6));
  const Message message = decode_broadcast(encode_broadcast(messages, ClusterVersion::k4))->at(0);
  EXPECT_EQ(message.id.value.sequence, 8);
  EXPECT_EQ(message.publisher.value.generation, 2);
}

}  // namespace
}  // namespace keelkv::server
