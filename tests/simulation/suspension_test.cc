// This file tests machines whose clocks miss time: suspended ones, and those that resume from a
// memory image. In each loss scenario, log-b1 and log-c1 commit alone, and log-b1 then forgets it.
#include "simulation/optional_witness_scenario.h"

namespace keelkv::simulation {
namespace {

constexpr Duration kMissedTime = 6s;

void suspend_machine(auto& node, Duration duration) {
  node.pause_for(duration);
  node.get_clock().stop_for(duration);
  node.get_clock().stop_unix_time_for(duration);
}

class Suspension : public OptionalWitnessScenario {
 protected:
  // Returns 500 ms before kMissedTime has passed, with log-c1 and the other data nodes stopped.
  void commit_without_site_a() {
    cluster_->set_site_isolated("a", true);
    // A restart leaves no connection on which the partition could only delay the commits.
    for (const std::size_t index : {kSiteB, kSiteC}) {
      get_data_node(index).kill();
      get_data_node(index).start(*application_);
    }
    const Lsn commit_lsn = get_history().get_commit_lsn();
    run_for(kMissedTime - 500ms);
    ASSERT_GT(get_history().get_commit_lsn(), commit_lsn + 100);
    for (const std::size_t index : {kSiteB, kSiteC}) get_data_node(index).kill();
    get_log_node(kSiteC).kill();
  }

  void revert_member_while_data_node_is_suspended(bool suspends_log_node = false) {
    // Data-a1 must have seen no journal record that the image lacks.
    const MachineImage image = get_log_node(kSiteB).copy_machine();
    suspend_machine(get_data_node(kSiteA), kMissedTime);
    if (suspends_log_node) suspend_machine(get_log_node(kSiteA), kMissedTime);
    // The restarts close the connections of data-a1, which then reconnects as soon as it resumes.
    for (const std::size_t index : {kSiteB, kSiteC}) {
      get_log_node(index).kill();
      get_log_node(index).start();
    }
    cluster_->set_site_isolated("a", true);
    run_for(kMissedTime - 500ms);
    for (const std::size_t index : {kSiteB, kSiteC}) get_data_node(index).kill();
    get_log_node(kSiteC).kill();
    get_log_node(kSiteB).restore_machine(image);
    get_log_node(kSiteB).get_clock().jump_by(500ms - kMissedTime);
    get_log_node(kSiteB).start();
    end_isolation();
  }

  void resume_site_from_images() {
    get_log_node(kSiteB).resume_image_after(kMissedTime, /*keeps_local_connections=*/true);
    // The suspended node stands for its image, whose connections to other sites are broken.
    suspend_machine(get_data_node(kSiteB), kMissedTime);
    for (const std::size_t index : {kSiteA, kSiteC}) get_log_node(index).reset_remote_connections();
    get_data_node(kSiteA).kill();
    // Data-b1 and log-a1 receive nothing that site c sends meanwhile.
    Network& network = cluster_->get_network();
    network.cut_path("data-c1", "log-a1");
    network.cut_path("log-c1", "data-b1");
    cluster_->set_site_isolated("a", true);
    const Lsn commit_lsn = get_history().get_commit_lsn();
    run_for(kMissedTime - 500ms);
    ASSERT_GT(get_history().get_commit_lsn(), commit_lsn + 100);
    get_data_node(kSiteC).kill();
    get_log_node(kSiteC).kill();
    cluster_->set_site_isolated("a", false);
    run_for(8s);
    network.restore_path("data-c1", "log-a1");
    network.restore_path("log-c1", "data-b1");
    get_log_node(kSiteC).start();
  }

  // Log-a1 receives nothing that the stopped data nodes have sent during the isolation.
  void end_isolation() {
    for (const char* name : {"data-b1", "data-c1"})
      cluster_->get_network().cut_path(name, "log-a1");
    cluster_->set_site_isolated("a", false);
  }

