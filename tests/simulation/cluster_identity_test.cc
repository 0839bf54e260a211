// This file tests a log node that starts on its disk from an earlier cluster with the same names.
#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

// Returns the disk of log-a1 in a cluster that has had more elections than the tested one.
log::SimulatedFileSystem make_earlier_disk() {
  Cluster cluster(/*seed=*/1, {});
  RecordApplication application(cluster, {.mean_write_interval = 1ms});
  cluster.start(application);
  for (int restart_count = 0; restart_count < 5; ++restart_count) {
    cluster.get_scheduler().run_until(2s);
    EXPECT_TRUE(cluster.get_log_node(kSiteA).bind_to_cluster("earlier"));
    for (const auto& node : cluster.get_data_nodes()) {
      node->kill();
      node->start(application);
    }
  }
  cluster.stop();
  return cluster.get_log_node(kSiteA).copy_disk();
}

class ClusterIdentity : public MutatedLogScenario {
 protected:
  void start_member_on_earlier_disk() {
    for (const auto& node : cluster_->get_log_nodes())
      ASSERT_TRUE(node->bind_to_cluster("current"));
    run_for(2s);
    get_log_node(kSiteA).lose_power();
    get_log_node(kSiteA).restore_disk(earlier_disk_);
    get_log_node(kSiteA).start();
    earlier_end_ = get_log_node(kSiteA).find_log(kShardId)->get_end();
  }

  void require_unchanged_log_and_wipe_disk() {
    SimulatedLogNode& node = get_log_node(kSiteA);
    require(node.find_log(kShardId)->get_end() == earlier_end_, "the earlier log is unchanged");
    require(!node.bind_to_cluster("current"), "log-a1 refuses the current cluster");
    node.wipe_disk();
    node.start();
  }

  const log::SimulatedFileSystem earlier_disk_ = make_earlier_disk();
  log::Position earlier_end_;
};

TEST_P(ClusterIdentity, RunningCopiesIgnoreLogOfEarlierCluster) {
  start_with_bug("bug_ignore_cluster_id");
  start_member_on_earlier_disk();
  run_for(3s);
  get_data_node(kSiteA).kill();
  require(commits_within(3s), "the other members elect a leader");
  require_unchanged_log_and_wipe_disk();
}

TEST_P(ClusterIdentity, LogOfEarlierClusterIgnoresWatches) {
  start_with_bug("bug_accept_watch_of_other_cluster");
  // This election skips epochs, so the copies report commits beyond the earlier log.
  get_log_node(kSiteA).kill();
  restart_data_nodes();
  ASSERT_TRUE(commits_within(5s));
  get_log_node(kSiteA).start();
  start_member_on_earlier_disk();
  const log::LogService& service = *get_log_node(kSiteA).get_service();
  const log::AcceptorState state = service.get_status(kShardId)->state;
  run_for(2s);
  require(service.get_status(kShardId)->state == state, "the earlier log keeps its state");
  require_unchanged_log_and_wipe_disk();
}

TEST_P(ClusterIdentity, StartingCopiesWaitForSecondSite) {
  start_with_bug("bug_ignore_cluster_id");
  start_member_on_earlier_disk();
  restart_data_nodes();
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).pause_for(500ms);
  require(commits_within(3s), "the other members elect a leader");
  require_unchanged_log_and_wipe_disk();
}

// The disk that log-a1 had before may know epochs that a reverted member has forgotten.
TEST_P(ClusterIdentity, ElectionWithoutConnectedMemberSkipsEpochs) {
  start_with_bug("bug_skip_epochs_only_if_disconnected");
  start_member_on_earlier_disk();
  for (const auto& node : cluster_->get_data_nodes()) node->kill();
  run_for(1s);
  restart_data_nodes();
  ASSERT_TRUE(commits_within(5s));
  require(get_session(kSiteB).get_epoch() > log::kMinEpochGap, "the election skips epochs");
  require_unchanged_log_and_wipe_disk();
}

