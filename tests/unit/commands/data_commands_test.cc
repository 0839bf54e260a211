// Tests what the differential test cannot observe: time, events, blocking, limits and record sizes.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "unit/commands/command_fixture.h"

namespace keelkv::commands {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class DataCommandsTest : public CommandTest {
 protected:
  // Appends the integers from 0 to `count` - 1 to `arguments`, and executes them.
  std::string execute_with_sequence(std::vector<std::string> arguments, int count) {
    for (int value = 0; value < count; ++value) arguments.push_back(std::to_string(value));
    return execute_arguments(arguments);
  }
};

TEST_F(DataCommandsTest, ReadingAnExpiredKeyLogsItsDeletion) {
  execute("SET k v PX 1500");
  EXPECT_EQ(execute("TTL k"), "2");
  now_ms_ += 1501;
  uses_replica_ = true;
  EXPECT_EQ(execute("GET k"), R"("v")");
  uses_replica_ = false;
  EXPECT_EQ(execute("RENAME k other"), "-ERR no such key");
  EXPECT_GT(effects_bytes_, 0);
  uses_replica_ = true;
  EXPECT_EQ(execute("GET k"), "nil");
}

TEST_F(DataCommandsTest, KeyspaceReadsSkipExpiredKeys) {
  for (const std::string_view command : {"KEYS *", "SCAN 0", "RANDOMKEY"}) {
    execute("SET expired v PX 1");
    now_ms_ += 2;
    EXPECT_THAT(execute(command), testing::Not(HasSubstr("expired")));
  }
}

TEST_F(DataCommandsTest, InPlaceUpdatesKeepDeadlines) {
  execute("SET s 1 EX 100");
  execute("RPUSH l a");
  execute("EXPIRE l 100");
  execute("HSETEX h EX 100 FIELDS 1 f 1");
  for (const std::string_view command : {"INCR s", "INCRBYFLOAT s 1", "APPEND s 1", "SETBIT s 0 1",
                                         "RPOPLPUSH l l", "HINCRBY h f 1"}) {
    execute(command);
  }
  EXPECT_EQ(execute("TTL s"), "100");
  EXPECT_EQ(execute("TTL l"), "100");
  EXPECT_EQ(execute("HTTL h FIELDS 1 f"), "[100]");
}

TEST_F(DataCommandsTest, TheLastFieldToExpireDeletesItsHash) {
  execute("HSET h a 1 b 2");
  EXPECT_EQ(execute("HPEXPIRE h 10 FIELDS 2 a none"), "[1, -2]");
  execute("HPEXPIRE h 20 FIELDS 1 b");
  now_ms_ += 11;
  EXPECT_EQ(execute("HGETALL h"), R"(["b", "2"])");
  now_ms_ += 10;
  EXPECT_EQ(execute("EXISTS h"), "0");
}

TEST_F(DataCommandsTest, EventsFollowTheChangesInOrder) {
  execute("SET k v EX 10");
  execute("SET k v NX");
  execute("RPUSH a x");
  execute("LMOVE a b LEFT RIGHT");
  execute("SINTERSTORE k none");
  EXPECT_THAT(take_events(),
              ElementsAre("set k", "expire k", "rpush a", "rpush b", "lpop a", "del a", "del k"));
}

TEST_F(DataCommandsTest, BlockingPopsWaitOnlyForMissingLists) {
  EXPECT_EQ(execute("BLPOP a b 0.0001"), "blocked");
  EXPECT_THAT(environment_.blocked_keys, ElementsAre("a", "b"));
  EXPECT_EQ(environment_.blocking_timeout_ms, 1);
  execute("SET a string");
  EXPECT_THAT(execute("BLPOP a b 0"), StartsWith("-WRONGTYPE"));
  environment_.is_retry = true;
  EXPECT_EQ(execute("BLPOP a b 0"), "blocked");
  execute("RPUSH b x");
  EXPECT_EQ(execute("BLPOP a b 0"), R"(["b", "x"])");
  environment_.can_block = false;
  EXPECT_EQ(execute("BLMOVE b c LEFT LEFT 0"), "nil");
}

TEST_F(DataCommandsTest, ACommandWithAnOversizedReplyIsUndone) {
  execute_with_sequence({"RPUSH", "list"}, 1000);
  execute_with_sequence({"SADD", "set"}, 1000);
  environment_.settings.max_reply_bytes = 1000;
  for (const std::string_view command :
       {"LPOP list 900", "SPOP set 900", "SRANDMEMBER set -100000"}) {
    EXPECT_EQ(execute(command), "-ERR the reply exceeds the limit of 1000 bytes");
    EXPECT_EQ(effects_bytes_, 0);
  }
}

TEST_F(DataCommandsTest, SizeLimitsAreCheckedBeforeAllocating) {
  environment_.settings.max_string_bytes = 1000;
  execute_arguments({"SET", "k", std::string(1000, 'x')});
  EXPECT_THAT(execute("APPEND k x"), HasSubstr("maximum allowed size"));
  EXPECT_THAT(execute("SETRANGE k 9223372036854775807 x"), HasSubstr("maximum allowed size"));
  EXPECT_THAT(execute("SETBIT k 8000 1"), HasSubstr("bit offset"));
  EXPECT_THAT(execute("BITFIELD k SET i64 #144115188075855872 1"), HasSubstr("bit offset"));
  environment_.settings.max_effects_bytes = 100;
  execute_with_sequence({"RPUSH", "list"}, 30);
  EXPECT_THAT(execute("SORT list GET # GET # STORE list"), HasSubstr("limit of 100 bytes"));
  EXPECT_THAT(execute("LCS k k"), HasSubstr("Insufficient memory"));
  EXPECT_THAT(execute("HRANDFIELD h -1000000000"), HasSubstr("at least -16777216"));
}

TEST_F(DataCommandsTest, SmallChangesOfLargeValuesHaveSmallRecords) {
  execute("SETRANGE string 1000000 x");
  execute_with_sequence({"PFADD", "sketch"}, 5000);
  execute_with_sequence({"RPUSH", "list"}, 5000);
  for (const std::string_view command :
       {"APPEND string x", "SETBIT string 9 1", "PFADD sketch a b c", "LTRIM list 2000 2999"}) {
    execute(command);
    EXPECT_THAT(effects_bytes_, testing::AllOf(testing::Gt(0), testing::Lt(64))) << command;
  }
}

TEST_F(DataCommandsTest, ScanReturnsEveryKeyWhileTheKeyspaceGrows) {
  constexpr int kKeyCount = 2000;
  for (int index = 0; index < kKeyCount; ++index) execute(fmt::format("SET old{} v", index));
  std::set<std::string> names;
  std::string cursor = "0";
  do {
    execute(fmt::format("SET new{} v", cursor));
    const resp::Reply reply = *execute_for_reply({"SCAN", cursor, "MATCH", "old*"});
    cursor = reply.elements[0].text;
    for (const resp::Reply& name : reply.elements[1].elements) names.insert(name.text);
  } while (cursor != "0");
  EXPECT_EQ(names.size(), kKeyCount);
}

TEST_F(DataCommandsTest, SamplesAreDistinctAndReachEveryMember) {
  constexpr int kMemberCount = 40;
  execute_with_sequence({"SADD", "set"}, kMemberCount);
  // The counts select the two sampling strategies. A member is missed with probability below 1e-30.
  for (const std::size_t count : {3, 30}) {
    std::set<std::string> all_members;
    for (int round = 0; round < 1000; ++round) {
      std::set<std::string> members;
      const resp::Reply reply = *execute_for_reply({"SRANDMEMBER", "set", std::to_string(count)});
      for (const resp::Reply& member : reply.elements) members.insert(member.text);
      ASSERT_EQ(members.size(), count);
      all_members.merge(members);
    }
    EXPECT_EQ(all_members.size(), kMemberCount);
  }
}

TEST_F(DataCommandsTest, BitcountCoversRangesOfManyBlocks) {
  execute_arguments({"SET", "bits", std::string(1000, '\x81')});
  for (const int first : {0, 3, 8, 509}) {
    for (const int last : {511, 512, 1030, 7998, 7999}) {
      int expected = 0;
      for (int bit = first; bit <= last; ++bit) expected += bit % 8 == 0 || bit % 8 == 7 ? 1 : 0;
      const auto reply = execute_for_reply(
          {"BITCOUNT", "bits", std::to_string(first), std::to_string(last), "BIT"});
      EXPECT_EQ(reply->integer, expected) << first << " to " << last;
    }
  }
}

TEST_F(DataCommandsTest, CorruptSketchesAreRefused) {
  execute("PFADD sketch a");
  execute("APPEND sketch \"\\x7f\\xff\"");
  EXPECT_THAT(execute("PFCOUNT sketch"), StartsWith("-INVALIDOBJ"));
  EXPECT_THAT(execute("PFMERGE other sketch"), StartsWith("-INVALIDOBJ"));
  execute("SETRANGE sketch 4 \"\\x00\"");
  EXPECT_THAT(execute("PFADD sketch b"), StartsWith("-WRONGTYPE"));
}

TEST_F(DataCommandsTest, SortReadsOnlyPermittedKeysOfItsOwnSlot) {
  execute("RPUSH {t}list a");
  EXPECT_THAT(execute("SORT {t}list BY weight*"), HasSubstr("different slots"));
  environment_.denied_key = "{t}a";
  EXPECT_THAT(execute("SORT {t}list ALPHA GET {t}*"), HasSubstr("ACL permissions"));
}

}  // namespace
}  // namespace keelkv::commands
