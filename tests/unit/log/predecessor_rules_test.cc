#include "log/client/predecessor_rules.h"

#include <gtest/gtest.h>

namespace keelkv::log {
namespace {

// Log-a2 is to replace log-a1, log-c has promised that, and log-b is unreachable.
class PredecessorRulesTest : public testing::Test {
 protected:
  PredecessorRulesTest() {
    const Member first_member{{"log-a1", "a"}, 100};
    membership_ = {first_member, Member{{"log-b", "b"}, 200}, Member{{"log-c", "c"}, 300}};
    predecessor_.state = {.membership = membership_, .voting_incarnation = 100};
    successor_.state = {.membership = membership_, .is_damaged = true};
    membership_[0] = {.node = {"log-a2", "a"},
                      .incarnation = 101,
                      .generation = 5,
                      .move_epoch = 5,
                      .predecessor = Predecessor{first_member.node, 100}};
    other_member_.state = {.membership = membership_, .voting_incarnation = 300};
  }

  bool has_quorum() const {
    const auto [membership, reports] =
        select_electorate(membership_, {&successor_, nullptr, &other_member_}, {&predecessor_});
    return has_election_quorum(membership, reports);
  }

  void SetUp() override { ASSERT_TRUE(has_quorum()); }

  Membership membership_;
  const Member competitor_{
      .node = {"log-a3", "a"}, .incarnation = 102, .generation = 4, .move_epoch = 4};
  LogStatus predecessor_{.incarnation = 100, .exists = true};
  LogStatus successor_{.incarnation = 101, .exists = true};
  LogStatus other_member_{.incarnation = 300, .exists = true};
};

TEST_F(PredecessorRulesTest, SuccessorMustNeverHaveVoted) {
  successor_.state.voting_incarnation = successor_.incarnation;
  EXPECT_FALSE(has_quorum());
}

TEST_F(PredecessorRulesTest, SuccessorMustKeepItsIncarnation) {
  ++successor_.incarnation;
  EXPECT_FALSE(has_quorum());
}

TEST_F(PredecessorRulesTest, PredecessorMustKeepItsIncarnation) {
  --predecessor_.incarnation;
  EXPECT_FALSE(has_quorum());
}

TEST_F(PredecessorRulesTest, PredecessorMustKnowNoOtherSuccessor) {
  predecessor_.state.membership[0] = competitor_;
  EXPECT_FALSE(has_quorum());
}

TEST_F(PredecessorRulesTest, OtherMemberMustConfirmPredecessor) {
  other_member_.state.membership[0].predecessor.reset();
  EXPECT_FALSE(has_quorum());
  other_member_.state.membership[0] = competitor_;
  EXPECT_FALSE(has_quorum());
}

}  // namespace
}  // namespace keelkv::log
