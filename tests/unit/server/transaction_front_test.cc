// Tests the front of transactions across shards against scripted shards.
#include <gmock/gmock.h>

#include "server/cross_shard/home_messages.h"
#include "server/cross_shard/internal_message.h"
#include "server/cross_shard/participant_messages.h"
#include "support/scripted_endpoint.h"

namespace keelkv::server::cross_shard {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

// Shard 0 has the keys "b" and "f", shard 1 "a" and "d", and shard 2 "c".
class TransactionFrontTest : public testing::Test {
 protected:
  explicit TransactionFrontTest(EndpointKind kind = EndpointKind::kCluster) : endpoint_(kind) {
    endpoint_.topology.shards.push_back(endpoint_.topology.shards[0]);
    endpoint_.topology.shards[2].id = 2;
    endpoint_.topology.shard_index_by_slot[get_key_slot("c")] = 2;
    endpoint_.apply_topology();
  }

  ScriptedStream& get_stream(ShardId shard_id) { return endpoint_.get_stream(shard_id); }

  static std::vector<std::string_view> parse_words(const ScriptedStream::Request& request) {
    std::vector<std::string_view> words;
    resp::RequestParser().parse(request.bytes, words);
    return words;
  }

  // Omits "KEELKV" and the header.
  std::vector<std::string> list_requests(ShardId shard_id) {
    std::vector<std::string> descriptions;
    for (const ScriptedStream::Request& request : get_stream(shard_id).requests) {
      std::vector<std::string_view> words = parse_words(request);
      if (words[0] == "KEELKV") {
        words.erase(words.begin() + kHeaderIndex);
        words.erase(words.begin());
      }
      descriptions.push_back(fmt::to_string(fmt::join(words, " ")));
    }
    return descriptions;
  }

  template <typename Header>
  Header decode_header(ShardId shard_id) {
    return *ProtobufCodec<Header>::decode(
        parse_words(get_stream(shard_id).requests.at(0)).at(kHeaderIndex));
  }

  template <typename Message>
  void send_result(ShardId shard_id, const Message& message) {
    const std::string bytes = ProtobufCodec<Message>::encode(message);
    get_stream(shard_id).send_reply(fmt::format("${}\r\n{}", bytes.size(), bytes));
  }

  void send_lock(ShardId shard_id) {
    send_result(shard_id, PartResult{.lock_position = {shard_id, 7}, .replies = "+OK\r\n"});
  }

  // Commits the parts of `keys`, which are on shards 1 and 2.
  void send_commit(ShardId home_id, const std::vector<std::string>& keys) {
    Decision decision{.commit_position = {home_id, 9}};
    for (const std::string& key : keys)
      decision.parts.push_back({get_key_slot(key), {key == "c" ? 2U : 1U, 7}});
    get_stream(home_id).send_reply(encode_execute_result({.decision = decision}) + "+OK",
                                   /*has_record=*/true);
  }

  void refuse_execution(ShardId home_id, const ExecuteResult& result) {
    std::string reply = encode_execute_result(result);
    get_stream(home_id).send_reply(reply.substr(0, reply.size() - 2));
  }

  void accept_abort(ShardId shard_id) {
    ASSERT_EQ(list_requests(shard_id).at(0), "RELEASE");
    EXPECT_EQ(decode_header<ReleaseRequest>(shard_id).commit_position.lsn, 0);
    send_result(shard_id, ReleaseResult());
  }