  void isolate_site_c_without_tie_breaker() {
    get_data_node(kSiteB).kill();
    cluster_->set_site_isolated("c", true);
    run_for(4s);
  }

  void restart_holder_later() {
    run_for(10s);
    get_log_node(kSiteC).start();
    run_for(3s);
    for (const char* name : {"data-b1", "data-c1"})
      cluster_->get_network().restore_path(name, "log-a1");
  }
};

TEST_P(Suspension, LeaderDoesNotContinueWithRevertedMember) {
  start_with_bug("bug_lead_unverified_member", {.shared_machine_sites = {"a"}});
  revert_member_while_data_node_is_suspended(/*suspends_log_node=*/true);
  restart_holder_later();
}

TEST_P(Suspension, LeaderWaitsForSlowHolder) {
  start_with_bug("bug_lead_unverified_member", {.shared_machine_sites = {"a"}});
  revert_member_while_data_node_is_suspended(/*suspends_log_node=*/true);
  get_log_node(kSiteC).start();
  get_log_node(kSiteC).pause_for(900ms);
  restart_holder_later();
}

TEST_P(Suspension, RevertedMemberGrantsNoLease) {
  start_with_bug("bug_grant_lease_before_lead");
  get_log_node(kSiteC).kill();
  run_for(1s);
  get_log_node(kSiteB).kill();
  // The worker, which would verify the member, stalls while the lease thread renews.
  get_data_node(kSiteA).stall_worker_for(250ms);
  run_for(10ms);
  const auto lease = get_data_node(kSiteA).get_lease_table().list_leases().front();
  const MonotonicTime expiry = lease->get_expiry();
  get_log_node(kSiteB).start();
  run_for(200ms);
  require(lease->get_expiry() <= expiry, "the lease is not extended");
  get_log_node(kSiteC).start();
}

TEST_P(Suspension, LeaderThatSharesMachineWithLogNodeUsesWallClockOfRevertedMember) {
  start_with_bug("bug_observe_with_local_clock", {.shared_machine_sites = {"a"}});
  revert_member_while_data_node_is_suspended(/*suspends_log_node=*/true);
  restart_holder_later();
}

TEST_P(Suspension, LeaderUsesThirdClockIfWallClockIsRevertedToo) {
  start_with_bug("bug_observe_with_local_clock");
  revert_member_while_data_node_is_suspended();
  get_log_node(kSiteB).get_clock().shift_unix_time(-kMissedTime / 1ms);
  restart_holder_later();
  get_log_node(kSiteB).get_clock().reset_unix_time();
}

TEST_P(Suspension, ReplicaHasNotObservedRestart) {
  start_with_bug("bug_observe_with_local_clock");
  get_data_node(kSiteA).get_application().start_handover(kShardId, "data-b1");
  run_for(1s);
  revert_member_while_data_node_is_suspended();
  restart_holder_later();
}

// The simulated partition is silent, so the deliberate bug that ignores it stands for a rejection.
TEST_P(Suspension, RewoundClockEndsObservationBehindRejectingPartition) {
  start_with_bug("bug_ignore_rewound_clock");
  scope_.enable_bug("bug_ignore_observation_gap");
  const MachineImage image = get_log_node(kSiteB).copy_machine();
  commit_without_site_a();
  get_log_node(kSiteB).restore_machine(image);
  get_log_node(kSiteB).get_clock().jump_by(500ms - kMissedTime);
  get_log_node(kSiteB).start();
  end_isolation();
  restart_holder_later();
}

TEST_P(Suspension, MemberThatResumesFromImageNeedsThirdMember) {
  start_with_bug("bug_ignore_missed_time");
  get_log_node(kSiteB).resume_image_after(kMissedTime + 1s);
  run_for(1s);
  get_data_node(kSiteA).kill();
  commit_without_site_a();
  end_isolation();
  run_for(1s);
  get_log_node(kSiteB).get_clock().reset_unix_time();
  get_data_node(kSiteA).start(*application_);
  run_for(3s);
  require(get_session(kSiteA).get_status().members[kSiteB].health == get_health_after_revert(),
          "the status explains why");
  restart_holder_later();
}

// The paused leader finds an acknowledgement that log-b1 has forgotten, and one that log-a1 has
// sent after it has reported its acknowledged end.
TEST_P(Suspension, ElectionAfterResumptionWaitsForUnsyncedRecord) {
  start_with_bug("bug_ignore_unsynced_record_after_resumption");
  application_->set_workload_running(false);
  run_for(2s);
  get_log_node(kSiteB).resume_image_after(3s);
  run_for(2950ms);
  for (const std::size_t index : {kSiteB, kSiteC}) get_data_node(index).kill();
  get_log_node(kSiteA).stall_disk_for(250ms);
  cluster_->get_network().cut_path("data-a1", "log-c1");
  application_->set_workload_running(true);
  run_for(20ms);
  get_data_node(kSiteA).pause_for(3s);
  run_for(40ms);
  for (const std::size_t index : {kSiteB, kSiteC}) get_data_node(index).start(*application_);
  run_for(210ms);
  get_log_node(kSiteA).stall_disk_for(2s);  // This delays its promise.
  run_for(3s);
  cluster_->get_network().restore_path("data-a1", "log-c1");
}

TEST_P(Suspension, CopyDoesNotCorrectClockOfResumedMember) {
  start_with_bug("bug_correct_unobserved_clock");
  get_log_node(kSiteB).resume_image_after(kMissedTime + 1s);
  run_for(1s);
  get_data_node(kSiteA).kill();
  commit_without_site_a();
  end_isolation();
  run_for(1s);
  restart_data_nodes();
  restart_holder_later();
}

TEST_P(Suspension, CopyCorrectsDriftOfMemberThatStayedConnected) {
  start_with_bug("bug_keep_clock_drift", {}, {.mean_write_interval = 20ms});
  cluster_->set_site_isolated("c", true);
  for (int count = 0; count < 150; ++count) {
    get_log_node(kSiteC).get_clock().stop_for(9ms);
    get_log_node(kSiteC).get_clock().shift_unix_time(-9);
    run_for(100ms);
  }
  get_log_node(kSiteA).pause_for(12s);
  get_data_node(kSiteA).pause_for(12s);
  run_for(3s);
  cluster_->set_site_isolated("c", false);
  require(commits_within(8s), "sites b and c elect a leader");
  get_log_node(kSiteC).get_clock().reset_unix_time();
}

TEST_P(Suspension, SiteThatResumesFromImagesNeedsThirdMember) {
  start_with_bug("bug_observe_within_resumed_site");
  resume_site_from_images();
}

// The image is taken after the first Lead of log-b1, and before the leader has sent it the time.
TEST_P(Suspension, MemberWithoutTimeNeedsThirdMember) {
  start_with_bug("bug_trust_member_without_time");
  get_log_node(kSiteB).kill();
  get_log_node(kSiteB).start();
  run_for(300ms);
  resume_site_from_images();
}

// The image is taken after the first Lead of log-b1, and before the leader has sent it the time.
// The leader outlasts the partition, because it steps down only after four leases.
TEST_P(Suspension, LeaderDoesNotVerifyMemberWithoutTimeThatResumesFromImage) {
  start_with_bug("bug_verify_member_without_time", {.client = {.lease_duration = 1s}});
  get_log_node(kSiteB).kill();
  get_log_node(kSiteB).start();
  run_for(300ms);
  get_log_node(kSiteB).resume_image_after(3s);
  Network& network = cluster_->get_network();
  for (const char* name : {"data-b1", "data-c1"}) network.cut_path(name, "log-a1");
  cluster_->set_site_isolated("a", true);
  const Lsn commit_lsn = get_history().get_commit_lsn();
  run_for(2900ms);
  ASSERT_GT(get_history().get_commit_lsn(), commit_lsn + 100);
  for (const std::size_t index : {kSiteB, kSiteC}) get_data_node(index).kill();
  get_log_node(kSiteC).kill();
  run_for(100ms);
  ASSERT_TRUE(get_session(kSiteA).is_leader());
  end_isolation();
  restart_holder_later();
}

// Log-a1 is cut off after its first Lead, and before the leader has sent it the time.
TEST_P(Suspension, RestartedMemberShowsMissedTimeWithItsWallClock) {
  // A member without a time would otherwise count as behind.
  if (GetParam()) scope_.enable_bug("bug_trust_member_without_time");
  start_with_bug("bug_report_no_time_after_first_leader");
  get_log_node(kSiteB).resume_image_after(kMissedTime + 1300ms);
  run_for(1s);
  get_log_node(kSiteA).kill();
  get_log_node(kSiteA).start();
  run_for(300ms);
  get_data_node(kSiteA).kill();
  commit_without_site_a();
  end_isolation();
  run_for(1s);
  get_data_node(kSiteA).start(*application_);
  restart_holder_later();
}

// The image is taken after the first Lead of log-b1, and before the leader has sent it the time.
TEST_P(Suspension, CorrectedWallClockHidesNoMissedTimeOfRestartedMember) {
  start_with_bug("bug_report_corrected_wall_clock");
  get_log_node(kSiteB).kill();
  get_log_node(kSiteB).start();
  run_for(300ms);
  get_log_node(kSiteB).resume_image_after(kMissedTime + 1s);
  run_for(1s);
  get_data_node(kSiteA).kill();
  commit_without_site_a();
  end_isolation();
  run_for(1s);
  Clock& clock = get_log_node(kSiteB).get_clock();
  clock.shift_unix_time(get_log_node(kSiteA).get_clock().get_unix_time() - clock.get_unix_time());
  get_data_node(kSiteA).start(*application_);
  restart_holder_later();
}

TEST_P(Suspension, PausedProcessHasMissedNoTime) {
  start_with_bug("bug_take_time_from_delayed_watch", {}, {.mean_write_interval = 20ms});
  get_log_node(kSiteB).pause_for(3s);
  // Each change sends a Watch.
  for (const bool needs_acknowledgements : {true, false}) {
    get_session(kSiteA).set_needs_acknowledgements(needs_acknowledgements);
    run_for(10ms);
  }
  for (const auto& node : cluster_->get_data_nodes()) node->kill();
  get_log_node(kSiteC).kill();
  run_for(4s);
  restart_data_nodes();
  require(commits_within(5s), "log-a1 and log-b1 elect a leader");
  get_log_node(kSiteC).start();
}

TEST_P(Suspension, ClockJumpEndsNoObservationOnIntactConnection) {
  // The observation has to suffice, as it does if the copy notices the jump before it can correct
  // it.
  scope_.enable_bug("bug_keep_clock_drift");
  start_with_bug("bug_end_observation_on_intact_connection", {}, {.mean_write_interval = 20ms});
  isolate_site_c_without_tie_breaker();
  get_log_node(kSiteA).get_clock().jump_by(60s);
  run_for(2s);
  require(commits_within(5s), "the shard serves");
  cluster_->set_site_isolated("c", false);
}

TEST_P(Suspension, WallClockStepDuringRestartEndsNoObservation) {
  start_with_bug("bug_take_wall_clock_step_for_suspension", {}, {.mean_write_interval = 20ms});
  isolate_site_c_without_tie_breaker();
  get_log_node(kSiteB).kill();
  get_log_node(kSiteB).get_clock().shift_unix_time(5000);
  get_log_node(kSiteB).start();
  run_for(2s);
  require(commits_within(5s), "the shard serves");
  get_log_node(kSiteB).get_clock().reset_unix_time();
  cluster_->set_site_isolated("c", false);
}

INSTANTIATE_TEST_SUITE_P(, Suspension, testing::Bool(), Suspension::get_run_name);
INSTANTIATE_TEST_SUITE_P(WithWitnesses, Suspension, testing::Values(false),
                         Suspension::get_run_name);

// Site a misses the commits of sites b and c. Log-b1 then forgets them, and log-c1 returns late.
RunResult run_with_suspension(std::uint64_t seed) {
  ClusterOptions options;
  if (seed % 2 == 1) options.shared_machine_sites = {"a"};
  Cluster cluster(seed, options);
  Scheduler& scheduler = cluster.get_scheduler();
  Network& network = cluster.get_network();
  network.conditions.max_jitter = scheduler.draw_log_uniform_duration(50us, 8ms);
  RecordApplication application(cluster, {.mean_write_interval = 20ms});
  cluster.start(application);
  scheduler.run_until(2s);
  if (SimulatedDataNode* leader = cluster.find_leader(kShardId); scheduler.draw_chance(0.3))
    leader->get_application().start_handover(kShardId, "data-b1");
  scheduler.run_until(scheduler.draw_duration(1s, 2s));

  const Duration missed_time = scheduler.draw_duration(3s, 8s);
  SimulatedLogNode& reverted = cluster.get_log_node(kSiteB);
  SimulatedLogNode& holder = cluster.get_log_node(kSiteC);
  const MachineImage image = reverted.copy_machine();
  suspend_machine(cluster.get_data_node(kSiteA), missed_time);
  const bool has_third_clock = options.shared_machine_sites.empty();
  const bool resumes_process = has_third_clock && scheduler.draw_chance(0.6);
  if (!has_third_clock) suspend_machine(cluster.get_log_node(kSiteA), missed_time);
  if (resumes_process) reverted.resume_image_after(missed_time - 100ms);
  cluster.set_site_isolated("a", true);
  scheduler.run_until(missed_time - 200ms);

  for (const std::size_t index : {kSiteB, kSiteC}) {
    cluster.get_data_node(index).kill();
    network.cut_path(cluster.get_data_node(index).get_name(), "log-a1");
  }
  scheduler.draw_chance(0.5) ? holder.kill() : holder.lose_power();
  if (!resumes_process) {
    reverted.restore_machine(image);
    reverted.get_clock().jump_by(200ms - missed_time);
  }
  scheduler.run_until(150ms);
  cluster.set_site_isolated("a", false);
  // A broken connection is noticed before it times out if the peer's kernel resets it.
  for (int count = 0; count < 8; ++count) {
    scheduler.schedule(scheduler.draw_duration(50ms, 200ms),
                       [&cluster] { cluster.get_data_node(kSiteA).reset_random_connection(); });
  }
  scheduler.schedule(scheduler.draw_duration({}, 300ms), [&reverted] { reverted.start(); });
  scheduler.schedule(scheduler.draw_log_uniform_duration(50ms, 5s), [&holder] { holder.start(); });
  scheduler.run_until(8s);
  for (const char* name : {"data-b1", "data-c1"}) network.restore_path(name, "log-a1");
  for (const auto& node : cluster.get_data_nodes()) node->start(application);
  check_recovery(cluster);
  cluster.stop();
  return {scheduler.get_violation(), scheduler.get_event_count()};
}

TEST(SuspensionFaults, HistoryIsConsistentAndRecovers) {
  expect_seeds_pass({.first = 0, .count = 50}, run_with_suspension);
}

// Site a misses the commits of log-b1 and site c. Site b then resumes from images.
RunResult run_with_resumed_site(std::uint64_t seed) {
  // The lease thread usually deposes a resumed leader first, but the worker's rules have to
  // suffice.
  InjectionScope::get_current().enable_bug("bug_ignore_missed_time_in_renewal");
  // Two machines with stopped clocks could confirm a stale read in any other mode.
  Cluster cluster(seed, {.client = {.read_mode = ReadMode::kQuorum}});
  Scheduler& scheduler = cluster.get_scheduler();
  Network& network = cluster.get_network();
  network.conditions.max_jitter = scheduler.draw_log_uniform_duration(50us, 8ms);
  RecordApplication application(cluster, {.mean_write_interval = 20ms});
  cluster.start(application);
  scheduler.run_until(3s);
  if (SimulatedDataNode* leader = cluster.find_leader(kShardId); scheduler.draw_chance(0.5))
    leader->get_application().start_handover(kShardId, "data-b1");
  scheduler.run_until(scheduler.draw_duration(1s, 2s));

  const Duration missed_time = scheduler.draw_duration(3s, 8s);
  SimulatedLogNode& holder = cluster.get_log_node(kSiteC);
  cluster.get_log_node(kSiteB).resume_image_after(missed_time, /*keeps_local_connections=*/true);
  suspend_machine(cluster.get_data_node(kSiteB), missed_time);
  for (const std::size_t index : {kSiteA, kSiteC})
    cluster.get_log_node(index).reset_remote_connections();
  network.cut_path("data-c1", "log-a1");
  network.cut_path("data-a1", "log-b1");
  cluster.set_site_isolated("a", true);
  // If data-a1 still reaches log-c1, it tells log-a1 the new epoch, and a resumed leader
  // reconfigures.
  scheduler.schedule(missed_time - 1s + scheduler.draw_duration({}, 1300ms),
                     [&cluster] { cluster.set_site_isolated("a", false); });
  scheduler.run_until(missed_time - 200ms);

  cluster.get_data_node(kSiteC).kill();
  scheduler.draw_chance(0.5) ? holder.kill() : holder.lose_power();
  scheduler.run_until(scheduler.draw_log_uniform_duration(500ms, 5s));
  holder.start();
  scheduler.run_until(3s);
  network.restore_path("data-c1", "log-a1");
  network.restore_path("data-a1", "log-b1");
  cluster.get_data_node(kSiteC).start(application);
  check_recovery(cluster);
  cluster.stop();
  return {scheduler.get_violation(), scheduler.get_event_count()};
}

TEST(SuspensionFaults, ResumedSiteLosesNoCommit) {
  expect_seeds_pass({.first = 0, .count = 20}, run_with_resumed_site);
}

TEST(SuspensionFaults, BugsAreFound) {
  for (const char* bug :
       {"bug_lead_unverified_member", "bug_observe_with_local_clock", "bug_ignore_missed_time"}) {
    expect_bug_is_found(bug, 500, run_with_suspension);
  }
  for (const char* bug :
       {"bug_observe_within_resumed_site", "bug_trust_verification_before_clock_check"}) {
    expect_bug_is_found(bug, 500, run_with_resumed_site);
  }
}

TEST_F(LogScenario, SuspendedLeaderServesAgainWhileSiteIsUnreachable) {
  start({.shared_machine_sites = {"b"}});
  cluster_->set_site_isolated("c", true);
  run_for(3s);
  suspend_machine(get_data_node(kSiteA), kMissedTime);
  get_data_node(kSiteB).kill();
  run_for(kMissedTime);
  EXPECT_TRUE(commits_within(3s));
  cluster_->set_site_isolated("c", false);
}

TEST_F(LogScenario, SoleSourceVerifiesSuspendedMemberWhileSiteIsUnreachable) {
  start();
  cluster_->set_site_isolated("c", true);
  run_for(3s);
  suspend_machine(get_log_node(kSiteB), kMissedTime);
  run_for(kMissedTime);
  EXPECT_TRUE(commits_within(3s));
  cluster_->set_site_isolated("c", false);
}

TEST_F(LogScenario, WrongWallClockOfMemberDoesNotDelayFirstElection) {
  start();
  get_log_node(kSiteB).get_clock().shift_unix_time(-60'000);
  get_log_node(kSiteC).kill();
  restart_data_nodes();
  EXPECT_TRUE(commits_within(3s));
  get_log_node(kSiteC).start();
}

}  // namespace
}  // namespace keelkv::simulation
