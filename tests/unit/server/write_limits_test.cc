// At the memory limit and on full log disks, a request is judged by what it has written.
#include <gmock/gmock.h>

#include "support/scripted_port.h"

namespace keelkv::server {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;
using Command = TestConnection::Command;

constexpr std::string_view kSlowLoop = " for i = 1, 1e6 do end";

// Stays undecided for kPendingPollCount polls, and is then refused.
struct SlowReservation final : RemoteReservation {
  static constexpr int kPendingPollCount = 100;

  explicit SlowReservation(int& count) : poll_count(count) {}

  void request_bytes(std::uint64_t /*total_bytes*/) override {}
  void set_used_bytes(std::uint64_t /*used_bytes*/) override {}
  std::uint64_t get_requested_bytes() const override { return 0; }
  std::uint64_t get_granted_bytes() const override { return 0; }
  bool is_refused() const override { return ++poll_count > kPendingPollCount; }
  void mark_committed() override {}

  int& poll_count;
};

const Command kLargeScript{
    "EVAL", "redis.call('SET', 'k', string.rep('v', 600000))" + std::string(kSlowLoop), "0"};

class WriteLimitsTest : public testing::Test {
 protected:
  WriteLimitsTest() { node_.port.settings.max_memory_bytes = 100 * kMiB; }

  // Returns the last reply.
  std::string execute_all(std::initializer_list<Command> commands) {
    last_reply_.clear();
    for (const Command& command : commands) connection_.send_command(command);
    node_.run_until_idle();
    // A slow request may have to wait for the pause after the previous one.
    for (int count = 0; count < 1000 && last_reply_.empty(); ++count) {
      node_.copy.advance_time(1ms);
      node_.run_until_idle();
    }
    return last_reply_;
  }

  std::string execute(const Command& command) { return execute_all({command}); }

  // Returns how many requests succeeded before the first OOM.
  int repeat_until_refused(const std::function<Command(const std::string&)>& make_command) {
    constexpr int kMaxCount = 20'000;
    for (int count = 0; count < kMaxCount; ++count) {
      const std::uint64_t digest = get_database().get_digest();
      if (!execute(make_command(std::to_string(next_index_++))).contains("OOM")) continue;
      EXPECT_EQ(get_database().get_digest(), digest);
      return count;
    }
    ADD_FAILURE() << "none of " << kMaxCount << " requests got OOM";
    return kMaxCount;
  }

  store::Database& get_database() { return node_.copy.shard.get_database(); }
  void set_space_level(SpaceLevel level) { node_.copy.session->status.space_level = level; }

