// This file tests what data nodes remember about their logs across a restart or a reboot.
#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

void kill_all_nodes(Cluster& cluster) {
  for (const auto& node : cluster.get_data_nodes()) node->kill();
  for (const auto& node : cluster.get_log_nodes()) node->kill();
}

void start_site(Cluster& cluster, std::size_t index) {
  cluster.get_log_node(index).start();
  cluster.get_data_node(index).start(cluster.get_application());
}

// In each scenario, log-b1 and log-c1 commit without log-a1, and log-b1 is then reverted.
class WitnessOfRevert : public MutatedLogScenario {
 protected:
  // Leaves every node stopped.
  void commit_and_revert_member(Duration duration) {
    get_log_node(kSiteA).kill();
    const MachineImage image = get_log_node(kSiteB).copy_machine();
    const Lsn commit_lsn = get_history().get_commit_lsn();
    run_for(duration);
    ASSERT_GT(get_history().get_commit_lsn(), commit_lsn + 100);
    kill_all_nodes(*cluster_);
    get_log_node(kSiteB).restore_machine(image);
  }

  // Site c keeps the only copy.
  void stop_witnesses() {
    get_data_node(kSiteA).get_application().start_handover(kShardId, "data-c1");
    run_for(1s);
    for (const std::size_t index : {kSiteA, kSiteB}) get_data_node(index).kill();
  }

  void start_holder_last() {
    for (const std::size_t index : {kSiteA, kSiteB}) start_site(*cluster_, index);
    run_for(10s);
    start_site(*cluster_, kSiteC);
  }

  // Stands for a process that resumes from an image, with an elapsed-time clock that is advanced.
  void hide_restarts() { scope_.enable_bug("bug_trust_unobserved_restart"); }
};

TEST_P(WitnessOfRevert, SyncMarkOutlastsRestart) {
  start_with_bug("bug_forget_witnessed_sync_mark");
  scope_.enable_bug("bug_forget_witnessed_commit");
  hide_restarts();
  commit_and_revert_member(3s);
  start_holder_last();
}

TEST_P(WitnessOfRevert, CommitOutlastsRestart) {
  start_with_bug("bug_forget_witnessed_commit");
  scope_.enable_bug("bug_ignore_sync_mark");
  hide_restarts();
  commit_and_revert_member(3s);
  start_holder_last();
}

TEST_P(WitnessOfRevert, CommitOutlastsRebootAndBlocksAnotherCandidate) {
  start_with_bug("bug_forget_witnessed_commit");
  scope_.enable_bug("bug_ignore_sync_mark");
  hide_restarts();
  commit_and_revert_member(3s);
  get_data_node(kSiteA).wipe_witness();
  get_data_node(kSiteB).lose_power();
  start_holder_last();
}

TEST_P(WitnessOfRevert, MemberThatRanAfterItsWitnessesNeedsThirdMember) {
  start_with_bug("bug_resume_witnessed_observation");
  stop_witnesses();
  run_for(3s);
  commit_and_revert_member(3s);
  start_holder_last();
}

TEST_P(WitnessOfRevert, MemberWhoseClockHasMissedTimeNeedsThirdMember) {
  start_with_bug("bug_resume_witnessed_observation");
  stop_witnesses();
  commit_and_revert_member(5s);
  get_log_node(kSiteB).get_clock().jump_by(-5s);
  run_for(100s);  // A drift of 10% would explain the difference by then.
  start_holder_last();
}

// The stopped data-b1 stands for its image.
TEST_P(WitnessOfRevert, RevertedSiteDoesNotConfirmItsOwnClock) {
  start_with_bug("bug_resume_witnessed_observation");
  stop_witnesses();
  get_data_node(kSiteA).wipe_witness();
  cluster_->set_site_isolated("a", true);
  const MachineImage image = get_log_node(kSiteB).copy_machine();
  // The restart leaves no connection on which the partition could only delay the commits.
  get_data_node(kSiteC).kill();
  get_data_node(kSiteC).start(*application_);
  run_for(5s);
  get_data_node(kSiteC).kill();
  get_log_node(kSiteC).kill();
  get_log_node(kSiteB).restore_machine(image);
  get_log_node(kSiteB).get_clock().jump_by(-5s);
  get_data_node(kSiteB).get_clock().jump_by(-5s);
  cluster_->set_site_isolated("a", false);
  run_for(100ms);
  start_holder_last();
}

