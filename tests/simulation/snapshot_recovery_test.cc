// This file tests which snapshot a copy or a member recovers from, if one is corrupt or obsolete.
#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

class SnapshotRecovery : public MutatedLogScenario {
 protected:
  // No member trims its log, because that needs a snapshot in two sites.
  void publish_snapshot_in_site_a() {
    const log::Position position = get_session(kSiteB).get_commit_position();
    const std::uint64_t state = get_history().records.at(position.lsn).state;
    Network& network = cluster_->get_network();
    for (const char* name : {"log-b1", "log-c1"}) network.cut_path("data-b1", name);
    cluster_->publish_snapshot(get_data_node(kSiteB), kShardId, {position, encode(state)});
    for (const char* name : {"log-b1", "log-c1"}) network.restore_path("data-b1", name);
    ASSERT_EQ(get_log_node(kSiteA).find_log(kShardId)->get_snapshot_position(), position);
  }
};

TEST_P(SnapshotRecovery, CopiesReplayLogIfOnlySnapshotIsCorrupt) {
  start_with_bug("bug_require_corrupt_snapshot");
  publish_snapshot_in_site_a();
  get_log_node(kSiteA).corrupt_snapshot(kShardId);
  restart_data_nodes();
  require(commits_within(5s), "the copies load and elect a leader");
}

TEST_P(SnapshotRecovery, MemberSkipsUnreadableEntriesThroughSnapshot) {
  start_with_bug("bug_retry_unreadable_entry");
  publish_snapshot_in_site_a();
  get_log_node(kSiteA).corrupt_first_entry(kShardId);
  cluster_->get_network().cut_path("log-b1", "log-c1");
  get_log_node(kSiteC).wipe_disk();
  get_log_node(kSiteC).start();
  run_for(5s);
  require(get_log_node(kSiteC).get_service()->is_voting(kShardId), "log-c1 has caught up");
  cluster_->get_network().restore_path("log-b1", "log-c1");
}

// The position stands for a snapshot of records that a forced recovery has discarded.
TEST_P(SnapshotRecovery, MemberRefusesLongerSnapshotOfEarlierEpoch) {
  start_with_bug("bug_store_snapshot_of_discarded_history");
  log::Position position = get_session(kSiteA).get_commit_position();
  position.lsn += 1'000'000;
  restart_data_nodes();
  run_for(2s);
  require(!get_log_node(kSiteA).store_snapshot(kShardId, position), "log-a1 refuses the snapshot");
  restart_data_nodes();
}

INSTANTIATE_TEST_SUITE_P(, SnapshotRecovery, testing::Bool(), SnapshotRecovery::get_run_name);

}  // namespace
}  // namespace keelkv::simulation
