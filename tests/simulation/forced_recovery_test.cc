// A forced recovery may discard only what the operator was told is unreachable.
#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

class ForcedRecovery : public MutatedLogScenario {
 protected:
  // Leaves every committed record on log-c1 alone.
  void wipe_two_members() {
    application_->set_workload_running(false);
    run_for(100ms);
    for (const std::size_t index : {kSiteA, kSiteB}) {
      get_log_node(index).wipe_disk();
      get_log_node(index).start();
    }
    run_for(10s);
    application_->set_workload_running(true);
    run_for(10s);
    ASSERT_EQ(get_leader_name(), "");
  }

  // Leaves only log-c1, with a corrupt entry, and restarts the copies. Returns where they stop.
  log::Position corrupt_only_log() {
    application_->allow_data_loss();
    wipe_two_members();
    get_log_node(kSiteC).kill();
    log::SimulatedFileSystem disk = get_log_node(kSiteC).copy_disk();
    const auto get_segment_size = [&disk](const std::string& name) {
      return name.starts_with("segment-") ? disk.get_contents(name).size() : 0;
    };
    const std::string name = std::ranges::max(*disk.list_files(), {}, get_segment_size);
    disk.flip_bit(name, get_segment_size(name) / 2);
    get_log_node(kSiteC).restore_disk(disk);
    get_log_node(kSiteC).start();
    restart_data_nodes();
    run_for(3s);
    EXPECT_TRUE(get_session(kSiteA).get_status().members[kSiteC].is_unreadable);
    return get_session(kSiteA).get_commit_position();
  }

  // Leaves a forced recovery from log-a1 unfinished, and starts log-c1, which has later commits.
  // Returns a position that both logs contain.
  log::Position return_during_recovery() {
    application_->allow_data_loss();
    const log::Position commit = get_log_node(kSiteA).find_log(kShardId)->get_commit_position();
    get_log_node(kSiteA).kill();
    run_for(1s);
    get_log_node(kSiteC).kill();
    get_log_node(kSiteB).wipe_disk();
    restart_data_nodes();
    for (const char* name : {"log-a1", "log-c1"}) cluster_->get_network().cut_path(name, "log-b1");
    for (const std::size_t index : {kSiteA, kSiteB}) get_log_node(index).start();
    run_for(3s);
    get_session(kSiteA).force_recover({});
    run_for(1s);
    get_log_node(kSiteC).start();
    return commit;
  }

  void end_interruption_of_recovery() {
    for (const char* name : {"log-a1", "log-c1"})
      cluster_->get_network().restore_path(name, "log-b1");
    get_log_node(kSiteB).start();
    get_session(kSiteA).force_recover({});
  }

  void save_replica(log::Position position) {
    cluster_->publish_snapshot(get_data_node(kSiteA), kShardId,
                               {position, encode(get_history().records[position.lsn].state)});
  }

  void set_delay_of_intact_member(Duration delay) {
    cluster_->get_network().node_impairments["log-c1"] = {delay};
  }
};

// A candidate that gives up asks every member for its status again.
TEST_P(ForcedRecovery, WaitsForIntactMemberThatReportsLastAfterAbandonedCandidacy) {
  start_with_bug("bug_force_without_reachable_member");
  // Otherwise the rule for a member with further records would wait for log-c1 too.
  scope_.enable_bug("bug_trust_reconnected_member");
  wipe_two_members();
  set_delay_of_intact_member(50ms);
  get_session(kSiteA).force_recover({});
  run_for(1ms);
  get_session(kSiteA).pause_feed();
  get_session(kSiteA).resume_feed();
  require(commits_within(3s), "the shard recovers");
  set_delay_of_intact_member(0ms);
}

