// Two forced recoveries that do not know of each other, of which the earlier has the higher epochs.
#include "base/injection.h"
#include "simulation/fault_injector.h"
#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

// Each history leaves the discarded branch on the stopped log-c1, and the current one on log-a1 and
// log-b1.
class RecoveryHistory {
 public:
  explicit RecoveryHistory(Cluster& cluster) : cluster_(cluster) {
    cluster.get_application().allow_data_loss();
  }

  void recover_from_old_disks() {
    const std::array disks{get_node(kSiteA).copy_disk(), get_node(kSiteB).copy_disk()};
    for (int count = 0; count < 2; ++count) {
      get_node(kSiteA).wipe_disk();
      get_node(kSiteB).wipe_disk();
      recover_with({kSiteA, kSiteB, kSiteC});
    }
    for (const std::size_t index : {kSiteA, kSiteB}) get_node(index).restore_disk(disks[index]);
    recover_with({kSiteA, kSiteB});
  }

  void recover_after_wrong_clock() {
    constexpr UnixMilliseconds kOffsetMs = 2h / 1ms;
    recover_from(kSiteA);
    cluster_.get_data_node(kSiteB).get_clock().shift_unix_time(kOffsetMs);
    recover_from(kSiteC);
    cluster_.get_data_node(kSiteB).get_clock().shift_unix_time(-kOffsetMs);
    recover_from(kSiteA);
  }

  void recover_from(std::size_t index) {
    get_node(kSiteB).wipe_disk();
    recover_with({index, kSiteB});
  }

  // Forces a recovery while only the log nodes at `indexes` run, and records its commit position.
  void recover_with(const std::set<std::size_t>& indexes) {
    force_recovery(indexes);
    commit_ = get_session().get_commit_position();
  }

  void force_recovery(const std::set<std::size_t>& indexes) {
    for (std::size_t index = 0; index < log::kMemberCount; ++index) {
      indexes.contains(index) ? get_node(index).start() : get_node(index).kill();
    }
    restart_data_nodes();
    cluster_.get_scheduler().run_until(2s);
    get_session().force_recover({});
    cluster_.get_scheduler().run_until(3s);
  }

  void restart_data_nodes() {
    for (const auto& node : cluster_.get_data_nodes()) {
      node->kill();
      node->start(cluster_.get_application());
    }
  }

  // The copies read log-c1 while they cannot reach the other members.
  void load_discarded_branch() {
    const auto change_paths = [this](auto change_path) {
      for (const auto& node : cluster_.get_data_nodes()) {
        for (const char* name : {"log-a1", "log-b1"})
          (cluster_.get_network().*change_path)(name, node->get_name());
      }
    };
    change_paths(&Network::cut_path);
    get_node(kSiteC).start();
    restart_data_nodes();
    cluster_.get_scheduler().run_until(2s);
    change_paths(&Network::restore_path);
  }

  bool is_conflict_reported() {
    return std::ranges::any_of(get_session().get_status().members,
                               &log::MemberStatus::has_conflicting_log);
  }

  // Requires that every member ends up with the commit of the last recovery.
  void check_commit_is_kept() {
    check_recovery(cluster_);
    for (const auto& node : cluster_.get_log_nodes()) {
      const log::DiskLog* log = node->find_log(kShardId);
      if (log != nullptr && log->get_contents().contains(commit_)) continue;
      cluster_.get_scheduler().report_violation(
          "{} lacks lsn {} of epoch {}", node->get_address().name, commit_.lsn, commit_.epoch);
    }
  }

 private:
  SimulatedLogNode& get_node(std::size_t index) { return cluster_.get_log_node(index); }
  log::LogSession& get_session() {
    return cluster_.get_data_node(kSiteB).get_application().get_session(kShardId);
  }

  Cluster& cluster_;
  log::Position commit_;
};

class RecoveryConflict : public MutatedLogScenario {
 protected:
  RecoveryHistory& start_history(const std::string& bug) {
    start_with_bug(bug, {}, {.mean_write_interval = 20ms});
    return history_.emplace(*cluster_);
  }

  void TearDown() override {
    history_->check_commit_is_kept();
    application_->set_workload_running(true);
    MutatedLogScenario::TearDown();
  }

  std::optional<RecoveryHistory> history_;
};

