// Both endpoints and their clients under faults.
#include <gtest/gtest.h>

#include "base/threshold.h"
#include "simulation/runner.h"
#include "simulation/shard_application.h"

namespace keelkv::simulation {
namespace {

std::unique_ptr<ShardApplication> make_application(Cluster& cluster, bool has_slot_workload) {
  Scheduler& scheduler = cluster.get_scheduler();
  auto application = std::make_unique<ShardApplication>(cluster);
  has_slot_workload ? application->enable_slot_workload() : application->enable_command_workload();
  application->enable_gateways().has_link_faults = scheduler.draw_chance(0.6);
  application->enable_endpoints(
      {.request_timeout = scheduler.draw_chance(0.3) ? 150ms : SimulatedEndpoint::kRequestTimeout,
       .origin_timeout = scheduler.draw_log_uniform_duration(50ms, 20s),
       .early_map_probability = 0.2});
  return application;
}

RunResult run_endpoints(std::uint64_t seed, bool has_slot_workload) {
  threshold_seed = seed % 2 == 0 ? 0 : seed;
  RunResult result = run_with_faults(
      seed, [=](Cluster& cluster) { return make_application(cluster, has_slot_workload); },
      DoubleFault::kNone, /*data_node_count=*/seed % 5 == 4 ? 9 : 0);
  threshold_seed = 0;
  return result;
}

RunResult run_counters(std::uint64_t seed) { return run_endpoints(seed, false); }
RunResult run_slot_workload(std::uint64_t seed) { return run_endpoints(seed, true); }

ClusterOptions make_cluster_options(std::uint64_t seed) {
  ClusterOptions options{.shard_count = 2 + static_cast<std::uint32_t>(seed % 2),
                         .data_node_count = seed % 3 == 2 ? 9U : 3U};
  options.client.lease_duration = 100ms;
  return options;
}

void hand_over_shard(Cluster& cluster, const std::string& successor_name) {
  const auto shard_id =
      static_cast<ShardId>(cluster.get_scheduler().draw_index(cluster.get_options().shard_count));
  SimulatedDataNode* const leader = cluster.find_leader(shard_id);
  if (leader == nullptr || leader->get_name() == successor_name) return;
  leader->get_worker().run(
      [=] { leader->get_application().start_handover(shard_id, successor_name); });
}

// The clients of node 0 must get no error while slots move and the other nodes fail in turn.
RunResult run_failures_of_other_nodes(std::uint64_t seed) {
  Cluster cluster(seed, make_cluster_options(seed));
  Scheduler& scheduler = cluster.get_scheduler();
  ShardApplication application(cluster);
  application.enable_command_workload();
  application.enable_slot_moves();
  // The simulated offload thread stalls for longer than the timeout of a request.
  application.enable_gateways().settings = {};
  EndpointWorkload& workload = application.enable_endpoints({.request_timeout = 1750ms});
  cluster.start(application);
  scheduler.run_until(1500ms);
  workload.unaffected_names = {cluster.get_data_node(0).get_name()};
  for (int round = 0; round < 3; ++round) {
    SimulatedDataNode& node =
        cluster.get_data_node(1 + scheduler.draw_index(cluster.get_data_nodes().size() - 1));
    hand_over_shard(cluster, node.get_name());
    scheduler.run_until(300ms);
    run_single_failure(cluster, node);
    scheduler.run_until(700ms);
  }
  check_recovery(cluster);
  cluster.stop();
  return {scheduler.get_violation(), scheduler.get_event_count()};
}

// The shards stay available, so that most requests succeed, while streams end all the time. Their
// requests and replies arrive late, requests time out, and origins expire.
RunResult run_interrupted_streams(std::uint64_t seed) {
  threshold_seed = seed % 4 < 2 ? 0 : seed;
  Cluster cluster(seed, make_cluster_options(seed));
  Scheduler& scheduler = cluster.get_scheduler();
  Network& network = cluster.get_network();
  ShardApplication application(cluster);
  application.enable_command_workload();
  application.enable_slot_moves();
  application.enable_gateways().has_link_faults = true;
  application.enable_endpoints(
      {.request_timeout = scheduler.draw_log_uniform_duration(40ms, 1s),
       .origin_timeout = scheduler.draw_log_uniform_duration(1ms, 2s),
       .early_map_probability = 0.5});
  cluster.start(application);
  scheduler.run_until(1s);
  const auto draw_node = [&]() -> SimulatedDataNode& {
    return cluster.get_data_node(scheduler.draw_index(cluster.get_data_nodes().size()));
  };
  for (int round = 0; round < 40; ++round) {
    SimulatedDataNode& node = draw_node();
    const std::string& peer_name = draw_node().get_name();
    const Duration duration = scheduler.draw_log_uniform_duration(20ms, 800ms);
    if (scheduler.draw_chance(0.15)) hand_over_shard(cluster, {});
    if (scheduler.draw_chance(0.1)) node.stall_worker_for(duration / 2);
    network.cut_path(node.get_name(), peer_name);
    scheduler.schedule(duration, [&] { network.restore_path(node.get_name(), peer_name); });
    scheduler.run_until(scheduler.draw_duration({}, 200ms));
  }
  check_recovery(cluster);
  cluster.stop();
  threshold_seed = 0;
  return {scheduler.get_violation(), scheduler.get_event_count()};
}

TEST(EndpointFaults, FailuresOfOtherNodesAndMovesCauseNoError) {
  expect_seeds_pass({.first = 0, .count = 3}, run_failures_of_other_nodes);
}

TEST(EndpointFaults, InterruptedRequestsAreResentExactlyOnce) {
  expect_seeds_pass({.first = 0, .count = 4}, run_interrupted_streams);
}

TEST(EndpointFaults, RequestsExecuteOnceAndInOrder) {
  expect_seeds_pass({.first = 0, .count = 10}, run_counters);
}

TEST(EndpointFaults, KeysOfOneSlotAreLinearizable) {
  expect_seeds_pass({.first = 0, .count = 4}, run_slot_workload);
}

constexpr DeliberateBug kBugs[] = {
    {"bug_accept_older_path", run_interrupted_streams},
    {"bug_ignore_stored_replies", run_interrupted_streams},
    {"bug_delete_pending_replies", run_interrupted_streams},
    {"bug_resend_on_abandoned_path", run_interrupted_streams},
    {"bug_resend_above_fence_stamp", run_interrupted_streams},
    {"bug_expire_without_horizon", run_interrupted_streams},
    {"bug_move_without_receipts", run_interrupted_streams},
    {"bug_move_without_fence", run_interrupted_streams},
    {"bug_move_without_horizon", run_interrupted_streams},
    {"bug_ignore_total_order", run_interrupted_streams},
    {"bug_overtake_shared_reply", run_interrupted_streams},
    {"bug_carry_no_reply", run_failures_of_other_nodes},
    {"bug_relay_early_reply_at_once", run_counters},
    {"bug_forget_lost_endpoint_watch", run_slot_workload},
};

class EndpointBugs : public testing::TestWithParam<DeliberateBug> {};

TEST_P(EndpointBugs, IsFound) { expect_bug_is_found(GetParam().name, 1000, GetParam().run); }

INSTANTIATE_TEST_SUITE_P(Deliberate, EndpointBugs, testing::ValuesIn(kBugs),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace keelkv::simulation
