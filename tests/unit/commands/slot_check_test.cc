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
  read.predecessor_indexes = {2};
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
    add_operation(start_ms, end_ms, "EXISTS key", reply).predecessor_indexes = {last_index};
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

// --- Transactions across slots ---

struct Transaction {
  int start_ms = 0;
  int end_ms = 0;
  std::string commands;  // They are separated by semicolons.
  std::vector<int> replies = {};
  Outcome outcome = Outcome::kAnswered;
  std::set<std::size_t> predecessor_indexes = {};
};

// The history is valid if its last transaction has `valid_replies` instead of its own.
struct Anomaly {
  std::string name;
  std::vector<Transaction> transactions;
  std::vector<int> valid_replies;

  friend std::ostream& operator<<(std::ostream& stream, const Anomaly& anomaly) {
    return stream << anomaly.name;
  }
};

const Anomaly kAnomalies[] = {
    {"WriteCycle",
     {{1, 4, "RPUSH a x;RPUSH b x", {1, 1}},
      {2, 3, "RPUSH a y;RPUSH b y", {2, 2}},
      {5, 6, "LPOS a x;LPOS b x", {0, 1}}},
     {0, 0}},
    {"AbortedRead",
     {{1, 2, "INCR a;INCR b", {}, Outcome::kRefused}, {3, 4, "EXISTS a b", {2}}},
     {0}},
    {"IntermediateRead", {{1, 4, "INCR a;DEL a;INCR b", {1, 1, 1}}, {2, 3, "EXISTS a", {1}}}, {0}},
    {"CircularInformationFlow",
     {{1, 4, "INCR a;EXISTS b", {1, 1}}, {2, 3, "INCR b;EXISTS a", {1, 1}}},
     {1, 0}},
    {"LostUpdate", {{1, 4, "INCR a;INCR b", {1, 1}}, {2, 3, "INCR a", {1}}}, {2}},
    {"FracturedRead", {{1, 4, "INCR a;INCR b", {1, 1}}, {2, 3, "EXISTS a b", {1}}}, {2}},
    {"ReadSkew",
     {{2, 3, "INCR a", {1}}, {4, 5, "INCR b", {1}}, {1, 6, "EXISTS a;EXISTS b", {0, 1}}},
     {1, 0}},
    {"WriteSkew", {{1, 4, "EXISTS a;INCR b", {0, 1}}, {2, 3, "EXISTS b;INCR a", {0, 1}}}, {1, 1}},
    {"LongFork",
     {{1, 8, "INCR a", {1}},
      {2, 7, "INCR b", {1}},
      {3, 6, "EXISTS a;EXISTS b", {1, 0}},
      {4, 5, "EXISTS a;EXISTS b", {0, 1}}},
     {1, 1}},
    {"StaleRead", {{1, 2, "INCR a;INCR b", {1, 1}}, {3, 4, "EXISTS b", {0}}}, {1}},
    {"TimestampInversion",
     {{1, 6, "INCR a;INCR b", {1, 1}}, {2, 3, "EXISTS a", {1}}, {4, 5, "EXISTS b", {0}}},
     {1}},
    {"HalfOfAnUncertainWrite",
     {{1, 2, "INCR a;INCR b", {}, Outcome::kUnknown}, {3, 4, "EXISTS a b", {1}}},
     {2}},
    {"DoubleApplication",
     {{1, 2, "INCR a;INCR b", {}, Outcome::kUnknown}, {3, 4, "INCR a;INCR b", {3, 3}}},
     {2, 2}},
    {"OvertakenPipeline",
     {{1, 3, "INCR a;INCR b", {1, 1}}, {2, 4, "EXISTS b", {0}, Outcome::kAnswered, {0}}},
     {1}},
};

class AnomalyTest : public SlotCheckTest, public testing::WithParamInterface<Anomaly> {
 protected:
  static std::vector<resp::Reply> make_replies(const std::vector<int>& integers) {
    std::vector<resp::Reply> replies;
    replies.reserve(integers.size());
    for (const int integer : integers)
      replies.push_back({.type = resp::ReplyType::kInteger, .integer = integer});
    return replies;
  }

  void add_transaction(const Transaction& transaction) {
    Operation& operation =
        add_operation(transaction.start_ms, transaction.end_ms, "", std::nullopt);
    operation.commands.clear();
    for (const absl::string_view command : absl::StrSplit(transaction.commands, ';'))
      operation.commands.push_back(absl::StrSplit(command, ' '));
    operation.is_write = std::ranges::any_of(
        operation.commands, [](const Command& command) { return command.front() != "EXISTS"; });
    operation.replies = make_replies(transaction.replies);
    operation.outcome = transaction.outcome;
    operation.predecessor_indexes = transaction.predecessor_indexes;
  }
};

TEST_P(AnomalyTest, IsRejected) {
  for (const Transaction& transaction : GetParam().transactions) add_transaction(transaction);
  EXPECT_FALSE(is_linearizable());
  history_.operations.back().replies = make_replies(GetParam().valid_replies);
  EXPECT_TRUE(is_linearizable());
}

INSTANTIATE_TEST_SUITE_P(AcrossSlots, AnomalyTest, testing::ValuesIn(kAnomalies),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace keelkv::slot_check
