#include <gmock/gmock.h>

#include "router_fixture.h"

namespace keelkv::router {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::MatchesRegex;
using testing::StartsWith;

class SessionTest : public RouterTest {
 protected:
  void SetUp() override { start_router({"a1"}, /*max_memory_bytes=*/8 * kMiB); }

  // The sessions have the IDs 1, 2 and so on.
  Peer& add_client_with_input(std::string_view input) {
    Peer& client = add_client();
    client.send(input);
    exchange_frames();
    return client;
  }
};

std::string make_set_request(std::size_t value_bytes) {
  return fmt::format("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${}\r\n{}\r\n", value_bytes,
                     std::string(value_bytes, 'v'));
}

TEST_F(SessionTest, SendsOnlyCompleteRequestsAndStampsNoEmptyOne) {
  const std::string input = "*1\r\n$4\r\nPING\r\n\r\n*0\r\nGET \"k\"\r\n";
  Peer& client = add_client();
  for (const char byte : input + "*1\r\n$4\r\nPI") client.send({&byte, 1});
  exchange_frames();
  EXPECT_THAT(get_path().list_frames<Requests>(),
              ElementsAre(FieldsAre(1, 0, kFirstStamp, 2, false, input)));
}

TEST_F(SessionTest, ResendsUnansweredRequestsWithTheirStampsOnAHigherGeneration) {
  Peer& client = add_client_with_input("INCR a\r\nINCR b\r\n");
  answer(1, ":1\r\n");
  const Attach first_attach = get_path().list_frames<Attach>().at(0);
  client.send("INCR c\r\n");
  get_path().link->handler->handle_close({});
  crash_path();

  const Attach attach = get_path().list_frames<Attach>().at(0);
  EXPECT_EQ(attach.secret, first_attach.secret);
  EXPECT_GT(attach.generation, first_attach.generation);
  EXPECT_THAT(get_path().list_frames<Requests>(),
              ElementsAre(FieldsAre(1, kFirstStamp, kFirstStamp + 1, 1, true, "INCR b\r\n"),
                          FieldsAre(1, kFirstStamp, kFirstStamp + 2, 1, false, "INCR c\r\n")));
  answer(1, ":2\r\n:3\r\n", {.answered_count = 2});
  EXPECT_EQ(client.output, ":1\r\n:2\r\n:3\r\n");
}

TEST_F(SessionTest, LargeRequestOfAnUnauthenticatedClientWaitsForAuthOrIsRefused) {
  Directory directory = router_->get_selector().get_directory();
  directory.needs_password = true;
  get_path().send(directory);
  exchange_frames();
  const std::string request = make_set_request(kMiB);
  const std::string first_part = request.substr(0, request.size() / 2);
  Peer& accepted_client = add_client_with_input("AUTH right\r\n" + first_part);
  Peer& refused_client = add_client_with_input("AUTH wrong\r\n" + first_part);
  EXPECT_TRUE(accepted_client.is_input_paused);
  EXPECT_THAT(add_client_with_input(first_part).output, StartsWith("-ERR Protocol error"));

  answer(1, "+OK\r\n");
  answer(2, "-WRONGPASS\r\n", {.answered_count = 1, .flags = kIsUnauthenticated});
  EXPECT_FALSE(accepted_client.is_input_paused || accepted_client.is_closing);
  EXPECT_THAT(refused_client.output, StartsWith("-WRONGPASS\r\n-ERR Protocol error"));
}

TEST_F(SessionTest, PartialDirectoryKeepsTheLearnedEndpoints) {
  Directory directory = router_->get_selector().get_directory();
  directory.endpoints.resize(1);
  directory.is_partial = true;
  get_path().send(directory);
  advance_time(50ms);
  crash_path();
  EXPECT_NE(get_path_name(), "none");
  EXPECT_EQ(get_path().list_frames<Attach>().at(0).failed_site, "a");
}

TEST_F(SessionTest, DiscardsThePartOfAReplyWhoseEndpointHasFailed) {
  Peer& client = add_client_with_input("GET a\r\n");
  get_path().send(Output{1, std::nullopt, "$3\r\nol"});
  crash_path();
  get_path().send(Output{1, std::nullopt, "$3\r\nne"});
  EXPECT_EQ(client.output, "");
  answer(1, "w\r\n");
  EXPECT_EQ(client.output, "$3\r\nnew\r\n");
}

TEST_F(SessionTest, ResumesWithTheTicketTheSubscriptionsAndTheOpenBlock) {
  add_client_with_input("SUBSCRIBE c\r\nMULTI\r\nINCR a\r\nINCR b\r\nEXEC\r\n");
  const std::string update =
      encode(StateUpdate{.ticket = "ticket", .subscriptions = {"SUBSCRIBE c\r\n", 1}});
  answer(1, "replies" + update, {3, kIsInBlock, 2, /*begins_block=*/true, update.size()});
  answer(1, "+QUEUED\r\n", {1, kIsInBlock, 1});
  crash_path();
  const OpenSession opening = get_path().list_frames<OpenSession>().at(0);
  EXPECT_EQ(opening.ticket, "ticket");
  EXPECT_EQ(opening.flags, kIsInBlock);
  EXPECT_EQ(opening.replay_count, 4);
  EXPECT_EQ(get_path().join_input(1), "SUBSCRIBE c\r\nMULTI\r\nINCR a\r\nINCR b\r\nEXEC\r\n");

  answer(1, "*2\r\n:1\r\n:1\r\n");
  crash_path();
  EXPECT_EQ(get_path().join_input(1), "SUBSCRIBE c\r\n");
}

TEST_F(SessionTest, ResendsTheResolvedFormOfABlockedRequest) {
  add_client_with_input("XREAD BLOCK 0 STREAMS s $\r\nPING\r\n");
  const std::string update = encode(
      StateUpdate{.resolved_request = "XREAD BLOCK 0 STREAMS s 5-1\r\n", .resolved_age = 20ms});
  advance_time(300ms);
  answer(1, update, {.update_bytes = update.size()});
  advance_time(500ms);
  get_path().send(RequestExempt{1, kFirstStamp});
  advance_time(100ms);
  crash_path();
  EXPECT_EQ(get_path().list_frames<OpenSession>().at(0).used_timeout, 100ms);
  EXPECT_EQ(get_path().join_input(1), "XREAD BLOCK 0 STREAMS s 5-1\r\nPING\r\n");
  EXPECT_EQ(get_path().list_frames<OpenSession>().at(0).waiting_duration, 620ms);
}

TEST_F(SessionTest, UpdateOfAnAnsweredRequestReplacesNoOther) {
  SessionId id = 0;
  // Release 0.5.0 sends no stamp.
  for (const Stamp stamp : {kFirstStamp, Stamp{0}}) {
    add_client_with_input("XREAD BLOCK 1 STREAMS s $\r\nSET a 1\r\n");
    const std::string update = encode(StateUpdate{
        .resolved_request = "XREAD BLOCK 1 STREAMS s 5-1\r\n", .resolved_stamp = stamp});
    answer(++id, "*-1\r\n" + update, {.answered_count = 1, .update_bytes = update.size()});
  }
  crash_path();
  EXPECT_EQ(get_path().join_input(1), "SET a 1\r\n");
  EXPECT_EQ(get_path().join_input(2), "SET a 1\r\n");
}

TEST_F(SessionTest, UpdateWithAStampMayFollowEarlierReplies) {
  add_client_with_input("PING\r\nXREAD BLOCK 0 STREAMS s $\r\n");
  const std::string update = encode(StateUpdate{
      .resolved_request = "XREAD BLOCK 0 STREAMS s 5-1\r\n", .resolved_stamp = kFirstStamp + 1});
  answer(1, "+PONG\r\n" + update, {.answered_count = 1, .update_bytes = update.size()});
  crash_path();
  EXPECT_EQ(get_path().join_input(1), "XREAD BLOCK 0 STREAMS s 5-1\r\n");
}

TEST_F(SessionTest, EachLaterPathLearnsTheHighestMessageOfEachSource) {
  for (const MessageId id : {MessageId{7, 5}, {7, 3}}) get_path().send(MessagePosition{id});
  crash_path();
  get_path().send(MessagePosition{{8, 1}});
  crash_path();
  EXPECT_THAT(get_path().list_frames<Attach>().at(0).message_ids,
              testing::UnorderedElementsAre(FieldsAre(7, 5), FieldsAre(8, 1)));
}

TEST_F(SessionTest, AcknowledgesNoUnansweredStampAndPassesABlockedOne) {
  add_client_with_input("BLPOP list 0\r\n");
  add_client_with_input("INCR a\r\n");
  answer(2, ":1\r\n");
  advance_time(20ms);
  EXPECT_THAT(get_path().list_frames<AcknowledgeOrigin>().back(),
              FieldsAre(kFirstStamp, IsEmpty()));
  advance_time(200ms);
  EXPECT_THAT(get_path().list_frames<AcknowledgeOrigin>().back(),
              FieldsAre(kFirstStamp + 2, ElementsAre(FieldsAre(kFirstStamp, 1))));
}

TEST_F(SessionTest, AcknowledgementPassesAPipelineThatAdvancesSlowly) {
  constexpr Stamp kPipelineLength = 20;
  std::string pipeline;
  for (Stamp index = 0; index < kPipelineLength; ++index) pipeline += "INCR a\r\n";
  add_client_with_input(pipeline);
  add_client_with_input("LPOP list\r\n");
  answer(2, "$1\r\nx\r\n");
  for (int count = 0; count < 6; ++count) {
    answer(1, ":1\r\n");
    advance_time(50ms);
  }
  EXPECT_THAT(get_path().list_frames<AcknowledgeOrigin>().back(),
              FieldsAre(kFirstStamp + kPipelineLength + 1,
                        ElementsAre(FieldsAre(kFirstStamp + 6, kPipelineLength - 6))));
}

TEST_F(SessionTest, AcknowledgesAReplyAtOnceIfAnotherRequestIsUnanswered) {
  add_client_with_input("GET a\r\nSET b 1\r\n");
  answer(1, "$-1\r\n");
  EXPECT_THAT(get_path().list_frames<AcknowledgeSession>(),
              ElementsAre(FieldsAre(1, kFirstStamp, 5)));
}

TEST_F(SessionTest, TimeoutEndsThePathBeforeItsStampIsAcknowledged) {
  Peer& client = add_client_with_input("INCR a\r\n");
  const std::vector<RouterFrame>& old_frames = get_path().frames;
  const std::uint64_t old_generation = get_path().list_frames<Attach>().at(0).generation;
  advance_time(1800ms);
  EXPECT_EQ(client.output, "");
  for (const RouterFrame& frame : old_frames) {
    const auto* const acknowledgement = std::get_if<AcknowledgeOrigin>(&frame);
    EXPECT_TRUE(acknowledgement == nullptr || acknowledgement->end_stamp <= kFirstStamp ||
                !acknowledgement->pending_ranges.empty());
  }
  advance_time(100ms);
  EXPECT_THAT(client.output, StartsWith("-UNCERTAIN no endpoint has answered within 1850 ms"));
  EXPECT_GT(get_path().list_frames<Attach>().at(0).generation, old_generation);
  EXPECT_EQ(get_path().join_input(1), "");
}

TEST_F(SessionTest, ExemptRequestTimesOutOnlyWithoutAnEndpoint) {
  Peer& client = add_client_with_input("BLMOVE list other LEFT LEFT 0\r\n");
  advance_time(800ms);
  EXPECT_THAT(get_path().list_frames<ProbeRequest>(), IsEmpty());
  for (std::size_t second = 1; second <= 5; ++second) {
    advance_time(1s);
    EXPECT_THAT(get_path().list_frames<ProbeRequest>(),
                testing::Contains(FieldsAre(1, kFirstStamp)));
    get_path().frames.clear();
    get_path().send(RequestExempt{1, kFirstStamp});
  }
  EXPECT_EQ(client.output, "");
  crash_all_endpoints();
  advance_time(1900ms);
  EXPECT_THAT(client.output, StartsWith("-UNCERTAIN"));
}

TEST_F(SessionTest, BlockingPopWaitsForItsOutcomeBeyondTheTimeout) {
  Peer& client = add_client_with_input("BLPOP list 0\r\n");
  crash_all_endpoints();
  advance_time(10s);
  EXPECT_EQ(client.output, "");
  for (auto& [name, endpoint] : endpoints_) endpoint.is_down = false;
  advance_time(3s);
  EXPECT_TRUE(get_path().list_frames<Requests>().at(0).is_resend);
  answer(1, "+element\r\n");
  EXPECT_EQ(client.output, "+element\r\n");
}

TEST_F(SessionTest, RequestThatNoEndpointHasHadWholeIsNoResend) {
  const std::string value(2 * kWindowBytes, 'x');
  add_client_with_input(
      fmt::format("*3\r\n$3\r\nSET\r\n$1\r\na\r\n${}\r\n{}\r\n", value.size(), value));
  crash_path();
  EXPECT_FALSE(get_path().list_frames<Requests>().at(0).is_resend);
}

TEST_F(SessionTest, BlockThatHasLostACommandCannotExecute) {
  crash_all_endpoints();
  Peer& client = add_client_with_input("GET a\r\nMULTI\r\nINCR a\r\n");
  advance_time(1900ms);
  EXPECT_THAT(client.output, MatchesRegex("-UNAVAILABLE [^\r]*nothing was executed\r\n"
                                          "[+]OK\r\n-UNAVAILABLE [^\r]*\r\n"));
  client.send("INCR b\r\nEXEC\r\n");
  endpoints_.at("b1").is_down = false;
  advance_time(300ms);
  EXPECT_EQ(get_path().list_frames<OpenSession>().at(0).flags, kIsInBlock | kIsBlockRejected);
  EXPECT_EQ(get_path().join_input(1), "MULTI\r\nINCR b\r\nEXEC\r\n");
}

TEST_F(SessionTest, MutedRequestsGetNoError) {
  crash_all_endpoints();
  Peer& client = add_client_with_input(
      "CLIENT REPLY SKIP\r\nGET a\r\nGET b\r\nclient reply off\r\nGET c\r\nCLIENT REPLY ON\r\n");
  advance_time(1900ms);
  EXPECT_THAT(client.output, MatchesRegex("-UNAVAILABLE [^\r]*\r\n[+]OK\r\n"));
}

TEST_F(SessionTest, TrackingClientIsClosedWhileNoEndpointSendsInvalidations) {
  Peer& tracker = add_client_with_input("CLIENT TRACKING ON\r\n");
  answer(1, "+OK\r\n", {.answered_count = 1, .flags = kIsTracking});
  Peer& other = add_client();
  crash_all_endpoints();
  advance_time(1900ms);
  EXPECT_TRUE(tracker.is_closing);
  EXPECT_FALSE(other.is_closing);
}

TEST_F(SessionTest, RefusedSessionGetsUncertainForItsResend) {
  Peer& client = add_client_with_input("INCR a\r\n");
  crash_path();
  get_path().send(SessionClosed{1, "its user was deleted"});
  EXPECT_THAT(client.output, MatchesRegex("-UNCERTAIN .*its user was deleted.*"));
  EXPECT_TRUE(client.is_closing);
}

TEST_F(SessionTest, GarbageEndsOnlyItsSessionAfterTheEarlierReplies) {
  Peer& client = add_client_with_input("PING\r\n*1\r\n?\r\n");
  Peer& other = add_client_with_input("PING\r\n");
  EXPECT_EQ(get_path().join_input(1), "PING\r\n");
  answer(1, "+PONG\r\n");
  answer(2, "+PONG\r\n");
  EXPECT_THAT(client.output, StartsWith("+PONG\r\n-ERR Protocol error: expected '$'"));
  EXPECT_TRUE(client.is_closing);
  EXPECT_EQ(other.output, "+PONG\r\n");
  EXPECT_FALSE(other.is_closing);
}

TEST_F(SessionTest, LargeRequestWaitsForCreditWhileOthersPass) {
  const std::string request = make_set_request(2 * kMiB);
  Peer& client = add_client();
  client.send(request.substr(0, kMiB));
  client.send(request.substr(kMiB));
  add_client_with_input("PING\r\n");
  EXPECT_EQ(get_path().join_input(1).size(), kWindowBytes);
  EXPECT_EQ(get_path().join_input(2), "PING\r\n");
  EXPECT_TRUE(client.is_input_paused);
  while (get_path().join_input(1).size() < request.size()) {
    get_path().send(InputCredit{1, get_path().join_input(1).size()});
    exchange_frames();
  }
  EXPECT_TRUE(get_path().join_input(1) == request);
  EXPECT_FALSE(client.is_input_paused);
}

TEST_F(SessionTest, ClientThatDoesNotReadGrantsNoCreditAndDoesNotTimeOut) {
  Peer& client = add_client_with_input("GET a\r\nGET a\r\n");
  answer(1, std::string(kWindowBytes, 'x'));
  advance_time(3s);
  EXPECT_EQ(get_path().list_frames<AcknowledgeSession>().back().consumed_bytes, 0);
  EXPECT_EQ(client.take_output().size(), kWindowBytes);
  exchange_frames();
  EXPECT_EQ(get_path().list_frames<AcknowledgeSession>().back().consumed_bytes, kWindowBytes);
}

TEST_F(SessionTest, MemoryLimitDisconnectsOnlyTheLargestClient) {
  Peer& small = add_client_with_input(make_set_request(2 * kMiB).substr(0, kMiB));
  Peer& sender = add_client_with_input(make_set_request(16 * kMiB).substr(0, 8 * kMiB));
  EXPECT_THAT(sender.output, MatchesRegex("-OOM .*--max-memory.*not executed\r\n"));
  Peer& receiver = add_client_with_input("GETDEL a\r\n");
  for (int index = 0; index < 16; ++index)
    get_path().send(Output{3, std::nullopt, std::string(kMiB / 2, 'x')});
  exchange_frames();
  EXPECT_THAT(receiver.output, StartsWith("-UNCERTAIN"));
  EXPECT_THAT(receiver.output, HasSubstr("--max-memory"));
  EXPECT_TRUE(sender.is_closing && receiver.is_closing);
  EXPECT_FALSE(small.is_closing);
  EXPECT_EQ(router_->get_memory_bytes(), kMiB);
}

TEST_F(SessionTest, ClientThatIsEvictedWithASentRequestGetsUncertain) {
  Peer& client = add_client_with_input(make_set_request(6 * kMiB));
  add_client_with_input(make_set_request(4 * kMiB).substr(0, 3 * kMiB));
  EXPECT_THAT(client.output, MatchesRegex("-UNCERTAIN .*--max-memory.*\r\n"));
  EXPECT_TRUE(client.is_closing);
}

TEST_F(SessionTest, RequestsOfADisconnectedClientStillExecute) {
  Peer& client = add_client_with_input("INCR a\r\n");
  client.handler->handle_close({});
  exchange_frames();
  EXPECT_THAT(get_path().list_frames<EndInput>(), ElementsAre(FieldsAre(1)));
  EXPECT_EQ(router_->get_session_count(), 1);
  answer(1, ":1\r\n");
  EXPECT_EQ(router_->get_session_count(), 0);
  EXPECT_EQ(router_->get_memory_bytes(), 0);
}

TEST_F(SessionTest, StopWaitsForRepliesAndTransactions) {
  Peer& idle = add_client();
  Peer& client = add_client_with_input("WATCH a\r\n");
  router_->stop_sessions(/*is_forced=*/false);
  EXPECT_TRUE(idle.is_closing);
  answer(2, "+OK\r\n", {.answered_count = 1, .flags = kIsWatching});
  client.send("UNWATCH\r\n");
  exchange_frames();
  EXPECT_FALSE(client.is_closing);
  answer(2, "+OK\r\n");
  EXPECT_TRUE(client.is_closing);
}

}  // namespace
}  // namespace keelkv::router