  const std::string value_ = std::string(10'000, 'v');
  int next_index_ = 0;
  std::string last_reply_;
  ScriptedPort node_;
  TestConnection connection_{
      node_.port, 1, [this](const resp::Reply& reply) { last_reply_ = resp::format_reply(reply); }};
};

TEST_F(WriteLimitsTest, RequestsWithoutTheGrowthFlagUseOnlyAMarginAboveTheMemoryLimit) {
  execute({"SET", "{k}value", value_});
  const std::string script = "redis.call('DEL', 'absent') redis.call('SET', KEYS[1], ARGV[1])";
  const std::vector<std::function<Command(const std::string&)>> request_factories{
      [&](const auto& index) { return Command{"EVAL", script, "1", index, value_}; },
      [&](const auto& index) {
        return Command{"EVAL", script + std::string(kSlowLoop), "1", index, value_ + value_};
      },
      [&](const auto& index) {
        return Command{"EVAL", "#!lua flags=allow-oom\n" + script, "1", index, value_};
      },
      [&](const auto& index) { return Command{"SCRIPT", "LOAD", "--" + value_ + index}; },
      [&](const auto& index) {
        return Command{"IDEMPOTENT", "{k}" + index, "GETEX", "{k}value", "PERSIST"};
      },
      [&](const auto& index) { return Command{"IDEMPOTENT", "{k}" + index, "DEL", "{k}"}; }};
  for (const auto& make_request : request_factories) {
    node_.port.set_memory_headroom(UINT64_MAX);
    execute({"DEL", "absent"});
    node_.port.set_memory_headroom(0);
    const std::size_t initial_bytes = get_database().get_memory_bytes();
    if (&make_request == &request_factories.back()) repeat_until_refused(request_factories[0]);
    EXPECT_GT(repeat_until_refused(make_request), 10);
    EXPECT_LT(get_database().get_memory_bytes(), initial_bytes + (3 * kMiB));
  }
}

TEST_F(WriteLimitsTest, BlockIsUndoneIfTheMemoryLimitIsReachedWhileItRuns) {
  // Uses up the node's memory during the block's first write, as another worker can.
  struct MemoryConsumer final : store::KeyObserver {
    explicit MemoryConsumer(TestPort& test_port) : port(test_port) {}

    void on_key_changed(std::string_view /*name*/) override { port.data_bytes = 100 * kMiB; }
    void on_all_keys_changed() override {}
    void on_key_expired(std::string_view /*name*/) override {}
    void on_hash_fields_expired(std::string_view /*name*/, bool /*is_key_deleted*/) override {}

    TestPort& port;
  } consumer(node_.port);
  execute({"MSET", "{k}source", "1", "{k}target", "0"});
  node_.copy.shard.set_key_observer(&consumer);
  const Command increment{"EVAL", "return redis.call('INCR', KEYS[1])", "1", "{k}target"};
  EXPECT_THAT(execute_all({{"MULTI"}, {"DECR", "{k}source"}, increment, {"EXEC"}}),
              testing::AllOf(HasSubstr("EXECABORT"), HasSubstr("OOM")));
  node_.copy.shard.set_key_observer(nullptr);
  EXPECT_EQ(execute({"MGET", "{k}source", "{k}target"}), R"(["1", "0"])");
}

TEST_F(WriteLimitsTest, DeletionsContinueOnceTheMarginIsUsedUp) {
  execute({"MSET", "{k}a", "1", "{k}b", value_, "{k}c", value_});
  node_.port.set_memory_headroom(0);
  const std::string script =
      "redis.call('DEL', KEYS[1]) redis.call('PUBLISH', 'channel', 'set') "
      "return redis.call('SET', KEYS[2], ARGV[1])";
  repeat_until_refused([&](const auto& index) {
    return Command{"EVAL", script, "2", "{k}", "{k}" + index, value_};
  });
  node_.published_payloads.clear();
  EXPECT_THAT(execute_all({{"MULTI"}, {"EVAL", script, "2", "{k}a", "{k}d", value_}, {"EXEC"}}),
              HasSubstr("EXECABORT Transaction discarded because of: OOM"));
  EXPECT_THAT(node_.published_payloads, IsEmpty());

  EXPECT_EQ(execute({"IDEMPOTENT", "{k}token", "DEL", "{k}a"}), "1");
  EXPECT_EQ(execute({"EVAL", script, "2", "{k}b", "{k}d", "short"}), "OK");
  EXPECT_EQ(execute({"DEL", "{k}c"}), "1");
}

TEST_F(WriteLimitsTest, PopsWithTokensHaveTheirOwnMarginAndFreedMemoryReturnsIt) {
  execute({"RPUSH", "{k}queue", "a", "b"});
  execute({"SET", "{k}value", "1"});
  node_.port.set_memory_headroom(0);
  const auto make_request = [](const std::string& index) {
    return Command{"IDEMPOTENT", "{k}" + index, "EX", "1", "GETEX", "{k}value", "PERSIST"};
  };
  const int initial_count = repeat_until_refused(make_request);
  EXPECT_THAT(execute({"IDEMPOTENT", "{k}pop", "LPOP", "{k}queue"}), HasSubstr(R"("a")"));
  // As with expiry, no request measures the memory that this frees in the background.
  execute({"FLUSHTOKENS"});
  EXPECT_GT(repeat_until_refused(make_request), initial_count / 2);
}

TEST_F(WriteLimitsTest, LargeCommandThatGrowsAtTheMemoryLimitIsUndone) {
  execute({"SET", "{k}value", std::string(3 * kMiB, 'v')});
  node_.port.set_memory_headroom(0);
  EXPECT_EQ(repeat_until_refused([](const auto& index) {
              return Command{"IDEMPOTENT", "{k}" + index, "GETEX", "{k}value", "EX", "100"};
            }),
            0);
}

TEST_F(WriteLimitsTest, RefusedScriptLeavesTheTokenOfItsBlockUnused) {
  const auto execute_block = [&](const Command& command) {
    return execute_all({{"MULTI"}, {"IDEMPOTENT", "{k}" + command[0]}, command, {"EXEC"}});
  };
  const Command increment{"EVAL", "return redis.call('INCR', KEYS[1])", "1", "k"};
  node_.port.set_memory_headroom(0);
  EXPECT_THAT(execute_block(increment), HasSubstr("OOM"));
  node_.port.set_memory_headroom(UINT64_MAX);
  set_space_level(SpaceLevel::kLow);
  EXPECT_THAT(execute_block(increment), HasSubstr("OOM"));
  set_space_level(SpaceLevel::kAvailable);
  execute_block(increment);
  EXPECT_EQ(execute({"INCR", "k"}), "2");

  const Command call{"FCALL", "increment", "1", "k"};
  EXPECT_THAT(execute_block(call), HasSubstr("Function not found"));
  execute({"FUNCTION", "LOAD",
           "#!lua name=counter\nredis.register_function('increment', "
           "function(keys) return redis.call('INCR', keys[1]) end)"});
  execute_block(call);
  EXPECT_EQ(execute({"INCR", "k"}), "4");
}

TEST_F(WriteLimitsTest, FullDisksStoreNeitherScriptsNorLargeReplies) {
  execute({"SET", "{k}value", value_});
  set_space_level(SpaceLevel::kLow);
  const Lsn lsn = node_.copy.shard.get_applied_lsn();
  EXPECT_EQ(execute({"EVAL", "return 1", "0"}), "1");
  for (const Command& command : {Command{"SCRIPT", "LOAD", "return 2"},
                                 {"IDEMPOTENT", "{k}1", "STRLEN", "{k}value"},
                                 {"IDEMPOTENT", "{k}2", "EVAL", "return 1", "0"},
                                 {"IDEMPOTENT", "{k}3", "GETEX", "{k}value", "EX", "100"}}) {
    EXPECT_THAT(execute(command), HasSubstr("disks of the log nodes")) << command[2];
  }
  EXPECT_EQ(node_.copy.shard.get_applied_lsn(), lsn);
  EXPECT_EQ(execute({"IDEMPOTENT", "{k}4", "EXPIRE", "{k}value", "100"}), "1");
}

TEST_F(WriteLimitsTest, DeletionsThatTakeDiskSpaceWaitForTheNextSnapshot) {
  const std::string prefix(1000, 'n');
  for (int index = 0; index < 1000; ++index) execute({"SET", prefix + std::to_string(index), "1"});
  execute({"SET", "large", value_});
  const auto make_deletion = [&](const auto& index) { return Command{"DEL", prefix + index}; };
  set_space_level(SpaceLevel::kCritical);
  EXPECT_LT(repeat_until_refused(make_deletion), 200);
  EXPECT_EQ(execute({"DEL", "large"}), "1");
  node_.copy.session->status.snapshot.lsn = node_.copy.shard.get_applied_lsn();
  EXPECT_GT(repeat_until_refused(make_deletion), 100);

  set_space_level(SpaceLevel::kExhausted);
  for (const Command& flush :
       {Command{"FLUSHALL"}, {"FLUSHTOKENS"}, {"SCRIPT", "FLUSH"}, {"FUNCTION", "FLUSH"}}) {
    EXPECT_THAT(execute(flush), StartsWith("OK")) << flush[0];
  }
}

TEST_F(WriteLimitsTest, LargeRecordReservesLogSpace) {
  int poll_count = 0;
  node_.next_log_reservation = std::make_unique<SlowReservation>(poll_count);
  EXPECT_THAT(execute(kLargeScript), HasSubstr("disks of the log nodes"));
  EXPECT_EQ(execute({"EXISTS", "k"}), "0");
}

TEST_F(WriteLimitsTest, RequestThatWaitsForLogSpaceCanBeCancelled) {
  int poll_count = 0;
  node_.next_log_reservation = std::make_unique<SlowReservation>(poll_count);
  connection_.send_command(kLargeScript);
  node_.run_worker();
  while (poll_count == 0 && node_.port.offload_thread.has_task())
    node_.port.offload_thread.run_step();
  node_.port.get_offloader().cancel_and_wait();
  EXPECT_EQ(poll_count, 1);
}

}  // namespace
}  // namespace keelkv::server
