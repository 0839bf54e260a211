#include "log/client/feed_deferrer.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "log/client/peer_environment.h"
#include "log/protocol/messages.h"

namespace keelkv::log {
namespace {

// Records each message's payload, and "." for a disconnection.
struct RecordingHandler : ProtocolHandler {
  void handle_connected(ConnectionId /*connection*/) override {}
  void handle_disconnected(ConnectionId /*connection*/) override { events += '.'; }
  void handle_message(ConnectionId /*connection*/, std::string_view bytes) override {
    events += decode_message(bytes).value().payload;
  }
  MonotonicTime poll() override { return MonotonicTime::max(); }

  std::string events;
};

class FeedDeferrerTest : public testing::Test {
 protected:
  void receive_message(ShardId shard_id, const MessageBody& body, const char* payload) {
    deferrer_.handle_message(1, encode(shard_id) + encode(body) + payload);
  }

  void run_background_jobs() {
    while (loop_.get_background_scheduler().run_idle_quantum()) {
    }
  }

  io::EventLoop loop_;
  PeerEnvironment environment_{loop_, {}};
  RecordingHandler client_;
  FeedDeferrer deferrer_{loop_.get_background_scheduler(), environment_, client_};
};

TEST_F(FeedDeferrerTest, AcknowledgementsOvertakeFeedsWhichTakeTurns) {
  receive_message(0, FeedData{}, "a");
  receive_message(0, FeedData{}, "b");
  receive_message(1, FeedData{}, "c");
  receive_message(2, AppendResult{}, "A");
  receive_message(0, ConfirmationResult{}, "C");
  EXPECT_EQ(client_.events, "AC");
  run_background_jobs();
  EXPECT_EQ(client_.events, "ACacb");
}

TEST_F(FeedDeferrerTest, EventsOfOneShardKeepTheirOrder) {
  receive_message(1, FeedData{}, "a");
  receive_message(2, FeedData{}, "b");
  receive_message(2, LogStatus{}, "S");
  deferrer_.handle_disconnected(1);
  run_background_jobs();
  EXPECT_EQ(client_.events, "bSa.");
}

}  // namespace
}  // namespace keelkv::log
