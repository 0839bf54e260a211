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

INSTANTIATE_TEST_SUITE_P(, ClusterIdentity, testing::Bool(), ClusterIdentity::get_run_name);

}  // namespace
}  // namespace keelkv::simulation
