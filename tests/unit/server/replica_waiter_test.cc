#include <gmock/gmock.h>

#include "support/scripted_endpoint.h"

namespace keelkv::server {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Shard 0 has the key "b", and shard 1 has "a".
class ReplicaWaiterTest : public testing::Test {
 protected:
  void write_key(const std::string& key, ShardId shard_id) {
    client_.send_commands({"SET " + key + " 1"});
    endpoint_.get_stream(shard_id).send_reply("+OK");
    ASSERT_THAT(client_.take_replies(), ElementsAre("OK"));
  }

  // Moves the slot with which WAIT is sent for `key`.
  void move_first_slot_of_group(std::string_view key, ShardId shard_id) {
    const Slot slot = get_key_slot(key) / 64 * 64;
    ASSERT_NE(slot, get_key_slot(key));
    endpoint_.topology.shard_index_by_slot[slot] = shard_id;
    endpoint_.apply_topology();
  }

  void answer_wait(ShardId shard_id, std::string_view reply) {
    ASSERT_THAT(endpoint_.get_stream(shard_id).describe_requests(), ElementsAre("WAIT 2 0"));
    endpoint_.get_stream(shard_id).send_reply(reply);
    endpoint_.run_until_idle();
  }

  ScriptedEndpoint endpoint_{EndpointKind::kCluster};
  ScriptedEndpoint::Client client_{endpoint_};
};

TEST_F(ReplicaWaiterTest, WrittenShardIsAskedAgainIfTheRequestHasFollowedAnotherSlot) {
  write_key("b", 0);
  client_.send_commands({"WAIT 2 0"});
  move_first_slot_of_group("b", 1);
  answer_wait(1, ":2");
  EXPECT_THAT(client_.take_replies(), IsEmpty());
  answer_wait(1, ":2");
  answer_wait(0, ":1");
  EXPECT_THAT(client_.take_replies(), ElementsAre("1"));
}

TEST_F(ReplicaWaiterTest, EachWrittenShardIsAskedOnceWithoutAMove) {
  write_key("b", 0);
  write_key("a", 1);
  client_.send_commands({"WAIT 2 0"});
  answer_wait(0, ":1");
  answer_wait(1, ":2");
  EXPECT_THAT(client_.take_replies(), ElementsAre("1"));
}

}  // namespace
}  // namespace keelkv::server
