// This file tests an unreachable site and one more failure. Member a is unreachable, member b
// fails, and member c is the source.
#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

enum class Disk { kIntact, kOld, kEmpty };

class UnreachableSite : public LogScenario, public testing::WithParamInterface<Disk> {
 protected:
  void reboot_log_node(std::size_t index, const log::SimulatedFileSystem& old_disk,
                       Duration downtime) {
    if (GetParam() == Disk::kOld) get_log_node(index).restore_disk(old_disk);
    if (GetParam() == Disk::kEmpty) get_log_node(index).wipe_disk();
    get_log_node(index).lose_power();
    run_for(downtime);
    get_log_node(index).start();
  }
};

TEST_P(UnreachableSite, ShardResumesAfterEachOtherMemberReboots) {
  start({}, {.mean_write_interval = 1ms, .mean_snapshot_interval = 1s});
  cluster_->set_site_isolated("a", true);
  for (const Duration downtime : {10ms, 3000ms}) {
    for (const std::size_t index : {kSiteB, kSiteC}) {
      const log::SimulatedFileSystem old_disk = get_log_node(index).copy_disk();
      run_for(2s);
      reboot_log_node(index, old_disk, downtime);
      EXPECT_TRUE(commits_within(2s));
    }
  }
  cluster_->set_site_isolated("a", false);
}

INSTANTIATE_TEST_SUITE_P(, UnreachableSite,
                         testing::Values(Disk::kIntact, Disk::kOld, Disk::kEmpty));

TEST_F(LogScenario, RebootedMemberVotesBeforeItHasCaughtUp) {
  start();
  get_log_node(kSiteB).lose_power();
  run_for(10s);
  cluster_->get_network().cut_path("log-a1", "log-b1");
  cluster_->get_network().cut_path("log-c1", "log-b1");
  get_log_node(kSiteB).start();
  run_for(150ms);
  EXPECT_TRUE(get_log_node(kSiteB).get_service()->is_voting(kShardId));
  EXPECT_LT(get_log_node(kSiteB).find_log(kShardId)->get_end().lsn,
            get_history().get_commit_lsn() / 2);
  cluster_->set_site_isolated("a", true);
  cluster_->get_network().restore_path("log-a1", "log-b1");
  cluster_->get_network().restore_path("log-c1", "log-b1");
  EXPECT_TRUE(commits_within(2s));
  cluster_->set_site_isolated("a", false);
}

TEST_F(LogScenario, CopyOnMachineOfItsMemberIsNoTieBreaker) {
  start({.shared_machine_sites = {"b"}});
  cluster_->set_site_isolated("a", true);
  run_for(2s);
  get_log_node(kSiteC).kill();
  get_data_node(kSiteB).kill();
  cluster_->set_site_isolated("a", false);
  EXPECT_TRUE(commits_within(2s));
  get_log_node(kSiteC).start();
}

TEST_F(LogScenario, TieBreakerReportsQuorumWithSoleSourceBeforeItsElection) {
  start();
  get_log_node(kSiteA).kill();
  run_for(2s);
  get_log_node(kSiteB).lose_power();
  run_for(3s);
  const auto has_quorum = [this](std::size_t index) {
    return get_session(index).get_status().members[kSiteC].is_in_quorum;
  };
  EXPECT_FALSE(has_quorum(kSiteB));
  get_log_node(kSiteB).start();
  ASSERT_TRUE(cluster_->get_scheduler().run_until(
      1s,
      [this] {
        return get_session(kSiteB).get_status().members[kSiteB].health ==
               log::MemberHealth::kRecovering;
      },
      10us));
  EXPECT_TRUE(has_quorum(kSiteB));
  EXPECT_FALSE(has_quorum(kSiteC));
  EXPECT_TRUE(commits_within(2s));
  get_log_node(kSiteA).start();
}