  ScriptedEndpoint endpoint_;
  ScriptedEndpoint::Client client_{endpoint_};
};

TEST_F(TransactionFrontTest, WriteIsAnsweredAfterTwoRoundsAndForgottenAfterAllReleases) {
  client_.send_commands({"MSET a 1 b 2 c 3 f 4"});
  EXPECT_THAT(list_requests(0), IsEmpty());
  EXPECT_THAT(list_requests(1), ElementsAre("PREPARE MSET a 1"));
  EXPECT_THAT(list_requests(2), ElementsAre("PREPARE MSET c 3"));
  send_lock(2);
  send_lock(1);
  ASSERT_THAT(list_requests(0), ElementsAre("EXECUTE MSET a 1 b 2 c 3 f 4"));
  send_commit(0, {"a", "c"});
  EXPECT_THAT(client_.take_replies(), ElementsAre("OK"));
  EXPECT_EQ(decode_header<ReleaseRequest>(1).commit_position.lsn, 9);
  send_result(1, ReleaseResult{{1, 11}});
  endpoint_.advance_time(100ms);
  EXPECT_THAT(list_requests(0), IsEmpty());
  send_result(2, ReleaseResult{{2, 12}});
  endpoint_.advance_time(100ms);
  EXPECT_THAT(decode_header<ForgetRequest>(0).release_positions,
              ElementsAre(LogPosition{1, 11}, LogPosition{2, 12}));
}

TEST_F(TransactionFrontTest, FailedReleaseKeepsTheDecision) {
  client_.send_commands({"MSET b 1 a 2"});
  send_lock(1);
  send_commit(0, {"a"});
  get_stream(1).send_failure(Outcome::kUnavailable, "CLUSTERDOWN full");
  endpoint_.advance_time(1s);
  EXPECT_THAT(list_requests(0), IsEmpty());
}

TEST_F(TransactionFrontTest, LoserOfAConflictWaitsForItsKeyWithoutLocksAndKeepsItsAge) {
  client_.send_commands({"MSET b 1 a 2 c 3"});
  const auto first = decode_header<PrepareRequest>(2);
  EXPECT_FALSE(first.holds_no_locks);
  send_result(2, PartResult{.refusal = PartRefusal::kConflict, .key = "c"});
  EXPECT_THAT(list_requests(2), IsEmpty());
  send_lock(1);
  accept_abort(1);
  EXPECT_THAT(list_requests(1), IsEmpty());
  const auto second = decode_header<PrepareRequest>(2);
  EXPECT_TRUE(second.holds_no_locks);
  EXPECT_EQ(second.age, first.age);
  EXPECT_GT(second.attempt, first.attempt);
  send_lock(2);
  EXPECT_FALSE(decode_header<PrepareRequest>(1).holds_no_locks);
}

TEST_F(TransactionFrontTest, SlowPartBlocksNoKeyOfAnother) {
  client_.send_commands({"MSET b 1 a 2 c 3"});
  send_lock(1);
  endpoint_.advance_time(100ms);
  accept_abort(1);
  send_lock(2);
  accept_abort(2);
  EXPECT_THAT(list_requests(0), IsEmpty());
  EXPECT_THAT(list_requests(1), ElementsAre("PREPARE MSET a 2"));
}

TEST_F(TransactionFrontTest, HotKeyBecomesTheHomeOfLaterRequestsAndASecondOneIsForced) {
  client_.send_commands({"MSET b 1 a 2"});
  send_result(1, PartResult{.refusal = PartRefusal::kHotKey, .key = "a"});
  EXPECT_FALSE(decode_header<PrepareRequest>(0).work.is_forced);
  ScriptedEndpoint::Client other(endpoint_);
  other.send_commands({"MSET c 1 a 2"});
  ASSERT_THAT(list_requests(2), ElementsAre("PREPARE MSET c 1"));
  send_result(2, PartResult{.refusal = PartRefusal::kHotKey, .key = "c"});
  EXPECT_TRUE(decode_header<PrepareRequest>(1).work.is_forced);
}

TEST_F(TransactionFrontTest, RetryExceedsTheFloorOfTheHome) {
  client_.send_commands({"MSET b 1 a 2"});
  const std::uint64_t floor = decode_header<PrepareRequest>(1).attempt.number + 1'000'000'000;
  send_lock(1);
  refuse_execution(0, {.refusal = HomeRefusal::kBelowFloor, .floor = floor});
  accept_abort(1);
  EXPECT_GT(decode_header<PrepareRequest>(1).attempt.number, floor);
  EXPECT_GT(decode_header<PrepareRequest>(1).resolve_timeout_ms, kDefaultResolveTimeoutMs);
}

TEST_F(TransactionFrontTest, PartsWaitLongerForAHomeThatWasSlow) {
  client_.send_commands({"MSET b 1 a 2"});
  EXPECT_EQ(decode_header<PrepareRequest>(1).resolve_timeout_ms, kDefaultResolveTimeoutMs);
  send_lock(1);
  endpoint_.advance_time(200ms);
  send_commit(0, {"a"});
  send_result(1, ReleaseResult{{1, 11}});
  client_.send_commands({"MSET b 3 a 4"});
  EXPECT_EQ(decode_header<PrepareRequest>(1).resolve_timeout_ms, kDefaultResolveTimeoutMs + 400);
}

TEST_F(TransactionFrontTest, StaleSlotIsLocatedBeforeTheRetry) {
  client_.send_commands({"MSET b 1 f 2 a 3 d 4"});
  send_result(1, PartResult{.refusal = PartRefusal::kStaleSlots, .key = "d"});
  const Slot slot = get_key_slot("d");
  ASSERT_EQ(get_stream(1).requests.at(0).header.slot, slot);
  get_stream(1).redirect_request({get_stream(1).requests[0].tag, slot, 2, slot, slot});
  send_result(2, PartResult());
  EXPECT_THAT(list_requests(1), ElementsAre("PREPARE MSET a 3"));
  EXPECT_THAT(list_requests(2), ElementsAre("PREPARE MSET d 4"));
}

TEST_F(TransactionFrontTest, TimeoutIsUncertainOnlyAfterExecuteAndThenAbortsNothing) {
  client_.send_commands({"MSET b 1 a 2"});
  endpoint_.advance_time(2s);
  EXPECT_THAT(client_.take_replies(), ElementsAre("UNAVAILABLE"));
  accept_abort(1);
  client_.send_commands({"MSET b 1 a 2"});
  send_lock(1);
  endpoint_.advance_time(2s);
  EXPECT_THAT(client_.take_replies(), ElementsAre("UNCERTAIN"));
  EXPECT_THAT(list_requests(1), IsEmpty());
  EXPECT_THAT(list_requests(0), ElementsAre("RESOLVE"));
}

TEST_F(TransactionFrontTest, ReportedWaitHasNoTimeoutAndKeepsItsStamp) {
  client_.send_commands({"MSET b 1 a 2"});
  send_lock(1);
  const shard::Stamp stamp = get_stream(0).requests.at(0).header.stamp;
  for (int count = 0; count < 30; ++count) {
    get_stream(0).send_progress(Progress::kRunning);
    endpoint_.advance_time(kProgressInterval);
    EXPECT_TRUE(client_.get_channel().has_exempt_request());
  }
  EXPECT_THAT(endpoint_.get_streams().get_origin()->acknowledgement.pending_stamps,
              Contains(stamp));
  EXPECT_THAT(client_.take_replies(), IsEmpty());
}

TEST_F(TransactionFrontTest, ResentExecuteGetsItsReceiptAndResolvesTheParts) {
  client_.send_commands({"MSET b 1 a 2"});
  send_lock(1);
  const RequestHeader header = get_stream(0).requests.at(0).header;
  get_stream(0).end_stream();
  EXPECT_EQ(get_stream(0).requests.at(0).header.stamp, header.stamp);
  EXPECT_EQ(get_stream(0).requests.at(0).header.flags, kIsResend);
  get_stream(0).send_reply("+OK", /*has_record=*/true);
  EXPECT_THAT(client_.take_replies(), ElementsAre("OK"));
  EXPECT_THAT(list_requests(1), IsEmpty());
  send_result(0, Decision{{0, 9}, {{get_key_slot("a"), {1, 7}}}});
  EXPECT_EQ(decode_header<ReleaseRequest>(1).commit_position.lsn, 9);
}

TEST_F(TransactionFrontTest, ClosedConnectionAbortsBeforeExecuteAndResolvesAfterIt) {
  std::optional<ScriptedEndpoint::Client> other(endpoint_);
  other->send_commands({"MSET b 1 a 2"});
  other.emplace(endpoint_);
  send_lock(1);
  accept_abort(1);
  other->send_commands({"MSET b 1 a 2"});
  send_lock(1);
  endpoint_.run_until_idle();
  other.reset();
  EXPECT_THAT(list_requests(0), ElementsAre("EXECUTE MSET b 1 a 2", "RESOLVE"));
  EXPECT_THAT(list_requests(1), IsEmpty());
}

TEST_F(TransactionFrontTest, ReadRetriesOnTheChangingShardAndThenTakesLocks) {
  const PartResult value{.replies = "*1\r\n+old\r\n"};
  const PartResult conflict{.refusal = PartRefusal::kChanged};
  client_.send_commands({"MGET b a"});
  send_result(0, value);
  EXPECT_THAT(list_requests(0), IsEmpty());
  send_result(1, value);
  send_result(0, PartResult());
  send_result(1, conflict);
  ASSERT_THAT(list_requests(0), ElementsAre("READ MGET b"));
  send_result(0, value);
  EXPECT_TRUE(decode_header<ExecuteRequest>(1).is_read_only);
  send_commit(1, {});
  send_result(0, conflict);
  EXPECT_THAT(list_requests(0), ElementsAre("PREPARE MGET b"));
  EXPECT_THAT(client_.take_replies(), IsEmpty());
}

TEST_F(TransactionFrontTest, CommandThatNamesAnExportedKeyExportsItsOthers) {
  client_.send_commands({"MULTI", "SUNIONSTORE {a}x {a}y", "RENAME {a}x b", "INCR d",
                         "DEL {a}y {a}z f {b}1 {b}2 {b}3 {b}4 {b}5", "EXEC"});
  EXPECT_THAT(list_requests(1), ElementsAre("PREPARE INCR d DEL {a}z"));
  EXPECT_THAT(decode_header<PrepareRequest>(1).work.exports,
              ElementsAre(testing::Field(&ExportRequest::name, "{a}x"),
                          testing::Field(&ExportRequest::name, "{a}y")));
}

TEST_F(TransactionFrontTest, OnlyRequestsInTheSameSlotsWaitForEachOther) {
  client_.send_commands({"SET a 1", "MSET b 1 d 1", "GET c", "MSET f 1 a 2", "GET b"});
  EXPECT_THAT(list_requests(1), ElementsAre("SET a 1", "PREPARE MSET d 1"));
  EXPECT_THAT(list_requests(2), ElementsAre("GET c"));
  get_stream(1).send_reply("+OK");
  endpoint_.advance_time(EndpointStreams::kTickInterval);
  EXPECT_THAT(list_requests(1), ElementsAre("PREPARE MSET d 1", "PREPARE MSET a 2"));
  send_lock(1);
  ASSERT_THAT(list_requests(0), ElementsAre("EXECUTE MSET b 1 d 1"));
  send_commit(0, {});
  EXPECT_THAT(list_requests(0), ElementsAre("GET b"));
}

TEST_F(TransactionFrontTest, ReturnedScriptKeepsItsPositionAndIsRemembered) {
  client_.send_commands({"EVAL script 1 b", "GET b"});
  get_stream(0).send_progress(Progress::kReturned);
  get_stream(0).requests.erase(get_stream(0).requests.begin(), get_stream(0).requests.begin() + 2);
  EXPECT_THAT(get_stream(0).events, ElementsAre(ClientEvent::kClose));
  ASSERT_THAT(list_requests(0), ElementsAre("EXECUTE EVAL script 1 b"));
  refuse_execution(0, {.refusal = HomeRefusal::kUndeclaredKeys, .keys = {"a"}});
  EXPECT_EQ(decode_header<PrepareRequest>(1).work.exports.at(0).name, "a");
  send_lock(1);
  send_commit(0, {"a"});
  ASSERT_THAT(list_requests(0), ElementsAre("GET b"));
  get_stream(0).send_reply("+new");
  client_.send_commands({"EVAL script 1 f"});
  EXPECT_THAT(list_requests(0), ElementsAre("EXECUTE EVAL script 1 f"));
}

TEST_F(TransactionFrontTest, ScriptIsRepeatedWhileOtherClientsChangeItsUndeclaredKey) {
  client_.send_commands({"EVAL script 2 b c"});
  send_lock(2);
  for (std::size_t round = 0; round < 20; ++round) {
    refuse_execution(0, {.refusal = HomeRefusal::kUndeclaredKeys,
                         .keys = {fmt::format("{{c}}{}", round)},
                         .unused_keys = decode_header<ExecuteRequest>(0).undeclared_keys});
    accept_abort(2);
    ASSERT_THAT(client_.take_replies(), IsEmpty());
    // The keys of earlier runs stay until each ninth run.
    const std::size_t key_count = round < 8 ? round + 1 : ((round - 8) % 9) + 1;
    EXPECT_EQ(decode_header<PrepareRequest>(2).work.exports.size(), 1 + key_count);
    send_lock(2);
  }
}

TEST_F(TransactionFrontTest, UnusedKeysAreDroppedAtTheLimitOfExports) {
  client_.send_commands({"EVAL script 2 b c"});
  for (const char* key : {"{c}old", "{c}new"}) {
    send_lock(2);
    refuse_execution(0, {.refusal = HomeRefusal::kUndeclaredKeys,
                         .keys = {key},
                         .unused_keys = decode_header<ExecuteRequest>(0).undeclared_keys});
    accept_abort(2);
  }
  for (int count = 0; count < 3; ++count)
    send_result(2, PartResult{.refusal = PartRefusal::kLargeKey, .key = "{c}new"});
  send_lock(2);
  EXPECT_THAT(decode_header<ExecuteRequest>(0).undeclared_keys, ElementsAre("{c}new"));
}

TEST_F(TransactionFrontTest, AgeFollowsTheWallClockAndNotTheFloorOfAHome) {
  client_.send_commands({"MSET b 1 a 2"});
  const AttemptId first_age = decode_header<PrepareRequest>(1).age;
  const std::uint64_t floor = first_age.number + 1'000'000'000;
  send_lock(1);
  refuse_execution(0, {.refusal = HomeRefusal::kBelowFloor, .floor = floor});
  ScriptedEndpoint::Client other(endpoint_);
  other.send_commands({"MSET b 1 c 2"});
  EXPECT_GT(decode_header<PrepareRequest>(2).age, first_age);
  EXPECT_LT(decode_header<PrepareRequest>(2).age.number, floor);
}

TEST_F(TransactionFrontTest, AgeFollowsTheTimeOfAParticipant) {
  client_.send_commands({"MSET b 1 a 2"});
  const UnixMilliseconds shard_time = ScriptedEndpoint::kStartTime - 3'600'000;
  send_result(1,
              PartResult{.refusal = PartRefusal::kConflict, .key = "a", .shard_time = shard_time});
  EXPECT_EQ(decode_header<PrepareRequest>(1).age.number / 1000, shard_time);
}

TEST_F(TransactionFrontTest, ReturnedScriptUsesNoKeyAfterALaterRequest) {
  client_.send_commands({"EVAL script 1 b", "SET a 1"});
  get_stream(1).send_reply("+OK", /*has_record=*/true);
  get_stream(0).send_progress(Progress::kReturned);
  get_stream(0).requests.pop_front();
  refuse_execution(0, {.refusal = HomeRefusal::kUndeclaredKeys, .keys = {"a"}});
  EXPECT_THAT(list_requests(1), IsEmpty());
  EXPECT_THAT(client_.take_replies(), ElementsAre("UNAVAILABLE", "OK"));
}

TEST_F(TransactionFrontTest, ScriptIsNotConcurrentWithACallOfOtherSlots) {
  client_.send_commands({"EVAL script 1 b", "MSET a 1 c 2", "EVAL script 1 b"});
  EXPECT_THAT(list_requests(1), IsEmpty());
  get_stream(0).send_reply(":0");
  EXPECT_THAT(list_requests(2), ElementsAre("PREPARE MSET c 2"));
  EXPECT_THAT(list_requests(0), IsEmpty());
}

TEST_F(TransactionFrontTest, EndOfAnyWatchedStreamIsAConflict) {
  client_.send_commands({"WATCH b a"});
  get_stream(0).send_reply("+OK");
  get_stream(1).send_reply("+OK");
  get_stream(1).end_stream();
  client_.send_commands({"WATCH a", "MULTI", "SET b 1", "EXEC"});
  get_stream(1).send_reply("+OK");
  EXPECT_THAT(client_.take_replies(), testing::SizeIs(5));
  for (const ShardId shard_id : {0, 1}) {
    EXPECT_THAT(list_requests(shard_id), IsEmpty());
    EXPECT_THAT(get_stream(shard_id).events, ElementsAre(ClientEvent::kUnwatch));
  }
}

TEST_F(TransactionFrontTest, MoveOfAWatchedKeyToAShardWithALaterWatchIsAConflict) {
  client_.send_commands({"WATCH a"});
  get_stream(1).send_reply("+OK");
  endpoint_.run_until_idle();
  endpoint_.topology.shard_index_by_slot[get_key_slot("a")] = 0;
  endpoint_.apply_topology();
  client_.send_commands({"WATCH b"});
  get_stream(0).send_reply("+OK");
  client_.send_commands({"MULTI", "SET a 1", "EXEC"});
  EXPECT_THAT(client_.take_replies(), testing::SizeIs(5));
  EXPECT_THAT(list_requests(0), IsEmpty());
}

TEST_F(TransactionFrontTest, WatchBehindOneThatWaitsForALockHasNoTimeout) {
  client_.send_commands({"WATCH b f"});
  EXPECT_FALSE(get_stream(0).requests.at(0).has_flag(kFollowsWatch));
  EXPECT_TRUE(get_stream(0).requests.at(1).has_flag(kFollowsWatch));
  for (int count = 0; count < 30; ++count) {
    get_stream(0).send_progress(Progress::kRunning);
    endpoint_.advance_time(kProgressInterval);
  }
  get_stream(0).send_reply("+OK");
  get_stream(0).send_reply("+OK");
  EXPECT_THAT(client_.take_replies(), ElementsAre("OK"));
}

TEST_F(TransactionFrontTest, LargeRepliesLimitTheConcurrentCalls) {
  std::vector<std::string> commands;
  for (int index = 0; commands.size() < 20; ++index) {
    const std::string first = fmt::format("x{}", index);
    const std::string second = fmt::format("y{}", index);
    if (std::max(get_key_slot(first), get_key_slot(second)) < kSlotCount / 4)
      commands.push_back(fmt::format("MGET {} {}", first, second));
  }
  client_.send_commands(commands);
  ASSERT_EQ(list_requests(0).size(), 4);
  get_stream(0).send_reply(encode_execute_result({}) + "+" + std::string(kMiB / 2, 'x'));
  EXPECT_EQ(list_requests(0).size(), 3);
  get_stream(0).send_reply(encode_execute_result({}) + "+small");
  EXPECT_EQ(list_requests(0).size(), 6);
}

class ReadBatchTest : public TransactionFrontTest {
 protected:
  ReadBatchTest() : TransactionFrontTest(EndpointKind::kStandalone) {
    client_.send_commands({"SET b 1", "GET a", "GET c", "GET d", "GET f", "SET c 1"});
    EXPECT_THAT(list_requests(1), IsEmpty());
    get_stream(0).send_reply("+OK");
    EXPECT_THAT(list_requests(1), ElementsAre("READ GET a GET d"));
    send_result(0, PartResult{.replies = "+f\r\n"});
    send_result(1, PartResult{.replies = "+a\r\n+d\r\n"});
    send_result(2, PartResult{.replies = "+c\r\n"});
    send_result(0, PartResult());
    send_result(1, PartResult());
    EXPECT_THAT(list_requests(2), ElementsAre("VALIDATE"));
    EXPECT_THAT(client_.take_replies(), ElementsAre("OK"));
  }
};

TEST_F(ReadBatchTest, ReadsBetweenTwoWritesTakeTwoRounds) {
  send_result(2, PartResult());
  EXPECT_THAT(list_requests(2), ElementsAre("SET c 1"));
  get_stream(2).send_reply("+OK");
  EXPECT_THAT(client_.take_replies(), ElementsAre("a", "c", "d", "f", "OK"));
}

TEST_F(ReadBatchTest, ReadsExecuteInTurnAfterAConflict) {
  send_result(2, PartResult{.refusal = PartRefusal::kChanged});
  using Step = std::pair<ShardId, std::string>;
  for (const auto& [shard_id, request] : {Step(1, "GET a"), Step(2, "GET c"), Step(1, "GET d"),
                                          Step(0, "GET f"), Step(2, "SET c 1")}) {
    ASSERT_THAT(list_requests(shard_id), ElementsAre(request));
    ASSERT_THAT(list_requests((shard_id + 1) % 3), IsEmpty());
    ASSERT_THAT(list_requests((shard_id + 2) % 3), IsEmpty());
    get_stream(shard_id).send_reply("+new");
  }
}

// The test gives each request its stamp.
class RoutedTransactionTest : public TransactionFrontTest, public RequestSource {
 protected:
  RoutedTransactionTest() { client_.get_channel().set_origin(origin_, /*client_id=*/1, *this); }

