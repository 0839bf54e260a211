#include <gmock/gmock.h>

#include "base/codec.h"
#include "server/connection/client_tracker.h"
#include "support/scripted_endpoint.h"

namespace keelkv::server {
namespace {

using testing::ElementsAre;

// Shard 0 has the keys "b" and "c".
class TrackedScriptTest : public testing::Test {
 protected:
  TrackedScriptTest() {
    ClientConnection& connection = client_.connection.get_connection();
    connection.get_reply().set_protocol(resp::Protocol::kResp3);
    connection.set_tracker(std::make_unique<ClientTracker>(connection, TrackingOptions()));
  }

  // Answers each request, and reports that each script has read "c". Returns the client's input,
  // in which an invalidation is empty.
  std::vector<std::string> answer_requests() {
    ScriptedStream& stream = endpoint_.get_stream(0);
    const std::string reads = encode(ScriptReads{.keys = {"c"}, .size_bytes = 1});
    while (!stream.requests.empty()) {
      if (const ScriptedStream::Request& request = stream.requests.front();
          request.describe().starts_with("FCALL")) {
        stream.send_item({ItemType::kEndpointScriptReads, 0, request.tag, 0, reads});
      }
      stream.send_reply("+value");
    }
    return client_.take_replies();
  }

  ScriptedEndpoint endpoint_{EndpointKind::kCluster};
  ScriptedEndpoint::Client client_{endpoint_};
};

// The feed may have reported a change between the script's read and the registration.
TEST_F(TrackedScriptTest, UndeclaredReadIsInvalidatedIfALaterRequestHasRegisteredItsKey) {
  client_.send_commands({"FCALL_RO f 1 b", "GET c"});
  EXPECT_THAT(answer_requests(), ElementsAre("value", "value", ""));
}

TEST_F(TrackedScriptTest, UndeclaredReadIsNotInvalidatedIfAnEarlierRequestHasRegisteredItsKey) {
  client_.send_commands({"GET c", "FCALL_RO f 1 b", "FCALL_RO f 1 b", "GET c"});
  EXPECT_THAT(answer_requests(), ElementsAre("value", "value", "value", "value"));
}

}  // namespace
}  // namespace keelkv::server
