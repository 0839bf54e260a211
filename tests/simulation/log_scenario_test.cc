// This file tests chosen fault sequences. Time is simulated, so the bounds on durations are exact.
#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

TEST_F(LogScenario, SilentSiteCostsOneLeaseAndOneElection) {
  start();
  cluster_->set_site_isolated("a", true);
  run_for(3s);
  EXPECT_EQ(get_leader_name(), "data-b1");
  EXPECT_LT(get_outage_milliseconds(), 340);
  EXPECT_FALSE(get_session(kSiteA).is_leader());
  cluster_->set_site_isolated("a", false);
}

TEST_F(LogScenario, HandoverGoesToSuccessorWithoutWaitingForLease) {
  start();
  get_data_node(kSiteA).get_application().start_handover(kShardId, "data-c1");
  run_for(1s);
  EXPECT_EQ(get_leader_name(), "data-c1");
  EXPECT_LT(get_outage_milliseconds(), 15);
}

TEST_F(LogScenario, SilentOrSlowThirdMemberDelaysNoWrite) {
  start();
  cluster_->set_site_isolated("c", true);
  run_for(3s);
  cluster_->set_site_isolated("c", false);
  run_for(1s);
  get_log_node(kSiteB).stall_disk_for(2s);
  run_for(3s);
  EXPECT_LT(get_outage_milliseconds(), 5);
  EXPECT_EQ(get_history().leader_names.size(), 1);
  EXPECT_EQ(get_session(kSiteA).get_epoch(), 3);  // It has excluded and readmitted log-c1.
}

TEST_F(LogScenario, LongCommandKeepsLeaseAndStuckWorkerLosesIt) {
  start();
  get_data_node(kSiteA).stall_worker_for(4s);
  run_for(5s);
  EXPECT_EQ(get_session(kSiteA).get_epoch(), 1);
  EXPECT_EQ(get_leader_name(), "data-a1");
  get_data_node(kSiteA).stall_worker_for(10s);
  run_for(6s);
  EXPECT_EQ(get_leader_name(), "data-b1");
}

TEST_F(LogScenario, LeaderThatCannotReceiveLetsItsLeaseExpire) {
  start();
  for (const auto& node : cluster_->get_log_nodes()) {
    cluster_->get_network().cut_path(node->get_address().name, "data-a1");
  }
  run_for(3s);
  EXPECT_EQ(get_leader_name(), "data-b1");
  EXPECT_LT(get_outage_milliseconds(), 650);
  get_data_node(kSiteA).kill();
}

TEST_F(LogScenario, ElectsAndRecoversWhenEverySyncTakesLongerThanLease) {
  start({}, {.mean_write_interval = 5ms});
  for (const auto& node : cluster_->get_log_nodes()) {
    node->min_sync_duration = node->max_sync_duration = 800ms;
  }
  get_data_node(kSiteA).kill();
  EXPECT_TRUE(commits_within(10s));
  get_log_node(kSiteC).lose_power();
  get_log_node(kSiteC).start();
  get_data_node(kSiteA).start(*application_);
}

TEST_F(LogScenario, LeaderStepsDownWhenOnlyOneDiskWorks) {
  start({}, {.mean_write_interval = 5ms});
  get_log_node(kSiteB).stall_disk_for(8s);
  get_log_node(kSiteC).stall_disk_for(8s);
  run_for(6s);
  EXPECT_EQ(get_leader_name(), "");
}

TEST_F(LogScenario, LeaderStepsDownWhenItsRaisesTimeOut) {
  start({}, {.mean_write_interval = 200ms});
  application_->set_workload_running(false);
  get_log_node(kSiteC).lose_power();
  run_for(1s);
  for (const std::size_t index : {kSiteA, kSiteB}) get_log_node(index).stall_disk_for(20s);
  get_log_node(kSiteC).start();
  run_for(2s);
  application_->set_workload_running(true);
  run_for(5s);
  EXPECT_EQ(get_leader_name(), "");
  run_for(15s);
}

TEST_F(LogScenario, LeaderStepsDownWhenOnlyOneMemberAndLearnerStoreEntries) {
  start({.log_nodes_per_site = 2}, {.mean_write_interval = 5ms});
  get_log_node(kSiteB).kill();
  get_log_node(kSiteC).stall_disk_for(10s);
  get_log_node(kSiteA).min_sync_duration = get_log_node(kSiteA).max_sync_duration = 5ms;
  get_session(kSiteA).replace_member(cluster_->find_log_node("log-c2").get_address());
  run_for(7s);
  EXPECT_EQ(get_leader_name(), "");
  get_log_node(kSiteB).start();
}

