#include <absl/strings/ascii.h>
#include <gmock/gmock.h>

#include "base/injection.h"
#include "base/threshold.h"
#include "commands/scripting/script_header.h"
#include "support/scripted_port.h"

namespace keelkv::server {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;
using Command = TestConnection::Command;

// This is too much work for the worker.
Command make_slow_script(std::string_view statement) {
  return {"EVAL", fmt::format("local result = {} for i = 1, 1e6 do end return result", statement),
          "1", "k"};
}

const Command kSlowIncrement = make_slow_script("redis.call('INCR', 'k')");

class Client {
 public:
  Client(ScriptedPort& node, std::uint64_t id)
      : node_(node), connection_(node.port, id, [this](const resp::Reply& reply) {
          replies_.push_back(resp::format_reply(reply));
        }) {}

  // Runs only the worker.
  void send(std::initializer_list<Command> commands) {
    for (const Command& command : commands) connection_.send_command(command);
    node_.run_worker();
  }

  std::vector<std::string> take_replies() { return std::exchange(replies_, {}); }

  std::vector<std::string> execute(std::initializer_list<Command> commands) {
    send(commands);
    node_.run_until_idle();
    return take_replies();
  }

 private:
  ScriptedPort& node_;
  std::vector<std::string> replies_;
  TestConnection connection_;
};

class ExecutorTest : public testing::Test {
 protected:
  std::uint64_t get_offloaded_count() {
    return node_.port.get_statistics().offloaded_request_count;
  }

