#include <gmock/gmock.h>

#include "unit/commands/command_fixture.h"

namespace keelkv::commands {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class StreamCommandTest : public CommandTest {
 protected:
  StreamCommandTest() {
    for (const char* line :
         {"XADD s 1-1 f a", "XADD s 2-1 f b", "XADD s 3-1 f c", "XGROUP CREATE s workers 0"}) {
      execute(line);
    }
  }
};

TEST_F(StreamCommandTest, IdsNeverDecreaseAfterDeletionOrClockChange) {
  EXPECT_EQ(execute("XADD s * f d"), R"("1800000000000-0")");
  EXPECT_EQ(execute("XTRIM s MAXLEN 0"), "4");
  now_ms_ -= 1000;
  EXPECT_EQ(execute("XADD s * f e"), R"("1800000000000-1")");
  EXPECT_EQ(execute("XDEL s 1800000000000-1"), "1");
  EXPECT_THAT(execute("XADD s 1800000000000-1 f g"), HasSubstr("equal or smaller"));
  EXPECT_THAT(execute("XINFO STREAM s"), HasSubstr(R"("entries-added", 5)"));
}

TEST_F(StreamCommandTest, RangesIncludeTheLargestId) {
  execute("XADD s 18446744073709551615-18446744073709551615 f z");
  EXPECT_EQ(execute("XRANGE s (3-1 +"),
            R"([["18446744073709551615-18446744073709551615", ["f", "z"]]])");
  EXPECT_EQ(execute("XREVRANGE s 2 - COUNT 1"), R"([["2-1", ["f", "b"]]])");
  EXPECT_EQ(execute("XDEL s 18446744073709551615-18446744073709551615"), "1");
  EXPECT_THAT(execute("XADD s * f y"), HasSubstr("exhausted"));
}

TEST_F(StreamCommandTest, ApproximateTrimmingRemovesWholeBatches) {
  environment_.settings.stream_trim_batch_entries = 2;
  EXPECT_EQ(execute("XTRIM s MAXLEN ~ 2"), "0");
  execute("XADD s MINID ~ 4 4-1 f d");
  EXPECT_EQ(execute("XLEN s"), "2");
}

TEST_F(StreamCommandTest, BlockedReadFixesTheMeaningOfDollar) {
  EXPECT_EQ(execute("XREAD BLOCK 0 STREAMS s missing $ $"), "blocked");
  EXPECT_THAT(environment_.replacement_arguments,
              ElementsAre("XREAD", "BLOCK", "0", "STREAMS", "s", "missing", "3-1", "0-0"));
}

TEST_F(StreamCommandTest, RetryWithoutEntriesWritesNothing) {
  execute("XREADGROUP GROUP workers ann STREAMS s >");
  now_ms_ += 5;
  environment_.is_retry = true;
  EXPECT_EQ(execute("XREADGROUP GROUP workers ann BLOCK 0 STREAMS s >"), "blocked");
  EXPECT_EQ(effects_bytes_, 0U);
}

TEST_F(StreamCommandTest, PendingEntriesMoveBetweenConsumers) {
  execute("XREADGROUP GROUP workers ann STREAMS s >");
  EXPECT_EQ(execute("XACK s workers 1-1 9-9"), "1");
  now_ms_ += 100;
  EXPECT_EQ(execute("XCLAIM s workers bob 101 2-1"), "[]");
  EXPECT_EQ(execute("XCLAIM s workers bob 100 2-1"), R"([["2-1", ["f", "b"]]])");
  EXPECT_EQ(execute("XPENDING s workers"), R"([2, "2-1", "3-1", [["ann", "1"], ["bob", "1"]]])");
  EXPECT_EQ(execute("XPENDING s workers - + 9 bob"), R"([["2-1", "bob", 0, 2]])");
  EXPECT_EQ(execute("XGROUP DELCONSUMER s workers bob"), "1");
  EXPECT_EQ(execute("XPENDING s workers - + 9"), R"([["3-1", "ann", 100, 1]])");
}

TEST_F(StreamCommandTest, AutoclaimDropsDeletedEntriesAndReturnsACursor) {
  execute("XREADGROUP GROUP workers ann STREAMS s >");
  execute("XDEL s 1-1");
  EXPECT_EQ(execute("XAUTOCLAIM s workers bob 0 - COUNT 2 JUSTID"), R"(["3-1", ["2-1"], ["1-1"]])");
}

TEST_F(StreamCommandTest, NamesWithZeroBytesStaySeparate) {
  using namespace std::string_literals;
  const std::vector<std::string> names{"", "\0"s, "\0\0"s, "\0\xFF"s, "workers\0"s, "\xFF"};
  for (const std::string& name : names) {
    EXPECT_EQ(execute_arguments({"XGROUP", "CREATE", "s", name, "0"}), "OK");
    execute_arguments({"XREADGROUP", "GROUP", name, name, "STREAMS", "s", ">"});
  }
  for (const std::string& name : names) {
    EXPECT_THAT(execute_arguments({"XPENDING", "s", name}), StartsWith("[3, "));
    EXPECT_EQ(execute_arguments({"XGROUP", "DESTROY", "s", name}), "1");
  }
  EXPECT_EQ(execute("XPENDING s workers"), "[0, nil, nil, nil]");
}

TEST_F(StreamCommandTest, SortedSetCommandsCannotReachTheRecords) {
  for (const char* line : {"ZRANGE s 0 -1", "ZADD s 1 a", "ZUNION 1 s", "ZPOPMIN s", "ZSCAN s 0",
                           "ZREMRANGEBYRANK s 0 -1", "GEOPOS s a", "SORT s"}) {
    EXPECT_THAT(execute(line), StartsWith("-WRONGTYPE")) << line;
  }
}

TEST_F(StreamCommandTest, RestoreReproducesGroups) {
  execute("XREADGROUP GROUP workers ann COUNT 2 STREAMS s >");
  execute("XDEL s 2-1");
  const std::string payload = execute_for_reply({"DUMP", "s"})->text;
  EXPECT_EQ(execute_arguments({"RESTORE", "copy", "5000", payload}), "OK");
  EXPECT_EQ(execute("XINFO STREAM copy FULL"), execute("XINFO STREAM s FULL"));
  EXPECT_EQ(execute("PTTL copy"), "5000");
  EXPECT_THAT(execute_arguments({"RESTORE", "copy", "0", payload}), StartsWith("-BUSYKEY"));
}

}  // namespace
}  // namespace keelkv::commands
