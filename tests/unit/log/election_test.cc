#include <gtest/gtest.h>

#include "log/client/election_planner.h"

namespace keelkv::log {
namespace {

constexpr ProposerId kProposer = 7;

Membership make_membership() {
  return {Member{{"log-a", "a"}, 100}, Member{{"log-b", "b"}, 200}, Member{{"log-c", "c"}, 300}};
}

// Members are described by one letter each: voting, rebooted, empty or - for unreachable.
class ElectionTest : public testing::Test {
 protected:
  std::optional<Election> plan(std::string_view members, bool may_force = false) {
    ElectionInput input{
        .proposer = kProposer, .membership = make_membership(), .may_force = may_force};
    for (std::size_t index = 0; index < kMemberCount; ++index) {
      const Incarnation incarnation = input.membership[index].incarnation;
      LogStatus& status = statuses_[index];
      status.incarnation = members[index] == 'v' ? incarnation : incarnation + 1;
      status.exists = members[index] != 'e';
      status.state.promised_epoch = 4;
      status.state.voting_incarnation = incarnation;
      if (members[index] != '-') input.reports[index] = &status;
    }
    return plan_election(input);
  }

  Election::Outcome promise(Election& election, std::size_t index) {
    election.record_result(index, {election.get_epoch(), true, statuses_[index]});
    return election.get_outcome();
  }

  std::array<LogStatus, kMemberCount> statuses_;
};

TEST_F(ElectionTest, NeedsTwoVotingMembersOrAllWithOneDamaged) {
  for (const char* members : {"vvv", "vv-", "vve", "vvr", "vrr", "rrr", "vre", "rre"}) {
    EXPECT_TRUE(plan(members)) << members;
  }
  for (const char* members : {"v--", "vr-", "ve-", "rr-", "vee", "ree", "eee"}) {
    EXPECT_FALSE(plan(members)) << members;
  }
}

TEST_F(ElectionTest, WaitsForLeasesOfOtherProposers) {
  statuses_[0].lease.phase = LeasePhase::kCurrent;
  EXPECT_TRUE(plan("vvv"));
  EXPECT_FALSE(plan("vv-"));
  statuses_[0].state.promised_proposer = kProposer;
  EXPECT_TRUE(plan("vv-"));
}

TEST_F(ElectionTest, InstallsNewIncarnationWithoutCountingIt) {
  Election election = *plan("vvr");
  EXPECT_EQ(election.get_prepare().proposed_membership[2], (Member{{"log-c", "c"}, 301, 5}));
  EXPECT_EQ(promise(election, 2), Election::Outcome::kPending);
  EXPECT_EQ(promise(election, 0), Election::Outcome::kPending);
  EXPECT_EQ(promise(election, 1), Election::Outcome::kWon);
}

TEST_F(ElectionTest, AdoptsLatestEpochRatherThanLongestLog) {
  statuses_[0].end = {2, 90};
  statuses_[2].end = {3, 50};
  Election election = *plan("vvv");
  promise(election, 0);
  ASSERT_EQ(promise(election, 2), Election::Outcome::kWon);
  EXPECT_EQ(election.get_source_index(), 2);
  EXPECT_EQ(election.get_adopted_end(), (Position{3, 50}));
}

TEST_F(ElectionTest, IsLostWhenNeededMemberRefuses) {
  Election election = *plan("vv-");
  promise(election, 0);
  election.record_result(1, {election.get_epoch(), false, statuses_[1]});
  EXPECT_EQ(election.get_outcome(), Election::Outcome::kLost);
}

TEST_F(ElectionTest, ForcesOnlyWithoutQuorumAndMarksMissingMember) {
  EXPECT_FALSE(plan("vv-", true)->is_forced());
  EXPECT_FALSE(plan("v--", true));
  Election election = *plan("ve-", true);
  promise(election, 0);
  ASSERT_EQ(promise(election, 1), Election::Outcome::kWon);
  EXPECT_EQ(election.get_elected_membership()[0].discard_epoch, 0);
  EXPECT_EQ(election.get_elected_membership()[2].discard_epoch, election.get_epoch());
}

TEST_F(ElectionTest, MovedMemberSupersedesAnyLaterGenerationOfFormerNode) {
  plan("vvv");
  const NodeAddress node{"log-b2", "b"};
  const LogStatus learner{.incarnation = 400};
  const Election election = *plan_member_move(
      {.membership = make_membership(), .reports = {&statuses_[0], nullptr, &statuses_[2]}}, node,
      &learner);
  const Member& moved = election.get_prepare().proposed_membership[1];
  EXPECT_EQ(moved.node, node);
  EXPECT_TRUE(supersedes(moved, {{"log-b", "b"}, 201, election.get_epoch() + 1}));
}

TEST(ReportedMemberships, FailedMoveDoesNotCount) {
  LogStatus elected;
  elected.state.followed_epoch = 6;
  elected.state.membership = make_membership();
  LogStatus outdated;
  outdated.state.promised_epoch = 5;
  outdated.state.membership = make_membership();
  outdated.state.membership[2] = {{"log-c2", "c"}, 400, 5};
  EXPECT_EQ(merge_reported_memberships({{{"log-c2", &outdated}, {"log-a", &elected}}}),
            elected.state.membership);
  EXPECT_EQ(merge_reported_memberships({{{"log-b", &outdated}, {"log-a", &elected}}}),
            elected.state.membership);
}

}  // namespace
}  // namespace keelkv::log