TEST_P(WitnessOfRevert, CopyThatWasCutOffLeavesNoObservation) {
  start_with_bug("bug_resume_witnessed_observation");
  stop_witnesses();
  get_data_node(kSiteB).wipe_witness();
  get_data_node(kSiteA).start(*application_);
  run_for(2s);
  for (const char* name : {"log-b1", "log-c1"}) cluster_->get_network().cut_path(name, "data-a1");
  commit_and_revert_member(4s);
  for (const char* name : {"log-b1", "log-c1"})
    cluster_->get_network().restore_path(name, "data-a1");
  start_holder_last();
}

// Sites a and b are in the same state as in TwoSitesWaitAfterAllProcessesAreKilled.
TEST_P(WitnessOfRevert, MemberRevertedToStateOfWitnessesNeedsThirdMember) {
  start_with_bug("bug_resume_witnessed_observation");
  stop_witnesses();
  commit_and_revert_member(3s);
  start_holder_last();
}

INSTANTIATE_TEST_SUITE_P(, WitnessOfRevert, testing::Bool(), WitnessOfRevert::get_run_name);

class LateSyncMark : public WitnessOfRevert {
 protected:
  // Recovers shard 0 by force from a reverted log-b1. Only the stopped data-a1 has a later mark.
  void recover_reverted_member() {
    application_->allow_data_loss();
    for (const std::size_t index : {kSiteB, kSiteC}) get_data_node(index).wipe_witness();
    get_log_node(kSiteC).kill();
    run_for(1s);
    const MachineImage image = get_log_node(kSiteB).copy_machine();
    run_for(15s);
    kill_all_nodes(*cluster_);
    get_log_node(kSiteB).restore_machine(image);
    get_log_node(kSiteB).start();
    start_site(*cluster_, kSiteC);
    run_for(2s);
    get_session(kSiteC).force_recover({});
    ASSERT_TRUE(commits_within(3s));
  }

  std::uint64_t get_revert_count() {
    return get_log_node(kSiteB).get_service()->get_counters().revert_count;
  }

  // Only data-a1 observes the commits that log-b1 then loses.
  void require_detection_of_second_revert() {
    get_data_node(kSiteA).start(*application_);
    get_data_node(kSiteC).wipe_witness();
    ASSERT_TRUE(commits_within(3s));
    const MachineImage image = get_log_node(kSiteB).copy_machine();
    run_for(2s);
    get_log_node(kSiteB).restore_machine(image);
    get_log_node(kSiteB).start();
    run_for(1s);
    require(get_revert_count() == 1, "log-b1 detects its second revert");
    get_log_node(kSiteA).start();
    run_for(2s);
    if (get_leader_name().empty()) get_session(kSiteA).force_recover({});
  }
};

TEST_P(LateSyncMark, RecoveredShardKeepsServing) {
  start_with_bug("bug_damage_recovered_log");
  recover_reverted_member();
  get_data_node(kSiteA).start(*application_);
  run_for(3s);
  require(get_revert_count() == 0 && commits_within(100ms), "the shard keeps serving");
  get_log_node(kSiteA).start();
}

TEST_P(LateSyncMark, DamagesOnlyLogsThatWereNotRecovered) {
  start_with_bug("bug_damage_recovered_log", {.shard_count = 2});
  recover_reverted_member();
  get_data_node(kSiteA).start(*application_);
  run_for(3s);
  require(get_log_node(kSiteB).get_service()->get_status(1)->state.is_damaged,
          "the log of shard 1 is damaged");
  get_log_node(kSiteA).start();
  run_for(3s);
  require(commits_within(1s), "shard 0 serves");
}

TEST_P(LateSyncMark, MarkFromAfterRecoveryCounts) {
  start_with_bug("bug_omit_recovery_from_sync_mark");
  recover_reverted_member();
  require_detection_of_second_revert();
}

TEST_P(LateSyncMark, CopyReplacesMarkFromBeforeRecovery) {
  start_with_bug("bug_keep_mark_from_before_recovery");
  recover_reverted_member();
  require_detection_of_second_revert();
}

INSTANTIATE_TEST_SUITE_P(, LateSyncMark, testing::Bool(), LateSyncMark::get_run_name);

TEST_F(LogScenario, TwoSitesWaitAfterAllProcessesAreKilled) {
  start();
  for (const std::size_t lost_index : {kSiteA, kSiteB, kSiteC}) {
    kill_all_nodes(*cluster_);
    run_for(20s);
    for (const std::size_t offset : {1, 2})
      start_site(*cluster_, (lost_index + offset) % log::kMemberCount);
    EXPECT_FALSE(commits_within(10s)) << lost_index;
    start_site(*cluster_, lost_index);
    EXPECT_TRUE(commits_within(3s)) << lost_index;
    run_for(3s);
  }
}

