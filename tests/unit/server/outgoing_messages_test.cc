#include "server/outgoing_messages.h"

#include <gmock/gmock.h>

namespace keelkv::server {
namespace {

using testing::ElementsAre;

class OutgoingMessagesTest : public testing::Test {
 protected:
  OutgoingMessagesTest() {
    topology_.shards = {{.id = 0}, {.id = 1}};
    topology_.shard_index_by_slot[get_key_slot("a")] = 0;
    topology_.shard_index_by_slot[get_key_slot("b")] = 1;
  }

  void add_message(ShardId source, const char* channel, MessageScope scope = MessageScope::kShard) {
    outgoing_.add_message({scope, channel, ""}, source, topology_);
  }

  // Returns each batch as its recipients and its channels.
  std::vector<std::string> take_batches() {
    std::vector<std::string> batches;
    for (const auto& [id, messages] : outgoing_.take_batches()) {
      std::string& batch = batches.emplace_back(id ? std::to_string(*id) + ":" : "all:");
      for (const Message& message : messages) batch += message.channel;
    }
    return batches;
  }

  control::Topology topology_;
  OutgoingMessages outgoing_;
};

TEST_F(OutgoingMessagesTest, GroupsShardMessagesAndKeepsTheOrderOfEachPort) {
  add_message(0, "a");
  add_message(0, "x", MessageScope::kCluster);
  add_message(1, "b");
  add_message(0, "a");
  EXPECT_THAT(take_batches(), ElementsAre("0:a", "1:b", "all:xa"));
  add_message(0, "a");
  EXPECT_THAT(take_batches(), ElementsAre("0:a"));
}

TEST_F(OutgoingMessagesTest, SendsToAllNodesWhileTheOwnerIsUncertain) {
  add_message(0, "b");
  topology_.growing_shards = {0};
  add_message(1, "b");
  EXPECT_THAT(take_batches(), ElementsAre("all:bb"));
}

}  // namespace
}  // namespace keelkv::server
