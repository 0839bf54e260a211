// This file tests one tolerated fault at a time, usually in the middle of a member move. Every
// shard has to commit while the fault lasts, whereas the other random tests require that only after
// their faults.
#include <gtest/gtest.h>

#include "simulation/record_application.h"
#include "simulation/runner.h"

namespace keelkv::simulation {
namespace {

constexpr int kFaultCount = 6;
constexpr Duration kControllerInterval = 50ms;
// This allows for the suspicion after a reconnection, the detection of a silent connection, and an
// election.
constexpr Duration kMaxOutage = 3s;

class ToleratedFaults {
 public:
  ToleratedFaults(Cluster& cluster, RecordApplication& application)
      : cluster_(cluster), scheduler_(cluster.get_scheduler()), application_(application) {
    repeat_moves();
  }

  void check_progress_during_fault() {
    destination_ = &cluster_.get_log_node(scheduler_.draw_index(cluster_.get_log_nodes().size()));
    if (scheduler_.draw_chance(0.7)) {
      const std::uint64_t count = count_proposed_moves();
      scheduler_.run_until(500ms, [&] { return count_proposed_moves() > count; }, 200us);
      scheduler_.run_until(scheduler_.draw_log_uniform_duration(10us, 20ms));
    }
    const std::function<void()> repair = inject_fault();
    // The second check finds a shard that stops only after the fault has been noticed.
    for (int check = 0; check < 2; ++check) {
      scheduler_.run_until(scheduler_.draw_duration(30ms, 800ms));
      require_commits();
    }
    repair();
    // A member on a wiped or rebooted node leaves no redundancy until it votes again.
    scheduler_.run_until(1500ms);
    // The check needs an instant at which every disk is synced.
    application_.set_workload_running(false);
    if (!scheduler_.run_until(30s, [this] { return cluster_.are_all_members_voting(); })) {
      scheduler_.report_violation("a member did not recover after the fault");
    }
    application_.set_workload_running(true);
  }

 private:
  static std::uint64_t count_proposed_moves() {
    const auto& counts = InjectionScope::get_current().get_counts();
    const auto count = counts.find("log_move_proposed");
    return count == counts.end() ? 0 : count->second;
  }

  void repeat_moves() {
    scheduler_.schedule(kControllerInterval, [this] { repeat_moves(); });
    for (ShardId shard_id = 0; shard_id < cluster_.get_options().shard_count; ++shard_id) {
      SimulatedDataNode* leader = cluster_.find_leader(shard_id);
      if (leader == nullptr || destination_ == nullptr) continue;
      leader->get_application().get_session(shard_id).replace_member(destination_->get_address());
    }
  }

  void require_commits() {
    const Duration start_time = scheduler_.get_time();
    for (ShardId shard_id = 0; shard_id < cluster_.get_options().shard_count; ++shard_id) {
      const auto has_committed = [&] {
        return application_.get_history(shard_id).last_acknowledgement_time > start_time;
      };
      if (scheduler_.run_until(start_time + kMaxOutage - scheduler_.get_time(), has_committed)) {
        continue;
      }
      scheduler_.report_violation("shard {} does not commit during a tolerated fault", shard_id);
      return trace_logs(cluster_);
    }
  }

  // Returns the repair.
  std::function<void()> inject_fault() {
    const std::string site = cluster_.get_data_node(scheduler_.draw_index(3)).get_site();
    if (scheduler_.draw_chance(0.5)) {
      scheduler_.trace("fault: site {} is isolated", site);
      cluster_.set_site_isolated(site, true);
      return [this, site] { cluster_.set_site_isolated(site, false); };
    }
    const double probability = scheduler_.draw_chance(0.5) ? 1 : 0.4;
    const bool loses_power = scheduler_.draw_chance(0.5);
    const auto stop_node = [&](auto& node, const std::string& name) {
      if (!scheduler_.draw_chance(probability)) return;
      scheduler_.trace("fault: {} stops, with power loss {}", name, loses_power);
      loses_power ? node.lose_power() : node.kill();
    };
    for (const auto& node : cluster_.get_log_nodes()) {
      if (node->get_address().site == site) stop_node(*node, node->get_address().name);
    }
    for (const auto& node : cluster_.get_data_nodes()) {
      if (node->get_site() == site) stop_node(*node, node->get_name());
    }
    return [this] {
      for (const auto& node : cluster_.get_log_nodes()) node->start();
      for (const auto& node : cluster_.get_data_nodes()) node->start(application_);
    };
  }

  Cluster& cluster_;
  Scheduler& scheduler_;
  RecordApplication& application_;
  const SimulatedLogNode* destination_ = nullptr;
};

RunResult run_with_tolerated_faults(std::uint64_t seed) {
  // Evidence of later commits would hide most mistakes in the quorum rules.
  InjectionScope::get_current().enable_bug("bug_ignore_commit_evidence");
  ClusterOptions options{.shard_count = 2, .log_nodes_per_site = 2 + seed % 2};
  options.client.max_retained_bytes = seed % 3 == 0 ? 1 * kKiB : 1 * kMiB;
  if (seed % 5 == 0) options.shared_machine_sites = {"a", "b", "c"};
  Cluster cluster(seed, options);
  Scheduler& scheduler = cluster.get_scheduler();
  cluster.get_network().conditions.max_jitter = scheduler.draw_log_uniform_duration(50us, 8ms);
  for (const auto& node : cluster.get_log_nodes()) {
    node->max_sync_duration = scheduler.draw_log_uniform_duration(200us, 20ms);
  }
  RecordApplication application(
      cluster, {.mean_write_interval = scheduler.draw_log_uniform_duration(5ms, 50ms),
                .mean_snapshot_interval = 2s,
                .uses_early_replies = true});
  cluster.start(application);
  scheduler.run_until(2s);
  ToleratedFaults faults(cluster, application);
  for (int count = 0; count < kFaultCount && scheduler.get_violation().empty(); ++count) {
    faults.check_progress_during_fault();
  }
  check_recovery(cluster);
  cluster.stop();
  return {scheduler.get_violation(), scheduler.get_event_count()};
}

TEST(ToleratedFaults, EveryShardCommitsDuringFault) {
  expect_seeds_pass({.first = 0, .count = 20}, run_with_tolerated_faults);
}

TEST(ToleratedFaults, MoveWithoutPredecessorIsFound) {
  expect_bug_is_found("bug_move_without_predecessor", 20, run_with_tolerated_faults);
}

}  // namespace
}  // namespace keelkv::simulation