TEST_P(ClusterIdentity, CopyReportsThatItHasTrustedTheWrongSite) {
  start_with_bug("bug_ignore_cluster_id");
  start_member_on_earlier_disk();
  application_->set_workload_running(false);
  // The application would report the foreign records as a violation.
  get_data_node(kSiteA).kill();
  for (const char* name : {"log-b1", "log-c1"}) cluster_->get_network().cut_path(name, "data-a1");
  get_data_node(kSiteA).start(*application_);
  get_session(kSiteA).pause_feed();
  run_for(2s);
  require(!get_session(kSiteA).get_status().members.empty(), "the only reachable site is used");
  for (const char* name : {"log-b1", "log-c1"})
    cluster_->get_network().restore_path(name, "data-a1");
  run_for(5s);
  require(get_session(kSiteA).get_status().has_misidentified_cluster, "the copy reports it");
  get_data_node(kSiteA).kill();
  require_unchanged_log_and_wipe_disk();
  application_->set_workload_running(true);
}

// Only log-a1 and the second directory of log-b1 have the last commits.
TEST_P(ClusterIdentity, EarlierDirectoryOfNodeLosesItsRestartProof) {
  start_with_bug("bug_keep_proof_of_earlier_directory");
  // The proof has to suffice, as it does for a copy that has observed the restart.
  scope_.enable_bug("bug_trust_unobserved_restart");
  SimulatedLogNode& node = get_log_node(kSiteB);
  ASSERT_TRUE(node.bind_to_cluster("current"));
  get_log_node(kSiteC).kill();
  run_for(3s);
  node.switch_directory();
  node.start();
  ASSERT_TRUE(node.bind_to_cluster("current"));
  run_for(2s);
  ASSERT_TRUE(commits_within(3s));
  get_log_node(kSiteA).kill();
  node.switch_directory();
  node.start();
  get_log_node(kSiteC).start();
  restart_data_nodes();
  run_for(5s);
  get_log_node(kSiteA).start();
}

INSTANTIATE_TEST_SUITE_P(, ClusterIdentity, testing::Bool(), ClusterIdentity::get_run_name);

// No node has a cluster ID, as during the upgrade from release 0.3.
class DirectoryWithoutId : public MutatedLogScenario {
 protected:
  void upgrade_node(std::size_t index) {
    get_log_node(index).remove_cluster_id();
    get_log_node(index).start();
  }

  // The earlier cluster runs for `duration`.
  void upgrade_on_earlier_disks(std::initializer_list<std::size_t> indexes,
                                Duration duration = 4s) {
    Cluster cluster(/*seed=*/1, {});
    RecordApplication application(cluster, {.mean_write_interval = 1ms});
    cluster.start(application);
    cluster.get_scheduler().run_until(duration);
    cluster.stop();
    for (const std::size_t index : indexes) {
      get_log_node(index).lose_power();
      get_log_node(index).restore_disk(cluster.get_log_node(index).copy_disk());
      upgrade_node(index);
    }
  }

  bool is_checking_identity(std::size_t index) {
    const log::LogService* service = get_log_node(index).get_service();
    return service != nullptr && service->is_checking_identity();
  }

  // It returns at once, because a leader that goes on with a foreign log can fail an assertion.
  void wait_for_identity_check() {
    cluster_->get_scheduler().run_until(
        3s, [this] { return !is_checking_identity(kSiteA); }, 100us);
  }

  void require_refusal_and_wipe_disk() {
    wait_for_identity_check();
    require(get_log_node(kSiteA).has_refused_directory(), "log-a1 refuses its directory");
    get_log_node(kSiteA).wipe_disk();
    get_log_node(kSiteA).start();
  }
};

TEST_P(DirectoryWithoutId, IsRefusedIfUnrelatedToTwoSites) {
  start_with_bug("bug_accept_unrelated_directory");
  upgrade_on_earlier_disks({kSiteA});
  require_refusal_and_wipe_disk();
}

TEST_P(DirectoryWithoutId, IsRefusedIfItsLogsAreOnlyInJournal) {
  start_with_bug("bug_accept_unrelated_directory");
  upgrade_on_earlier_disks({kSiteA}, 50ms);
  require_refusal_and_wipe_disk();
}

