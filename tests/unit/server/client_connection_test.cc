#include <gmock/gmock.h>

#include <ranges>

#include "commands/script_engine.h"
#include "server/executor/parked_request.h"
#include "server/forwarding/logged_reply.h"
#include "server/forwarding/untyped_reply.h"
#include "support/scripted_port.h"

namespace keelkv::server {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;
using Command = TestConnection::Command;

enum class Path : std::uint8_t { kDirect, kLink, kLocalStream };

// The port is the primary, and on the last two paths also the gateway.
class ClientConnectionTest : public testing::TestWithParam<Path> {
 protected:
  ClientConnectionTest() {
    gateway_end_.is_on_one_worker = GetParam() == Path::kLocalStream;
    node_.link_to_primary = &gateway_end_;
    if (GetParam() != Path::kDirect) client_.get_connection().use_gateway();
    run_until_idle();
    frame_bytes_ = 0;
  }

  void run_until_idle() {
    for (std::size_t previous_bytes = SIZE_MAX; previous_bytes != frame_bytes_;) {
      previous_bytes = frame_bytes_;
      for (const auto& [sender, receiver] :
           {std::pair(&gateway_end_, &primary_end_), std::pair(&primary_end_, &gateway_end_)}) {
        node_.run_until_idle();
        const std::string frame = sender->take_frame();
        frame_bytes_ += frame.size();
        ASSERT_TRUE(receiver->handle_frame(frame));
      }
    }
  }

  std::vector<std::string> execute_pipeline(std::initializer_list<Command> commands) {
    for (const Command& command : commands) client_.send_command(command);
    run_until_idle();
    return std::exchange(replies_, {});
  }

