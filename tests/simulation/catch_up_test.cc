#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

class CatchUpScenario : public MutatedLogScenario {};

TEST_P(CatchUpScenario, FailoverDoesNotWaitForSilentPeer) {
  start_with_bug("bug_wait_for_silent_peer");
  // This catch-up leaves log-c1 connected to log-a1.
  cluster_->set_site_isolated("c", true);
  run_for(3s);
  cluster_->set_site_isolated("c", false);
  run_for(3s);

  // The successor then knows of commits that log-c1 lacks.
  cluster_->get_network().cut_path("data-a1", "log-c1");
  run_for(10ms);
  get_history().longest_write_outage = {};
  cluster_->set_site_isolated("a", true);
  run_for(3s);
  require(
      get_outage_milliseconds() < 380,
      fmt::format("the outage of {} ms is one lease and one election", get_outage_milliseconds()));
  cluster_->get_network().restore_path("data-a1", "log-c1");
  cluster_->set_site_isolated("a", false);
}

INSTANTIATE_TEST_SUITE_P(, CatchUpScenario, testing::Bool(), MutatedLogScenario::get_run_name);

}  // namespace
}  // namespace keelkv::simulation