TEST_P(ForcedRecovery, RequestOutlastsSlowReplay) {
  start_with_bug("bug_expire_force_request_during_replay");
  wipe_two_members();
  restart_data_nodes();
  log::LogSession& session = get_session(kSiteA);
  session.force_recover({});
  for (int pause_count = 0; pause_count < 2; ++pause_count) {
    const Lsn lsn = session.get_commit_lsn();
    ASSERT_TRUE(cluster_->get_scheduler().run_until(
        1s, [&] { return session.get_commit_lsn() > lsn; }, 1us));
    session.pause_feed();
    run_for(6s);
    session.resume_feed();
  }
  require(commits_within(3s), "the shard recovers");
}

TEST_P(ForcedRecovery, WaitsForMemberThatRestartsDuringElection) {
  start_with_bug("bug_force_without_reachable_member");
  wipe_two_members();
  get_session(kSiteA).force_recover({});
  get_log_node(kSiteC).kill();
  run_for(3s);
  get_log_node(kSiteC).start();
  require(commits_within(3s), "the shard recovers");
}

TEST_P(ForcedRecovery, WaitsForRequiredMemberThatHasStoppedBeforeRequest) {
  start_with_bug("bug_force_without_reachable_member");
  wipe_two_members();
  get_log_node(kSiteC).kill();
  run_for(1s);
  get_session(kSiteA).force_recover({"log-a1", "log-b1", "log-c1"});
  require(!commits_within(15s), "the request expires without effect");
  get_log_node(kSiteC).start();
  get_session(kSiteA).force_recover({"log-c1"});
}

TEST_P(ForcedRecovery, ReturningMemberKeepsAdoptedLog) {
  start_with_bug("bug_delete_adopted_log");
  const log::Position commit = get_log_node(kSiteC).find_log(kShardId)->get_commit_position();
  get_log_node(kSiteC).kill();
  get_log_node(kSiteB).wipe_disk();
  get_log_node(kSiteB).start();
  run_for(10s);
  get_session(kSiteA).force_recover({});
  ASSERT_TRUE(commits_within(5s));
  for (const char* name : {"log-a1", "log-b1"}) cluster_->get_network().cut_path(name, "log-c1");
  get_log_node(kSiteC).start();
  run_for(1s);
  require(get_log_node(kSiteC).find_log(kShardId)->get_contents().contains(commit),
          "log-c1 keeps its records without the help of its peers");
  for (const char* name : {"log-a1", "log-b1"})
    cluster_->get_network().restore_path(name, "log-c1");
}

TEST_P(ForcedRecovery, OutranksRepeatedRecoveriesOfMissingMember) {
  start_with_bug("bug_count_repeated_recovery");
  application_->allow_data_loss();
  const auto force_recovery = [this] {
    get_log_node(kSiteB).wipe_disk();
    get_log_node(kSiteB).start();
    restart_data_nodes();
    run_for(3s);
    get_session(kSiteB).force_recover({});
    EXPECT_TRUE(commits_within(5s));
    return get_session(kSiteB).get_epoch();
  };
  get_log_node(kSiteC).kill();
  force_recovery();
  const Epoch discarded_epoch = force_recovery();
  get_log_node(kSiteA).kill();
  get_log_node(kSiteC).start();
  require(force_recovery() > discarded_epoch, "the last recovery has the highest epoch");
  restart_data_nodes();
  get_log_node(kSiteA).start();
}

TEST_P(ForcedRecovery, ContinuesBeforeCorruptEntryOnceReplicaIsSaved) {
  start_with_bug("bug_discard_only_readable_prefix");
  const log::Position position = corrupt_only_log();
  get_session(kSiteA).force_recover({});
  run_for(2s);
  require(get_log_node(kSiteC).find_log(kShardId)->get_contents().contains(position),
          "log-c1 keeps its readable entries");
  save_replica(position);
  require(commits_within(5s), "the shard recovers");
}