TEST_P(RecoveryConflict, RunningMembersOutvoteWrongClock) {
  start_history("bug_order_recoveries_by_epoch").recover_after_wrong_clock();
  restart_data_nodes();
  get_log_node(kSiteC).start();
}

TEST_P(RecoveryConflict, RebootedMembersOutvoteEarlierRecoveries) {
  start_history("bug_order_recoveries_by_epoch").recover_from_old_disks();
  restart_data_nodes();
  for (const auto& node : cluster_->get_log_nodes()) {
    node->lose_power();
    node->start();
  }
}

TEST_P(RecoveryConflict, CommitOfOutvotedBranchBlocksNoElection) {
  RecoveryHistory& history = start_history("bug_require_outvoted_commit");
  history.recover_after_wrong_clock();
  history.load_discarded_branch();
}

// The members are in the same states as after recover_after_wrong_clock() and a reboot.
TEST_P(RecoveryConflict, OldDiskDoesNotOutvoteLaterRecovery) {
  RecoveryHistory& history = start_history("bug_outvote_with_restarted_member");
  history.recover_from(kSiteA);
  const log::SimulatedFileSystem disk = get_log_node(kSiteB).copy_disk();
  history.recover_from(kSiteC);
  get_log_node(kSiteB).lose_power();
  get_log_node(kSiteB).restore_disk(disk);
  restart_data_nodes();
  for (const auto& node : cluster_->get_log_nodes()) node->start();
  require(!commits_within(5s) && history.is_conflict_reported(), "the shard waits");
  get_log_node(kSiteB).wipe_disk();
  history.force_recovery({kSiteB, kSiteC});
  get_log_node(kSiteA).start();
}

TEST_P(RecoveryConflict, TieWaitsForOperator) {
  RecoveryHistory& history = start_history("bug_break_tie_by_epoch");
  history.recover_from_old_disks();
  get_log_node(kSiteB).wipe_disk();
  history.force_recovery({kSiteA, kSiteB, kSiteC});
  history.force_recovery({kSiteA, kSiteB});
  get_log_node(kSiteC).start();
}

INSTANTIATE_TEST_SUITE_P(, RecoveryConflict, testing::Bool(), RecoveryConflict::get_run_name);

RunResult run_with_returning_branch(std::uint64_t seed) {
  Cluster cluster(seed, {});
  Scheduler& scheduler = cluster.get_scheduler();
  cluster.get_network().conditions.max_jitter = scheduler.draw_log_uniform_duration(50us, 8ms);
  RecordApplication application(cluster, {.mean_write_interval = 50ms});
  cluster.start(application);
  scheduler.run_until(3s);
  RecoveryHistory history(cluster);
  scheduler.draw_chance(0.5) ? history.recover_from_old_disks()
                             : history.recover_after_wrong_clock();
  if (scheduler.draw_chance(0.3)) history.load_discarded_branch();
  if (scheduler.draw_chance(0.3)) history.restart_data_nodes();

  FaultInjector injector(cluster);
  injector.reserve_redundancy();
  injector.start();
  scheduler.run_until(scheduler.draw_log_uniform_duration(1ms, 2s));
  cluster.get_log_node(kSiteC).start();
  scheduler.run_until(scheduler.draw_duration(1s, 4s));
  injector.stop();
  scheduler.run_until(15s);
  // A disk that was set to fail can reboot a member after the first repair.
  for (int count = 0; count < 3 && history.is_conflict_reported(); ++count) {
    reach_injection_point("simulation_operator_resolved_conflict");
    cluster.set_site_isolated("c", true);
    history.force_recovery({kSiteA, kSiteB, kSiteC});
    cluster.set_site_isolated("c", false);
    scheduler.run_until(5s);
  }
  history.check_commit_is_kept();
  cluster.stop();
  return {scheduler.get_violation(), scheduler.get_event_count()};
}

TEST(RecoveryConflictFaults, LastRecoveryIsKept) {
  expect_seeds_pass({.first = 0, .count = 20}, run_with_returning_branch);
}

TEST(RecoveryConflictFaults, OrderByEpochIsFound) {
  expect_bug_is_found("bug_order_recoveries_by_epoch", 20, run_with_returning_branch);
}

}  // namespace
}  // namespace keelkv::simulation
