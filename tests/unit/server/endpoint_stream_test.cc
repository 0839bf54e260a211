#include "server/endpoint/endpoint_stream.h"

#include <gmock/gmock.h>

#include "commands/slot_scope.h"
#include "server/cross_shard/participant_messages.h"
#include "support/scripted_port.h"

namespace keelkv::server {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using testing::StartsWith;
using testing::UnorderedElementsAre;
using Command = TestConnection::Command;

const Command kSlowScript{"EVAL", "for i = 1, 1e6 do end return redis.call('INCR', 'k')", "1", "k"};

struct TestRequest {
  shard::ClientId client_id = 0;
  RequestHeader header;
  std::string bytes;
};

// Describes each reply as "CLIENT REPLY". A request's tag is its index.
class TestEndpoint final : private EndpointStream::Listener {
 public:
  TestEndpoint(Link& link, std::vector<TestRequest>& requests)
      : stream(link, 0, *this), requests_(requests) {}

  EndpointStream stream;
  std::vector<std::string> replies;
  std::vector<std::string> messages;
  std::vector<Outcome> failures;
  std::vector<std::pair<Progress, std::string>> progress;
  std::vector<RequestTag> progress_tags;
  std::vector<std::string> script_keys;
  std::optional<Redirection> redirection;
  bool has_ended = false;
  bool has_record = false;
  bool is_output_full = false;
  Outcome reply_memory_answer = Outcome::kExecuted;

 private:
  void handle_stream_open() override {}
  void handle_stream_end(const std::optional<Redirection>& new_redirection) override {
    has_ended = true;
    redirection = new_redirection;
  }
  void handle_stream_space() override {}
  bool handle_reply(const StreamReply& reply) override {
    const std::string bytes = std::exchange(parts_[reply.tag], {}).append(reply.bytes);
    const std::string text = bytes.size() > kKiB ? fmt::format("{} bytes", bytes.size())
                                                 : bytes.substr(0, bytes.size() - 2);
    replies.push_back(fmt::format("{} {}", requests_[reply.tag].client_id, text));
    has_record = reply.has_record;
    if (reply.failure != nullptr) failures.push_back(reply.failure->outcome);
    if (reply.messages != nullptr) messages.push_back(reply.messages->front().payload);
    return !is_output_full;
  }
  void handle_reply_part(RequestTag tag, std::string_view part, std::uint64_t /*following_bytes*/,
                         bool /*has_record*/) override {
    parts_[tag] += part;
  }
  std::optional<Outcome> reserve_reply(RequestTag /*tag*/,
                                       const ReplyMemoryRequest& /*request*/) override {
    return reply_memory_answer;
  }
  void handle_progress(RequestTag tag, Progress new_progress,
                       std::string_view resolved_request) override {
    progress_tags.push_back(tag);
    progress.emplace_back(new_progress, resolved_request);
  }
  void handle_script_reads(RequestTag /*tag*/, const ScriptReads& reads, Lsn /*lsn*/) override {
    script_keys = reads.keys;
  }

  std::vector<TestRequest>& requests_;
  std::map<RequestTag, std::string> parts_;
};

// One port is the relay and the primary. The parameter says whether those call each other directly.
class EndpointStreamTest : public testing::TestWithParam<bool> {
 protected:
  EndpointStreamTest() {
    gateway_end_.is_on_one_worker = GetParam();
    node_.link_to_primary = &gateway_end_;
    reopen_stream();
    execute({{1, {"DEL", "k"}}});
  }

  void reopen_stream() {
    endpoint_.emplace(endpoint_end_, requests_);
    run_until_idle();
    ASSERT_TRUE(endpoint_->stream.is_open());
    ++context_.path.attempt;
    endpoint_->stream.send_context(0, context_);
  }

  // Carries the frames, but neither commits nor runs the offload thread.
  bool carry_frames() {
    bool has_carried_frame = false;
    for (bool has_frame = true; std::exchange(has_frame, false);) {
      for (const auto& [sender, receiver] :
           {std::pair(&endpoint_end_, &relay_end_), std::pair(&gateway_end_, &primary_end_),
            std::pair(&primary_end_, &gateway_end_), std::pair(&relay_end_, &endpoint_end_)}) {
        node_.run_worker();
        const std::string frame = sender->take_frame();
        sender->set_queued_bytes(0);
        EXPECT_TRUE(receiver->handle_frame(frame));
        has_frame |= !frame.empty();
      }
      has_carried_frame |= has_frame;
    }
    return has_carried_frame;
  }

