#include <gmock/gmock.h>

#include "support/scripted_port.h"

namespace keelkv::server {
namespace {

TEST(RevocationTest, SlowRequestWhoseUserIsDeletedCommitsNoPart) {
  const TestConnection::Command script{
      "EVAL", "redis.call('SET', 'k', 1) for i = 1, 1e6 do end redis.call('PING')", "1", "k"};
  const TestConnection::Command write{"EVAL", "redis.call('SET', 'k', 1)", "1", "k"};
  using Pipeline = std::vector<TestConnection::Command>;
  const Pipeline block{{"MULTI"}, write, {"PUBLISH", "channel", "message"}, script, {"EXEC"}};
  for (const Pipeline& commands : {Pipeline(1, script), block}) {
    ScriptedPort node;
    std::string last_reply;
    TestConnection client(
        node.port, 1, [&](const resp::Reply& reply) { last_reply = resp::format_reply(reply); });
    for (const TestConnection::Command& command : commands) client.send_command(command);
    node.run_worker();
    ASSERT_TRUE(node.copy.shard.is_offloaded());
    const Lsn lsn = node.copy.shard.get_applied_lsn();
    node.port.users.set_users(std::make_shared<const UserTable>());
    client.get_connection().apply_users();
    node.run_until_idle();
    EXPECT_THAT(last_reply, testing::HasSubstr("its user was deleted"));
    EXPECT_EQ(node.copy.shard.get_applied_lsn(), lsn);
  }
}

}  // namespace
}  // namespace keelkv::server