TEST_P(DirectoryWithoutId, WaitsForThirdSiteIfTwoAreUnrelated) {
  start_with_bug("bug_accept_unrelated_directory");
  for (const auto& node : cluster_->get_data_nodes()) node->kill();
  get_log_node(kSiteC).kill();
  upgrade_on_earlier_disks({kSiteA});
  upgrade_node(kSiteB);
  wait_for_identity_check();
  require(is_checking_identity(kSiteA) && is_checking_identity(kSiteB), "both nodes wait");
  restart_data_nodes();
  upgrade_node(kSiteC);
  require_refusal_and_wipe_disk();
}

TEST_P(DirectoryWithoutId, TwoDoNotOutvoteRunningMember) {
  start_with_bug("bug_outvote_active_directory");
  get_log_node(kSiteB).lose_power();
  const log::SimulatedFileSystem current_disk = get_log_node(kSiteB).copy_disk();
  upgrade_on_earlier_disks({kSiteA, kSiteB});
  wait_for_identity_check();
  require(is_checking_identity(kSiteA), "log-a1 serves nothing");
  get_log_node(kSiteB).lose_power();
  get_log_node(kSiteB).restore_disk(current_disk);
  upgrade_node(kSiteB);
  require_refusal_and_wipe_disk();
}

// Only nodes without the log answer, so the logs cannot be compared.
TEST_P(DirectoryWithoutId, IsRefusedAfterFinalization) {
  start_with_bug("bug_accept_directory_after_finalization", {.log_nodes_per_site = 2});
  for (const auto& node : cluster_->get_log_nodes()) node->finalize_upgrade();
  run_for(500ms);
  for (const char* name : {"log-b1", "log-c1"}) cluster_->get_network().cut_path(name, "log-a1");
  upgrade_on_earlier_disks({kSiteA});
  require_refusal_and_wipe_disk();
  for (const char* name : {"log-b1", "log-c1"})
    cluster_->get_network().restore_path(name, "log-a1");
}

TEST_P(DirectoryWithoutId, IsAcceptedAfterForcedRecoveryWithNewIncarnations) {
  start_with_bug("bug_refuse_directory_after_forced_recovery");
  const log::Position end = get_log_node(kSiteA).find_log(kShardId)->get_end();
  get_log_node(kSiteA).kill();
  for (const std::size_t index : {kSiteB, kSiteC}) {
    get_log_node(index).lose_power();
    get_log_node(index).start();
  }
  restart_data_nodes();
  run_for(3s);
  get_session(kSiteB).force_recover({});
  ASSERT_TRUE(commits_within(5s));
  upgrade_node(kSiteA);
  run_for(2s);
  const log::DiskLog* log = get_log_node(kSiteA).find_log(kShardId);
  require(log != nullptr && log->get_end() > end, "log-a1 follows the new leader");
}

TEST_P(DirectoryWithoutId, IsAcceptedAfterPromiseThatReplacesAllIncarnations) {
  start_with_bug("bug_relate_only_memberships");
  for (const auto& node : cluster_->get_log_nodes()) node->lose_power();
  run_for(2s);
  for (const auto& node : cluster_->get_log_nodes()) node->start();
  get_log_node(kSiteA).stall_disk_for(3s);
  run_for(2900ms);
  get_log_node(kSiteA).lose_power();
  upgrade_node(kSiteA);
  wait_for_identity_check();
  require(!get_log_node(kSiteA).has_refused_directory(), "log-a1 accepts its directory");
}

INSTANTIATE_TEST_SUITE_P(, DirectoryWithoutId, testing::Bool(), DirectoryWithoutId::get_run_name);

TEST_F(LogScenario, TwoDirectoriesWithoutIdConfirmEachOther) {
  start();
  get_log_node(kSiteC).kill();
  for (const std::size_t index : {kSiteA, kSiteB}) {
    get_log_node(index).remove_cluster_id();
    get_log_node(index).start();
  }
  EXPECT_TRUE(commits_within(5s));
  get_log_node(kSiteC).start();
}

}  // namespace
}  // namespace keelkv::simulation