TEST_P(ForcedRecovery, KeepsCorruptLogOfRequiredMember) {
  start_with_bug("bug_discard_named_unreadable_log");
  const log::Position position = corrupt_only_log();
  get_session(kSiteA).force_recover({});
  run_for(1s);
  get_session(kSiteA).force_recover({"log-c1"});
  save_replica(position);
  require(!commits_within(15s), "the request expires without effect");
  get_session(kSiteA).force_recover({});
}

TEST_P(ForcedRecovery, AdoptsLogThatUnfinishedRecoveryHasLeftOut) {
  start_with_bug("bug_ignore_obsolete_log");
  application_->set_workload_running(false);
  run_for(100ms);
  get_log_node(kSiteC).kill();
  get_log_node(kSiteB).wipe_disk();
  get_log_node(kSiteB).start();
  cluster_->get_network().cut_path("log-a1", "log-b1");
  run_for(10s);
  get_session(kSiteA).force_recover({});
  run_for(1s);
  ASSERT_EQ(get_leader_name(), "");
  get_log_node(kSiteA).kill();
  restart_data_nodes();
  get_log_node(kSiteC).start();
  application_->set_workload_running(true);
  run_for(3s);
  get_session(kSiteC).force_recover({});
  require(commits_within(5s), "the shard recovers");
  cluster_->get_network().restore_path("log-a1", "log-b1");
  get_log_node(kSiteA).start();
}

TEST_P(ForcedRecovery, DivergedMemberKeepsLogUntilOthersCommit) {
  start_with_bug("bug_lead_diverged_member_before_commit");
  return_during_recovery();
  const log::Position end = get_log_node(kSiteC).find_log(kShardId)->get_end();
  run_for(6s);
  require(get_log_node(kSiteC).find_log(kShardId)->get_end() == end, "log-c1 keeps its log");
  end_interruption_of_recovery();
}

TEST_P(ForcedRecovery, DivergedMemberOfQuorumQuarantinesWholeLog) {
  start_with_bug("bug_delete_unreplicated_prefix");
  const log::Position commit = return_during_recovery();
  get_log_node(kSiteB).kill();
  run_for(3s);
  get_session(kSiteA).force_recover({});
  ASSERT_TRUE(commits_within(5s));
  require(get_log_node(kSiteC).has_quarantined(kShardId, {commit.epoch, 2}),
          "log-c1 quarantines the adopted records too");
  end_interruption_of_recovery();
}

TEST_P(ForcedRecovery, IsPossibleIfRefillingMemberCannotBeVerified) {
  start_with_bug("bug_wait_for_unverified_refill", {.client = {.lease_duration = 1s}});
  for (const char* name : {"log-a1", "log-c1"}) cluster_->get_network().cut_path(name, "log-b1");
  get_log_node(kSiteB).wipe_disk();
  get_log_node(kSiteB).start();
  run_for(1s);
  application_->set_workload_running(false);
  run_for(100ms);
  get_log_node(kSiteB).pause_for(5s);
  cluster_->set_site_isolated("c", true);
  run_for(2s);
  get_log_node(kSiteB).kill();
  get_log_node(kSiteB).start();
  run_for(10s);
  require(get_leader_name().empty(), "the leader steps down");
  for (const char* name : {"log-a1", "log-c1"})
    cluster_->get_network().restore_path(name, "log-b1");
  application_->set_workload_running(true);
  cluster_->set_site_isolated("c", false);
}

// Log-a1 would be a sole source, but its restart was not observed. The other members are empty.
TEST_P(ForcedRecovery, ReplacesElectionWithUnverifiedSoleSource) {
  start_with_bug("bug_verify_with_excluded_member");
  cluster_->set_site_isolated("c", true);
  run_for(3s);
  get_log_node(kSiteA).pause_for(5s);
  run_for(3s);
  get_log_node(kSiteA).kill();
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).wipe_disk();
  for (const auto& node : cluster_->get_log_nodes()) node->start();
  cluster_->set_site_isolated("c", false);
  run_for(3s);
  get_session(kSiteB).force_recover({});
  require(commits_within(5s), "the shard recovers");
}