  std::vector<std::string> take_replies() {
    carry_frames();
    return std::exchange(endpoint_->replies, {});
  }

  std::vector<std::string> run_until_idle() {
    do {
      node_.run_until_idle();
    } while (carry_frames() || !node_.copy.session->uncommitted_records.empty() ||
             node_.copy.shard.is_offloaded());
    return std::exchange(endpoint_->replies, {});
  }

  RequestTag send_block(shard::ClientId client_id, const std::vector<Command>& commands,
                        std::uint16_t flags = 0) {
    TestRequest& request = requests_.emplace_back(client_id);
    request.header = {.stamp = ++last_stamp_, .slot = get_key_slot("k"), .flags = flags};
    resp::ReplyWriter writer(request.bytes);
    for (const Command& command : commands) {
      writer.write_array_header(command.size());
      for (const std::string& word : command) writer.write_bulk_string(word);
    }
    send_request(requests_.size() - 1);
    return requests_.size() - 1;
  }
  RequestTag send(shard::ClientId client_id, const Command& command, std::uint16_t flags = 0) {
    return send_block(client_id, {command}, flags);
  }
  void resend(RequestTag tag) {
    requests_[tag].header.flags |= kIsResend;
    send_request(tag);
  }
  void send_request(RequestTag tag) {
    const TestRequest& request = requests_[tag];
    for (std::string_view rest = request.bytes; !rest.empty();) {
      if (!endpoint_->stream.has_space(rest.size())) carry_frames();
      ASSERT_TRUE(endpoint_->stream.has_space(rest.size()));
      rest.remove_prefix(
          endpoint_->stream.send_request(tag, request.client_id, request.header, rest));
    }
  }

  std::vector<std::string> execute(
      std::initializer_list<std::pair<shard::ClientId, Command>> requests) {
    for (const auto& [client_id, command] : requests) send(client_id, command);
    return run_until_idle();
  }

  // Returns the reply to `bytes`, which is an internal request.
  std::string execute_internal_request(std::string bytes) {
    requests_.push_back({1, {.stamp = ++last_stamp_, .flags = kIsInternalRead}, std::move(bytes)});
    send_request(requests_.size() - 1);
    return run_until_idle().at(0);
  }
  std::string execute_scoped_request(const std::vector<std::string_view>& command,
                                     std::int64_t scope_value = 0) {
    const commands::CommandSpec& spec = *node_.port.get_context().commands.resolve_command(command);
    return execute_internal_request(
        commands::encode_scoped_request(spec, command, {{{0, kSlotCount - 1}}, scope_value}));
  }

  void set_users(UserTable users) {
    node_.port.users.set_users(std::make_shared<const UserTable>(std::move(users)));
    node_.port.get_primary_streams().apply_users();
  }

  void acknowledge_all() {
    endpoint_->stream.acknowledge_origin(0, {.end_stamp = last_stamp_ + 1});
  }

