#include "simulation/endpoint_scenarios.h"

#include "base/threshold.h"
#include "simulation/shard_application.h"

namespace keelkv::simulation {
namespace {

void enable_workload(ShardApplication& application, Workload workload) {
  if (workload == Workload::kCounters || workload == Workload::kUndeclaredKeys)
    return application.enable_command_workload();
  application.enable_slot_workload();
  if (workload == Workload::kTransactions) application.enable_transactions();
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

}  // namespace

RunResult run_random_faults(std::uint64_t seed, const EndpointScenario& scenario) {
  const auto make_application = [&](Cluster& cluster) {
    Scheduler& scheduler = cluster.get_scheduler();
    auto application = std::make_unique<ShardApplication>(cluster);
    enable_workload(*application, scenario.workload);
    if (scenario.extra_fault == ExtraFault::kClocks) application->allow_clock_faults();
    if (scenario.extra_fault == ExtraFault::kShortages) {
      application->enable_reservations();
      application->enable_memory_shortages();
    }
    // No controller repairs the owner of a slot whose move is lost, and that slot may be a home.
    if (scenario.workload == Workload::kTransactions && scenario.double_fault != DoubleFault::kNone)
      application->disable_slot_moves();
    application->enable_gateways().has_link_faults = scheduler.draw_chance(0.6);
    application->enable_endpoints(
        {.request_timeout = scheduler.draw_chance(0.3) ? 150ms : SimulatedEndpoint::kRequestTimeout,
         .origin_timeout = scheduler.draw_log_uniform_duration(50ms, 20s),
         .early_map_probability = 0.2,
         .has_routers = scenario.access == Access::kRouted});
    return application;
  };
  threshold_seed = seed % 2 == 0 ? 0 : seed;
  RunResult result = run_with_faults(
      seed, make_application, scenario.double_fault,
      /*data_node_count=*/seed % 5 == 4 ? 9 : 0,
      /*shard_count=*/scenario.workload == Workload::kTransactions ? 2 + seed % 3 : 0);
  threshold_seed = 0;
  return result;
}

RunResult run_failures_of_other_nodes(std::uint64_t seed, const EndpointScenario& scenario) {
  Cluster cluster(seed, make_cluster_options(seed));
  Scheduler& scheduler = cluster.get_scheduler();
  ShardApplication application(cluster);
  enable_workload(application, scenario.workload);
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

RunResult run_failures_behind_routers(std::uint64_t seed, const EndpointScenario& scenario) {
  const bool has_undeclared_keys = scenario.workload == Workload::kUndeclaredKeys;
  ClusterOptions cluster_options = make_cluster_options(seed);
  if (has_undeclared_keys) cluster_options.shard_count = 1;
  Cluster cluster(seed, cluster_options);
  Scheduler& scheduler = cluster.get_scheduler();
  ShardApplication application(cluster);
  enable_workload(application, scenario.workload);
  if (!has_undeclared_keys) application.enable_slot_moves();
  application.enable_gateways().settings = {};
  EndpointOptions options{.request_timeout = 1750ms, .has_routers = true};
  const bool has_small_tables = scenario.extra_fault == ExtraFault::kFullOutcomeTables;
  if (has_small_tables) options.max_outcome_bytes = 2 * kKiB;
  EndpointWorkload& workload = application.enable_endpoints(options);
  workload.has_small_outcome_tables = has_small_tables;
  workload.has_undeclared_keys = has_undeclared_keys;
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

RunResult run_interrupted_streams(std::uint64_t seed, const EndpointScenario& scenario) {
  threshold_seed = seed % 4 == 3 ? seed : 0;
  Cluster cluster(seed, make_cluster_options(seed));
  Scheduler& scheduler = cluster.get_scheduler();
  ShardApplication application(cluster);
  enable_workload(application, scenario.workload);
  application.enable_slot_moves();
  CommandWorkload& workload = application.enable_gateways();
  workload.has_link_faults = true;
  workload.settings = {.max_inline_work = seed % 3 == 1 ? 200U : 16'384U};
  application.enable_endpoints({.request_timeout = scheduler.draw_log_uniform_duration(40ms, 2s),
                                .origin_timeout = scheduler.draw_log_uniform_duration(1ms, 2s),
                                .early_map_probability = 0.5,
                                .has_routers = scenario.access == Access::kRouted});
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

RunResult run_lost_offers(std::uint64_t seed, const EndpointScenario& scenario) {
  ClusterOptions options{.shard_count = scenario.workload == Workload::kTransactions ? 2U : 1U};
  options.client.lease_duration = 100ms;
  Cluster cluster(seed, options);
  Scheduler& scheduler = cluster.get_scheduler();
  ShardApplication application(cluster);
  enable_workload(application, scenario.workload);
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

}  // namespace keelkv::simulation
