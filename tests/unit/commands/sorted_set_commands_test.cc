#include <gmock/gmock.h>

#include "unit/commands/command_fixture.h"

namespace keelkv::commands {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

class SortedSetCommandTest : public CommandTest {
 protected:
  SortedSetCommandTest() {
    execute("ZADD board 10 ann 20 bob 20 cat 40 dan");
    take_events();
  }
};

TEST_F(SortedSetCommandTest, AddOptionsFilterChanges) {
  EXPECT_EQ(execute("ZADD board NX 1 ann 5 eve"), "1");
  EXPECT_EQ(execute("ZADD board XX CH 6 eve 7 fay"), "1");
  EXPECT_EQ(execute("ZADD board GT CH 5 ann 30 bob"), "1");
  EXPECT_EQ(execute("ZADD board LT INCR 1 ann"), "nil");
  EXPECT_EQ(execute("ZMSCORE board ann bob eve fay"), R"(["10", "30", "6", nil])");
}

TEST_F(SortedSetCommandTest, InvalidOrUnchangedScoresLogNothing) {
  EXPECT_EQ(execute("ZADD board 1 new nan other"), "-ERR value is not a valid float");
  EXPECT_EQ(effects_bytes_, 0U);
  EXPECT_EQ(execute("ZADD board 10 ann"), "0");
  EXPECT_EQ(effects_bytes_, 0U);
  execute("ZADD board inf ann");
  EXPECT_THAT(execute("ZINCRBY board -inf ann"), StartsWith("-ERR resulting score"));
}

TEST_F(SortedSetCommandTest, TiesRankByMember) {
  EXPECT_EQ(execute("ZRANK board cat"), "2");
  EXPECT_EQ(execute("ZREVRANK board bob WITHSCORE"), R"([2, "20"])");
  EXPECT_EQ(execute("ZCOUNT board (20 +inf"), "1");
}

TEST_F(SortedSetCommandTest, RangesSelectPagesInBothDirections) {
  EXPECT_EQ(execute("ZREVRANGE board 0 1 WITHSCORES"), R"(["dan", "40", "cat", "20"])");
  EXPECT_EQ(execute("ZRANGE board +inf 20 BYSCORE REV LIMIT 1 5"), R"(["cat", "bob"])");
  EXPECT_EQ(execute("ZRANGEBYSCORE board -inf +inf LIMIT -1 5"), "[]");
  EXPECT_EQ(execute("ZRANGEBYSCORE board 30 10"), "[]");
  execute("ZADD words 0 a 0 ab 0 b 0 c");
  EXPECT_EQ(execute("ZRANGEBYLEX words (a [b"), R"(["ab", "b"])");
  EXPECT_EQ(execute("ZREVRANGEBYLEX words + - LIMIT 0 1"), R"(["c"])");
  EXPECT_EQ(execute("ZRANGE board [bob (dan BYLEX"), R"(["bob", "cat"])");
}

TEST_F(SortedSetCommandTest, RemovingTheLastMemberDeletesTheKey) {
  EXPECT_EQ(execute("ZREMRANGEBYSCORE board 20 20"), "2");
  EXPECT_EQ(execute("ZPOPMAX board 5"), R"(["dan", "40", "ann", "10"])");
  EXPECT_THAT(take_events(), ElementsAre("zremrangebyscore board", "zpopmax board", "del board"));
}

TEST_F(SortedSetCommandTest, BlockingPopWaitsOnlyWithoutMembers) {
  EXPECT_EQ(execute("BZPOPMIN missing board 0"), R"(["board", "ann", "10"])");
  EXPECT_EQ(execute("BZMPOP 1.5 1 missing MAX"), "blocked");
  EXPECT_EQ(environment_.blocking_timeout_ms, 1500);
}

TEST_F(SortedSetCommandTest, StoreMayOverwriteItsSource) {
  execute("SADD guild ann dan eve");
  EXPECT_EQ(execute("ZDIFF 2 board guild"), R"(["bob", "cat"])");
  EXPECT_EQ(execute("ZINTERCARD 2 board guild LIMIT 1"), "1");
  EXPECT_EQ(execute("ZUNIONSTORE board 2 board guild WEIGHTS 1 -100"), "5");
  EXPECT_EQ(execute("ZRANGESTORE board board 0 1"), "2");
  EXPECT_EQ(execute("ZRANGE board 0 -1 WITHSCORES"), R"(["eve", "-100", "ann", "-90"])");
}

std::vector<std::string> make_large_zadd(int member_count = 5000) {
  std::vector<std::string> arguments{"ZADD", "large"};
  for (int number = 0; number < member_count; ++number) {
    arguments.insert(arguments.end(), {std::to_string(number / 7), std::to_string(number)});
  }
  return arguments;
}

TEST_F(SortedSetCommandTest, ScanCursorsAreExactAsDoubles) {
  execute_arguments(make_large_zadd());
  std::size_t member_count = 0;
  std::string cursor = "0";
  do {
    const resp::Reply page = *execute_for_reply({"ZSCAN", "large", cursor, "NOSCORES"});
    cursor = page.elements[0].text;
    member_count += page.elements[1].elements.size();
    ASSERT_LT(std::stoull(cursor), std::uint64_t{1} << 53);
  } while (cursor != "0");
  EXPECT_EQ(member_count, 5000U);
}

TEST_F(SortedSetCommandTest, LargeRangeRemovalLogsOnlyRanks) {
  execute_arguments(make_large_zadd());
  EXPECT_EQ(execute("ZREMRANGEBYRANK large 1 -2"), "4998");
  EXPECT_LT(effects_bytes_, 32U);
}

TEST_F(SortedSetCommandTest, RemovingAlmostAllMembersKeepsTheRestAndTheDeadline) {
  execute_arguments(make_large_zadd(12'000));
  execute("PEXPIRE large 5000");
  EXPECT_EQ(execute("ZREMRANGEBYRANK large 1 -3"), "11997");
  EXPECT_EQ(execute("ZRANGE large 0 -1"), R"(["0", "11998", "11999"])");
  EXPECT_EQ(execute("PTTL large"), "5000");

  execute_arguments(make_large_zadd(12'000));
  take_events();
  EXPECT_EQ(execute("ZREMRANGEBYSCORE large -inf inf"), "12000");
  EXPECT_THAT(take_events(), ElementsAre("zremrangebyscore large", "del large"));
}

}  // namespace
}  // namespace keelkv::commands