TEST_F(LogScenario, CopyReportsMemberThatFollowsUnreachableLeader) {
  start();
  for (const char* name : {"data-b1", "log-b1"}) {
    for (const char* other_name : {"data-a1", "log-a1"})
      cluster_->get_network().cut_path(name, other_name);
  }
  run_for(4s);
  const auto is_following = [this] {
    return get_session(kSiteB).get_status().members[kSiteC].is_following_leader;
  };
  EXPECT_FALSE(get_session(kSiteB).get_status().has_live_leader);
  EXPECT_TRUE(is_following());
  get_session(kSiteB).set_eligible(false);
  for (const std::size_t index : {kSiteA, kSiteC}) get_data_node(index).kill();
  run_for(1s);
  EXPECT_FALSE(is_following());
  get_session(kSiteB).set_eligible(true);
  for (const char* name : {"data-b1", "log-b1"}) {
    for (const char* other_name : {"data-a1", "log-a1"})
      cluster_->get_network().restore_path(name, other_name);
  }
}

class ExclusionRule : public MutatedLogScenario {
 protected:
  void exclude_member_a() {
    get_log_node(kSiteA).kill();
    run_for(500ms);
    require(get_session(kSiteB).get_status().members[kSiteA].is_excluded, "log-a1 is excluded");
  }

  // Members a and b commit records that c lacks, while c still has its exclusion.
  void bypass_member_c() {
    get_log_node(kSiteC).kill();
    get_log_node(kSiteA).start();
    require(commits_within(3s), "members a and b elect a leader");
    run_for(100ms);
  }

  // Member a is unreachable again and b has lost its disk, so c alone must not decide what has
  // committed.
  void offer_member_c_as_sole_source() {
    get_log_node(kSiteA).kill();
    get_log_node(kSiteB).wipe_disk();
    run_for(2s);
    // Without this, the evidence of the copies would block the election as well.
    scope_.enable_bug("bug_ignore_commit_evidence");
    for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).start();
    run_for(3s);
    require(!scope_.get_counts().contains("log_sole_source_elected"), "the shard waits for log-a1");
    get_log_node(kSiteA).start();
  }
};

TEST_P(ExclusionRule, ExcludedMemberCountsTowardNoCommit) {
  start_with_bug("bug_count_excluded_acknowledgement");
  exclude_member_a();
  bypass_member_c();
  offer_member_c_as_sole_source();
}

TEST_P(ExclusionRule, ExcludedMemberCountsTowardNoLease) {
  start_with_bug("bug_count_excluded_grant");
  // The restart of log-a1 would also keep its grants from counting.
  scope_.enable_bug("bug_grant_lease_before_lead");
  scope_.enable_bug("bug_lead_unverified_member");
  exclude_member_a();
  get_data_node(kSiteB).pause_for(900ms);
  get_log_node(kSiteC).pause_for(900ms);
  get_log_node(kSiteA).start();
  run_for(600ms);
  const ReadRound round = get_session(kSiteA).get_read_round();
  run_for(100ms);
  require(
      get_session(kSiteA).get_confirmed_round(get_data_node(kSiteA).get_clock().get_time()) < round,
      "the leader confirms no read after the lease of log-c1 has expired");
}

// The rebooted log-c1 waits out the lease that it may have granted to the former leader.
TEST_P(ExclusionRule, LeaderWaitsForForeignLeaseOfReturningMember) {
  start_with_bug("bug_reconfigure_during_foreign_lease", {.client = {.lease_duration = 1s}});
  get_log_node(kSiteC).lose_power();
  get_data_node(kSiteA).get_application().start_handover(kShardId, "data-b1");
  run_for(3s);
  const Epoch epoch = get_session(kSiteB).get_epoch();
  get_log_node(kSiteC).start();
  run_for(3s);
  EXPECT_TRUE(get_log_node(kSiteC).get_service()->is_voting(kShardId));
  require(get_session(kSiteB).get_epoch() <= epoch + 2,
          "one reconfiguration readmits log-c1, and one names its incarnation");
}

TEST_P(ExclusionRule, OnlyTieBreakerBypassesRemainingMember) {
  start_with_bug("bug_bypass_without_tie_breaker");
  exclude_member_a();
  bypass_member_c();
  offer_member_c_as_sole_source();
}