  void send_command(const std::string& command) {
    ++identity_.stamp;
    client_.send_commands({command});
  }

  std::shared_ptr<Origin> origin_ = std::make_shared<Origin>(/*id=*/2, /*generation=*/1);
  Identity identity_;

 private:
  Identity get_request_identity() const override { return identity_; }
  void request_acknowledgement() override {}
  void handle_blocking(std::string_view /*resend_bytes*/) override {}
  void handle_stamp_floor(shard::Stamp /*floor*/) override {}
};

TEST_F(RoutedTransactionTest, WriteWaitsForTheAcknowledgementOfAReplyWithoutARecord) {
  send_command("GET a");
  get_stream(1).send_reply("+old");
  send_command("MSET b 1 a 2");
  EXPECT_THAT(list_requests(1), IsEmpty());
  client_.get_channel().acknowledge_replies(1);
  EXPECT_THAT(list_requests(1), ElementsAre("PREPARE MSET a 2"));
}

TEST_F(RoutedTransactionTest, ResendLooksForItsReceiptInEverySlot) {
  identity_.is_resend = true;
  const auto answer_probes = [this](ShardId shard_id, std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      ASSERT_EQ(list_requests(shard_id).at(0), "PING");
      get_stream(shard_id).send_reply("+PONG");
    }
  };
  send_command("DEL b f a");
  answer_probes(1, 2);
  answer_probes(0, 3);
  get_stream(0).send_reply(":3", /*has_record=*/true);
  EXPECT_THAT(client_.take_replies(), ElementsAre("3"));
  client_.get_channel().acknowledge_replies(1);
  send_command("DEL b a");
  answer_probes(0, 2);
  endpoint_.advance_time(2s);
  EXPECT_THAT(client_.take_replies(), ElementsAre("UNCERTAIN"));
}

}  // namespace
}  // namespace keelkv::server::cross_shard