TEST_F(LogScenario, LeaderStepsDownWhenDisksStall) {
  start();
  for (const auto& node : cluster_->get_log_nodes()) node->stall_disk_for(8s);
  while (commits_within(200ms)) continue;
  EXPECT_TRUE(cluster_->get_scheduler().run_until(
      6s, [this] { return !get_session(kSiteA).is_leader(); }, 1ms));
}

TEST_F(LogScenario, CatchUpReadsManyChunksPerRoundTrip) {
  start();
  get_log_node(kSiteC).kill();
  run_for(10s);
  application_->set_workload_running(false);
  run_for(100ms);
  const Lsn commit_lsn = get_history().get_commit_lsn();
  ASSERT_GT(get_log_node(kSiteA).find_log(kShardId)->get_size_bytes(), 2 * kMiB);
  cluster_->get_network().conditions.site_delay = 40ms;
  get_log_node(kSiteC).start();
  run_for(1s);
  EXPECT_GE(get_log_node(kSiteC).find_log(kShardId)->get_end().lsn, commit_lsn);
  application_->set_workload_running(true);
}

TEST_F(LogScenario, NothingCommitsWithoutMajority) {
  start();
  get_log_node(kSiteB).kill();
  get_log_node(kSiteC).kill();
  EXPECT_FALSE(commits_within(5s));
  get_log_node(kSiteB).start();
  get_log_node(kSiteC).start();
}

TEST_F(LogScenario, ProvenRestartVotesWhileAnotherSiteIsSilent) {
  start();
  cluster_->set_site_isolated("a", true);
  get_log_node(kSiteB).kill();
  run_for(2s);
  get_log_node(kSiteB).start();
  EXPECT_TRUE(commits_within(1s));
  cluster_->set_site_isolated("a", false);
}

TEST_F(LogScenario, RolledBackMemberWaitsForOnlyOtherHolderOfWrites) {
  // The reboot alone has to block the election, as it does if a copy has observed the restarts.
  scope_.enable_bug("bug_trust_unobserved_restart");
  has_witnesses_ = false;
  start();
  const log::SimulatedFileSystem old_disk = get_log_node(kSiteB).copy_disk();
  get_log_node(kSiteC).kill();
  run_for(1s);
  get_log_node(kSiteA).kill();
  get_log_node(kSiteB).restore_disk(old_disk);
  get_log_node(kSiteB).lose_power();
  get_log_node(kSiteB).start();
  get_log_node(kSiteC).start();
  restart_data_nodes();
  EXPECT_FALSE(commits_within(10s));
  const std::vector<log::MemberStatus>& members = get_session(kSiteA).get_status().members;
  EXPECT_EQ(members[kSiteA].health, log::MemberHealth::kUnreachable);
  EXPECT_EQ(members[kSiteB].health, log::MemberHealth::kRecovering);
  EXPECT_EQ(members[kSiteC].health, log::MemberHealth::kVoting);
  get_log_node(kSiteA).start();
}

TEST_F(LogScenario, SizeAfterSnapshotIgnoresStalledAndUntrimmedMembers) {
  start();
  get_log_node(kSiteC).stall_disk_for(8s);
  run_for(4s);
  const log::Position snapshot = get_session(kSiteA).get_commit_position();
  const auto get_size_bytes = [this] {
    return static_cast<double>(get_log_node(kSiteB).find_log(kShardId)->get_size_bytes());
  };
  const double earlier_bytes = get_size_bytes();
  run_for(1s);
  application_->set_workload_running(false);
  ASSERT_TRUE(get_log_node(kSiteA).store_snapshot(kShardId, snapshot));
  ASSERT_TRUE(get_log_node(kSiteA).trim_to_snapshot(kShardId));
  run_for(2s);
  const double expected_bytes = get_size_bytes() - earlier_bytes;
  EXPECT_NEAR(static_cast<double>(get_session(kSiteA).get_status().log_bytes_after_snapshot),
              expected_bytes, expected_bytes / 4);
  application_->set_workload_running(true);
}

TEST_F(LogScenario, PrimaryInstallsWipedMemberWithoutFailover) {
  start({}, {.mean_write_interval = 1ms, .mean_snapshot_interval = 1s});
  get_log_node(kSiteC).wipe_disk();
  get_log_node(kSiteC).start();
  run_for(2s);
  EXPECT_TRUE(get_log_node(kSiteC).get_service()->is_voting(kShardId));
  EXPECT_EQ(get_history().leader_names.size(), 1);
  EXPECT_LT(get_outage_milliseconds(), 10);
}

TEST_F(LogScenario, PowerLossEverywhereWithOneEmptyDiskLosesNothing) {
  start();
  for (const auto& node : cluster_->get_log_nodes()) node->lose_power();
  get_log_node(kSiteA).wipe_disk();
  for (const auto& node : cluster_->get_log_nodes()) node->start();
  restart_data_nodes();
  EXPECT_TRUE(commits_within(2s));
}

