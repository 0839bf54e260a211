// A command whose cost grows with stored bytes counts that as work, and an interruption leaks
// nothing.
#include <gmock/gmock.h>

#include "commands/command_context.h"
#include "commands/command_table.h"
#include "commands/interruption.h"
#include "store/effects.h"
#include "store/heap.h"
#include "support/checked_executor.h"

namespace keelkv::commands {
namespace {

using Command = std::vector<std::string>;

class LimitedEnvironment final : public FakeEnvironment {
 public:
  using FakeEnvironment::set_remaining_work;

  std::optional<std::string> check_permissions(const CommandSpec& spec,
                                               Arguments arguments) override {
    if (arguments.back() == "interrupting") throw WorkLimitExceeded();
    if (arguments.back() == "failing") throw std::runtime_error("cause");
    return FakeEnvironment::check_permissions(spec, arguments);
  }
  MonotonicTime read_clock() const override { return now += clock_step; }

  using FakeEnvironment::set_inline;
  mutable MonotonicTime now;
  Duration clock_step{};

 private:
  void handle_work_limit(std::size_t /*unit_count*/) override { throw WorkLimitExceeded(); }
};

class WorkLimitTest : public testing::Test {
 protected:
  WorkLimitTest() { environment_.settings = {.script_timeout = std::chrono::minutes(5)}; }

  // Returns false if `command` exceeds `max_work`, and then undoes it.
  bool try_execute(const Command& command, std::size_t max_work) {
    const std::vector<std::string_view> arguments(command.begin(), command.end());
    store::Transaction& transaction = database_.begin({.now_ms = 1000, .lsn = ++lsn_});
    reply_.clear();
    resp::ReplyWriter writer(reply_);
    CommandContext context{transaction, arguments, writer, environment_};
    environment_.set_remaining_work(max_work);
    bool is_complete = true;
    try {
      execute_command(*environment_.get_command_table().resolve_command(arguments), context);
    } catch (const WorkLimitExceeded&) {
      transaction.roll_back();
      is_complete = false;
    }
    std::ignore = transaction.finish();
    database_.mark_committed(lsn_);
    return is_complete;
  }

  const std::string& execute(const Command& command) {
    EXPECT_TRUE(try_execute(command, SIZE_MAX));
    return reply_;
  }

  void expect_slow_commands(std::initializer_list<Command> commands) {
    const std::uint64_t digest = database_.get_digest();
    for (const Command& command : commands) {
      EXPECT_FALSE(try_execute(command, environment_.settings.max_inline_work)) << command[0];
      EXPECT_EQ(database_.get_digest(), digest) << command[0];
    }
  }

