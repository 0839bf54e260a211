#include "server/endpoint/endpoint_channel.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "support/scripted_endpoint.h"

namespace keelkv::server {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// Shard 0 has the keys "b" and "c", and shard 1 has "a" and "d".
class EndpointChannelTest : public testing::Test {
 protected:
  explicit EndpointChannelTest(EndpointKind kind = EndpointKind::kCluster) : endpoint_(kind) {}

  ScriptedStream& get_stream(ShardId shard_id) { return endpoint_.get_stream(shard_id); }
  std::vector<std::string> list_requests(ShardId shard_id) {
    return get_stream(shard_id).describe_requests();
  }
  ScriptedStream::Request get_last_request(ShardId shard_id) {
    return get_stream(shard_id).requests.at(get_stream(shard_id).requests.size() - 1);
  }
  std::uint64_t get_attempt(ShardId shard_id) {
    return get_stream(shard_id).contexts.at(0).path.attempt;
  }
  void move_key(std::string_view key, ShardId shard_id) {
    endpoint_.topology.shard_index_by_slot[get_key_slot(key)] = shard_id;
    endpoint_.apply_topology();
  }

  ScriptedEndpoint endpoint_;
  ScriptedEndpoint::Client client_{endpoint_};
};

TEST_F(EndpointChannelTest, RepliesOfOneBatchLeaveTogetherAndInOrder) {
  client_.send_commands({"GET b"});  // This opens the streams.
  get_stream(0).send_reply("+first");
  EXPECT_THAT(client_.take_replies(), ElementsAre("first"));
  client_.send_commands({"GET b", "GET a", "PING", "GET c", "GET d"});
  get_stream(0).send_reply("+b");
  get_stream(1).send_reply("+a");
  get_stream(1).send_reply("+d");
  EXPECT_THAT(client_.take_replies(), IsEmpty());
  get_stream(0).send_reply("+c");
  EXPECT_THAT(client_.take_replies(), ElementsAre("b", "a", "PONG", "c", "d"));
}

TEST_F(EndpointChannelTest, ReplyWaitsOnlyOneTickForTheRestOfItsBatch) {
  client_.send_commands({"GET b", "GET a"});
  get_stream(0).send_reply("+b");
  endpoint_.advance_time(EndpointStreams::kTickInterval);
  EXPECT_THAT(client_.take_replies(), ElementsAre("b"));
}

TEST_F(EndpointChannelTest, HeldRepliesOfAnEndlessPipelineNeedBoundedMemory) {
  const std::string value(1000, 'x');
  client_.send_commands({"GET b", "GET a"});
  get_stream(1).send_reply("+" + value + "0");
  for (int round = 0; round < 500; ++round) {
    client_.send_commands({"GET b", "GET a"});
    get_stream(1).send_reply(fmt::format("+{}{}", value, round + 1));
    get_stream(0).send_reply("+b");
    ASSERT_THAT(client_.take_replies(), ElementsAre("b", value + fmt::to_string(round)));
  }
  EXPECT_LT(client_.get_channel().get_buffered_bytes(), 100 * kKiB);
}

TEST_F(EndpointChannelTest, ResendKeepsItsStampAndHasAHigherAttempt) {
  client_.send_commands({"INCR b", "INCR a", "INCR c"});
  const ScriptedStream::Request request = get_last_request(0);
  const std::uint64_t attempt = get_attempt(0);
  EXPECT_FALSE(request.has_flag(kIsResend));
  get_stream(0).send_reply(":1");
  get_stream(0).end_stream();
  EXPECT_THAT(list_requests(0), ElementsAre("INCR c"));
  EXPECT_THAT(list_requests(1), ElementsAre("INCR a"));
  EXPECT_TRUE(get_last_request(0).has_flag(kIsResend));
  EXPECT_EQ(get_last_request(0).header.stamp, request.header.stamp);
  EXPECT_GT(get_attempt(0), attempt);
}

TEST_F(EndpointChannelTest, RequestsFollowAllSlotsWhileAScriptIsUnanswered) {
  for (const char* command : {"EVAL script 1 b", "IDEMPOTENT {b} EVAL script 1 b"}) {
    client_.send_commands({"GET b"});
    EXPECT_FALSE(get_last_request(0).has_flag(kFollowsAllSlots));
    client_.send_commands({command});
    EXPECT_TRUE(get_last_request(0).has_flag(kFollowsAllSlots));
    client_.send_commands({"SET c 1"});
    EXPECT_TRUE(get_last_request(0).has_flag(kFollowsAllSlots));
    for (int index = 0; index < 3; ++index) get_stream(0).send_reply("+OK");
  }
}

TEST_F(EndpointChannelTest, ReplyForAClosedConnectionReachesNoOther) {
  std::optional<ScriptedEndpoint::Client> other(endpoint_);
  other->send_commands({"GET b"});
  other.emplace(endpoint_).send_commands({"GET c"});
  EXPECT_THAT(get_stream(0).events, ElementsAre(ClientEvent::kClose));
  get_stream(0).send_reply("+b");
  get_stream(0).send_reply("+c");
  EXPECT_THAT(other->take_replies(), ElementsAre("c"));
}

TEST_F(EndpointChannelTest, RedirectionMovesTheRequestsOfItsSlotToAHigherAttempt) {
  client_.send_commands({"INCR b", "INCR c", "INCR b"});
  get_stream(0).end_stream();
  const std::uint64_t attempt = get_attempt(0);
  const Slot slot = get_key_slot("b");
  get_stream(0).redirect_request({get_stream(0).requests[0].tag, slot, 1, slot, slot});
  EXPECT_THAT(list_requests(0), ElementsAre("INCR c"));
  EXPECT_THAT(list_requests(1), ElementsAre("INCR b", "INCR b"));
  EXPECT_GT(get_attempt(1), attempt);
  move_key("unrelated", 1);
  move_key("unrelated", 0);
  EXPECT_THAT(list_requests(1), ElementsAre("INCR b", "INCR b"));
}

TEST_F(EndpointChannelTest, SlotWithoutAKnownOwnerDelaysNoOtherClient) {
  ScriptedEndpoint::Client other(endpoint_);
  client_.send_commands({"INCR b"});
  other.send_commands({"INCR c"});
  get_stream(0).redirect_request({get_stream(0).requests[0].tag, get_key_slot("b"), {}});
  EXPECT_THAT(list_requests(0), ElementsAre("INCR c"));
  endpoint_.advance_time(100ms);
  EXPECT_THAT(list_requests(0), ElementsAre("INCR c", "INCR b"));
}

TEST_F(EndpointChannelTest, RequestDoesNotOvertakeAnEarlierOneOfItsMovedSlot) {
  client_.send_commands({"SET b 1"});
  move_key("b", 1);
  client_.send_commands({"SET b 2"});
  EXPECT_THAT(list_requests(0), IsEmpty());
  EXPECT_THAT(list_requests(1), ElementsAre("SET b 1", "SET b 2"));
}

TEST_F(EndpointChannelTest, MoveWaitsBrieflyForTheRepliesOfTheSource) {
  client_.send_commands({"SET b 1", "SET b 2"});
  ScriptedStream& source = get_stream(0);
  source.delays_drain = true;
  move_key("b", 1);
  client_.send_commands({"SET b 3"});
  endpoint_.advance_time(50ms);
  EXPECT_THAT(list_requests(1), IsEmpty());
  source.send_reply("+first");
  endpoint_.advance_time(150ms);
  EXPECT_THAT(client_.take_replies(), ElementsAre("first"));
  EXPECT_THAT(list_requests(1), ElementsAre("SET b 2", "SET b 3"));
}

TEST_F(EndpointChannelTest, MoveOfAnUnusedSlotInterruptsNothingOnItsSource) {
  client_.send_commands({"WATCH b", "SORT b"});
  move_key("c", 1);
  EXPECT_FALSE(get_last_request(0).has_flag(kIsResend));
  client_.send_commands({"MULTI", "INCR b", "EXEC"});
  EXPECT_FALSE(get_last_request(0).has_flag(kHasLostWatch));
}

TEST_F(EndpointChannelTest, WatchOfASlotThatMovesAwayAndBackIsLost) {
  client_.send_commands({"WATCH b"});
  get_stream(0).send_reply("+OK");
  endpoint_.run_until_idle();
  move_key("b", 1);
  move_key("b", 0);
  client_.send_commands({"MULTI", "INCR b", "EXEC"});
  EXPECT_TRUE(get_last_request(0).has_flag(kHasLostWatch));
}

TEST_F(EndpointChannelTest, CrashedRelayIsReplacedAtOnce) {
  client_.send_commands({"INCR b"});
  EXPECT_EQ(get_stream(0).node_name, "a");
  endpoint_.crash_node("a");
  EXPECT_EQ(get_stream(0).node_name, "b");
  EXPECT_THAT(list_requests(0), ElementsAre("INCR b"));
}

TEST_F(EndpointChannelTest, SilentRelayIsLeftByAllShardsUntilItAnswersAgain) {
  client_.send_commands({"BLPOP b 0"});
  get_stream(0).send_progress(Progress::kBlocked);
  endpoint_.advance_time(5s);
  EXPECT_EQ(get_stream(0).node_name, "a");
  endpoint_.silent_nodes.insert("a");
  endpoint_.advance_time(160ms);
  EXPECT_EQ(get_stream(0).node_name, "b");
  EXPECT_EQ(get_stream(1).node_name, "b");
  get_stream(0).send_progress(Progress::kBlocked);
  endpoint_.advance_time(5s);
  EXPECT_THAT(list_requests(0), ElementsAre("BLPOP b 0"));
  endpoint_.silent_nodes.clear();
  endpoint_.advance_time(100ms);
  EXPECT_EQ(get_stream(0).node_name, "a");
  EXPECT_THAT(list_requests(0), ElementsAre("BLPOP b 0"));
}

TEST_F(EndpointChannelTest, FormerGatewayIsLeftOnceNoSlowRequestRuns) {
  client_.send_commands({"SORT b"});
  ScriptedStream& first_stream = get_stream(0);
  control::ShardRoute route = endpoint_.topology.shards[0];
  route.copies = {route.copies.back()};
  endpoint_.topology.site_views = {{.id = 1, .site = "a", .shards = {route}}};
  for (int count = 0; count < 20; ++count) {
    first_stream.send_progress(Progress::kRunning);
    endpoint_.advance_time(kProgressInterval);
    endpoint_.apply_topology();
  }
  first_stream.send_reply(":1");
  EXPECT_THAT(client_.take_replies(), ElementsAre("1"));
  endpoint_.advance_time(500ms);
  EXPECT_TRUE(first_stream.is_closed);
  EXPECT_EQ(get_stream(0).node_name, "c");
}

TEST_F(EndpointChannelTest, RequestsOfAStalledShardEndWithinTwoSeconds) {
  client_.send_commands({"INCR b", "GET c", "INCR a"});
  ScriptedStream& first_stream = get_stream(0);
  endpoint_.leaderless_shards.insert(0);
  get_stream(1).send_reply(":1");
  endpoint_.advance_time(1700ms);
  EXPECT_THAT(client_.take_replies(), IsEmpty());
  endpoint_.advance_time(100ms);
  EXPECT_THAT(client_.take_replies(), ElementsAre("UNCERTAIN", "UNAVAILABLE", "1"));
  EXPECT_TRUE(first_stream.is_closed);
  client_.send_commands({"INCR b", "INCR c", "INCR b"});
  EXPECT_THAT(client_.take_replies(), ElementsAre("UNAVAILABLE", "UNAVAILABLE", "UNAVAILABLE"));
  endpoint_.leaderless_shards.clear();
  endpoint_.advance_time(100ms);
  client_.send_commands({"INCR b"});
  EXPECT_THAT(list_requests(0), ElementsAre("INCR b"));
}

TEST_F(EndpointChannelTest, RequestWhosePreparationHasTimedOutGetsNoSecondTimeout) {
  ClientConnection& connection = client_.connection.get_connection();
  connection.enter_state(RequestState::kExecuting);
  connection.enter_state(RequestState::kAuthorizing);
  client_.get_channel().submit_internal_request(0, "SCRIPT EXISTS sha\r\n", /*may_write=*/false,
                                                [&](const Failure*, std::string_view) {
                                                  connection.enter_state(RequestState::kWaiting);
                                                  connection.wake();
                                                });
  client_.send_commands({"EVALSHA sha 1 b"});
  endpoint_.advance_time(1800ms);
  EXPECT_THAT(client_.take_replies(), ElementsAre("UNAVAILABLE"));
}

TEST_F(EndpointChannelTest, StallOfTheEndpointItselfEndsNoRequest) {
  client_.send_commands({"INCR b"});
  ScriptedStream& stream = get_stream(0);
  endpoint_.stall_worker(10s);
  endpoint_.run_until_idle();
  stream.send_reply(":1");
  EXPECT_THAT(client_.take_replies(), ElementsAre("1"));
}

TEST_F(EndpointChannelTest, WriteThatTwoStoppedNodesHadOnlySeeksItsReceipt) {
  client_.send_commands({"INCR b"});
  for (const std::string_view node_name : {"b", "", "b"}) get_stream(0).end_stream(node_name);
  EXPECT_THAT(list_requests(0), ElementsAre("INCR b"));
  EXPECT_FALSE(get_last_request(0).has_flag(kOnlySeeksReceipt));
  get_stream(0).end_stream("c");
  EXPECT_TRUE(get_last_request(0).has_flag(kOnlySeeksReceipt));
  EXPECT_THAT(list_requests(0), ElementsAre("PING"));
  get_stream(0).end_stream("d");
  EXPECT_TRUE(get_last_request(0).has_flag(kOnlySeeksReceipt));
  EXPECT_THAT(list_requests(0), ElementsAre("PING"));
  const std::uint64_t attempt = get_attempt(0);
  endpoint_.advance_time(1800ms);
  EXPECT_THAT(client_.take_replies(), ElementsAre("UNCERTAIN"));
  EXPECT_THAT(list_requests(0), IsEmpty());
  EXPECT_EQ(endpoint_.get_streams().get_origin()->acknowledgement.abandoned_attempt, attempt);
}

TEST_F(EndpointChannelTest, BlockingPopWaitsForItsOutcomeBeyondTheTimeout) {
  client_.send_commands({"BLPOP b 0"});
  const shard::Stamp stamp = get_last_request(0).header.stamp;
  endpoint_.leaderless_shards.insert(0);
  endpoint_.advance_time(10s);
  EXPECT_THAT(client_.take_replies(), IsEmpty());
  endpoint_.leaderless_shards.clear();
  endpoint_.advance_time(100ms);
  EXPECT_EQ(get_last_request(0).header.stamp, stamp);
  get_stream(0).send_reply("+element", /*has_record=*/true);
  EXPECT_THAT(client_.take_replies(), ElementsAre("element"));
}

TEST_F(EndpointChannelTest, ReadThatTwoStoppedNodesHadIsNotResent) {
  client_.send_commands({"GET b"});
  for (const std::string_view node_name : {"b", "c"}) get_stream(0).end_stream(node_name);
  EXPECT_THAT(client_.take_replies(), ElementsAre("UNAVAILABLE"));
  EXPECT_THAT(list_requests(0), IsEmpty());
}

TEST_F(EndpointChannelTest, AbortOnOneShardKeepsThePoppedElementOfAnother) {
  client_.send_commands({"LPOP a", "GET b", "GET c"});
  get_stream(0).send_progress(Progress::kAborted);
  EXPECT_THAT(client_.take_replies(), IsEmpty());
  get_stream(1).send_reply("+element", /*has_record=*/true);
  EXPECT_THAT(client_.take_replies(), ElementsAre("element", "UNAVAILABLE", "UNAVAILABLE"));
  EXPECT_TRUE(client_.connection.is_closed());
}

TEST_F(EndpointChannelTest, AcknowledgementPassesABlockedRequest) {
  ScriptedEndpoint::Client consumer(endpoint_);
  consumer.send_commands({"BLPOP a 0"});
  get_stream(1).send_progress(Progress::kBlocked);
  client_.send_commands({"INCR b", "INCR c"});
  const shard::Stamp last_stamp = get_last_request(0).header.stamp;
  get_stream(0).send_reply(":1", /*has_record=*/true);
  endpoint_.advance_time(1100ms);
  EXPECT_THAT(get_stream(0).acknowledgement.pending_stamps,
              ElementsAre(get_last_request(1).header.stamp, last_stamp));
  get_stream(0).send_reply(":1", /*has_record=*/true);
  endpoint_.advance_time(1100ms);
  EXPECT_GT(get_stream(0).acknowledgement.end_stamp, last_stamp);
  EXPECT_THAT(get_stream(0).acknowledgement.pending_stamps, SizeIs(1));
}

TEST_F(EndpointChannelTest, RequestBehindABlockedOneIsNotAcknowledgedAndTimesOut) {
  client_.send_commands({"BLPOP a 0", "INCR b"});
  get_stream(1).send_progress(Progress::kBlocked);
  endpoint_.advance_time(100ms);
  get_stream(1).send_reply("*-1");
  const shard::Stamp stamp = get_last_request(0).header.stamp;
  endpoint_.advance_time(50ms);
  EXPECT_LE(endpoint_.get_streams().get_origin()->acknowledgement.end_stamp, stamp);
  endpoint_.advance_time(1800ms);
  EXPECT_THAT(client_.take_replies(), ElementsAre("null", "UNCERTAIN"));
}

TEST_F(EndpointChannelTest, WriteThatAwaitsAnAcknowledgementGetsItAfterTheEarlierReplies) {
  client_.send_commands({"GET a", "INCR b", "GET d"});
  get_stream(0).send_progress(Progress::kAwaitsAcknowledgement);
  EXPECT_THAT(get_stream(0).events, IsEmpty());
  get_stream(1).send_reply("+a");
  EXPECT_THAT(get_stream(0).events, ElementsAre(ClientEvent::kAcknowledge));
}

TEST_F(EndpointChannelTest, WatchIsLostOnlyWithItsOwnStream) {
  for (const ShardId ended_shard_id : {1, 0}) {
    client_.send_commands({"WATCH b"});
    get_stream(0).send_reply("+OK");
    get_stream(ended_shard_id).end_stream();
    client_.send_commands({"MULTI", "INCR b", "EXEC"});
    EXPECT_TRUE(get_last_request(0).has_flag(kFollowsWatch));
    EXPECT_EQ(get_last_request(0).has_flag(kHasLostWatch), ended_shard_id == 0);
    get_stream(0).send_reply("*-1");
  }
}

TEST_F(EndpointChannelTest, ResentWatchProtectsNoBlock) {
  client_.send_commands({"WATCH b"});
  get_stream(0).end_stream();
  get_stream(0).send_reply("+OK");
  client_.send_commands({"MULTI", "INCR b", "EXEC"});
  EXPECT_TRUE(get_last_request(0).has_flag(kHasLostWatch));
}

TEST_F(EndpointChannelTest, BlockingCommandIsAloneAndKeepsItsDeadline) {
  client_.send_commands({"GET a", "BLPOP b 10", "GET d"});
  EXPECT_THAT(list_requests(0), IsEmpty());
  get_stream(1).send_reply("+a");
  for (const std::string_view request : {"BLPOP b 7.000", "BLPOP b 4.000"}) {
    get_stream(0).send_progress(Progress::kBlocked);
    endpoint_.advance_time(3s);
    get_stream(0).end_stream();
    EXPECT_THAT(list_requests(0), ElementsAre(request));
  }
  EXPECT_THAT(list_requests(1), IsEmpty());
  get_stream(0).send_reply("*-1");
  EXPECT_THAT(list_requests(1), ElementsAre("GET d"));
}

TEST_F(EndpointChannelTest, DelayedStreamReadIsRefusedIfItMayHaveMissedAnEntry) {
  const auto make_id = [](Duration offset) {
    return fmt::format("{}-0", ScriptedEndpoint::kStartTime + (offset / 1ms));
  };
  for (const auto& [id, is_refused] : std::vector<std::pair<std::string, bool>>{
           {make_id(10ms), true}, {make_id(-1s), false}, {"0-0", false}, {"1-2", true}}) {
    client_.send_commands({"XREAD BLOCK 0 STREAMS b $"});
    endpoint_.advance_time(100ms);
    get_stream(0).end_stream();
    std::string resolved_request;
    resp::ReplyWriter(resolved_request)
        .write_bulk_string_array(
            TestConnection::Command{"XREAD", "BLOCK", "0", "STREAMS", "b", id});
    get_stream(0).send_progress(Progress::kBlocked, resolved_request);
    EXPECT_THAT(get_stream(0).events, SizeIs(is_refused ? 1 : 0)) << id;
    get_stream(0).send_reply("+entry");
    EXPECT_THAT(client_.take_replies(), ElementsAre(is_refused ? "UNAVAILABLE" : "entry")) << id;
  }
}

TEST_F(EndpointChannelTest, PopThatGlideHasGivenUpTakesNothingInAResend) {
  client_.connection.get_connection().get_info().library_name = "GlidePy";
  for (const auto& [delay, expected] :
       {std::pair(1400ms, "BLPOP b 0.001"), std::pair(1500ms, "EXISTS b")}) {
    client_.send_commands({"BLPOP b 1"});
    get_stream(0).send_progress(Progress::kBlocked);
    endpoint_.advance_time(delay);
    get_stream(0).end_stream();
    EXPECT_THAT(list_requests(0), ElementsAre(expected));
    get_stream(0).send_reply(":0");
  }
}

TEST_F(EndpointChannelTest, UnblockIsRepeatedForAResend) {
  client_.send_commands({"BLPOP b 0"});
  get_stream(0).send_progress(Progress::kBlocked);
  endpoint_.run_until_idle();
  client_.get_channel().unblock(std::nullopt);
  get_stream(0).end_stream();
  get_stream(0).send_progress(Progress::kBlocked);
  EXPECT_THAT(get_stream(0).events, ElementsAre(ClientEvent::kUnblock));
}

TEST_F(EndpointChannelTest, InterruptedPopOfALeavingClientOnlySeeksItsReceipt) {
  for (const bool has_record : {false, true}) {
    ScriptedEndpoint::Client consumer(endpoint_);
    consumer.send_commands({"BLPOP b 0"});
    consumer.connection.end_input();
    EXPECT_THAT(get_stream(0).events, Contains(ClientEvent::kEndOfInput));
    get_stream(0).end_stream();
    EXPECT_THAT(list_requests(0), ElementsAre("PING"));
    get_stream(0).send_reply(has_record ? "+element" : "+PONG", has_record);
    EXPECT_THAT(consumer.take_replies(), SizeIs(has_record ? 1 : 0));
    EXPECT_TRUE(consumer.connection.is_closed());
  }
}

TEST_F(EndpointChannelTest, FailedWriteSuppressesTheMessagesBehindIt) {
  client_.send_commands({"INCR b", "EVAL script 1 a", "BLPOP d 0"});
  Message message;
  message.payload = "first";
  get_stream(1).send_item(
      {ItemType::kEndpointMessages, 0, get_last_request(1).tag, 0, encode(std::vector{message})});
  get_stream(1).send_reply(":1");
  get_stream(0).send_failure(Outcome::kUnavailable, "CLUSTERDOWN The node is overloaded");
  EXPECT_THAT(client_.take_replies(), ElementsAre("UNAVAILABLE", "1"));
  EXPECT_THAT(endpoint_.published_payloads, IsEmpty());
  EXPECT_TRUE(get_last_request(1).has_flag(kFollowsFailedWrite));
  get_stream(1).send_reply("*-1");
  client_.send_commands({"EVAL script 1 a"});
  EXPECT_FALSE(get_last_request(1).has_flag(kFollowsFailedWrite));
}

TEST_F(EndpointChannelTest, LargeRequestIsResentFromItsBeginning) {
  const std::string command = "SET b " + std::string(900 * kKiB, 'x');
  client_.send_commands({"GET c"});
  endpoint_.silent_nodes.insert("a");
  client_.send_commands({command, "GET c"});
  endpoint_.advance_time(200ms);
  EXPECT_THAT(list_requests(0), ElementsAre("GET c", command, "GET c"));
}

class StandaloneChannelTest : public EndpointChannelTest {
 protected:
  StandaloneChannelTest() : EndpointChannelTest(EndpointKind::kStandalone) {}
};

TEST_F(StandaloneChannelTest, OnlyRequestsForOneShardProceedTogether) {
  client_.send_commands({"GET b", "INCR b", "INCR c", "GET a", "GET d", "INCR d", "GET b"});
  using Step = std::pair<ShardId, std::vector<std::string>>;
  for (const auto& [shard_id, requests] :
       {Step(0, {"GET b", "INCR b", "INCR c"}), Step(1, {"GET a", "GET d", "INCR d"}),
        Step(0, {"GET b"})}) {
    ASSERT_TRUE(get_last_request(shard_id).has_flag(kHasTotalOrder));
    ASSERT_EQ(list_requests(shard_id), requests);
    ASSERT_THAT(list_requests(1 - shard_id), IsEmpty());
    for (std::size_t count = 0; count < requests.size(); ++count)
      get_stream(shard_id).send_reply(":1");
  }
}

TEST_F(StandaloneChannelTest, RequestsThatAMoveSeparatesAreResentInTurn) {
  client_.send_commands({"GET b", "GET c"});
  move_key("c", 1);
  EXPECT_THAT(list_requests(1), IsEmpty());
  get_stream(0).send_reply("+b");
  EXPECT_THAT(list_requests(1), ElementsAre("GET c"));
}

// The test gives each request its stamp.
class RoutedChannelTest : public EndpointChannelTest, public RequestSource {
 protected:
  RoutedChannelTest() { client_.get_channel().set_origin(origin_, /*client_id=*/1, *this); }