TEST_F(LogScenario, MemberMovesUnderLoadAndOldCopyIsDeleted) {
  start({.log_nodes_per_site = 2}, {.mean_write_interval = 1ms, .mean_snapshot_interval = 1s});
  SimulatedLogNode& destination = cluster_->find_log_node("log-b2");
  get_session(kSiteA).replace_member(destination.get_address());
  run_for(3s);
  EXPECT_TRUE(destination.get_service()->is_voting(kShardId));
  EXPECT_EQ(get_log_node(kSiteB).find_log(kShardId)->get_size_bytes(), 0);
  EXPECT_EQ(get_session(kSiteC).get_status().members[kSiteB].node.name, "log-b2");
  EXPECT_LT(get_outage_milliseconds(), 10);
}

TEST_F(LogScenario, LaterLeaderDeletesCopyOfMemberThatWasDownDuringItsMove) {
  start({.log_nodes_per_site = 2});
  get_log_node(kSiteB).kill();
  get_session(kSiteA).replace_member(cluster_->find_log_node("log-b2").get_address());
  run_for(2s);
  restart_data_nodes();
  get_log_node(kSiteB).start();
  run_for(2s);
  ASSERT_GT(get_log_node(kSiteB).find_log(kShardId)->get_size_bytes(), 0);
  for (const auto& node : cluster_->get_log_nodes()) {
    get_session(kSiteA).discard_former_member(node->get_address());
  }
  run_for(1s);
  EXPECT_EQ(get_log_node(kSiteB).find_log(kShardId)->get_size_bytes(), 0);
  const log::LogStatus tombstone = *get_log_node(kSiteB).get_service()->get_status(kShardId);
  EXPECT_EQ(tombstone.state.membership[kSiteB].node.name, "log-b2");
  EXPECT_FALSE(get_log_node(kSiteB).get_service()->is_voting(kShardId));
  for (const char* name : {"log-a1", "log-b2", "log-c1"}) {
    EXPECT_TRUE(cluster_->find_log_node(name).get_service()->is_voting(kShardId)) << name;
  }
  // This allows for the exclusion, the move and one election.
  EXPECT_EQ(get_session(kSiteA).get_epoch(), 4);
}

class FormerMembers : public LogScenario, public testing::WithParamInterface<bool> {};

TEST_P(FormerMembers, ElectNobodyWhileCurrentOnesAreUnreachable) {
  // The non-members have to suffice, as they do for a copy whose seeds are only the former members.
  scope_.enable_bug("bug_elect_without_silent_node");
  start({.log_nodes_per_site = 2});
  restore_first_membership(/*wipes_third_member=*/GetParam());
  for (const char* name : {"log-b2", "log-c2"}) set_paths_cut(name, true);
  restart_data_nodes();
  EXPECT_FALSE(commits_within(10s));
  EXPECT_EQ(get_leader_name(), "");
  for (const char* name : {"log-b2", "log-c2"}) set_paths_cut(name, false);
  EXPECT_TRUE(commits_within(30s));
  EXPECT_GT(scope_.get_counts().at("log_non_member_objected"), 0);
}

TEST_P(FormerMembers, ElectNobodyWhileSeedsWithCurrentOnesAreUnreachable) {
  start({.log_nodes_per_site = 2});
  restore_first_membership(/*wipes_third_member=*/GetParam());
  for (const char* name : {"log-b2", "log-c2"}) set_paths_cut(name, true);
  restart_data_nodes();
  EXPECT_FALSE(commits_within(10s));
  for (const char* name : {"log-b2", "log-c2"}) set_paths_cut(name, false);
  EXPECT_TRUE(commits_within(30s));
}

INSTANTIATE_TEST_SUITE_P(, FormerMembers, testing::Bool());

TEST_F(LogScenario, ElectionWithDamagedMemberNeedsOtherLogNodesOfTwoSitesOrForce) {
  start({.log_nodes_per_site = 2});
  for (const auto& node : cluster_->get_log_nodes()) node->lose_power();
  get_log_node(kSiteA).wipe_disk();
  for (const std::size_t index : {kSiteA, kSiteB, kSiteC}) get_log_node(index).start();
  cluster_->find_log_node("log-a2").start();
  restart_data_nodes();
  EXPECT_FALSE(commits_within(10s));
  cluster_->find_log_node("log-b2").start();
  EXPECT_TRUE(commits_within(10s));

  for (const auto& node : cluster_->get_log_nodes()) node->lose_power();
  get_log_node(kSiteB).wipe_disk();
  for (const std::size_t index : {kSiteA, kSiteB, kSiteC}) get_log_node(index).start();
  EXPECT_FALSE(commits_within(30s));
  for (const std::size_t index : {kSiteA, kSiteB, kSiteC}) get_session(index).force_recover({});
  EXPECT_TRUE(commits_within(2s));
  for (const auto& node : cluster_->get_log_nodes()) node->start();
}

