// Leases whose duration follows the delay of their renewals, with the default settings.
#include "config/configuration.h"
#include "log/client/lease_duration_policy.h"
#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

using log::LeaseDurationPolicy;

class AdaptiveLease : public LogScenario {
 protected:
  void start_with_short_lease(ClusterOptions options = {}) {
    options.client.lease_duration = config::LogSettings().lease_duration;
    options.min_lease_duration = config::LogSettings().min_lease_duration;
    start(options);
    run_for(1s);
    ASSERT_EQ(get_granted_duration(), options.min_lease_duration);
  }

  Duration get_granted_duration() {
    return get_log_node(kSiteB).get_service()->get_status(kShardId)->lease.duration;
  }

  // The earliest time as `now` selects only pauses that have ended.
  bool has_first_node_paused() {
    return get_data_node(kSiteA).get_lease_table().get_last_pause_time(MonotonicTime::min()) !=
           MonotonicTime::min();
  }

  void isolate_first_site() {
    cluster_->set_site_isolated("a", true);
    run_for(1s);
    cluster_->set_site_isolated("a", false);
  }

  void return_leadership_to_first_site() {
    run_for(2s);
    ASSERT_EQ(get_leader_name(), "data-b1");
    get_data_node(kSiteB).get_worker().run(
        [this] { get_session(kSiteB).release_leadership("data-a1"); });
    run_for(500ms);
    ASSERT_EQ(get_leader_name(), "data-a1");
  }

  // The members receive the first request for a short lease, and nothing after it.
  void isolate_when_lease_shrinks() {
    start_with_short_lease({.client = {.read_mode = ReadMode::kLease}});
    get_data_node(kSiteA).pause_for(95ms);
    run_for(1s);
    ASSERT_TRUE(cluster_->get_scheduler().run_until(
        LeaseDurationPolicy::kDelayRetention, [this] { return get_granted_duration() == 120ms; },
        500us));
    run_for(500us);
    isolate_first_site();
    EXPECT_NE(get_history().leader_names.size(), 1);
  }
};

TEST_F(AdaptiveLease, ReplacesPrimaryOfSilentSiteAfterShortLease) {
  start_with_short_lease();
  isolate_first_site();
  EXPECT_EQ(get_leader_name(), "data-b1");
  EXPECT_LT(get_outage_milliseconds(), 150);
}

TEST_F(AdaptiveLease, DoesTheSameWhereNodesShareMachines) {
  start_with_short_lease({.shared_machine_sites = {"a", "b", "c"}});
  isolate_first_site();
  EXPECT_LT(get_outage_milliseconds(), 155);
}

TEST_F(AdaptiveLease, GrowsWithPausesAndShrinksAfterThem) {
  start_with_short_lease();
  for (const Duration pause : {70ms, 150ms, 250ms, 250ms}) {
    get_data_node(kSiteA).pause_for(pause);
    run_for(2s);
  }
  EXPECT_EQ(get_granted_duration(), 300ms);
  run_for(LeaseDurationPolicy::kDelayRetention);
  EXPECT_EQ(get_granted_duration(), 120ms);
  EXPECT_EQ(get_session(kSiteA).get_epoch(), 1);
}

TEST_F(AdaptiveLease, StaysShortAfterPauseThatNoLeaseOutlasts) {
  start_with_short_lease();
  EXPECT_FALSE(has_first_node_paused());
  get_data_node(kSiteA).pause_for(700ms);
  return_leadership_to_first_site();
  EXPECT_EQ(get_granted_duration(), 120ms);
  EXPECT_TRUE(has_first_node_paused());
}

TEST_F(AdaptiveLease, StaysShortAfterIsolation) {
  start_with_short_lease();
  isolate_first_site();
  return_leadership_to_first_site();
  EXPECT_EQ(get_granted_duration(), 120ms);
}

TEST_F(AdaptiveLease, GrowsWithRoundTripTime) {
  start_with_short_lease();
  cluster_->get_network().extra_site_delays["a"] = 45ms;
  run_for(2s);
  EXPECT_EQ(get_granted_duration(), 300ms);
  EXPECT_EQ(get_session(kSiteA).get_epoch(), 1);
  cluster_->get_network().extra_site_delays.clear();
}

TEST_F(AdaptiveLease, PauseOfAllMachinesCausesNoElection) {
  start_with_short_lease();
  for (const auto& node : cluster_->get_data_nodes()) node->pause_for(250ms);
  for (const auto& node : cluster_->get_log_nodes()) node->pause_for(250ms);
  run_for(2s);
  EXPECT_EQ(get_session(kSiteA).get_epoch(), 1);
}

TEST_F(AdaptiveLease, HolderDiscardsLongerGrants) { isolate_when_lease_shrinks(); }

TEST_F(AdaptiveLease, HolderThatKeepsLongerGrantsAnswersStaleRead) {
  scope_.enable_bug("bug_keep_grants_of_longer_lease");
  expects_violation_ = true;
  isolate_when_lease_shrinks();
}

}  // namespace
}  // namespace keelkv::simulation