TEST_P(ForcedRecovery, RequestEndsOnceAnotherCopyServes) {
  start_with_bug("bug_keep_force_request");
  get_log_node(kSiteB).kill();
  get_log_node(kSiteC).kill();
  run_for(10s);
  get_session(kSiteC).set_eligible(false);
  get_session(kSiteC).force_recover({});
  get_log_node(kSiteB).start();
  run_for(2s);
  ASSERT_EQ(get_leader_name(), "data-a1");

  get_data_node(kSiteA).kill();
  for (const std::size_t index : {kSiteA, kSiteB}) {
    get_log_node(index).wipe_disk();
    get_log_node(index).start();
  }
  get_session(kSiteC).set_eligible(true);
  require(!commits_within(5s), "the second failure needs a request of its own");
  application_->allow_data_loss();
  get_log_node(kSiteC).start();
  get_session(kSiteC).force_recover({"log-c1"});
}

INSTANTIATE_TEST_SUITE_P(, ForcedRecovery, testing::Bool(), ForcedRecovery::get_run_name);

// Promises of members that were wiped since can elect a leader that only one copy hears of.
TEST_F(LogScenario, LeaderRaisesEpochAboveOneThatOnlyCopyRemembers) {
  start();
  constexpr Epoch kForgottenEpoch = 5000;
  cluster_->get_network().cut_path("log-c1", "data-a1");
  run_for(2s);
  const log::Lead lead{kForgottenEpoch, 1, "data-b1", *cluster_->find_membership(kShardId)};
  get_log_node(kSiteC).get_service()->handle_message(
      /*connection=*/0, encode(kShardId) + encode(log::MessageBody(lead)));
  run_for(100ms);
  ASSERT_EQ(get_session(kSiteC).get_epoch(), kForgottenEpoch);
  get_log_node(kSiteC).wipe_disk();
  get_log_node(kSiteC).start();
  cluster_->get_network().restore_path("log-c1", "data-a1");
  run_for(4s);
  EXPECT_EQ(get_session(kSiteC).get_status().leader_name, "data-a1");
  EXPECT_TRUE(get_session(kSiteC).get_status().has_live_leader);
}

// Sites a and b fail after log-c1 has missed a commit, and site b returns with a rebooted log node.
// The parameter says whether its disk was rolled back too, which no running node can tell.
class RebootAfterLossOfTwoSites : public LogScenario, public testing::WithParamInterface<bool> {};

TEST_P(RebootAfterLossOfTwoSites, WaitsForOperatorWhoLosesWritesOnlyWithOldDisk) {
  start();
  cluster_->set_site_isolated("c", true);
  const log::SimulatedFileSystem old_disk = get_log_node(kSiteB).copy_disk();
  run_for(50ms);
  for (const std::size_t index : {kSiteA, kSiteB}) {
    get_log_node(index).lose_power();
    get_data_node(index).lose_power();
  }
  if (GetParam()) get_log_node(kSiteB).restore_disk(old_disk);
  run_for(2s);
  // The restart drops the appends that the partition has only delayed.
  get_log_node(kSiteC).kill();
  get_log_node(kSiteC).start();
  cluster_->set_site_isolated("c", false);
  get_log_node(kSiteB).start();
  get_data_node(kSiteB).start(*application_);
  EXPECT_FALSE(commits_within(10s));
  expects_violation_ = GetParam();
  get_session(kSiteC).force_recover({"log-b1", "log-c1"});
  EXPECT_EQ(commits_within(2s) && cluster_->get_scheduler().get_violation().empty(), !GetParam());
  get_log_node(kSiteA).start();
}

INSTANTIATE_TEST_SUITE_P(, RebootAfterLossOfTwoSites, testing::Bool());

}  // namespace
}  // namespace keelkv::simulation