TEST_F(LogScenario, TwoEmptyDisksNeedForcedRecovery) {
  start();
  get_log_node(kSiteC).kill();
  run_for(1s);
  for (const std::size_t index : {kSiteA, kSiteB}) get_log_node(index).wipe_disk();
  for (const auto& node : cluster_->get_log_nodes()) node->start();
  EXPECT_FALSE(commits_within(10s));
  application_->allow_data_loss();
  get_session(kSiteB).force_recover({});
  EXPECT_TRUE(commits_within(2s));
}

TEST_F(LogScenario, MemberThatMissedForcedRecoveryDiscardsItsLog) {
  start();
  get_log_node(kSiteC).kill();
  run_for(1s);
  get_log_node(kSiteA).kill();
  get_log_node(kSiteB).wipe_disk();
  get_log_node(kSiteB).start();
  get_log_node(kSiteC).start();
  EXPECT_FALSE(commits_within(3s));
  application_->allow_data_loss();
  get_session(kSiteC).force_recover({});
  EXPECT_TRUE(commits_within(2s));
  get_log_node(kSiteA).start();
  run_for(2s);
  EXPECT_EQ(scope_.get_counts().at("log_discarded_by_leader"), 1);
  // The member that returned must be able to stand in for another one.
  get_log_node(kSiteC).kill();
  restart_data_nodes();
  EXPECT_TRUE(commits_within(2s));
  get_log_node(kSiteC).start();
}

TEST_F(LogScenario, CreatingExistingLogSucceedsAndChangesNothing) {
  start();
  std::optional<Status> result;
  get_data_node(kSiteB).get_log_client().create_log(
      kShardId,
      {get_log_node(0).get_address(), get_log_node(1).get_address(), get_log_node(2).get_address()},
      [&](Status status) { result = std::move(status); });
  run_for(1s);
  EXPECT_TRUE(result && *result);
  EXPECT_EQ(get_session(kSiteA).get_epoch(), 1);
}

TEST_F(LogScenario, CreationNeedsAllNodesAndDeletionRemovesLog) {
  start();
  constexpr ShardId kNewShardId = 7;
  log::LogClient& client = get_data_node(kSiteA).get_log_client();
  const std::array nodes{get_log_node(0).get_address(), get_log_node(1).get_address(),
                         get_log_node(2).get_address()};
  Status result;
  const auto store_result = [&](Status status) { result = std::move(status); };
  get_log_node(kSiteC).kill();
  client.create_log(kNewShardId, nodes, store_result);
  run_for(11s);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().message,
            "cannot create the log of shard 7: log node \"log-c1\" is unreachable");
  get_log_node(kSiteC).start();
  client.create_log(kNewShardId, nodes, store_result);
  run_for(1s);
  EXPECT_TRUE(result);
  EXPECT_TRUE(get_log_node(kSiteC).get_service()->is_voting(kNewShardId));
  client.delete_log(kNewShardId, nodes[kSiteC], /*lineage=*/{}, store_result);
  run_for(1s);
  EXPECT_TRUE(result);
  EXPECT_EQ(get_log_node(kSiteC).find_log(kNewShardId), nullptr);
}

TEST_F(LogScenario, CreationWaitsUntilEveryMemberHasSyncedTheLog) {
  start();
  constexpr ShardId kNewShardId = 7;
  std::optional<Status> result;
  get_log_node(kSiteB).stall_disk_for(2s);
  get_data_node(kSiteA).get_log_client().create_log(
      kNewShardId,
      {get_log_node(0).get_address(), get_log_node(1).get_address(), get_log_node(2).get_address()},
      [&](Status status) { result = std::move(status); });
  run_for(1s);
  EXPECT_FALSE(result);
  run_for(2s);
  EXPECT_TRUE(result && *result);
}

TEST_F(LogScenario, IdleShardsSendFewMessages) {
  constexpr std::uint32_t kShardCount = 64;
  start({.shard_count = kShardCount}, {.mean_write_interval = 500ms});
  application_->set_workload_running(false);
  run_for(1s);
  const std::uint64_t message_count = cluster_->get_network().get_message_count();
  run_for(10s);
  // Per second: 21 for each shard, and 40 for each pair of a data node and a log node.
  // Each pair of a data node and a log node also exchanges two clock samples a second.
  EXPECT_LE(cluster_->get_network().get_message_count() - message_count,
            10 * (21 * kShardCount + (40 + 4) * 9));
  application_->set_workload_running(true);
}

}  // namespace
}  // namespace keelkv::simulation