  ScriptedLink gateway_end_;
  ScriptedLink primary_end_{
      [this](Link& link, StreamNumber number, ShardId, const StreamRequest& request) {
        return node_.port.get_primary_streams().accept_stream(link, number, request);
      }};
  ScriptedPort node_;
  std::size_t frame_bytes_ = 0;
  std::vector<std::string> replies_;
  TestConnection client_{
      node_.port, 1, [this](const resp::Reply& reply) {
        replies_.push_back(reply.is_error() ? reply.text : resp::format_reply(reply));
      }};
};

INSTANTIATE_TEST_SUITE_P(Paths, ClientConnectionTest,
                         testing::Values(Path::kDirect, Path::kLink, Path::kLocalStream));

TEST_P(ClientConnectionTest, ScriptsOwnErrorStopsNoMessage) {
  for (const std::string code : {"MOVED", "CLUSTERDOWN", "READONLY", "OOM", "UNCERTAIN"}) {
    execute_pipeline({{"EVAL", "return redis.error_reply(ARGV[1])", "1", "k", code + " own error"},
                      {"PUBLISH", "channel", code}});
  }
  EXPECT_THAT(node_.published_payloads,
              ElementsAre("MOVED", "CLUSTERDOWN", "READONLY", "OOM", "UNCERTAIN"));
}

TEST_P(ClientConnectionTest, ScriptsOwnErrorUndoesNoWrite) {
  execute_pipeline({{"EVAL", "redis.call('INCR', 'k') error({err = ARGV[1]})", "1", "k",
                     std::string(commands::kNonLocalKeyError)}});
  EXPECT_THAT(execute_pipeline({{"INCR", "k"}}), ElementsAre("2"));
}

TEST_P(ClientConnectionTest, OnlyARefusedScriptLeavesTheTokenOfItsBlockUnused) {
  const auto is_duplicate = [this](const std::string& token, const Command& command) {
    return execute_pipeline({{"MULTI"}, {"IDEMPOTENT", token}, command, {"EXEC"}})
        .back()
        .contains("DUPLICATE");
  };
  const Command own_error{"EVAL", "return redis.error_reply('NOSCRIPT own error')", "1", "k"};
  for (const bool is_resend : {false, true}) {
    EXPECT_EQ(is_duplicate("{k}own", own_error), is_resend);
    EXPECT_FALSE(is_duplicate("{k}script", {"EVALSHA", std::string(40, '0'), "1", "k"}));
    EXPECT_FALSE(is_duplicate("{k}function", {"FCALL", "missing", "1", "k"}));
  }
}

TEST_P(ClientConnectionTest, RefusedWriteStopsOnlyTheMessagesOfItsPipeline) {
  node_.port.data_bytes = static_cast<std::int64_t>(node_.port.settings.max_memory_bytes);
  for (const Command& write :
       {Command{"SET", "k", "1"}, Command{"EVAL", "return redis.call('SET', 'k', 1)", "1", "k"},
        Command{"IDEMPOTENT", "{k}token", "SET", "k", "1"}}) {
    EXPECT_THAT(execute_pipeline({write, {"PUBLISH", "channel", "early"}}).front(),
                StartsWith("OOM"));
  }
  execute_pipeline({{"PUBLISH", "channel", "late"}});
  EXPECT_THAT(node_.published_payloads, ElementsAre("late"));
}

TEST_P(ClientConnectionTest, RepliesKeepTheirOrderBehindASlowRequest) {
  const Command slow_script{"EVAL", "for i = 1, 1e6 do end return redis.call('INCR', 'k')", "1",
                            "k"};
  EXPECT_THAT(
      execute_pipeline({{"INCR", "k"}, slow_script, {"PING"}, {"INCR", "k"}, {"INCR", "k"}}),
      ElementsAre("1", "2", testing::HasSubstr("PONG"), "3", "4"));
  EXPECT_THAT(execute_pipeline({{"INCR", "k"}}), ElementsAre("5"));
}

TEST_P(ClientConnectionTest, OnlyALinkCarriesRequestsAsBytes) {
  EXPECT_EQ(
      execute_pipeline({{"INCR", "k"}, {"MULTI"}, {"INCR", "k"}, {"EXEC"}, {"INCR", "k"}}).back(),
      "3");
  EXPECT_EQ(frame_bytes_ > 0, GetParam() == Path::kLink);
  const std::size_t parsed_bytes = std::ranges::max(
      node_.port.get_sessions() | std::views::transform([](const auto& entry) -> std::size_t {
        return entry.second->find_connection() ? 0 : entry.second->get_input().get_total_bytes();
      }));
  EXPECT_EQ(parsed_bytes > 0, GetParam() == Path::kLink);
}

TEST_P(ClientConnectionTest, BlockedPopTakesNothingAfterTheEndOfItsInput) {
  EXPECT_THAT(execute_pipeline({{"BLPOP", "k", "0"}}), IsEmpty());
  client_.end_input();
  run_until_idle();
  EXPECT_TRUE(client_.is_closed());
  std::vector<std::string> replies;
  TestConnection other(node_.port, 2, [&replies](const resp::Reply& reply) {
    replies.push_back(resp::format_reply(reply));
  });
  other.append_input("RPUSH k a\r\nLLEN k\r\n");
  run_until_idle();
  EXPECT_THAT(replies, ElementsAre("1", "1"));
}

TEST_P(ClientConnectionTest, PausedWriteIsDroppedOnlyAfterALateEndOfInput) {
  node_.port.pause_clients(1min, /*pauses_reads=*/false);
  TestConnection leaving(node_.port, 2, [](const resp::Reply&) { ADD_FAILURE(); });
  if (GetParam() != Path::kDirect) leaving.get_connection().use_gateway();
  leaving.send_command({"INCRBY", "k", "10"});
  EXPECT_THAT(execute_pipeline({{"INCR", "k"}, {"GET", "k"}}), IsEmpty());
  client_.end_input();
  node_.copy.advance_time(kMinDepartureDelay);
  leaving.end_input();
  run_until_idle();
  EXPECT_TRUE(leaving.is_closed());
  node_.port.resume_clients();
  EXPECT_THAT(execute_pipeline({}), ElementsAre("1", testing::HasSubstr("1")));
}

TEST(LoggedReply, ScriptsOwnErrorStopsNoMessage) {
  ScriptedPort primary;
  ScriptedLink primary_end(
      [&](Link& link, StreamNumber number, ShardId, const StreamRequest& request) {
        return primary.port.get_primary_streams().accept_stream(link, number, request);
      });
  ScriptedLink gateway_end;
  ScriptedPort replica;
  replica.copy.session->depose();
  replica.copy.session->announce_leader("primary");
  replica.link_to_primary = &gateway_end;
  std::vector<std::string> replies;
  TestConnection client(replica.port, 1, [&](const resp::Reply& reply) {
    replies.push_back(reply.is_error() ? reply.text : resp::format_reply(reply));
  });
  client.get_connection().use_gateway();
  const auto run_round_trips = [&](bool loses_replies) {
    for (int round = 0; round < 4; ++round) {
      replica.run_until_idle();
      ASSERT_TRUE(primary_end.handle_frame(gateway_end.take_frame()));
      primary.run_worker();
      if (const auto records = primary.copy.session->commit(); !records.empty())
        replica.copy.session->deliver(records, /*is_own=*/false);
      primary.run_worker();
      const std::string frame = primary_end.take_frame();
      ASSERT_TRUE(loses_replies || gateway_end.handle_frame(frame));
    }
  };
  run_round_trips(/*loses_replies=*/false);

  // The second run of the script has no record, so the receipt of the third carries its reply.
  const std::string script =
      "if ARGV[1] == 'write' then redis.call('INCR', 'k') end return redis.error_reply('OOM own "
      "error')";
  for (const char* action : {"write", "read", "write"})
    client.send_command({"EVAL", script, "1", "k", action});
  run_round_trips(/*loses_replies=*/true);
  client.send_command({"PUBLISH", "channel", "message"});
  client.send_command({"INCR", "k"});
  replica.run_until_idle();
  for (ScriptedLink* end : {&primary_end, &gateway_end}) {
    end->close_streams();
    end->take_frame();
  }
  run_round_trips(/*loses_replies=*/false);

  EXPECT_THAT(replies, ElementsAre("OOM own error", "OOM own error", "OOM own error", "0", "3"));
  EXPECT_EQ(replica.port.get_gateway().get_statistics().recovered_reply_count, 3);
  EXPECT_THAT(replica.published_payloads, ElementsAre("message"));
}

TEST(LoggedReply, HasItsOutcomeWhateverItsText) {
  const std::string_view own_error = "-OOM own error\r\n";
  const std::string logged_own_error = encode_logged_error(own_error, nullptr);
  EXPECT_EQ(decode_logged_reply(logged_own_error).bytes, own_error);
  EXPECT_FALSE(decode_logged_reply(logged_own_error).failure);

  const Failure failure{
      .outcome = Outcome::kOutOfSpace, .error = "ERR any", .discards_block = true};
  const std::string logged_failure = encode_logged_error(failure.encode_reply(), &failure);
  const LoggedReply reply = decode_logged_reply(logged_failure);
  EXPECT_EQ(reply.bytes, failure.encode_reply());
  EXPECT_EQ(reply.failure->outcome, failure.outcome);
  EXPECT_EQ(reply.failure->encode_reply(), failure.encode_reply());

  // Release 0.4 logs plain replies.
  EXPECT_EQ(decode_logged_reply(own_error).failure->outcome, Outcome::kOutOfSpace);
  EXPECT_EQ(decode_logged_reply("+OK\r\n").bytes, "+OK\r\n");
}

TEST(UntypedReply, HasTheOutcomeOfItsErrorCode) {
  EXPECT_FALSE(guess_failure("+OOM ok\r\n"));
  EXPECT_FALSE(guess_failure("-WRONGTYPE MOVED 1\r\n"));
  EXPECT_EQ(guess_failure("-MOVED 1 host:1\r\n")->outcome, Outcome::kMoved);
  EXPECT_EQ(guess_failure(fmt::format("-{}\r\n", kPublisherRefusalError))->outcome,
            Outcome::kBehindFailedWrite);
  const Failure block_failure{
      .outcome = Outcome::kUnavailable, .error = "CLUSTERDOWN cause", .discards_block = true};
  const std::optional<Failure> guess = guess_failure(block_failure.encode_reply());
  EXPECT_EQ(guess->error, block_failure.error);
  EXPECT_FALSE(guess->is_retried());
}

}  // namespace
}  // namespace keelkv::server
