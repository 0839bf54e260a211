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

// The primary crashes, and no copy can replace it, so the gateway of site a has no stream.
RunResult run_gateway_without_stream(std::uint64_t seed) {
  Cluster cluster(seed, {});
  Scheduler& scheduler = cluster.get_scheduler();
  ShardApplication application(cluster);
  application.enable_command_workload();
  application.enable_gateways();
  cluster.start(application);
  NodeApplication& copy = cluster.get_data_node(0).get_application();
  scheduler.run_until(1s);
  copy.start_handover(0, cluster.get_data_node(1).get_name());
  scheduler.run_until(1s);
  copy.get_session(0).pause_feed();
  for (const std::size_t index : {1, 2}) cluster.get_data_node(index).kill();
  scheduler.run_until(1s);
  const Lsn next_lsn = copy.get_session(0).get_commit_lsn() + 1;
  const auto delays_trim = [next_lsn](const auto& node) {
    return node->get_service()->has_reader_before(0, next_lsn);
  };
  if (std::ranges::none_of(cluster.get_log_nodes(), delays_trim))
    scheduler.report_violation("no member would delay a trim for the gateway");
  cluster.stop();
  return {scheduler.get_violation(), scheduler.get_event_count()};
}

// Each primary's replies are lost until it hands over, sometimes before it has opened a stream.
RunResult run_handovers_with_lost_replies(std::uint64_t seed) {
  Cluster cluster(seed, {});
  Scheduler& scheduler = cluster.get_scheduler();
  Network& network = cluster.get_network();
  ShardApplication application(cluster);
  application.enable_command_workload();
  CommandWorkload& workload = application.enable_gateways();
  workload.has_link_faults = true;
  workload.settings = {.max_inline_work = seed % 2 == 0 ? 200U : 16'384U};
  cluster.start(application);
  for (int round = 0; round < 12; ++round) {
    if (!scheduler.run_until(5s, [&] { return cluster.find_leader(0) != nullptr; }, 100us)) break;
    SimulatedDataNode& leader = *cluster.find_leader(0);
    const bool is_immediate = scheduler.draw_chance(0.3);
    if (!is_immediate) scheduler.run_until(150ms);
    for (const auto& node : cluster.get_data_nodes())
      network.cut_path(leader.get_name(), node->get_name());
    if (!is_immediate) scheduler.run_until(150ms);
    leader.get_application().start_handover(0, {});
    scheduler.run_until(1s, [&] { return cluster.find_leader(0) != &leader; }, 100us);
    for (const auto& node : cluster.get_data_nodes())
      network.restore_path(leader.get_name(), node->get_name());
  }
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
  expect_seeds_pass({.first = 0, .count = 5}, run_failures_of_other_sites);
}

TEST(ForwardingFaults, GatewayThatSkipsRecordsResendsNothing) {
  expect_seeds_pass({.first = 0, .count = 5}, run_gateway_behind_trimmed_log);
}

TEST(ForwardingFaults, GatewayWithoutStreamDelaysTrims) {
  expect_seeds_pass({.first = 0, .count = 3}, run_gateway_without_stream);
}

TEST(ForwardingFaults, LostRepliesAreRecoveredInOrder) {
  expect_seeds_pass({.first = 0, .count = 10}, run_handovers_with_lost_replies);
}

constexpr DeliberateBug kBugs[] = {
    {"bug_resend_before_fence", run_gateway_workload},
    {"bug_keep_replaced_stream", run_gateway_workload},
    {"bug_forget_lost_watch", run_gateway_workload},
    {"bug_refuse_sent_write", run_gateway_workload},
    {"bug_keep_disconnected_session", run_gateway_workload},
    {"bug_read_before_released_write", run_gateway_workload},
    {"bug_release_early_reply_at_once", run_gateway_workload},
    {"bug_read_before_offered_record", run_gateway_workload},
    {"bug_repeat_read_too_early", run_gateway_workload},
    {"bug_repeat_read_before_carried_reply", run_handovers_with_lost_replies},
    {"bug_repeat_read_before_forked_write", run_handovers_with_lost_replies},
    {"bug_commit_fork_after_fence", run_handovers_with_lost_replies},
    {"bug_skip_final_replies", run_handovers_with_lost_replies},
    {"bug_keep_unopened_local_stream", run_handovers_with_lost_replies},
    {"bug_omit_unlogged_replies", run_failures_of_other_sites},
    {"bug_end_trim_delay_with_stream", run_gateway_without_stream},
    {"bug_ignore_log_gap", run_gateway_behind_trimmed_log},
};

class ForwardingBugs : public testing::TestWithParam<DeliberateBug> {};

TEST_P(ForwardingBugs, IsFound) { expect_bug_is_found(GetParam().name, 1000, GetParam().run); }

INSTANTIATE_TEST_SUITE_P(Deliberate, ForwardingBugs, testing::ValuesIn(kBugs),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace keelkv::simulation
