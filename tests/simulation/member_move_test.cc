// A site fails while the member of site a moves from log-a1 to log-a2.
#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

class MemberMove : public LogScenario {
 protected:
  SimulatedLogNode& get_successor() { return cluster_->find_log_node("log-a2"); }

  void run_until(const std::function<bool()>& condition) {
    ASSERT_TRUE(cluster_->get_scheduler().run_until(1s, condition, 100us));
  }
};

TEST_F(MemberMove, CompletesWhileSiteIsSilent) {
  start({.log_nodes_per_site = 2});
  cluster_->set_site_isolated("b", true);
  get_session(kSiteA).replace_member(get_successor().get_address());
  run_for(3s);
  EXPECT_TRUE(get_successor().get_service()->is_voting(kShardId));
  EXPECT_TRUE(commits_within(50ms));
  EXPECT_LT(get_outage_milliseconds(), 10);
  cluster_->set_site_isolated("b", false);
}

TEST_F(MemberMove, SuccessorReadsLastCommitsFromPredecessor) {
  start({.log_nodes_per_site = 2});
  get_data_node(kSiteA).get_application().start_handover(kShardId, "data-b1");
  run_for(1s);
  get_session(kSiteB).replace_member(get_successor().get_address());
  run_until([this] {
    const log::DiskLog* log = get_successor().find_log(kShardId);
    return log != nullptr && log->get_end().lsn >= get_history().get_commit_lsn();
  });
  Network& network = cluster_->get_network();
  for (const char* name : {"log-a2", "log-c1"}) network.cut_path("data-b1", name);
  run_until([this] { return !get_log_node(kSiteA).get_service()->is_voting(kShardId); });
  cluster_->set_site_isolated("b", true);
  ASSERT_GT(get_session(kSiteA).get_commit_lsn(),
            get_successor().find_log(kShardId)->get_end().lsn);

  network.cut_path("log-a1", "log-a2");
  EXPECT_FALSE(commits_within(800ms));
  network.restore_path("log-a1", "log-a2");
  EXPECT_TRUE(commits_within(2s));
  cluster_->set_site_isolated("b", false);
  for (const char* name : {"log-a2", "log-c1"}) network.restore_path("data-b1", name);
}

class FailedMove : public MutatedLogScenario {
 protected:
  void start_without_overruling() {
    // A leader would otherwise overrule the move in a later reconfiguration.
    scope_.enable_bug("bug_reconfigure_only_reported_members");
    start_with_bug("bug_resume_failed_move", {.log_nodes_per_site = 2});
  }

  // Only site a learns of the move, and stays isolated. The successor stops.
  void interrupt_move(std::string_view successor_name) {
    SimulatedLogNode& successor = cluster_->find_log_node(successor_name);
    get_session(kSiteA).replace_member(successor.get_address());
    cluster_->get_scheduler().run_until(
        1s, [this] { return scope_.get_counts().contains("log_move_proposed"); }, 100us);
    cluster_->set_site_isolated("a", true);
    successor.kill();
    run_for(3s);
  }

  void check_promiser_votes() {
    interrupt_move("log-a2");
    get_log_node(kSiteC).kill();
    restart_data_nodes();
    cluster_->set_site_isolated("a", false);
    require(commits_within(3s), "log-a1 and log-b1 elect a leader");
    get_log_node(kSiteC).start();
  }

  void check_move_is_dropped() {
    interrupt_move("log-c2");
    get_data_node(kSiteB).get_application().start_handover(kShardId, "data-c1");
    run_for(1s);
    cluster_->set_site_isolated("a", false);
    run_for(3s);
    cluster_->set_site_isolated("b", true);
    require(commits_within(2s), "the shard survives the loss of another site");
    cluster_->set_site_isolated("b", false);
  }
};

TEST_P(FailedMove, DoesNotKeepItsPromiserFromVoting) {
  start_without_overruling();
  check_promiser_votes();
}

TEST_P(FailedMove, IsDroppedWhenItsOnlyPromiserReturns) {
  start_without_overruling();
  check_move_is_dropped();
}

using FailedMoveWithAllRules = FailedMove;

TEST_F(FailedMoveWithAllRules, DoesNotKeepItsPromiserFromVoting) {
  start({.log_nodes_per_site = 2}, {.mean_write_interval = 1ms});
  check_promiser_votes();
}

TEST_F(FailedMoveWithAllRules, IsDroppedWhenItsOnlyPromiserReturns) {
  start({.log_nodes_per_site = 2}, {.mean_write_interval = 1ms});
  check_move_is_dropped();
}

INSTANTIATE_TEST_SUITE_P(, FailedMove, testing::Bool(), FailedMove::get_run_name);

}  // namespace
}  // namespace keelkv::simulation
