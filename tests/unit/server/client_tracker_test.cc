#include "server/connection/client_tracker.h"

#include <gmock/gmock.h>

#include "support/scripted_port.h"

namespace keelkv::server {
namespace {

TEST(ClientTrackerTest, NamesNoKeyWithoutTheLeaseOnTheUsers) {
  ScriptedPort node;
  std::vector<std::string> pushes;
  TestConnection client(
      node.port, 1, [&](const resp::Reply& reply) { pushes.push_back(resp::format_reply(reply)); });
  ClientConnection& connection = client.get_connection();
  connection.get_reply().set_protocol(resp::Protocol::kResp3);
  connection.set_tracker(
      std::make_unique<ClientTracker>(connection, TrackingOptions{.is_broadcast = true}));
  const std::array<std::string_view, 1> keys{"secret"};
  connection.find_tracker()->send_invalidation(keys);
  node.port.users.record_confirmation(node.copy.now - 100h);
  connection.find_tracker()->send_invalidation(keys);
  node.run_until_idle();
  EXPECT_THAT(pushes,
              testing::ElementsAre(testing::HasSubstr("secret"), testing::HasSubstr("nil")));
}

}  // namespace
}  // namespace keelkv::server
