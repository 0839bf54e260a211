// The checker of support/slot_check accepts valid histories, and rejects each kind of invalid one.
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "support/slot_check/linearizability.h"

namespace keelkv::slot_check {
namespace {

class SlotCheckTest : public testing::Test {
 protected:
  // The times are in milliseconds. Without `integer_reply`, the outcome is unknown.
  Operation& add_operation(int start_ms, int end_ms, const std::string& command,
                           std::optional<int> integer_reply) {
    Operation& operation = history_.operations.emplace_back();
    operation.commands.push_back(absl::StrSplit(command, ' '));
    operation.is_write = !command.starts_with("EXISTS") && !command.starts_with("LPOS");
    operation.start = {static_cast<std::uint64_t>(start_ms), start_ms};
    operation.end = {static_cast<std::uint64_t>(end_ms), end_ms};
    if (integer_reply) {
      operation.outcome = Outcome::kAnswered;
      operation.replies.push_back({.type = resp::ReplyType::kInteger, .integer = *integer_reply});
    }
    return operation;
  }

  bool is_linearizable() { return find_violation(history_, model_, 0).empty(); }

  SlotHistory history_;
  SequentialModel model_;
};

TEST_F(SlotCheckTest, RejectsAHistoryThatIsValidForEachKeyAlone) {
  add_operation(1, 2, "SADD source a", 1);
  add_operation(3, 10, "SUNIONSTORE result source", 1);
  add_operation(4, 5, "SADD source b", 1);
  Operation& read = add_operation(6, 7, "EXISTS result", 0);
  EXPECT_FALSE(is_linearizable());
  read.may_be_stale = true;
  EXPECT_TRUE(is_linearizable());
  read.predecessor_index = 2;
  EXPECT_FALSE(is_linearizable());
}

TEST_F(SlotCheckTest, TriesBothOrdersOfConcurrentPushes) {
  add_operation(1, 3, "RPUSHX list a", std::nullopt);
  add_operation(2, 4, "RPUSHX list b", std::nullopt);
  add_operation(5, 6, "RPUSH list first", 1);
  add_operation(7, 8, "LPOS list a", 2);
  EXPECT_TRUE(is_linearizable());
  history_.operations[1].outcome = Outcome::kRefused;
  EXPECT_FALSE(is_linearizable());
}

TEST_F(SlotCheckTest, DeadlinePassesOnceAndOnTime) {
  history_.deadlines = {100};
  add_operation(1, 2, "INCR key", 1);
  add_operation(3, 4, "PEXPIREAT key 100", 1);
  const auto accepts_read = [&](int start_ms, int end_ms, int reply) {
    const std::size_t last_index = history_.operations.size() - 1;
    add_operation(start_ms, end_ms, "EXISTS key", reply).predecessor_index = last_index;
    const bool is_accepted = is_linearizable();
    if (!is_accepted) history_.operations.pop_back();
    return is_accepted;
  };
  EXPECT_FALSE(accepts_read(80, 90, 0));
  EXPECT_FALSE(accepts_read(110, 120, 1));
  EXPECT_TRUE(accepts_read(91, 111, 1));
  EXPECT_TRUE(accepts_read(92, 112, 0));
  EXPECT_FALSE(accepts_read(93, 113, 1));
}

TEST_F(SlotCheckTest, WriteAfterADeadlineDoesNotExpireWithTheOldValue) {
  history_.deadlines = {100};
  add_operation(1, 2, "SADD key a", 1);
  add_operation(3, 4, "PEXPIREAT key 100", 1);
  add_operation(110, 120, "SADD key b", 1);
  Operation& read = add_operation(130, 140, "EXISTS key", 0);
  EXPECT_FALSE(is_linearizable());
  read.replies[0].integer = 1;
  EXPECT_TRUE(is_linearizable());
}

TEST_F(SlotCheckTest, WriteOfAnotherKeyDoesNotShowThatADeadlineHasPassed) {
  history_.deadlines = {100};
  add_operation(1, 2, "SADD key a", 1);
  add_operation(3, 4, "PEXPIREAT key 100", 1);
  add_operation(90, 130, "EXISTS key other", 2);
  add_operation(110, 120, "SADD other a", 1);
  EXPECT_TRUE(is_linearizable());
}

}  // namespace
}  // namespace keelkv::slot_check