  ScriptedPort node_;
  Client client_{node_, 1};
  Client other_{node_, 2};
};

TEST_F(ExecutorTest, SlowRequestAppliesOnceAndKeepsItsPositionInThePipeline) {
  EXPECT_THAT(client_.execute({{"INCR", "k"}, kSlowIncrement, {"INCR", "k"}}),
              ElementsAre("1", "2", "3"));
  EXPECT_EQ(get_offloaded_count(), 1);
  const commands::CommandSpec* increment = node_.port.get_context().commands.find_command("incr");
  EXPECT_EQ(node_.port.get_statistics().commands[increment->index].call_count, 3);
}

TEST_F(ExecutorTest, EarlierReplyLeavesWhileASlowRequestRuns) {
  other_.send({{"SET", "k", "1"}});
  client_.send({kSlowIncrement});
  other_.send({{"PING"}, {"GET", "k"}});
  node_.copy.session->commit();
  node_.run_worker();
  EXPECT_THAT(other_.take_replies(), ElementsAre("OK", "PONG"));
  EXPECT_THAT(other_.execute({}), ElementsAre(R"("2")"));
}

TEST_F(ExecutorTest, ShortRequestOvertakesWaitingSlowOnes) {
  Client reader(node_, 3);
  client_.send({kSlowIncrement});
  other_.send({kSlowIncrement});
  node_.copy.advance_time(80ms);
  EXPECT_THAT(reader.execute({{"GET", "k"}}), ElementsAre(R"("1")"));
  node_.copy.advance_time(10ms);
  EXPECT_THAT(other_.execute({}), ElementsAre("2"));
}

TEST_F(ExecutorTest, UndoneAttemptKeepsTheWatchesAndPublishesNothing) {
  const auto replies = client_.execute(
      {{"WATCH", "k"}, {"MULTI"}, {"PUBLISH", "c", "once"}, kSlowIncrement, {"EXEC"}});
  EXPECT_EQ(replies.back(), "[0, 1]");
  EXPECT_THAT(node_.published_payloads, ElementsAre("once"));
}

TEST_F(ExecutorTest, SlowWriteInvalidatesWatchesAndUnblocksClients) {
  Client consumer(node_, 3);
  consumer.send({{"BLPOP", "k", "0"}});
  other_.execute({{"WATCH", "k"}, {"MULTI"}});
  EXPECT_THAT(client_.execute({make_slow_script("redis.call('RPUSH', 'k', 'x')"), {"LPOP", "k"}}),
              ElementsAre("1", "nil"));
  EXPECT_THAT(consumer.take_replies(), ElementsAre(R"(["k", "x"])"));
  EXPECT_THAT(other_.execute({{"EXEC"}}), ElementsAre("nil"));
}

TEST_F(ExecutorTest, BlockingCommandWorksOnTheOffloadThread) {
  node_.port.settings.commands.max_inline_work = 1;
  EXPECT_THAT(client_.execute({{"BLPOP", "k", "0"}, {"BLPOP", "k", "1"}}), IsEmpty());
  other_.execute({{"RPUSH", "k", "x"}});
  EXPECT_THAT(client_.take_replies(), ElementsAre(R"(["k", "x"])"));
  node_.copy.advance_time(1s);
  EXPECT_THAT(client_.execute({{"PING"}}), ElementsAre("nil", "PONG"));
}

TEST_F(ExecutorTest, UndoneRetryOfABlockedCommandDoesNotTriggerItself) {
  other_.execute({{"BLMOVE", "k", "{k}2", "LEFT", "LEFT", "0"}});
  node_.port.settings.commands.max_inline_reply_bytes = 50;
  client_.send({make_slow_script("redis.call('RPUSH', 'k', ('x'):rep(60))")});
  node_.copy.advance_time(80ms);
  EXPECT_THAT(client_.execute({}), ElementsAre("1"));
  node_.copy.advance_time(10ms);
  EXPECT_THAT(other_.execute({}), ElementsAre(StartsWith("\"xxx")));
}

TEST_F(ExecutorTest, StoppedRequestLeavesItsTokenUnused) {
  const std::initializer_list<Command> block{
      {"MULTI"}, {"IDEMPOTENT", "{k}token"}, kSlowIncrement, {"PING"}, {"EXEC"}};
  client_.send(block);
  // These steps check the watches, and run the commands up to PING.
  for (int step = 0; step < 3; ++step) node_.port.offload_thread.run_step();
  node_.copy.advance_time(1100ms);
  EXPECT_THAT(client_.execute({}).back(), StartsWith("-ERR Transaction stopped"));
  node_.copy.advance_time(1s);
  EXPECT_EQ(client_.execute(block).back(), "[OK, 1, PONG]");
  EXPECT_EQ(client_.execute(block).back(), "[DUPLICATE, 1, PONG]");
}

TEST_F(ExecutorTest, RefusalOfAWatchedBlockBecomesAConflict) {
  Client held(node_, 3);
  Client with_token(node_, 4);
  for (Client* client : {&client_, &other_, &held, &with_token}) client->execute({{"WATCH", "k"}});
  other_.execute({{"MULTI"}, {"INCR", "k"}});
  with_token.execute({{"MULTI"}, {"IDEMPOTENT", "k"}});
  held.send({{"INCR", "{k}2"}, {"MULTI"}, {"GET", "{k}2"}, {"EXEC"}, {"PING"}});
  node_.copy.session->depose();
  node_.copy.session->announce_leader("other");
  node_.copy.advance_time(2s);
  EXPECT_THAT(held.execute({}), ElementsAre(StartsWith("-"), "OK", "QUEUED", "nil", "PONG"));
  EXPECT_THAT(other_.execute({{"EXEC"}}), ElementsAre("nil"));
  EXPECT_THAT(with_token.execute({{"EXEC"}}), ElementsAre(StartsWith("-CLUSTERDOWN")));
  EXPECT_THAT(client_.execute({{"MULTI"}, {"INCR", "k"}, {"EXEC"}}),
              ElementsAre("OK", "QUEUED", "nil"));
  EXPECT_THAT(client_.execute({{"MULTI"}, {"INCR", "k"}, {"EXEC"}}),
              ElementsAre("OK", StartsWith("-CLUSTERDOWN"), StartsWith("-EXECABORT")));
}

TEST_F(ExecutorTest, DeposedPrimaryUndoesAndRefusesAFinishedRequest) {
  const std::uint64_t digest = node_.copy.shard.get_database().get_digest();
  client_.send({kSlowIncrement});
  node_.port.offload_thread.run_step();
  node_.copy.session->depose();
  node_.copy.session->announce_leader("other");
  EXPECT_THAT(client_.execute({}), ElementsAre(StartsWith("-CLUSTERDOWN")));
  EXPECT_THAT(node_.copy.session->uncommitted_records, IsEmpty());
  EXPECT_EQ(node_.copy.shard.get_database().get_digest(), digest);
}

// Returns whether a read shows a slow write when only the epoch record before it has committed.
bool leaks_write_after_epoch_record() {
  ScriptedPort node;
  Client writer(node, 1);
  Client reader(node, 2);
  writer.send({kSlowIncrement});
  node.copy.session->append("");
  for (int attempt = 0; attempt < 2; ++attempt) {
    node.port.offload_thread.finish_tasks();
    node.run_worker();
  }
  EXPECT_EQ(node.copy.session->uncommitted_records.size(), 2);
  node.copy.session->commit(1);
  reader.send({{"GET", "k"}});
  return reader.take_replies() != std::vector<std::string>{"nil"};
}

TEST(OffloadedRequest, IsRepeatedIfAnEpochRecordTakesItsLsn) {
  EXPECT_FALSE(leaks_write_after_epoch_record());
  injection_handler = [](std::string_view name) {
    return name == "bug_keep_lsn_of_offloaded_request";
  };
  EXPECT_TRUE(leaks_write_after_epoch_record());
  injection_handler = nullptr;
}

TEST_F(ExecutorTest, EntryThatArrivesDuringASlowBlockingReadUnblocksIt) {
  client_.send({{"XADD", "k", "1", "field", "value"}});
  const std::string record = node_.copy.session->uncommitted_records.back();
  node_.copy.session->depose();
  node_.copy.session->announce_leader("other");
  node_.port.settings.commands.max_inline_work = 1;
  other_.send({{"READONLY"}, {"XREAD", "BLOCK", "0", "STREAMS", "k", "0"}});
  node_.copy.session->deliver({record}, /*is_own=*/true);
  EXPECT_THAT(other_.execute({}), ElementsAre("OK", testing::HasSubstr("value")));
}

TEST_F(ExecutorTest, ClosedConnectionCancelsItsRequest) {
  {
    Client closing(node_, 3);
    closing.send({{"MULTI"}, kSlowIncrement, {"PING"}, {"EXEC"}});
    for (int step = 0; step < 3; ++step) node_.port.offload_thread.run_step();
  }
  EXPECT_THAT(client_.execute({{"GET", "k"}}), ElementsAre("nil"));
}

// A replica's read may have a time before the deadline. Only the watermark keeps it from showing
// such a write together with other data of that deadline.
TEST_F(ExecutorTest, WriteThatDependsOnAPassedDeadlineRaisesTheWatermark) {
  const auto get_deadline = [this] { return node_.copy.now.time_since_epoch() / 1ms + 10; };
  const auto expect_raised_watermark = [&](const Command& preparation, const Command& command) {
    const UnixMilliseconds deadline = get_deadline();
    client_.execute({preparation});
    node_.copy.now += 20ms;
    client_.execute({command});
    EXPECT_GT(node_.copy.shard.get_database().get_expiry_watermark(), deadline) << command.front();
  };
  client_.execute({{"HSET", "hash", "expiring", "1", "persistent", "2"}});
  expect_raised_watermark({"SET", "k", "1", "PXAT", std::to_string(get_deadline())}, {"GET", "k"});
  expect_raised_watermark(
      {"HPEXPIREAT", "hash", std::to_string(get_deadline()), "FIELDS", "1", "expiring"},
      {"HLEN", "hash"});
  expect_raised_watermark({"SET", "k", "1"}, {"PEXPIREAT", "k", std::to_string(get_deadline())});
}

TEST(SlowBlock, CompletesAlthoughItsUndoneAttemptAddsLayers) {
  Command addition{"SADD", "k"};
  for (int index = 0; index < 300; ++index) addition.push_back(fmt::format("member{}", index));
  for (threshold_seed = 1; threshold_seed <= 64; ++threshold_seed) {
    ScriptedPort node;
    Client client(node, 1);
    client.execute({addition});
    node.port.settings.commands.max_inline_work = 200;
    client.send({{"MULTI"}});
    for (int index = 0; index < 2; ++index) {
      client.send({{"SADD", "k", fmt::format("added{}", index)},
                   {"COPY", "k", fmt::format("{{k}}{}", index)}});
    }
    client.send({{"SUNIONSTORE", "{k}union", "k"}, {"EXEC"}});
    for (int step = 0; step < 500; ++step) {
      node.copy.advance_time(10ms);
      node.copy.session->commit();
      node.run_worker();
    }
    EXPECT_EQ(client.take_replies().back(), "[1, 1, 1, 1, 302]")
        << "threshold_seed " << threshold_seed;
  }
  threshold_seed = 0;
}

// A large write of the key {k}locked never ends, because its task is held.
class LockedKeyTest : public ExecutorTest {
 protected:
  static constexpr Duration kWaitTimeout = 30s;
  static constexpr std::string_view kRefusal = "CLUSTERDOWN The request has waited 30000 ms";

