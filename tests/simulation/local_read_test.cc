// Reads that replicas answer, under faults.
#include <gtest/gtest.h>

#include "base/threshold.h"
#include "simulation/runner.h"
#include "simulation/shard_application.h"
#include "simulation/unpipelined_client.h"

namespace keelkv::simulation {
namespace {

EndpointWorkload& enable_clients(ShardApplication& application, UnpipelinedWorkload& workload,
                                 bool has_routers, std::uint64_t seed) {
  const auto make_client = [&workload](EndpointWorkload& endpoints, Thread& thread,
                                       const std::string& name, EndpointKind kind,
                                       Connector connect) {
    return std::make_shared<UnpipelinedClient>(endpoints, workload, thread, name, kind,
                                               std::move(connect));
  };
  application.enable_command_workload();
  CommandWorkload& ports = application.enable_gateways();
  ports.settings = {};
  EndpointWorkload& endpoints = application.enable_endpoints(
      {.request_timeout = 1750ms, .has_routers = has_routers, .make_other_client = make_client});
  // The requests of site and direct addresses order the slots, so few writes are covered with them.
  if (workload.has_single_shard && seed % 4 == 2) {
    ports.make_other_client = [=, &endpoints](Thread& thread, const std::string& name,
                                              Connector connect) {
      return make_client(endpoints, thread, name, EndpointKind::kStandalone, std::move(connect));
    };
  }
  return endpoints;
}

RunResult check_history(const UnpipelinedWorkload& workload, RunResult result) {
  const std::string cycle = workload.history.find_cycle();
  if (result.violation.empty() && !cycle.empty()) result.violation = "has a cycle:" + cycle;
  return result;
}

ClusterOptions make_cluster_options(std::uint32_t shard_count) {
  ClusterOptions options{.shard_count = shard_count};
  options.client.lease_duration = 100ms;
  options.client.has_local_reads = true;
  return options;
}

// Represents a cluster with unpipelined clients on every endpoint.
class LocalReadRun {
 public:
  LocalReadRun(std::uint64_t seed, ClusterOptions options, bool has_routers = false)
      : cluster(seed, std::move(options)) {
    workload.has_single_shard = cluster.get_options().shard_count == 1;
    endpoints = &enable_clients(application, workload, has_routers, seed);
    // A copy with frequent stalls is rarely a holder.
    if (seed % 8 != 5) scheduler.disable_stalls();
  }

  void start() {
    cluster.start(application);
    scheduler.run_until(5s, [this] { return cluster.find_leader(0) != nullptr; });
    scheduler.run_until(300ms);
  }

  RunResult finish() {
    check_recovery(cluster);
    cluster.stop();
    return check_history(workload, {scheduler.get_violation(), scheduler.get_event_count()});
  }

  // Returns the primary of shard 0, and then the other nodes in a random order.
  std::array<SimulatedDataNode*, 3> draw_nodes() {
    if (cluster.find_leader(0) == nullptr)
      scheduler.run_until(5s, [this] { return cluster.find_leader(0) != nullptr; });
    const SimulatedDataNode* const leader = cluster.find_leader(0);
    const std::size_t index = leader == nullptr ? 0 : leader->get_index();
    const std::size_t step = 1 + scheduler.draw_index(2);
    return {&cluster.get_data_node(index), &cluster.get_data_node((index + step) % 3),
            &cluster.get_data_node((index + (2 * step)) % 3)};
  }

  const std::string& get_member_name(const SimulatedDataNode& node) {
    return cluster.get_log_node(node.get_index()).get_address().name;
  }

  void cut_path(const std::string& source, const std::string& destination, Duration duration) {
    cluster.get_network().cut_path(source, destination);
    scheduler.schedule(duration,
                       [&, this] { cluster.get_network().restore_path(source, destination); });
  }

  // The copy on `node` gets no entry, but still reaches its confirmer.
  void delay_feed(const SimulatedDataNode& primary, const SimulatedDataNode& node,
                  Duration duration) {
    cut_path(primary.get_name(), get_member_name(node), duration);
  }