  void send_command(const std::string& command) {
    ++identity_.stamp;
    client_.send_commands({command});
  }

  std::shared_ptr<Origin> origin_ = std::make_shared<Origin>(/*id=*/2, /*generation=*/1);
  Identity identity_;
  bool is_acknowledgement_requested_ = false;

 private:
  Identity get_request_identity() const override { return identity_; }
  void request_acknowledgement() override { is_acknowledgement_requested_ = true; }
  void handle_blocking(std::string_view /*resend_bytes*/) override {}
  void handle_stamp_floor(shard::Stamp /*floor*/) override {}
};

TEST_F(RoutedChannelTest, WriteWaitsForTheAcknowledgementOfAReplyThatItsReceiptCannotCarry) {
  send_command("GET b");
  get_stream(0).send_reply("+b");
  send_command("INCR b");
  get_stream(0).send_reply(":1", /*has_record=*/true);
  get_stream(0).end_stream();
  send_command("INCR c");
  EXPECT_FALSE(is_acknowledgement_requested_);
  send_command("INCR b");
  EXPECT_THAT(list_requests(0), ElementsAre("INCR c"));
  EXPECT_TRUE(is_acknowledgement_requested_);
  client_.get_channel().acknowledge_replies(1);
  EXPECT_THAT(list_requests(0), ElementsAre("INCR c", "INCR b"));
}

TEST_F(RoutedChannelTest, WriteWaitsForTheAcknowledgementOfAnInternalRequestWithoutARecord) {
  ++identity_.stamp;
  client_.get_channel().submit_internal_request(0, "FLUSHALL\r\n", /*may_write=*/true,
                                                [](const Failure*, std::string_view) {});
  get_stream(0).send_reply("+OK");
  send_command("SET a 1");
  EXPECT_THAT(list_requests(1), IsEmpty());
  client_.get_channel().acknowledge_replies(1);
  EXPECT_THAT(list_requests(1), ElementsAre("SET a 1"));
}

TEST_F(RoutedChannelTest, WriteWaitsForTheReplyOfAScriptOfAnotherSlotAndStream) {
  send_command("EVAL script 1 b");
  get_stream(0).send_reply(":0");
  get_stream(0).end_stream();
  send_command("INCR c");
  EXPECT_THAT(list_requests(0), IsEmpty());
  client_.get_channel().acknowledge_replies(1);
  EXPECT_THAT(list_requests(0), ElementsAre("INCR c"));
}

TEST_F(RoutedChannelTest, ResentPopKeepsTheDeadlineThatItHadInTheRouter) {
  identity_.is_resend = true;
  client_.get_channel().set_waiting_start_time(
      1, client_.connection.get_connection().get_port_executor().read_clock() - 3s);
  send_command("BLPOP b 5");
  EXPECT_THAT(list_requests(0), ElementsAre("BLPOP b 2.000"));
}

TEST_F(RoutedChannelTest, RoutersResendOfAWriteIsNeverRefusedWithoutItsShard) {
  endpoint_.leaderless_shards.insert(0);
  identity_.is_resend = true;
  send_command("INCR b");
  endpoint_.advance_time(2s);
  EXPECT_THAT(client_.take_replies(), ElementsAre("UNCERTAIN"));
}

TEST_F(RoutedChannelTest, ShardMayForgetARouterThatHasLeft) {
  auto origin = std::make_shared<Origin>(/*id=*/3, /*generation=*/1);
  std::optional<ScriptedEndpoint::Client> client(endpoint_);
  client->get_channel().set_origin(origin, /*client_id=*/1, *this);
  client->send_commands({"GET b"});
  client.reset();
  endpoint_.get_streams().handle_worker_tick(/*is_overloaded=*/false);
  EXPECT_THAT(get_stream(0).contexts, SizeIs(1));
  origin->acknowledgement.end_stamp = 7;
  origin->has_ended = true;
  endpoint_.get_streams().handle_worker_tick(/*is_overloaded=*/false);
  EXPECT_THAT(get_stream(0).contexts, IsEmpty());
  EXPECT_EQ(get_stream(0).acknowledgement.end_stamp, 7);
}

}  // namespace
}  // namespace keelkv::server
