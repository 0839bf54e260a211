// Both endpoints and their clients under faults.
#include <gtest/gtest.h>

#include "base/threshold.h"
#include "simulation/runner.h"
#include "simulation/shard_application.h"

namespace keelkv::simulation {
namespace {

enum class Access : std::uint8_t { kDirect, kRouted };
enum class Workload : std::uint8_t { kCounters, kSlot };

template <Access kAccess, Workload kWorkload, DoubleFault kDoubleFault = DoubleFault::kNone>
RunResult run_random_faults(std::uint64_t seed) {
  const auto make_application = [](Cluster& cluster) {
    Scheduler& scheduler = cluster.get_scheduler();
    auto application = std::make_unique<ShardApplication>(cluster);
    kWorkload == Workload::kSlot ? application->enable_slot_workload()
                                 : application->enable_command_workload();
    application->enable_gateways().has_link_faults = scheduler.draw_chance(0.6);
    application->enable_endpoints(
        {.request_timeout = scheduler.draw_chance(0.3) ? 150ms : SimulatedEndpoint::kRequestTimeout,
         .origin_timeout = scheduler.draw_log_uniform_duration(50ms, 20s),
         .early_map_probability = 0.2,
         .has_routers = kAccess == Access::kRouted});
    return application;
  };
  threshold_seed = seed % 2 == 0 ? 0 : seed;
  RunResult result = run_with_faults(seed, make_application, kDoubleFault,
                                     /*data_node_count=*/seed % 5 == 4 ? 9 : 0);
  threshold_seed = 0;
  return result;
}

ClusterOptions make_cluster_options(std::uint64_t seed) {
  ClusterOptions options{.shard_count = 2 + static_cast<std::uint32_t>(seed % 2),
                         .data_node_count = seed % 5 == 2 ? 9U : 3U};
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

// The clients of the routers must get no error, although the node of their endpoint fails too.
RunResult run_failures_behind_routers(std::uint64_t seed) {
  Cluster cluster(seed, make_cluster_options(seed));
  Scheduler& scheduler = cluster.get_scheduler();
  ShardApplication application(cluster);
  application.enable_command_workload();
  application.enable_slot_moves();
  application.enable_gateways().settings = {};
  EndpointWorkload& workload =
      application.enable_endpoints({.request_timeout = 1750ms, .has_routers = true});
  cluster.start(application);
  scheduler.run_until(1500ms);
  for (const SimulatedRouter& router : application.get_routers())
    workload.unaffected_names.insert(router.get_name());
  for (int round = 0; round < 4; ++round) {
    const SimulatedRouter& router = application.get_routers()[scheduler.draw_index(2)];
    SimulatedDataNode* const node = router.find_path_node();
    if (node == nullptr) break;
    if (scheduler.draw_chance(0.5)) hand_over_shard(cluster, node->get_name());
    scheduler.run_until(200ms);
    cluster.get_network().cut_path(node->get_name(), router.get_name());
    scheduler.run_until(scheduler.draw_duration({}, 100ms));
    const Duration duration = scheduler.draw_log_uniform_duration(20ms, 1s);
    scheduler.draw_chance(0.5) ? node->kill() : node->pause_for(duration);
    scheduler.run_until(duration);
    node->start(application);
    cluster.get_network().restore_path(node->get_name(), router.get_name());
    scheduler.run_until(600ms);
  }
  check_recovery(cluster);
  cluster.stop();
  return {scheduler.get_violation(), scheduler.get_event_count()};
}

void cut_path_for(Cluster& cluster, const std::string& source, const std::string& destination,
                  Duration min_duration = 20ms) {
  Scheduler& scheduler = cluster.get_scheduler();
  cluster.get_network().cut_path(source, destination);
  scheduler.schedule(scheduler.draw_log_uniform_duration(min_duration, 800ms),
                     [&] { cluster.get_network().restore_path(source, destination); });
}

void interrupt_router(Cluster& cluster, SimulatedRouter& router) {
  Scheduler& scheduler = cluster.get_scheduler();
  const SimulatedDataNode* const node = router.find_path_node();
  if (scheduler.draw_chance(0.05)) router.get_thread().pause_for(scheduler.draw_duration({}, 1s));
  if (node == nullptr || scheduler.draw_chance(0.5)) return;
  scheduler.draw_chance(0.5) ? cut_path_for(cluster, router.get_name(), node->get_name())
                             : cut_path_for(cluster, node->get_name(), router.get_name());
}

// The shards stay available, so that most requests succeed, while streams end all the time. Their
// requests and replies arrive late, requests time out, and origins expire.
template <Access kAccess>
RunResult run_interrupted_streams(std::uint64_t seed) {
  threshold_seed = seed % 4 == 3 ? seed : 0;
  Cluster cluster(seed, make_cluster_options(seed));
  Scheduler& scheduler = cluster.get_scheduler();
  ShardApplication application(cluster);
  application.enable_command_workload();
  application.enable_slot_moves();
  CommandWorkload& workload = application.enable_gateways();
  workload.has_link_faults = true;
  workload.settings = {.max_inline_work = seed % 3 == 1 ? 200U : 16'384U};
  application.enable_endpoints({.request_timeout = scheduler.draw_log_uniform_duration(40ms, 2s),
                                .origin_timeout = scheduler.draw_log_uniform_duration(1ms, 2s),
                                .early_map_probability = 0.5,
                                .has_routers = kAccess == Access::kRouted});
  cluster.start(application);
  scheduler.run_until(500ms);
  const auto draw_node = [&]() -> SimulatedDataNode& {
    return cluster.get_data_node(scheduler.draw_index(cluster.get_data_nodes().size()));
  };
  for (int round = 0; round < 40; ++round) {
    SimulatedDataNode& node = draw_node();
    if (scheduler.draw_chance(0.15)) hand_over_shard(cluster, {});
    if (scheduler.draw_chance(0.1))
      node.stall_worker_for(scheduler.draw_log_uniform_duration(10ms, 400ms));
    cut_path_for(cluster, node.get_name(), draw_node().get_name());
    for (SimulatedRouter& router : application.get_routers()) interrupt_router(cluster, router);
    scheduler.run_until(scheduler.draw_duration({}, 200ms));
  }
  check_recovery(cluster);
  cluster.stop();
  threshold_seed = 0;
  return {scheduler.get_violation(), scheduler.get_event_count()};
}

// Only the member in the primary's site gets its last records, which the next primary then lacks.
RunResult run_lost_offers(std::uint64_t seed) {
  ClusterOptions options;
  options.client.lease_duration = 100ms;
  Cluster cluster(seed, options);
  Scheduler& scheduler = cluster.get_scheduler();
  ShardApplication application(cluster);
  application.enable_command_workload();
  application.enable_gateways().settings = {};
  application.enable_endpoints({});
  cluster.start(application);
  scheduler.run_until(500ms);
  for (int round = 0; round < 3; ++round) {
    const SimulatedDataNode* const leader = cluster.find_leader(0);
    if (leader == nullptr) break;
    for (const auto& log_node : cluster.get_log_nodes()) {
      const log::NodeAddress& member = log_node->get_address();
      for (const auto& node : cluster.get_data_nodes()) {
        if ((node.get() == leader) != (member.site == leader->get_site()))
          cut_path_for(cluster, node->get_name(), member.name, 600ms);
      }
    }
    scheduler.run_until(1200ms);
  }
  check_recovery(cluster);
  cluster.stop();
  return {scheduler.get_violation(), scheduler.get_event_count()};
}

using enum Access;
using enum Workload;

TEST(EndpointFaults, RequestsExecuteOnceAndInOrder) {
  expect_seeds_pass({.first = 0, .count = 4}, run_random_faults<kDirect, kCounters>);
}

TEST(EndpointFaults, KeysOfOneSlotAreLinearizable) {
  expect_seeds_pass({.first = 0, .count = 2}, run_random_faults<kDirect, kSlot>);
}

TEST(EndpointFaults, FailuresOfOtherNodesAndMovesCauseNoError) {
  expect_seeds_pass({.first = 0, .count = 3}, run_failures_of_other_nodes);
}

TEST(EndpointFaults, InterruptedRequestsAreResentExactlyOnce) {
  expect_seeds_pass({.first = 0, .count = 3}, run_interrupted_streams<kDirect>);
}

TEST(EndpointFaults, RepliesOfLostRecordsAreWithheld) {
  expect_seeds_pass({.first = 0, .count = 2}, run_lost_offers);
}

TEST(RouterFaults, RequestsExecuteOnceAndInOrder) {
  expect_seeds_pass({.first = 0, .count = 4}, run_random_faults<kRouted, kCounters>);
}

TEST(RouterFaults, KeysOfOneSlotAreLinearizable) {
  expect_seeds_pass({.first = 0, .count = 2}, run_random_faults<kRouted, kSlot>);
}

TEST(RouterFaults, CopiesHaveEqualOutcomesAfterAForcedRecovery) {
  expect_seeds_pass({.first = 0, .count = 2},
                    run_random_faults<kRouted, kCounters, DoubleFault::kTwoWipedDisks>);
}

TEST(RouterFaults, FailureOfTheEndpointCausesNoError) {
  expect_seeds_pass({.first = 0, .count = 3}, run_failures_behind_routers);
}

TEST(RouterFaults, InterruptedRequestsAreResentExactlyOnce) {
  expect_seeds_pass({.first = 0, .count = 3}, run_interrupted_streams<kRouted>);
}

constexpr DeliberateBug kBugs[] = {
    {"bug_accept_older_path", run_interrupted_streams<kRouted>},
    {"bug_ignore_stored_replies", run_interrupted_streams<kDirect>},
    {"bug_expire_without_horizon", run_interrupted_streams<kDirect>},
    {"bug_move_without_receipts", run_interrupted_streams<kRouted>},
    {"bug_move_without_horizon", run_interrupted_streams<kRouted>},
    {"bug_ignore_total_order", run_interrupted_streams<kDirect>},
    {"bug_overtake_shared_reply", run_interrupted_streams<kDirect>},
    {"bug_send_behind_unstored_reply", run_failures_behind_routers},
    {"bug_router_keeps_generation", run_interrupted_streams<kRouted>},
    {"bug_router_acknowledges_pending_request", run_interrupted_streams<kRouted>},
    {"bug_carry_no_reply", run_failures_behind_routers},
    {"bug_relay_early_reply_at_once", run_lost_offers},
    {"bug_forget_lost_endpoint_watch", run_random_faults<kDirect, kSlot>},
};

class EndpointBugs : public testing::TestWithParam<DeliberateBug> {};

TEST_P(EndpointBugs, IsFound) { expect_bug_is_found(GetParam().name, 1000, GetParam().run); }

INSTANTIATE_TEST_SUITE_P(Deliberate, EndpointBugs, testing::ValuesIn(kBugs),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace keelkv::simulation