  // The copy on `holder` learns of no election, but still reaches its confirmer.
  void hide_election(const SimulatedDataNode& holder, Duration duration) {
    for (const auto& node : cluster.get_data_nodes()) {
      if (node.get() == &holder) continue;
      cut_path(get_member_name(*node), holder.get_name(), duration);
      delay_feed(*node, holder, duration);
    }
  }

  void probe(const SimulatedDataNode& holder, Duration duration) {
    workload.probed_name = holder.get_name();
    scheduler.schedule(duration, [this] { workload.probed_name.clear(); });
  }

  void hand_over(SimulatedDataNode& primary, const SimulatedDataNode& successor) {
    primary.get_worker().run(
        [&] { primary.get_application().start_handover(0, successor.get_name()); });
  }

  Cluster cluster;
  Scheduler& scheduler = cluster.get_scheduler();
  UnpipelinedWorkload workload;
  ShardApplication application{cluster};
  EndpointWorkload* endpoints = nullptr;
};

// A holder misses marks and entries for about as long as a promise lasts, also across a change of
// primary. One node may have the setting off.
RunResult run_delayed_holders(std::uint64_t seed) {
  threshold_seed = seed % 4 == 3 ? seed : 0;
  ClusterOptions options = make_cluster_options(1 + (seed % 2));
  if (seed % 3 == 2) options.index_without_local_reads = 1;
  if (seed % 5 == 4) options.max_clock_rate_error = 0.1;
  LocalReadRun run(seed, options, /*has_routers=*/seed % 7 == 6);
  run.workload.checks_deadlines = options.max_clock_rate_error == 0;
  if (options.shard_count > 1) run.application.enable_slot_moves();
  run.start();
  for (int round = 0; round < 12; ++round) {
    const auto [primary, writer, holder] = run.draw_nodes();
    const Duration duration = run.scheduler.draw_duration(2ms, 30ms);
    run.probe(*holder, duration);
    if (run.scheduler.draw_chance(0.5)) run.delay_feed(*primary, *holder, 8 * duration);
    if (run.scheduler.draw_chance(0.7))
      run.cut_path(primary->get_name(), holder->get_name(), duration);
    if (run.scheduler.draw_chance(0.2))
      run.cut_path(run.get_member_name(*holder), holder->get_name(), duration);
    if (run.scheduler.draw_chance(0.2))
      run.cut_path(writer->get_name(), holder->get_name(), duration);
    if (run.scheduler.draw_chance(0.3)) run.hand_over(*primary, *writer);
    run.scheduler.run_until(run.scheduler.draw_duration(50ms, 250ms));
  }
  threshold_seed = 0;
  return run.finish();
}

// The holders get their marks a few milliseconds late, and keep their promises.
RunResult run_late_marks(std::uint64_t seed) {
  InjectionScope::get_current().enable_bug("local_read_keep_slow_holder");
  LocalReadRun run(seed, make_cluster_options(seed % 4 == 3 ? 2 : 1));
  run.cluster.get_network().conditions.site_delay = 300us;
  run.workload.write_probability = seed % 4 == 0 ? 0.25 : 0.08;
  run.workload.block_probability = seed % 2 == 0 ? 0 : 0.04;
  run.workload.pipelining_probability = seed % 2 == 0 ? 0.05 : 0;
  run.start();
  const auto [primary, writer, holder] = run.draw_nodes();
  run.probe(*holder, 600ms);
  auto& path_delays = run.cluster.get_network().path_delays;
  for (int round = 0; round < 10; ++round) {
    path_delays[{primary->get_name(), holder->get_name()}] = run.scheduler.draw_duration(1ms, 3ms);
    path_delays[{writer->get_name(), holder->get_name()}] = round % 4 == 3 ? 2ms : 0ms;
    run.scheduler.run_until(60ms);
  }
  path_delays.clear();
  return run.finish();
}

// The holders also ignore some announcements, and acknowledge the next ones.
RunResult run_ignored_announcements(std::uint64_t seed) {
  InjectionScope::get_current().enable_bug("local_read_shrink_announcement_table");
  return run_late_marks(seed);
}

// With short delays between sites, a successor could serve well within a promise.
RunResult run_fast_failovers(std::uint64_t seed) {
  ClusterOptions options = make_cluster_options(1);
  if (seed % 2 == 1) options.index_without_local_reads = 1;
  LocalReadRun run(seed, options);
  run.cluster.get_network().conditions = {.site_delay = 50us, .max_jitter = 20us};
  run.start();
  for (int round = 0; round < 8; ++round) {
    const auto [primary, successor, holder] = run.draw_nodes();
    // A handover waits for the writes in flight.
    run.workload.write_probability = run.workload.block_probability = 0;
    run.scheduler.run_until(10ms);
    run.cut_path(primary->get_name(), holder->get_name(), 30ms);
    run.hide_election(*holder, 30ms);
    run.probe(*holder, 10ms);
    run.hand_over(*primary, *successor);
    run.scheduler.run_until(500us);
    run.workload.write_probability = 0.8;
    run.scheduler.run_until(10ms);
    run.workload.write_probability = 0.06;
    run.scheduler.run_until(300ms);
  }
  return run.finish();
}

// The members that elect a successor without the setting have restarted, and have had no Lead
// since. A stale read would need all that within one promise, so this checks the wait itself.
RunResult run_failover_after_restarts(std::uint64_t seed) {
  ClusterOptions options = make_cluster_options(1);
  options.index_without_local_reads = 1;
  LocalReadRun run(seed, options);
  run.cluster.get_network().conditions = {.site_delay = 50us, .max_jitter = 20us};
  run.start();
  SimulatedDataNode& primary = run.cluster.get_data_node(0);
  SimulatedDataNode& successor = run.cluster.get_data_node(1);
  SimulatedDataNode& holder = run.cluster.get_data_node(2);
  if (SimulatedDataNode* leader = run.draw_nodes()[0]; leader != &primary) {
    run.hand_over(*leader, primary);
    run.scheduler.run_until(200ms);
  }
  primary.kill();
  holder.kill();
  for (const SimulatedDataNode* node : {&primary, &successor, &holder}) {
    run.cluster.get_log_node(node->get_index()).kill();
    run.cluster.get_log_node(node->get_index()).start();
  }
  const auto count_elections = [] {
    return InjectionScope::get_current().get_counts().at("log_election_won");
  };
  const auto election_count = count_elections();
  run.scheduler.run_until(5s, [&] { return count_elections() > election_count; }, 100us);
  run.scheduler.run_until(7ms);
  if (run.cluster.find_leader(0) != nullptr)
    run.scheduler.report_violation("{} has committed during a promise", successor.get_name());
  primary.start(run.application);
  holder.start(run.application);
  return run.finish();
}

// The primary loses the log, but still reaches one holder, which does not learn of its successor.
RunResult run_deposed_primaries(std::uint64_t seed) {
  LocalReadRun run(seed, make_cluster_options(1));
  run.start();
  for (int round = 0; round < 3; ++round) {
    const auto [primary, successor, holder] = run.draw_nodes();
    for (const SimulatedDataNode* node : {primary, successor, holder})
      run.cut_path(primary->get_name(), run.get_member_name(*node), 300ms);
    run.hide_election(*holder, 300ms);
    run.scheduler.run_until(700ms);
  }
  return run.finish();
}

// One machine's elapsed-time clock stops or jumps while a holder hears nothing of the primary.
RunResult run_faulty_clocks(std::uint64_t seed) {
  LocalReadRun run(seed, make_cluster_options(1));
  run.cluster.get_network().conditions.site_delay = 200us;
  run.start();
  const auto [first_primary, first_writer, first_holder] = run.draw_nodes();
  const std::array machine_ids{
      first_primary->get_machine_id(), first_holder->get_machine_id(),
      run.cluster.get_log_node(first_holder->get_index()).get_machine_id(),
      run.cluster.get_log_node(first_primary->get_index()).get_machine_id()};
  const std::size_t machine_index = seed % machine_ids.size();
  for (int round = 0; round < 10; ++round) {
    run.cut_path(first_primary->get_name(), first_holder->get_name(), 30ms);
    run.delay_feed(*first_primary, *first_holder, 30ms);
    run.probe(*first_holder, 30ms);
    if (run.scheduler.draw_chance(0.3)) {
      run.scheduler.schedule(run.scheduler.draw_duration({}, 5ms), [&run, first_holder] {
        run.cut_path(run.get_member_name(*first_holder), first_holder->get_name(), 30ms);
      });
    }
    run.scheduler.run_until(run.scheduler.draw_duration({}, 1ms));
    const bool stops = run.scheduler.draw_chance(machine_index % 3 == 0 ? 0.2 : 0.8);
    for (Clock* clock : run.cluster.list_clocks(machine_ids[machine_index]))
      stops ? clock->stop_for(30ms) : clock->jump_by(10ms);
    run.scheduler.run_until(250ms);
  }
  return run.finish();
}

// A holder keeps its promises, and applies the start of a slot's move late.
RunResult run_moves_with_late_entries(std::uint64_t seed) {
  LocalReadRun run(seed, make_cluster_options(2));
  run.application.enable_slot_moves();
  run.workload.write_probability = 0.02;
  run.start();
  const auto [primary, writer, holder] = run.draw_nodes();
  run.cluster.get_network().path_delays[{primary->get_name(), run.get_member_name(*holder)}] = 40ms;
  run.scheduler.run_until(1500ms);
  run.cluster.get_network().path_delays.clear();
  return run.finish();
}

// A holder misses a whole move. No key is written before its end, so only the move marks the slot.
RunResult run_unapplied_moves(std::uint64_t seed) {
  LocalReadRun run(seed, make_cluster_options(2));
  run.application.disable_slot_moves();
  run.workload.write_probability = run.workload.block_probability = 0;
  run.workload.pipelining_probability = 0;
  run.endpoints->is_paused = true;
  run.start();
  for (int round = 0; round < 3; ++round) {
    const auto [primary, writer, holder] = run.draw_nodes();
    auto& path_delays = run.cluster.get_network().path_delays;
    run.application.enable_slot_moves();
    run.scheduler.run_until(2s, [&run] { return run.application.is_slot_moving(); });
    for (const SimulatedDataNode* node : {primary, writer})
      path_delays[{node->get_name(), run.get_member_name(*holder)}] = 150ms;
    run.scheduler.run_until(2s, [&run] { return !run.application.is_slot_moving(); });
    run.application.disable_slot_moves();
    run.probe(*holder, 30ms);
    run.workload.write_probability = 0.8;
    run.scheduler.run_until(30ms);
    run.workload.write_probability = 0;
    path_delays.clear();
    run.scheduler.run_until(400ms);
  }
  run.endpoints->is_paused = false;
  return run.finish();
}

// The holders apply the locks of transactions across shards late.
RunResult run_late_transactions(std::uint64_t seed) {
  LocalReadRun run(seed, make_cluster_options(3));
  run.application.disable_slot_moves();
  run.workload.write_probability = 0;
  run.workload.block_probability = 0.03;
  run.start();
  const auto [primary, writer, holder] = run.draw_nodes();
  for (const SimulatedDataNode* node : {primary, writer})
    run.cluster.get_network().path_delays[{node->get_name(), run.get_member_name(*holder)}] = 5ms;
  run.probe(*holder, 600ms);
  run.scheduler.run_until(600ms);
  run.cluster.get_network().path_delays.clear();
  return run.finish();
}

RunResult run_link_faults(std::uint64_t seed) {
  LocalReadRun run(seed, make_cluster_options(1));
  run.cluster.get_network().conditions.site_delay = 200us;
  run.start();
  for (int round = 0; round < 6; ++round) {
    const auto [primary, writer, holder] = run.draw_nodes();
    run.delay_feed(*primary, *holder, 30ms);
    run.cut_path(primary->get_name(), holder->get_name(), 30ms);
    run.probe(*holder, 10ms);
    primary->get_worker().run([primary] { ShardApplication::reset_links(*primary); });
    run.scheduler.run_until(300ms);
  }
  return run.finish();
}

// No client of a router may get an error when the endpoint fails with a reply on its way.
RunResult run_failures_behind_routers(std::uint64_t seed) {
  LocalReadRun run(seed, make_cluster_options(1), /*has_routers=*/true);
  run.workload.block_probability = run.workload.pipelining_probability = 0;
  run.start();
  for (const SimulatedRouter& router : run.application.get_routers())
    run.endpoints->unaffected_names.insert(router.get_name());
  for (int round = 0; round < 4; ++round) {
    const SimulatedRouter& router = run.application.get_routers()[run.scheduler.draw_index(2)];
    SimulatedDataNode* const node = router.find_path_node();
    if (node == nullptr) break;
    if (const auto nodes = run.draw_nodes(); nodes[0] == node) run.hand_over(*node, *nodes[1]);
    run.scheduler.run_until(400ms);
    run.workload.pipelining_probability = 1;
    run.cut_path(node->get_name(), router.get_name(), 300ms);
    run.scheduler.run_until(10ms);
    run.workload.pipelining_probability = 0;
    node->kill();
    run.scheduler.run_until(100ms);
    node->start(run.application);
    run.scheduler.run_until(300ms);
  }
  return run.finish();
}

RunResult run_random_faults(std::uint64_t seed) {
  UnpipelinedWorkload workload;
  const auto make_application = [&](Cluster& cluster) {
    auto application = std::make_unique<ShardApplication>(cluster);
    workload.has_single_shard = cluster.get_options().shard_count == 1;
    enable_clients(*application, workload, /*has_routers=*/seed % 3 == 2, seed);
    application->enable_gateways().has_link_faults = seed % 2 == 1;
    if (seed % 4 == 0) application->enable_deadline_checks();
    cluster.get_network().conditions.max_jitter = 200us;
    if (seed % 8 != 5) cluster.get_scheduler().disable_stalls();
    return application;
  };
  return check_history(workload, run_with_faults(seed, make_application, DoubleFault::kNone,
                                                 /*data_node_count=*/seed % 5 == 4 ? 6 : 0,
                                                 /*shard_count=*/0, /*has_local_reads=*/true));
}

Duration compute_quantile(std::vector<Duration> durations, double quantile) {
  std::ranges::sort(durations);
  return durations.at(static_cast<std::size_t>(quantile * static_cast<double>(durations.size())));
}

TEST(LocalReads, MostReadsTakeNoRoundTripBetweenSites) {
  const InjectionScope scope;
  LocalReadRun run(/*seed=*/1, make_cluster_options(1));
  run.workload.block_probability = run.workload.pipelining_probability = 0;
  run.workload.write_probability = 0.02;
  run.start();
  run.workload.read_latencies.clear();
  run.scheduler.run_until(1s);
  // A third of the clients are in the primary's site, and many reads name a key that was just
  // written.
  EXPECT_LT(compute_quantile(run.workload.read_latencies, 0.7), 1ms);
  EXPECT_EQ(run.finish().violation, "");
}

TEST(LocalReads, SiteAddressesHaveThemToo) {
  const InjectionScope scope;
  LocalReadRun run(/*seed=*/2, make_cluster_options(1));
  run.start();
  run.scheduler.run_until(500ms);
  EXPECT_GT(scope.get_counts().at("local_read_of_site_address"), 100U);
  EXPECT_EQ(run.finish().violation, "");
}

TEST(LocalReads, DelayedHoldersReadNothingStale) {
  expect_seeds_pass({.first = 0, .count = 7}, run_delayed_holders);
}

TEST(LocalReads, AnnouncedWritesTakeOneRoundTrip) {
  const InjectionScope scope;
  const auto measure_median = [](bool has_local_reads) {
    ClusterOptions options = make_cluster_options(1);
    options.client.has_local_reads = has_local_reads;
    LocalReadRun run(/*seed=*/1, options);
    run.workload.block_probability = run.workload.pipelining_probability = 0;
    run.start();
    run.workload.write_latencies.clear();
    run.scheduler.run_until(1s);
    EXPECT_EQ(run.finish().violation, "");
    return compute_quantile(run.workload.write_latencies, 0.5);
  };
  EXPECT_LT(measure_median(/*has_local_reads=*/true), measure_median(false) + 200us);
}

TEST(LocalReads, LateMarksCauseNoStaleRead) {
  expect_seeds_pass({.first = 0, .count = 4}, run_late_marks);
}

TEST(LocalReads, IgnoredAnnouncementCoversNoWrite) {
  expect_seeds_pass({.first = 0, .count = 2}, run_ignored_announcements);
}

TEST(LocalReads, SuccessorWaitsForEarlierPromises) {
  expect_seeds_pass({.first = 0, .count = 2}, run_fast_failovers);
}

TEST(LocalReads, RestartedMembersReportEarlierPromises) {
  expect_seeds_pass({.first = 0, .count = 2}, run_failover_after_restarts);
}

TEST(LocalReads, DeposedPrimaryMakesNoPromise) {
  expect_seeds_pass({.first = 0, .count = 2}, run_deposed_primaries);
}

TEST(LocalReads, OneFaultyClockCausesNoStaleRead) {
  expect_seeds_pass({.first = 0, .count = 4}, run_faulty_clocks);
}

TEST(LocalReads, MovedSlotIsNotRead) {
  expect_seeds_pass({.first = 0, .count = 2}, run_moves_with_late_entries);
}

TEST(LocalReads, MoveMarksTheShard) {
  expect_seeds_pass({.first = 0, .count = 2}, run_unapplied_moves);
}

TEST(LocalReads, TransactionsAcrossShardsAreAtomic) {
  expect_seeds_pass({.first = 0, .count = 2}, run_late_transactions);
}

TEST(LocalReads, LostLinkEndsNoPromise) {
  expect_seeds_pass({.first = 0, .count = 2}, run_link_faults);
}

TEST(LocalReads, FailureOfTheEndpointCausesNoError) {
  expect_seeds_pass({.first = 0, .count = 2}, run_failures_behind_routers);
}

TEST(LocalReads, RandomFaultsCauseNoStaleRead) {
  expect_seeds_pass({.first = 0, .count = 3}, run_random_faults);
}

constexpr DeliberateBug kBugs[] = {
    {"bug_commit_uncleared_record", run_delayed_holders},
    {"bug_release_uncleared_early_reply", run_late_marks},
    {"bug_relay_unordered_reply_at_once", run_late_marks},
    {"bug_use_promise_for_longer", run_delayed_holders},
    {"bug_remove_marks_at_receipt", run_delayed_holders},
    {"bug_read_before_subscribed_lsn", run_delayed_holders},
    {"bug_read_locally_past_deadline", run_delayed_holders},
    {"bug_omit_mark_of_lock", run_late_transactions},
    {"bug_omit_mark_of_shard", run_unapplied_moves},
    {"bug_count_acknowledgement_of_later_announcement", run_ignored_announcements},
    {"bug_read_announced_slot", run_late_marks},
    {"bug_cover_write_without_acknowledgement", run_late_marks},
    {"bug_finish_announcement_at_arrival", run_late_marks},
    {"bug_cover_write_of_own_session", run_late_marks},
    {"bug_cover_write_in_total_order", run_late_marks},
    {"bug_cover_undeclared_key", run_late_marks},
    {"bug_commit_during_earlier_promise", run_fast_failovers},
    {"bug_ignore_reported_read_promises", run_fast_failovers},
    {"bug_forget_read_promises_at_restart", run_failover_after_restarts},
    {"bug_promise_without_confirmation", run_deposed_primaries},
    {"bug_end_promise_on_one_clock", run_faulty_clocks},
    {"bug_trust_clock_of_holder", run_faulty_clocks},
    {"bug_trust_confirmer_of_holder", run_faulty_clocks},
    {"bug_confirm_local_read_early", run_faulty_clocks},
    {"bug_end_promise_with_stream", run_link_faults},
    {"bug_send_behind_local_read", run_failures_behind_routers},
    {"bug_expect_local_reply_in_receipt", run_failures_behind_routers},
};

class LocalReadBugs : public testing::TestWithParam<DeliberateBug> {};

TEST_P(LocalReadBugs, IsFound) { expect_bug_is_found(GetParam().name, 300, GetParam().run); }

INSTANTIATE_TEST_SUITE_P(Deliberate, LocalReadBugs, testing::ValuesIn(kBugs),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace keelkv::simulation