TEST_F(LogScenario, FirstTwoSitesWaitAfterSitesAreKilledInTurn) {
  start();
  for (const std::size_t index : {kSiteA, kSiteB, kSiteC}) {
    get_data_node(index).kill();
    get_log_node(index).kill();
    run_for(5s);
  }
  for (const std::size_t index : {kSiteA, kSiteB}) start_site(*cluster_, index);
  EXPECT_FALSE(commits_within(10s));
  start_site(*cluster_, kSiteC);
  EXPECT_TRUE(commits_within(3s));
}

enum class Sign { kStopTime, kClock, kRecord, kOnlyRestart };

// Log-b1 is reverted to before commits with log-c1, in one of the ways that the guarantees cover.
RunResult run_with_revert(std::uint64_t seed, Sign sign) {
  ClusterOptions options;
  if (seed % 4 == 0) options.shared_machine_sites = {"a", "c"};
  Cluster cluster(seed, options);
  Scheduler& scheduler = cluster.get_scheduler();
  cluster.get_network().conditions.max_jitter = scheduler.draw_log_uniform_duration(50us, 8ms);
  RecordApplication application(cluster, {.mean_write_interval = 20ms});
  cluster.start(application);
  scheduler.run_until(3s);

  constexpr Duration kImageTime = 5s;
  for (const std::size_t index : {kSiteA, kSiteB}) {
    Duration stop_time = scheduler.draw_duration({}, 2s);
    if (sign == Sign::kClock || sign == Sign::kOnlyRestart) stop_time += kImageTime - 1s;
    if (sign == Sign::kRecord && index == kSiteB) stop_time += kImageTime + 2s;
    scheduler.schedule(stop_time, [&node = cluster.get_data_node(index)] { node.kill(); });
  }
  scheduler.run_until(kImageTime);
  SimulatedLogNode& reverted = cluster.get_log_node(kSiteB);
  cluster.get_log_node(kSiteA).kill();
  const MachineImage image = reverted.copy_machine();
  const Duration image_age = scheduler.draw_duration(4s, 8s);
  scheduler.run_until(image_age);
  kill_all_nodes(cluster);
  reverted.restore_machine(image);
  if (sign == Sign::kClock) reverted.get_clock().jump_by(-image_age);

  // The bug stands for a process that resumes from its image, with an advanced clock.
  InjectionScope& scope = InjectionScope::get_current();
  if (sign == Sign::kRecord) scope.enable_bug("bug_trust_unobserved_restart");
  for (const std::size_t index : {kSiteA, kSiteB}) {
    SimulatedDataNode& node = cluster.get_data_node(index);
    const bool is_needed = sign == Sign::kRecord && index == kSiteB;
    if (scheduler.draw_chance(0.2)) node.lose_power();
    if (scheduler.draw_chance(0.2) && !is_needed) node.wipe_witness();
    // The only witness of a revert without any other sign has to run before the election.
    scheduler.schedule(is_needed ? Duration() : scheduler.draw_duration(1s, 3s),
                       [&] { node.start(application); });
    scheduler.schedule(scheduler.draw_duration({}, is_needed ? 100ms : 3s),
                       [&log_node = cluster.get_log_node(index)] { log_node.start(); });
  }
  scheduler.run_until(scheduler.draw_duration(3s, 8s));
  start_site(cluster, kSiteC);
  check_recovery(cluster);
  scope.disable_bug("bug_trust_unobserved_restart");
  cluster.stop();
  return {scheduler.get_violation(), scheduler.get_event_count()};
}

RunResult run_with_only_restart(std::uint64_t seed) {
  return run_with_revert(seed, Sign::kOnlyRestart);
}

TEST(WitnessFaults, RevertLosesNoCommit) {
  expect_seeds_pass({.first = 0, .count = 30}, [](std::uint64_t seed) {
    return run_with_revert(seed, static_cast<Sign>(seed % 3));
  });
}

TEST(WitnessFaults, RevertToStateOfWitnessesLosesNoCommit) {
  expect_seeds_pass({.first = 0, .count = 30}, run_with_only_restart);
}

TEST(WitnessFaults, RevertBugIsFound) {
  expect_bug_is_found("bug_resume_witnessed_observation", 500, run_with_only_restart);
}

}  // namespace
}  // namespace keelkv::simulation