TEST_P(ExclusionRule, TieBreakerRemembersItsBypass) {
  start_with_bug("bug_forget_bypass");
  exclude_member_a();
  bypass_member_c();
  offer_member_c_as_sole_source();
}

TEST_P(ExclusionRule, RestartedTieBreakerBypassesButTrustsNoSoleSource) {
  has_witnesses_ = false;
  start_with_bug("bug_trust_restarted_tie_breaker");
  // The new copies would otherwise wait for log-c1, because they have not seen log-a1 restart.
  scope_.enable_bug("bug_trust_unobserved_restart");
  exclude_member_a();
  restart_data_nodes();
  bypass_member_c();
  restart_data_nodes();
  offer_member_c_as_sole_source();
}

// A candidate that has failed since took over a move from log-a1 to log-a2, which had failed too.
TEST_P(ExclusionRule, LeaderReadmitsMemberThatHasPromisedFailedMove) {
  start_with_bug("bug_reconfigure_only_reported_members", {.log_nodes_per_site = 2});
  SimulatedLogNode& member = get_log_node(kSiteB);
  set_paths_cut("log-b1", true);
  run_for(2s);
  require(get_session(kSiteA).get_status().members[kSiteB].is_excluded, "log-b1 is excluded");
  const log::AcceptorState state = member.get_service()->get_status(kShardId)->state;
  log::Prepare prepare{5000, state.promised_proposer, state.membership, state.membership};
  prepare.proposed_membership[kSiteA] = {cluster_->find_log_node("log-a2").get_address(),
                                         /*incarnation=*/1, prepare.epoch, prepare.epoch};
  member.get_service()->handle_message(/*connection=*/0,
                                       encode(kShardId) + encode(log::MessageBody(prepare)));
  set_paths_cut("log-b1", false);
  run_for(3s);
  require(member.get_service()->get_status(kShardId)->leader_epoch > prepare.epoch,
          "log-b1 follows the leader");
}

TEST_P(ExclusionRule, PromiseOfReadmissionEndsExclusion) {
  start_with_bug("bug_keep_exclusion_after_promise");
  exclude_member_a();
  const Epoch epoch = get_session(kSiteA).get_epoch();
  get_log_node(kSiteA).start();
  cluster_->get_scheduler().run_until(
      1s, [&] { return get_session(kSiteA).get_epoch() > epoch; }, 10us);
  bypass_member_c();
  offer_member_c_as_sole_source();
}

TEST_P(ExclusionRule, ExclusionCountsOnlyOnceItHasCommitted) {
  start_with_bug("bug_trust_uncommitted_exclusion");
  get_log_node(kSiteA).kill();
  cluster_->get_scheduler().run_until(
      1s, [&] { return get_session(kSiteA).get_epoch() > 1; }, 10us);
  get_log_node(kSiteB).kill();
  run_for(10ms);
  get_data_node(kSiteA).kill();
  get_log_node(kSiteB).start();
  bypass_member_c();
  offer_member_c_as_sole_source();
}

TEST_P(ExclusionRule, RebootedMemberVotesOnlyWithWhatItHasAcknowledged) {
  has_witnesses_ = false;
  start_with_bug("bug_vote_without_acknowledged_records");
  const log::SimulatedFileSystem old_disk = get_log_node(kSiteB).copy_disk();
  get_log_node(kSiteC).kill();
  run_for(1s);
  for (const char* name : {"log-b1", "log-c1"}) cluster_->get_network().cut_path("log-a1", name);
  get_log_node(kSiteB).restore_disk(old_disk);
  get_log_node(kSiteB).lose_power();
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).start();
  run_for(500ms);
  scope_.enable_bug("bug_ignore_commit_evidence");
  get_log_node(kSiteA).kill();
  restart_data_nodes();
  run_for(3s);
  for (const char* name : {"log-b1", "log-c1"})
    cluster_->get_network().restore_path("log-a1", name);
  get_log_node(kSiteA).start();
}

INSTANTIATE_TEST_SUITE_P(, ExclusionRule, testing::Bool(), ExclusionRule::get_run_name);

}  // namespace
}  // namespace keelkv::simulation