  LimitedEnvironment environment_;
  store::Database database_;
  Lsn lsn_ = 0;
  std::string reply_;
};

TEST_F(WorkLimitTest, ChangesOfLargeElementsCount) {
  const std::string value(5 * kMiB, 'v');
  execute({"HSETEX", "hash", "EX", "100", "FIELDS", "1", "field", value});
  execute({"RPUSH", "list", value});
  expect_slow_commands({{"HDEL", "hash", "field"},
                        {"HSET", "hash", "field", "1"},
                        {"HPERSIST", "hash", "FIELDS", "1", "field"},
                        {"HEXPIRE", "hash", "200", "FIELDS", "1", "field"},
                        {"LSET", "list", "0", "1"}});
}

TEST_F(WorkLimitTest, LongKeyNameCountsForEachElement) {
  const std::string name = "{t}" + std::string(kMiB, 'n');
  execute({"RPUSH", "{t}list", "1", "2", "3", "4", "5"});
  expect_slow_commands(
      {{"SADD", name, "1", "2", "3", "4", "5"}, {"SORT", "{t}list", "BY", name + "*"}});

  store::EffectWriter effects;
  for (int index = 0; index < 100; ++index)
    effects.write(get_key_slot(name), name, store::effect::AddMember{std::to_string(index)});
  const std::string_view record = effects.get_bytes();
  std::vector<std::string> slow_records;
  EXPECT_TRUE(database_.apply_records({&record, 1}, &slow_records));
  EXPECT_EQ(slow_records.size(), 1);
}

TEST_F(WorkLimitTest, PatternMatchingCounts) {
  const std::string name(4000, 'a');
  const std::string pattern = "*" + std::string(2000, 'a') + "b";
  execute({"HSET", "hash", name, "1"});
  execute({"SADD", "set", name});
  execute({"ZADD", "board", "1", name});
  expect_slow_commands({{"HSCAN", "hash", "0", "MATCH", pattern},
                        {"SSCAN", "set", "0", "MATCH", pattern},
                        {"ZSCAN", "board", "0", "MATCH", pattern}});
}

TEST_F(WorkLimitTest, StoredScriptsAreLimitedAndTheirFlushCounts) {
  int count = 0;
  while (count < 200'000 && execute({"SCRIPT", "LOAD", "--" + std::to_string(count)})[0] != '-')
    ++count;
  EXPECT_EQ(count, 100'000);
  EXPECT_EQ(execute({"SCRIPT", "LOAD", "--0"})[0], '$');
  environment_.script_engine = std::make_unique<ScriptEngine>();
  expect_slow_commands({{"SCRIPT", "FLUSH"}});
  execute({"SCRIPT", "FLUSH"});
  EXPECT_EQ(execute({"SCRIPT", "LOAD", "return 1"})[0], '$');
}

TEST_F(WorkLimitTest, InterruptedPermissionCheckLeavesNoInterpreterState) {
  for (const std::string call : {"check()", "pcall(check)", "coroutine.wrap(check)()"}) {
    const std::string source =
        "local count = 0 local function check() redis.acl_check_cmd('GET', 'interrupting') end " +
        call;
    EXPECT_FALSE(try_execute({"EVAL", source, "0"}, SIZE_MAX)) << call;
    EXPECT_EQ(execute({"EVAL", "return 7", "0"}), ":7\r\n") << call;
  }
}

TEST_F(WorkLimitTest, ExceptionOfALibraryFunctionStopsOnlyItsScript) {
  EXPECT_EQ(
      execute({"EVAL", "redis.call('SET', 'k', 1) redis.acl_check_cmd('GET', 'failing')", "0"}),
      "-ERR Script stopped and its writes undone, because a library function has failed: "
      "cause\r\n");
  EXPECT_EQ(execute({"EVAL", "return redis.call('EXISTS', 'k')", "0"}), ":0\r\n");
}

TEST_F(WorkLimitTest, OnlyCpuTimeMakesAnInlineScriptSlow) {
  environment_.set_inline();
  environment_.settings.max_inline_script_duration = 1s;
  environment_.clock_step = 1s;
  EXPECT_TRUE(try_execute({"EVAL", "for i = 1, 1e5 do end", "0"}, SIZE_MAX));
  environment_.settings.max_inline_script_duration = 1ms;
  environment_.clock_step = 100us;
  EXPECT_FALSE(try_execute({"EVAL", "for i = 1, 1e9 do end", "0"}, SIZE_MAX));
}

TEST_F(WorkLimitTest, InterruptedJsonConversionLeaksNothing) {
  const std::string text = '"' + std::string(200 * kKiB, 'a') + '"';
  for (const std::string function : {"decode", "encode"}) {
    const Command command{"EVAL_RO", "return #cjson." + function + "(ARGV[1])", "0", text};
    const auto interrupt_at_every_point = [&] {
      for (std::size_t max_work = 100; !try_execute(command, max_work);) max_work += 100;
      environment_.script_engine = std::make_unique<ScriptEngine>();
      return store::measure_thread_allocations();
    };
    const std::int64_t initial_bytes = interrupt_at_every_point();
    EXPECT_LT(interrupt_at_every_point() - initial_bytes, std::ssize(text) / 2) << function;
  }
}

}  // namespace
}  // namespace keelkv::commands
