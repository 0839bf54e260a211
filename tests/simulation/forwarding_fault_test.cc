// Gateways and their clients under faults.
#include <gtest/gtest.h>

#include "simulation/runner.h"
#include "simulation/shard_application.h"

namespace keelkv::simulation {
namespace {

RunResult run_gateway_workload(std::uint64_t seed) {
  return run_with_faults(seed, [](Cluster& cluster) {
    auto application = std::make_unique<ShardApplication>(cluster);
    application->enable_command_workload();
    application->enable_gateways().has_link_faults = cluster.get_scheduler().draw_chance(0.6);
    return application;
  });
}

RunResult run_slot_workload_through_gateways(std::uint64_t seed) {
  return run_with_faults(seed, [](Cluster& cluster) {
    auto application = std::make_unique<ShardApplication>(cluster);
    application->enable_slot_workload();
    application->enable_gateways().has_link_faults = true;
    return application;
  });
}

// Injects one failure into the site of `node`, and repairs it.
void run_single_failure(Cluster& cluster, SimulatedDataNode& node) {
  Scheduler& scheduler = cluster.get_scheduler();
  const Duration duration = scheduler.draw_log_uniform_duration(20ms, 1500ms);
  // The last replies of a failing node are often lost although their records commit.
  const std::string& gateway_name = cluster.get_data_node(0).get_name();
  cluster.get_network().cut_path(node.get_name(), gateway_name);
  scheduler.run_until(scheduler.draw_duration({}, 40ms));
  scheduler.schedule(200ms,
                     [&] { cluster.get_network().restore_path(node.get_name(), gateway_name); });
  switch (scheduler.draw_index(4)) {
    case 0:
      node.kill();
      scheduler.run_until(duration);
      return node.start(cluster.get_application());
    case 1:
      node.pause_for(duration);
      scheduler.run_until(duration);
      return;
    case 2:
      cluster.set_site_isolated(node.get_site(), true);
      scheduler.run_until(duration);
      return cluster.set_site_isolated(node.get_site(), false);
    default:
      node.get_worker().run([&node] { node.get_application().start_handover(0, {}); });
  }
}

// The clients of site a must get no error while the primary fails again and again elsewhere.
RunResult run_failures_of_other_sites(std::uint64_t seed) {
  ClusterOptions options;
  options.client.lease_duration = 100ms;
  Cluster cluster(seed, options);
  Scheduler& scheduler = cluster.get_scheduler();
  ShardApplication application(cluster);
  application.enable_command_workload();
  CommandWorkload& workload = application.enable_gateways();
  // The simulated offload thread stalls for longer than the timeout of a request.
  workload.settings = {};
  cluster.start(application);
  scheduler.run_until(1500ms);
  workload.unaffected_site = cluster.get_data_node(0).get_site();
  for (int round = 0; round < 4; ++round) {
    SimulatedDataNode& node = cluster.get_data_node(1 + scheduler.draw_index(2));
    if (SimulatedDataNode* leader = cluster.find_leader(0); leader != nullptr && leader != &node) {
      leader->get_worker().run(
          [leader, &node] { leader->get_application().start_handover(0, node.get_name()); });
    }
    scheduler.run_until(300ms);
    run_single_failure(cluster, node);
    scheduler.run_until(1s);
  }
  check_recovery(cluster);
  cluster.stop();
  return {scheduler.get_violation(), scheduler.get_event_count()};
}

// The copy of site a stops reading the log and loses replies, and then continues from a snapshot.
RunResult run_gateway_behind_trimmed_log(std::uint64_t seed) {
  Cluster cluster(seed, {});
  Scheduler& scheduler = cluster.get_scheduler();
  ShardApplication application(cluster);
  application.enable_command_workload();
  application.enable_gateways();
  cluster.start(application);
  SimulatedDataNode& gateway = cluster.get_data_node(0);
  const std::string& primary_name = cluster.get_data_node(1).get_name();
  NodeApplication& copy = gateway.get_application();
  scheduler.run_until(1s);
  copy.start_handover(0, primary_name);
  scheduler.run_until(1s);
  copy.get_session(0).pause_feed();
  cluster.get_network().cut_path(primary_name, gateway.get_name());
  scheduler.run_until(1300ms);
  cluster.get_network().restore_path(primary_name, gateway.get_name());
  copy.get_session(0).resume_feed();
  check_recovery(cluster);
  cluster.stop();
  return {scheduler.get_violation(), scheduler.get_event_count()};
}

TEST(ForwardingFaults, CountersWithoutTokensAreExact) {
  expect_seeds_pass({.first = 0, .count = 20}, run_gateway_workload);
}

TEST(ForwardingFaults, KeysOfOneSlotAreLinearizable) {
  expect_seeds_pass({.first = 0, .count = 5}, run_slot_workload_through_gateways);
}

TEST(ForwardingFaults, FailureOfAnotherSiteCausesNoError) {
  expect_seeds_pass({.first = 0, .count = 10}, run_failures_of_other_sites);
}

TEST(ForwardingFaults, GatewayThatSkipsRecordsResendsNothing) {
  expect_seeds_pass({.first = 0, .count = 10}, run_gateway_behind_trimmed_log);
}

class ForwardingBugs : public testing::TestWithParam<const char*> {};

TEST_P(ForwardingBugs, IsFoundThroughClientReplies) {
  expect_bug_is_found(GetParam(), 1000, run_gateway_workload);
}

INSTANTIATE_TEST_SUITE_P(
    Deliberate, ForwardingBugs,
    testing::Values("bug_resend_before_fence", "bug_keep_stream_across_terms",
                    "bug_keep_replaced_stream", "bug_skip_final_replies", "bug_forget_lost_watch",
                    "bug_refuse_sent_write", "bug_keep_disconnected_session",
                    "bug_repeat_read_before_carried_reply", "bug_repeat_read_before_forked_write",
                    "bug_release_early_reply_at_once", "bug_read_before_offered_record",
                    "bug_repeat_read_too_early", "bug_read_before_released_write"),
    [](const auto& test) { return test.param; });

TEST(DeliberateForwardingBugs, ResendAfterSkippedRecordsIsFound) {
  expect_bug_is_found("bug_ignore_log_gap", 1000, run_gateway_behind_trimmed_log);
}

TEST(DeliberateForwardingBugs, ForkThatCommitsAfterTheFenceIsFound) {
  expect_bug_is_found("bug_commit_fork_after_fence", 1000, run_slot_workload_through_gateways);
}

TEST(DeliberateForwardingBugs, ReceiptWithoutEarlierRepliesIsFound) {
  expect_bug_is_found("bug_omit_unlogged_replies", 1000, run_failures_of_other_sites);
}

}  // namespace
}  // namespace keelkv::simulation
