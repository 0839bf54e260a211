#include "commands/slot_scope.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "base/slot_tags.h"
#include "command_fixture.h"

namespace keelkv::commands {
namespace {

std::string make_library(std::string_view name, std::string_view result) {
  return fmt::format("#!lua name={0}\nredis.register_function('{0}', function() return {1} end)",
                     name, result);
}

class SlotScopeTest : public CommandTest {
 protected:
  // Returns the command's reply, and updates `scope_` to that of the reply.
  resp::Reply execute_scoped(std::string_view access, const SlotScope& scope,
                             const std::vector<std::string>& command) {
    std::vector<std::string> arguments{"KEELKV", std::string(access), encode(scope.ranges),
                                       fmt::to_string(scope.value)};
    arguments.insert(arguments.end(), command.begin(), command.end());
    resp::Reply reply = *execute_for_reply(arguments);
    if (reply.is_error()) return reply;
    scope_ = {*decode<std::vector<SlotRange>>(reply.elements[0].text), reply.elements[1].integer};
    return reply.elements[2];
  }

  std::string change_libraries(UnixMilliseconds time_ms, const std::vector<std::string>& command) {
    return resp::format_reply(execute_scoped("WRITE-SLOTS", {{{0, 0}}, time_ms}, command));
  }

  SlotScope scope_;
};

TEST_F(SlotScopeTest, CountsAndFlushesOnlyItsRanges) {
  for (const Slot slot : {1, 5, 9, 16383}) execute(fmt::format("SET {} v", get_slot_tag(slot)));
  EXPECT_EQ(execute_scoped("READ-SLOTS", {{{0, 1}, {9, 16382}}}, {"DBSIZE"}).integer, 2);
  EXPECT_EQ(execute_scoped("WRITE-SLOTS", {{{2, 5}, {16383, 16383}}}, {"FLUSHALL"}).text, "OK");
  EXPECT_EQ(execute("KEYS *"), fmt::format(R"(["{}", "{}"])", get_slot_tag(1), get_slot_tag(9)));
}

TEST_F(SlotScopeTest, KeysEndsAtASlotBoundaryAndReportsIt) {
  for (const Slot slot : {3, 4, 5}) {
    execute_arguments({"EVAL", "for i = 1, 3000 do redis.call('SET', KEYS[1] .. i, '') end", "1",
                       get_slot_tag(slot)});
  }
  EXPECT_EQ(execute_scoped("READ-SLOTS", {{{0, 9}, {20, 29}}}, {"KEYS", "*"}).elements.size(),
            6000);
  EXPECT_EQ(scope_.ranges, (std::vector<SlotRange>{{0, 4}}));
}

TEST_F(SlotScopeTest, RefusesCommandsWithKeysAndWritesAsReads) {
  EXPECT_TRUE(execute_scoped("READ-SLOTS", {{{0, 0}}}, {"GET", "k"}).is_error());
  EXPECT_TRUE(execute_scoped("READ-SLOTS", {{{0, 0}}}, {"FLUSHALL"}).is_error());
  EXPECT_TRUE(execute_scoped("READ-SLOTS", {}, {"DBSIZE"}).is_error());
}

TEST_F(SlotScopeTest, FirstShardGivesAscendingTimesWithinOneMillisecond) {
  change_libraries(0, {"FUNCTION", "LOAD", make_library("a", "1")});
  EXPECT_EQ(scope_.value, now_ms_);
  change_libraries(0, {"FUNCTION", "FLUSH"});
  EXPECT_EQ(scope_.value, now_ms_ + 1);
  change_libraries(0, {"FUNCTION", "LOAD", make_library("a", "1")});
  EXPECT_EQ(scope_.value, now_ms_ + 2);
  EXPECT_EQ(change_libraries(0, {"FUNCTION", "LOAD", make_library("a", "2")}),
            "-ERR Library 'a' already exists");
  EXPECT_EQ(scope_.value, 0);
  EXPECT_EQ(change_libraries(0, {"FUNCTION", "LOAD", make_library("a", "1")}),
            "-ERR Library 'a' already exists");
  EXPECT_EQ(scope_.value, now_ms_ + 3);
}

TEST_F(SlotScopeTest, LibraryChangesHaveOneResultInEveryOrder) {
  const std::vector<std::vector<std::string>> changes{
      {"FUNCTION", "LOAD", make_library("a", "1")},
      {"FUNCTION", "FLUSH"},
      {"FUNCTION", "LOAD", make_library("b", "1")},
      {"FUNCTION", "LOAD", "REPLACE", make_library("b", "2")},
      {"FUNCTION", "DELETE", "c"}};
  std::vector<std::size_t> order{0, 1, 2, 3, 4};
  do {
    now_ms_ += 100;
    for (const std::size_t index : order) change_libraries(now_ms_ + index, changes[index]);
    change_libraries(now_ms_ + 3, {"FUNCTION", "LOAD", make_library("c", "1")});
    ASSERT_EQ(execute("FCALL a 0"), "-ERR Function not found");
    ASSERT_EQ(execute("FCALL b 0"), "2");
    ASSERT_EQ(execute("FCALL c 0"), "-ERR Function not found");
  } while (std::ranges::next_permutation(order).found);
}

}  // namespace
}  // namespace keelkv::commands
