// A log node's elapsed-time clock stops, and the primary's site then becomes unreachable.
#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

class StoppedLogClock : public LogScenario {
 protected:
  void stop_clock() {
    for (Clock* clock : cluster_->list_clocks(get_log_node(kSiteB).get_machine_id())) {
      clock->stop_for(15s);
    }
    run_for(1s);
  }
};

TEST_F(StoppedLogClock, LeaseExpiresOnTwoOtherMachines) {
  start();
  stop_clock();
  cluster_->set_site_isolated("a", true);
  EXPECT_TRUE(commits_within(3s));
  EXPECT_GT(scope_.get_counts().at("log_lease_expired_by_other_machines"), 0);
  run_for(5s);
  EXPECT_TRUE(commits_within(50ms));
  cluster_->set_site_isolated("a", false);
}

TEST_F(StoppedLogClock, MemberCatchesUpWithoutItsTimers) {
  start();
  stop_clock();
  get_log_node(kSiteB).kill();
  run_for(1s);
  cluster_->set_site_isolated("a", true);
  get_log_node(kSiteB).start();
  EXPECT_TRUE(commits_within(5s));
  cluster_->set_site_isolated("a", false);
}

// Site c cannot tell this from a jump of its own clock, while the primary still has its lease.
TEST_F(StoppedLogClock, OneOtherMachineExpiresNoLease) {
  start({.shared_machine_sites = {"b", "c"}});
  stop_clock();
  cluster_->set_site_isolated("a", true);
  EXPECT_FALSE(commits_within(5s));
  EXPECT_FALSE(scope_.get_counts().contains("log_lease_expired_by_other_machines"));
  scope_.enable_bug("bug_expire_on_one_machine");
  run_for(2s);
  EXPECT_TRUE(scope_.get_counts().contains("log_lease_expired_by_other_machines"));
  cluster_->set_site_isolated("a", false);
}

}  // namespace
}  // namespace keelkv::simulation