  const Link::Acceptor acceptor_ = [this](Link& link, StreamNumber number, ShardId,
                                          const StreamRequest& request) {
    return node_.port.get_primary_streams().accept_stream(link, number, request);
  };
  ScriptedLink endpoint_end_;
  ScriptedLink relay_end_{acceptor_};
  ScriptedLink gateway_end_;
  ScriptedLink primary_end_{acceptor_};
  ScriptedPort node_;
  RequestContext context_{.origin_id = 7,
                          .path = {},
                          .user_name = std::string(kDefaultUserName),
                          .user_id = node_.port.users.find_user(kDefaultUserName)->get_id(),
                          .address = "endpoint"};
  shard::Stamp last_stamp_ = node_.copy.now.time_since_epoch() / 1us;
  std::vector<TestRequest> requests_{1};  // No request has kWholeStreamTag.
  std::optional<TestEndpoint> endpoint_;
};

INSTANTIATE_TEST_SUITE_P(Gateways, EndpointStreamTest, testing::Bool());

TEST_P(EndpointStreamTest, ClientsShareOneSession) {
  const std::size_t session_count = node_.port.get_sessions().size();
  for (shard::ClientId client_id = 0; client_id < 100; ++client_id) {
    send(client_id, {"INCR", "k"});
    send_block(client_id, {{"MULTI"}, {"DECR", "k"}, {"EXEC"}});
  }
  const std::vector<std::string> replies = run_until_idle();
  ASSERT_THAT(replies, SizeIs(200));
  EXPECT_EQ(replies[198], "99 :1");
  EXPECT_EQ(replies[199], "99 *1\r\n:0");
  EXPECT_EQ(node_.port.get_sessions().size(), session_count);
}

TEST_P(EndpointStreamTest, ReplyWaitsForItsCommit) {
  send(1, {"INCR", "k"});
  EXPECT_THAT(take_replies(), IsEmpty());
  EXPECT_THAT(run_until_idle(), ElementsAre("1 :1"));
  EXPECT_TRUE(endpoint_->has_record);
  EXPECT_THAT(execute({{1, {"EXISTS", "k"}}}), ElementsAre("1 :1"));
  EXPECT_FALSE(endpoint_->has_record);
}

TEST_P(EndpointStreamTest, LargePopCommitsOnlyIfTheEndpointHasMemoryForItsReply) {
  execute({{1, {"RPUSH", "k", std::string(3 * kMiB, 'x')}}});
  const auto pop_element = [this](Outcome answer) {
    endpoint_->reply_memory_answer = answer;
    std::vector<std::string> replies = execute({{1, {"BLPOP", "k", "0"}}});
    for (int count = 0; count < 100 && replies.empty(); ++count) {
      node_.copy.advance_time(shard::Shard::kTickInterval);
      replies = run_until_idle();
    }
    return replies;
  };
  EXPECT_THAT(pop_element(Outcome::kOutOfSpace), ElementsAre(StartsWith("1 -OOM")));
  EXPECT_THAT(pop_element(Outcome::kExecuted), ElementsAre("1 3145751 bytes"));
}

TEST_P(EndpointStreamTest, SingleReadWaitsForNoOtherClientsWrite) {
  send(1, {"INCR", "k"});
  send(2, {"EXISTS", "k"}, kIsSingleRead);
  EXPECT_THAT(take_replies(), ElementsAre("2 :0"));
  EXPECT_THAT(run_until_idle(), ElementsAre("1 :1"));
}

TEST_P(EndpointStreamTest, NoRequestOvertakesItsClientsSingleRead) {
  node_.copy.session->confirm_until(MonotonicTime::min());
  send(1, {"EXISTS", "k"}, kIsSingleRead);
  send(1, {"INCR", "k"}, kFollowsSingleRead);
  send(2, {"INCR", "k"});
  EXPECT_THAT(run_until_idle(), ElementsAre("2 :1"));
  node_.copy.session->confirm_until(MonotonicTime::max());
  EXPECT_THAT(run_until_idle(), ElementsAre("1 :0", "1 :2"));
}

TEST_P(EndpointStreamTest, EachRequestHasTheUserAndProtocolOfItsContext) {
  send(1, {"GET", "k"});
  RequestContext context = context_;
  context.is_resp3 = true;
  endpoint_->stream.send_context(0, context);
  send(1, {"GET", "k"});
  ++context.user_id;
  endpoint_->stream.send_context(0, context);
  send(1, {"GET", "k"});
  endpoint_->stream.send_context(0, context_);
  EXPECT_THAT(execute({{1, {"GET", "k"}}}),
              ElementsAre("1 $-1", "1 _", StartsWith("1 -NOAUTH"), "1 $-1"));
}

TEST_P(EndpointStreamTest, BlockedClientDelaysOnlyItself) {
  EXPECT_THAT(execute({{1, {"BLPOP", "k", "0"}}, {1, {"LLEN", "k"}}, {2, {"LLEN", "k"}}}),
              ElementsAre("2 :0"));
  EXPECT_THAT(endpoint_->progress, ElementsAre(std::pair(Progress::kBlocked, "")));
  EXPECT_THAT(execute({{2, {"RPUSH", "k", "a", "b"}}}),
              UnorderedElementsAre("2 :2", "1 *2\r\n$1\r\nk\r\n$1\r\na", "1 :1"));
}

TEST_P(EndpointStreamTest, OwnSessionStartsAfterTheClientsSharedReplies) {
  send(1, {"SET", "{k}other", "1"});
  send(1, {"WATCH", "k"});
  EXPECT_THAT(take_replies(), IsEmpty());
  EXPECT_THAT(run_until_idle(), ElementsAre("1 +OK", "1 +OK"));
}

TEST_P(EndpointStreamTest, UnblockEndsOnlyTheNamedRequest) {
  const RequestTag tag = send(1, {"BLPOP", "k", "0"});
  run_until_idle();
  endpoint_->stream.unblock_request({0, 1}, tag + 1, std::nullopt);
  EXPECT_THAT(run_until_idle(), IsEmpty());
  endpoint_->stream.unblock_request({0, 1}, tag, make_rejection("UNBLOCKED cause"));
  EXPECT_THAT(run_until_idle(), ElementsAre("1 -UNBLOCKED cause"));
}

TEST_P(EndpointStreamTest, PopTakesNothingAfterTheEndOfInputOrClose) {
  send(1, {"BLPOP", "k", "0"});
  send(2, {"BLPOP", "k", "0"});
  run_until_idle();
  endpoint_->stream.send_event({0, 1}, ClientEvent::kEndOfInput);
  endpoint_->stream.send_event({0, 2}, ClientEvent::kClose);
  EXPECT_THAT(execute({{3, {"RPUSH", "k", "a"}}, {3, {"LLEN", "k"}}}), ElementsAre("3 :1", "3 :1"));
  EXPECT_EQ(endpoint_->progress.back().first, Progress::kAbandoned);
}

TEST_P(EndpointStreamTest, BlockedReadReportsItsResolvedId) {
  execute({{1, {"XADD", "k", "5-1", "f", "v"}}, {1, {"XREAD", "BLOCK", "0", "STREAMS", "k", "$"}}});
  ASSERT_THAT(endpoint_->progress, SizeIs(1));
  EXPECT_THAT(endpoint_->progress[0].second, testing::EndsWith("5-1\r\n"));
}

TEST_P(EndpointStreamTest, WatchBelongsToItsClientAndStream) {
  const std::vector<Command> block{{"MULTI"}, {"INCR", "k"}, {"EXEC"}};
  execute({{1, {"WATCH", "k"}}, {2, {"WATCH", "k"}}, {3, {"WATCH", "k"}}});
  send_block(1, block, kFollowsWatch);
  EXPECT_THAT(run_until_idle(), ElementsAre("1 *1\r\n:1"));
  send_block(2, block, kFollowsWatch);
  EXPECT_THAT(run_until_idle(), ElementsAre("2 *-1"));
  endpoint_->stream.send_event({0, 3}, ClientEvent::kUnwatch);
  send_block(3, block);
  EXPECT_THAT(run_until_idle(), ElementsAre("3 *1\r\n:2"));
  execute({{1, {"WATCH", "k"}}});
  reopen_stream();
  send_block(1, block, kFollowsWatch);
  EXPECT_THAT(run_until_idle(), ElementsAre("1 *-1"));
}

TEST_P(EndpointStreamTest, ReadBehindALostWatchDoesNotAbortALaterBlock) {
  send(1, {"GET", "k"}, kFollowsWatch | kHasLostWatch);
  send_block(1, {{"MULTI"}, {"INCR", "k"}, {"EXEC"}});
  EXPECT_THAT(run_until_idle(), ElementsAre("1 $-1", "1 *1\r\n:1"));
}

TEST_P(EndpointStreamTest, SlowRequestKeepsItsClientsOrder) {
  send(1, {"INCR", "k"});
  send_block(1, {{"MULTI"}, kSlowScript, {"EXEC"}});
  EXPECT_THAT(execute({{1, kSlowScript}, {1, {"INCR", "k"}}}),
              ElementsAre("1 :1", "1 *1\r\n:2", "1 :3", "1 :4"));
}

TEST_P(EndpointStreamTest, CloseUndoesTheSlowRequestOfItsClient) {
  send(1, kSlowScript);
  carry_frames();
  ASSERT_TRUE(node_.copy.shard.is_offloaded());
  endpoint_->stream.send_event({0, 1}, ClientEvent::kClose);
  carry_frames();
  EXPECT_THAT(execute({{2, {"EXISTS", "k"}}}), ElementsAre("2 :0"));
}

TEST_P(EndpointStreamTest, ClosingPassesTheRequestsBehindASlowOne) {
  send(1, {"BLPOP", "{k}list", "0"});
  run_until_idle();
  send(2,
       {"EVAL", "for i = 1, 1e6 do end return redis.call('RPUSH', KEYS[1], 'a')", "1", "{k}list"});
  carry_frames();
  ASSERT_TRUE(node_.copy.shard.is_offloaded());
  for (const shard::ClientId client_id : {3, 4, 5}) send(client_id, {"INCR", "k"});
  send(6, {"BLPOP", "{k}list", "0"});
  carry_frames();
  endpoint_->stream.send_event({0, 1}, ClientEvent::kEndOfInput);
  endpoint_->stream.send_event({0, 4}, ClientEvent::kClose);
  endpoint_->stream.report_departure({0, 5});
  endpoint_->stream.send_event({0, 6}, ClientEvent::kEndOfInput);
  carry_frames();
  EXPECT_THAT(endpoint_->progress, Contains(std::pair(Progress::kAborted, "")));
  EXPECT_THAT(run_until_idle(), UnorderedElementsAre("2 :1", "3 :1"));
  EXPECT_THAT(execute({{7, {"LLEN", "{k}list"}}, {7, {"INCR", "k"}}}), ElementsAre("7 :1", "7 :2"));
}

TEST_P(EndpointStreamTest, CloseLetsALargeWriteComplete) {
  execute({{1, {"EVAL", "for i = 1, 1000 do redis.call('RPUSH', 'k', i) end", "1", "k"}}});
  node_.port.settings.commands.max_inline_work = 100;
  send(1, {"SORT", "k", "BY", "{k}*", "STORE", "{k}sorted"});
  carry_frames();
  ASSERT_TRUE(node_.copy.shard.is_offloaded());
  endpoint_->stream.send_event({0, 1}, ClientEvent::kClose);
  carry_frames();
  EXPECT_THAT(execute({{2, {"LLEN", "{k}sorted"}}}), testing::Contains("2 :1000"));
}

TEST_P(EndpointStreamTest, WaitingWriteIsReportedAndDelaysNoRead) {
  node_.copy.session->has_full_backlog = true;
  send(1, {"INCR", "k"});
  send(2, {"EXISTS", "k"});
  EXPECT_THAT(take_replies(), ElementsAre("2 :0"));
  node_.copy.advance_time(shard::Shard::kTickInterval);
  EXPECT_THAT(take_replies(), IsEmpty());
  EXPECT_THAT(endpoint_->progress, Contains(std::pair(Progress::kRunning, "")));
  node_.copy.session->has_full_backlog = false;
  EXPECT_THAT(run_until_idle(), ElementsAre("1 :1"));
}

TEST_P(EndpointStreamTest, RequestsBehindASlowOneWaitTogetherAndAreReported) {
  send(1, kSlowScript);
  carry_frames();
  const std::size_t session_count = node_.port.get_sessions().size();
  send(2, {"INCR", "k"});
  send(3, {"INCR", "k"});
  carry_frames();
  node_.copy.advance_time(kProgressInterval);
  EXPECT_THAT(take_replies(), IsEmpty());
  EXPECT_EQ(node_.port.get_sessions().size(), session_count);
  EXPECT_THAT(endpoint_->progress_tags, Contains(kWholeStreamTag));
  EXPECT_THAT(run_until_idle(), UnorderedElementsAre("1 :1", "2 :2", "3 :3"));
}

TEST_P(EndpointStreamTest, LargeValueTravelsInPartsThatOthersPass) {
  EXPECT_THAT(execute({{1, {"SET", "k", std::string(5 * kMiB, 'x')}}, {1, {"STRLEN", "k"}}}),
              ElementsAre("1 +OK", "1 :5242880"));
  execute({{1, {"SET", "k", std::string(100'000, 'x')}}});
  EXPECT_THAT(execute({{1, {"GET", "k"}}, {1, {"EXISTS", "k"}}, {2, {"EXISTS", "k"}}}),
              ElementsAre("2 :1", "1 100011 bytes", "1 :1"));
}

TEST_P(EndpointStreamTest, ClientWithoutCreditDelaysOnlyItself) {
  constexpr std::size_t kValueBytes = 32 * kKiB;
  constexpr std::size_t kRequestCount = 4 * kReplyWindowBytes / kValueBytes;
  execute({{1, {"SET", "k", std::string(kValueBytes, 'x')}}});
  endpoint_->is_output_full = true;
  for (std::size_t index = 0; index < kRequestCount; ++index) send(1, {"GET", "k"});
  const std::vector<std::string> replies = execute({{2, {"EXISTS", "k"}}});
  EXPECT_THAT(replies, Contains("2 :1"));
  EXPECT_THAT(replies, SizeIs(1 + (kReplyWindowBytes / kValueBytes)));
  endpoint_->is_output_full = false;
  endpoint_->stream.resume_client(context_.origin_id, 1);
  EXPECT_EQ(run_until_idle().size() + replies.size(), kRequestCount + 1);
}

TEST_P(EndpointStreamTest, WindowBoundsTheRequestsThatAwaitTheirTurn) {
  std::size_t request_count = 0;
  for (; endpoint_->stream.has_space(100); ++request_count) send(1, {"EXISTS", "k"});
  EXPECT_LE(request_count, kRequestWindowBytes / kRequestOverheadBytes);
  EXPECT_THAT(run_until_idle(), SizeIs(request_count));
  EXPECT_TRUE(endpoint_->stream.has_space(kMaxChunkBytes));
}

TEST_P(EndpointStreamTest, FailedWriteRefusesOnlyItsClientsMessagesInFlight) {
  const auto publish = [](const std::string& payload) {
    return Command{"EVAL", "return redis.call('PUBLISH', 'c', ARGV[1])", "1", "k", payload};
  };
  node_.port.data_bytes = static_cast<std::int64_t>(node_.port.settings.max_memory_bytes);
  execute({{1, {"SET", "k", "1"}}, {1, publish("early")}, {2, publish("other")}});
  EXPECT_THAT(endpoint_->failures, ElementsAre(Outcome::kOutOfSpace, Outcome::kBehindFailedWrite));
  execute({{1, publish("late")}});
  EXPECT_THAT(endpoint_->messages, ElementsAre("other", "late"));
  EXPECT_THAT(node_.published_payloads, IsEmpty());
}

TEST_P(EndpointStreamTest, FailureMayArriveAfterItsContextWasReleased) {
  node_.port.data_bytes = static_cast<std::int64_t>(node_.port.settings.max_memory_bytes);
  send(1, {"SET", "k", "1"});
  endpoint_->stream.send_event({0, 1}, ClientEvent::kClose);
  endpoint_->stream.release_context(0);
  EXPECT_THAT(run_until_idle(), ElementsAre(StartsWith("1 -OOM")));
  EXPECT_FALSE(endpoint_->has_ended);
}

TEST_P(EndpointStreamTest, RevocationAppliesToEverySession) {
  execute({{1, {"BLPOP", "k", "0"}}, {2, {"WATCH", "k"}}, {2, {"UNWATCH"}}});
  send(3, {"EXISTS", "k"}, kIsSingleRead);
  run_until_idle();
  node_.port.users.set_users(std::make_shared<const UserTable>());
  node_.port.get_primary_streams().apply_users();
  node_.port.schedule_retry_of_blocked_commands();
  send(3, {"EXISTS", "k"}, kIsSingleRead);
  EXPECT_THAT(execute({{2, {"WATCH", "k"}}, {4, {"INCR", "k"}}}),
              testing::AllOf(SizeIs(4), testing::Each(testing::HasSubstr("-NOAUTH"))));
}

TEST_P(EndpointStreamTest, InternalRequestOfADeletedUserIsRefused) {
  set_users({});
  EXPECT_THAT(execute_scoped_request({"FLUSHALL"}), StartsWith("1 -NOAUTH"));
  EXPECT_THAT(execute_scoped_request({"SCAN", "0"}), StartsWith("1 -NOAUTH"));
  EXPECT_THAT(execute_internal_request(cross_shard::encode_read_request({}, {})),
              StartsWith("1 -NOAUTH"));
}

TEST_P(EndpointStreamTest, ScopedCommandNeedsItsPermissionUnlessItCopiesAScript) {
  const std::string name(kDefaultUserName);
  set_users({{name, User::parse(name, "on +dbsize", node_.port.get_context().commands).value()}});
  EXPECT_THAT(execute_scoped_request({"DBSIZE"}), StartsWith("1 *3"));
  EXPECT_THAT(execute_scoped_request({"FLUSHALL"}), StartsWith("1 -NOPERM"));
  EXPECT_THAT(execute_scoped_request({"FLUSHALL"}, commands::kScriptCopyValue),
              StartsWith("1 -NOPERM"));
  EXPECT_THAT(execute_scoped_request({"SCRIPT", "LOAD", "return 1"}), StartsWith("1 -NOPERM"));
  EXPECT_THAT(execute_scoped_request({"SCRIPT", "EXISTS", "sha"}), StartsWith("1 -NOPERM"));
  EXPECT_THAT(execute_scoped_request({"SCRIPT", "LOAD", "return 1"}, commands::kScriptCopyValue),
              StartsWith("1 *3"));
  // An endpoint of release 0.5 marks only SCRIPT LOAD as a copy.
  node_.port.set_cluster_version(ClusterVersion::k4);
  EXPECT_THAT(execute_scoped_request({"SCRIPT", "EXISTS", "sha"}), StartsWith("1 *3"));
  EXPECT_THAT(execute_scoped_request({"SCRIPT", "LOAD", "return 1"}), StartsWith("1 -NOPERM"));
}

TEST_P(EndpointStreamTest, RequestWithoutAReplyShiftsNoOtherReply) {
  send(1, {"NOREPLY", "k"});
  send(2, {"INCR", "k"});
  send(3, {"NOREPLY", "k"});
  EXPECT_THAT(execute({{4, {"INCR", "k"}}}),
              ElementsAre(StartsWith("1 -ERR internal error"), "2 :1",
                          StartsWith("3 -ERR internal error"), "4 :2"));
}

TEST_P(EndpointStreamTest, OverloadRefusesAnOverdueRequestUnlessItHasAnOutcome) {
  const RequestTag tag = send(1, {"INCR", "k"});
  run_until_idle();
  reopen_stream();
  execute({{2, {"EXISTS", "k"}}});
  resend(tag);
  send(2, {"INCR", "k"});
  ASSERT_TRUE(relay_end_.handle_frame(endpoint_end_.take_frame()));
  ASSERT_TRUE(primary_end_.handle_frame(gateway_end_.take_frame()));
  for (const auto& [id, session] : node_.port.get_sessions()) {
    session->get_input().mark_bytes();
    session->get_wait_limit().mark_overdue();
  }
  EXPECT_THAT(run_until_idle(),
              UnorderedElementsAre("1 :1", StartsWith("2 -CLUSTERDOWN The node is overloaded")));
  EXPECT_THAT(execute({{2, {"INCR", "k"}}}), ElementsAre("2 :2"));
}

TEST_P(EndpointStreamTest, ForkedWriteOfAClosedClientHasItsReceipt) {
  execute({{1, {"EVAL", "for i = 1, 1000 do redis.call('ZADD', 'k', 1, i) end", "1", "k"}}});
  node_.port.settings.commands.max_inline_work = 100;
  node_.copy.held_tasks.emplace();
  const RequestTag tag = send(1, {"ZUNIONSTORE", "k", "2", "k", "k"});
  run_until_idle();
  ASSERT_THAT(*node_.copy.held_tasks, SizeIs(1));
  endpoint_->stream.send_event({0, 1}, ClientEvent::kClose);
  run_until_idle();
  std::exchange(node_.copy.held_tasks, {})->front()();
  run_until_idle();
  reopen_stream();
  resend(tag);
  EXPECT_THAT(execute({{1, {"ZSCORE", "k", "1"}}}), ElementsAre("1 :1000", "1 $1\r\n2"));
}

TEST_P(EndpointStreamTest, TrackingClientGetsTheKeysOfItsScript) {
  context_.session_flags = kNeedsScriptReads;
  endpoint_->stream.send_context(0, context_);
  execute({{1, {"EVAL", "return redis.call('GET', '{k}read')", "1", "k"}}});
  EXPECT_THAT(endpoint_->script_keys, ElementsAre("{k}read"));
}

TEST_P(EndpointStreamTest, ShardWithAllSlotsExecutesARequestForSeveral) {
  send(1, {"MSET", "k", "1", "other", "2"}, kHasSeveralSlots);
  send_block(1, {{"MULTI"}, {"INCR", "k"}, {"INCR", "other"}, {"EXEC"}}, kHasSeveralSlots);
  EXPECT_THAT(run_until_idle(), ElementsAre("1 +OK", "1 *2\r\n:2\r\n:3"));
}

TEST_P(EndpointStreamTest, ResendGetsTheStoredReplies) {
  const RequestTag first_tag = send(1, {"EXISTS", "k"});
  send(1, {"INCR", "k"});
  send_block(1, {{"MULTI"}, {"INCR", "k"}, {"EXEC"}});
  carry_frames();
  reopen_stream();
  for (RequestTag tag = first_tag; tag < requests_.size(); ++tag) resend(tag);
  EXPECT_THAT(execute({{1, {"INCR", "k"}}}), ElementsAre("1 :0", "1 :1", "1 *1\r\n:2", "1 :3"));
}

TEST_P(EndpointStreamTest, WriteBehindALargeReadWaitsForItsAcknowledgement) {
  execute({{1, {"SET", "k", std::string(kMiB, 'x')}}});
  acknowledge_all();
  EXPECT_THAT(execute({{1, {"GET", "k"}}, {1, {"DEL", "k"}}}), ElementsAre("1 1048588 bytes"));
  EXPECT_THAT(endpoint_->progress, Contains(std::pair(Progress::kAwaitsAcknowledgement, "")));
  endpoint_->stream.acknowledge_replies({0, 1}, last_stamp_);
  EXPECT_THAT(run_until_idle(), ElementsAre("1 :1"));
}

TEST_P(EndpointStreamTest, WriteThatAwaitsAnAcknowledgementDuringASlowRequestDelaysNoOther) {
  execute({{1, {"SET", "large", std::string(100'000, 'x')}}});
  acknowledge_all();
  execute({{1, {"GET", "large"}}});
  send(2, kSlowScript);
  carry_frames();
  send(1, {"DEL", "large"});
  send(3, {"INCR", "k"});
  carry_frames();
  EXPECT_THAT(run_until_idle(), UnorderedElementsAre("2 :1", "3 :2"));
  endpoint_->stream.acknowledge_replies({0, 1}, last_stamp_);
  EXPECT_THAT(run_until_idle(), ElementsAre("1 :1"));
}

TEST_P(EndpointStreamTest, RedirectionFollowsTheEarlierRepliesAndStopsTheLaterRequests) {
  const Slot slot = get_key_slot("k");
  node_.copy.shard.correct_slots(0, {{slot, slot}});
  run_until_idle();
  send(1, {"INCR", "k"});
  requests_.push_back(
      {2, {.stamp = ++last_stamp_, .slot = get_key_slot("moved")}, "GET moved\r\n"});
  send_request(requests_.size() - 1);
  EXPECT_THAT(execute({{1, {"INCR", "k"}}}), ElementsAre("1 :1"));
  ASSERT_TRUE(endpoint_->redirection);
  EXPECT_EQ(endpoint_->redirection->slot, get_key_slot("moved"));
  reopen_stream();
  EXPECT_THAT(execute({{1, {"INCR", "k"}}}), ElementsAre("1 :2"));
}

TEST_P(EndpointStreamTest, EndOfTheTermEndsTheStreamAfterTheCommittedReplies) {
  send(1, {"INCR", "k"});
  send(1, {"INCR", "k"});
  carry_frames();
  node_.copy.session->commit(1);
  node_.copy.session->depose();
  EXPECT_THAT(take_replies(), ElementsAre("1 :1"));
  EXPECT_TRUE(endpoint_->has_ended);
}

TEST_P(EndpointStreamTest, WriteThatTimesOutEndsTheStream) {
  send(1, {"INCR", "k"});
  carry_frames();
  node_.copy.advance_time(node_.copy.shard.get_options().reply_timeout);
  EXPECT_THAT(take_replies(), IsEmpty());
  EXPECT_TRUE(endpoint_->has_ended);
}

TEST_P(EndpointStreamTest, ClosedStreamLeavesTheOthersAlone) {
  TestEndpoint other(endpoint_end_, requests_);
  execute({{1, {"BLPOP", "k", "0"}}});
  const std::uint64_t open_count = node_.port.get_gateway().get_open_count();
  reopen_stream();
  EXPECT_THAT(execute({{2, {"RPUSH", "k", "a"}}, {2, {"LLEN", "k"}}}), ElementsAre("2 :1", "2 :1"));
  EXPECT_TRUE(other.stream.is_open());
  EXPECT_EQ(node_.port.get_gateway().get_open_count(), open_count);
}

TEST_P(EndpointStreamTest, RelayAnswersAProbeWithoutAPrimary) {
  node_.copy.session->depose();
  carry_frames();
  TestEndpoint other(endpoint_end_, requests_);
  other.stream.send_probe();
  carry_frames();
  EXPECT_FALSE(other.stream.is_open());
  EXPECT_EQ(other.stream.get_received_count(), 1);
}

}  // namespace
}  // namespace keelkv::server