  LockedKeyTest() {
    Command addition{"SADD", "{k}source"};
    for (int index = 0; index < 100; ++index) addition.push_back(std::to_string(index));
    writer_.execute({addition});
    node_.port.settings.commands.max_inline_work = 50;
    node_.copy.held_tasks.emplace();
    EXPECT_THAT(writer_.execute({{"SUNIONSTORE", "{k}locked", "{k}source"}}), IsEmpty());
  }

  void advance_time(Duration duration) {
    node_.copy.advance_time(duration);
    node_.run_until_idle();
  }

  void finish_write() {
    for (auto tasks = *std::exchange(node_.copy.held_tasks, {}); auto& task : tasks) task();
    for (int step = 0; step < 4; ++step) advance_time(1ms);
    EXPECT_THAT(writer_.take_replies(), ElementsAre("100"));
  }

  Client writer_{node_, 3};
};

TEST_F(LockedKeyTest, RequestWaitsForALockThatEndsInTime) {
  EXPECT_THAT(client_.execute({{"SCARD", "{k}locked"}}), IsEmpty());
  advance_time(kWaitTimeout - 1s);
  finish_write();
  EXPECT_THAT(client_.take_replies(), ElementsAre("100"));
}

TEST_F(LockedKeyTest, PipelineIsRefusedAfterOneTimeoutAndHasNoEffect) {
  client_.execute({{"SADD", "{k}locked", "a"},
                   {"SET", "{k}free", "1"},
                   {"SUNIONSTORE", "{k}second", "{k}source"},
                   {"IDEMPOTENT", "{k}token", "SADD", "{k}locked", "b"},
                   {"DBSIZE"}});
  advance_time(kWaitTimeout - 1ms);
  EXPECT_THAT(client_.take_replies(), IsEmpty());
  advance_time(1ms);
  EXPECT_THAT(client_.take_replies(), ElementsAre(HasSubstr(kRefusal), "OK", HasSubstr(kRefusal),
                                                  HasSubstr(kRefusal), HasSubstr(kRefusal)));
  EXPECT_THAT(client_.execute({{"SCARD", "{k}locked"}, {"EXISTS", "{k}second"}}), IsEmpty());
  finish_write();
  EXPECT_THAT(client_.take_replies(), ElementsAre("100", "0"));
}

TEST_F(LockedKeyTest, RefusedTransactionIsDiscarded) {
  client_.execute({{"MULTI"}, {"INCR", "{k}count"}, {"SADD", "{k}locked", "a"}, {"EXEC"}});
  advance_time(kWaitTimeout);
  EXPECT_THAT(client_.take_replies(), ElementsAre(HasSubstr(kRefusal)));
  finish_write();
  EXPECT_THAT(client_.execute({{"GET", "{k}count"}}), ElementsAre("nil"));
}

TEST_F(LockedKeyTest, BlockedCommandIsRefusedWhenItsRetryMeetsTheLock) {
  client_.execute({{"BLMOVE", "{k}list", "{k}locked", "LEFT", "LEFT", "0"}});
  other_.execute({{"RPUSH", "{k}list", "a"}});
  advance_time(kWaitTimeout);
  EXPECT_THAT(client_.take_replies(), ElementsAre(HasSubstr(kRefusal)));
  finish_write();
  EXPECT_THAT(client_.execute({{"LLEN", "{k}list"}}), ElementsAre("1"));
}

TEST_F(LockedKeyTest, TokenOfALargeReplyLivesFromTheEndOfItsFork) {
  finish_write();
  for (int index = 0; index < 4; ++index) client_.execute({{"RPUSH", "k", std::string(kMiB, 'x')}});
  const Command pop{"IDEMPOTENT", "{k}token", "EX", "2", "LPOP", "k", "2"};
  node_.copy.held_tasks.emplace();
  EXPECT_THAT(client_.execute({pop}), IsEmpty());
  advance_time(10s);
  for (auto tasks = *std::exchange(node_.copy.held_tasks, {}); auto& task : tasks) task();
  std::vector<std::string> replies;
  for (int step = 0; step < 200 && replies.empty(); ++step) {
    advance_time(100ms);
    replies = client_.take_replies();
  }
  advance_time(1s);
  EXPECT_TRUE(other_.execute({pop}) == replies);
  EXPECT_THAT(other_.execute({{"LLEN", "k"}}), ElementsAre("2"));
  advance_time(3s);
  EXPECT_THAT(other_.execute({{"IDEMPOTENT", "{k}token", "DEL", "k"}}), ElementsAre("1"));
}

TEST_F(ExecutorTest, TokenOfASlowScriptLivesFromItsEnd) {
  Command command{"IDEMPOTENT", "{k}token", "EX", "1"};
  command.insert(command.end(), kSlowIncrement.begin(), kSlowIncrement.end());
  client_.send({command});
  node_.copy.advance_time(900ms);
  EXPECT_THAT(client_.execute({}), ElementsAre("1"));
  node_.copy.advance_time(900ms);
  EXPECT_THAT(client_.execute({command}), ElementsAre("1"));
}

TEST_F(ExecutorTest, TokenTreatsAScriptAndItsShaAlike) {
  const std::string source = "return redis.call('INCR', KEYS[1])";
  const std::string sha = commands::scripting::compute_sha1_hex(source);
  const auto execute = [&](const char* token, const char* name, const std::string& script) {
    return client_.execute({{"IDEMPOTENT", token, name, script, "1", "k"}}).at(0);
  };
  const auto execute_block = [&](const char* name, const std::string& script) {
    return client_
        .execute({{"MULTI"}, {"IDEMPOTENT", "{k}block"}, {name, script, "1", "k"}, {"EXEC"}})
        .at(3);
  };
  EXPECT_THAT(execute_block("EVALSHA", sha), HasSubstr("NOSCRIPT"));
  EXPECT_EQ(execute_block("EVAL", source), "[OK, 1]");
  EXPECT_EQ(execute_block("EVALSHA", sha), "[DUPLICATE, 1]");
  EXPECT_EQ(execute("{k}a", "EVAL", source), "2");
  EXPECT_EQ(execute("{k}a", "EVALSHA", absl::AsciiStrToUpper(sha)), "2");
  EXPECT_EQ(execute("{k}b", "EVALSHA", sha), "3");
  EXPECT_EQ(execute("{k}b", "EVAL", source), "3");
  EXPECT_THAT(execute("{k}b", "EVAL", source + " "), HasSubstr("different request"));

  const auto newest =
      std::exchange(node_.port.state.topology, std::make_shared<control::Topology>());
  EXPECT_EQ(execute("{k}old", "EVAL", source), "4");
  node_.port.state.topology = newest;
  EXPECT_EQ(execute("{k}old", "EVAL", source), "4");
}

TEST_F(ExecutorTest, PauseAndBlockingOutlastTheWaitLimit) {
  other_.execute({{"BLPOP", "list", "0"}});
  node_.port.pause_clients(60s, /*pauses_reads=*/false);
  client_.execute({kSlowIncrement, {"RPUSH", "list", "a"}});
  node_.copy.advance_time(60s);
  EXPECT_THAT(client_.execute({}), ElementsAre("1", "1"));
  EXPECT_THAT(other_.take_replies(), ElementsAre(HasSubstr(R"("a")")));
}

TEST_F(ExecutorTest, MigrationRefusesRangesThatOnlyTheSourceKnows) {
  client_.execute({{"MIGRATION", "BEGIN", "k", "1"}, {"MIGRATION", "ACQUIRE", "k", "1", "1"}});
  const auto load = [&](Command command) {
    command.insert(command.begin(),
                   {"MIGRATION", "LOAD", "k", "1", "1", "0", std::to_string(command.size())});
    return client_.execute({command}).at(0);
  };
  EXPECT_EQ(load({"ZADD", "k", "0", "b", "0", "c"}), "OK");
  EXPECT_EQ(load({"ZRANGESTORE", "{k}copy", "k", "[a", "[b", "BYLEX"}), "OK");
  EXPECT_EQ(load({"ZADD", "k", "1", "a"}), "OK");
  for (const Command& command :
       {Command{"ZREMRANGEBYLEX", "k", "[a", "[b"},
        {"ZRANGESTORE", "{k}copy", "k", "[a", "[b", "BYLEX"},
        {"ZRANGESTORE", "{k}copy", "k", "0", "1", "BYSCORE", "LIMIT", "-1", "1"}}) {
    EXPECT_THAT(load(command), HasSubstr("AMBIGUOUS"));
  }
}

}  // namespace
}  // namespace keelkv::server
