// This file tests machines that are reverted with their memory, and second faults that lose
// committed records.
#include "simulation/optional_witness_scenario.h"

namespace keelkv::simulation {
namespace {

class LostCommit : public OptionalWitnessScenario {
 protected:
  // Leaves a second of commits on log-a1 alone, which is down. Log-b1 is reverted, and still down.
  void lose_commits_on_reverted_member() {
    get_log_node(kSiteC).kill();
    get_data_node(kSiteC).kill();
    const MachineImage image = get_log_node(kSiteB).copy_machine();
    run_for(500ms);
    get_data_node(kSiteA).get_application().start_handover(kShardId, "data-b1");
    run_for(500ms);
    lost_commit_ = get_session(kSiteB).get_commit_position();
    get_log_node(kSiteA).kill();
    get_log_node(kSiteB).restore_machine(image);
  }

  // Stands for a machine that resumes its process and advances its elapsed-time clock, and so looks
  // as if the process had only been paused.
  void hide_restarts() { scope_.enable_bug("bug_trust_unobserved_restart"); }

  // Leaves a commit that no member knows to be one, and kills the data nodes.
  void stop_data_nodes_after_next_commit() {
    const Lsn commit_lsn = get_history().get_commit_lsn();
    cluster_->get_scheduler().run_until(
        1s, [&] { return get_history().get_commit_lsn() > commit_lsn; }, 10us);
    for (const auto& node : cluster_->get_data_nodes()) node->kill();
  }

  // Log-a1 has missed its move to log-a2, and the other two members are rolled back to before it.
  void start_former_members_during_pause(Duration pause_duration) {
    const std::array old_disks{get_log_node(kSiteB).copy_disk(), get_log_node(kSiteC).copy_disk()};
    get_log_node(kSiteA).kill();
    SimulatedLogNode& new_member = cluster_->find_log_node("log-a2");
    get_session(kSiteA).replace_member(new_member.get_address());
    run_for(2s);
    for (const auto& node : cluster_->get_data_nodes()) node->kill();
    for (const std::size_t index : {kSiteB, kSiteC}) {
      get_log_node(index).restore_disk(old_disks[index - kSiteB]);
      get_log_node(index).lose_power();
    }
    for (const auto& node : cluster_->get_log_nodes()) node->start();
    run_for(1s);
    new_member.pause_for(pause_duration);
    restart_data_nodes();
    run_for(pause_duration + 2500ms);
  }

  // Only log-a1 keeps running and has the last commit, which it does not know to be one.
  void leave_last_commit_on_running_member() {
    application_->set_workload_running(false);
    run_for(1s);
    const MachineImage image = get_log_node(kSiteB).copy_machine();
    get_log_node(kSiteC).kill();
    application_->set_workload_running(true);
    stop_data_nodes_after_next_commit();
    get_log_node(kSiteB).restore_machine(image);
  }

  void start_holder_with_slow_promise() {
    leave_last_commit_on_running_member();
    get_log_node(kSiteA).kill();
    for (const auto& node : cluster_->get_log_nodes()) node->start();
    run_for(1s);
    get_log_node(kSiteA).stall_disk_for(950ms);
    restart_data_nodes();
    run_for(3s);
  }

  // Gives log-a1 and log-b1 a far higher epoch than that of log-c1, which is down.
  void skip_epochs() {
    for (int count = 0; count < 8; ++count) {
      restart_data_nodes();
      run_for(3s);
    }
  }

  // The new writes have to survive although log-a1 reports its epoch before it hears of them.
  void require_current_log_to_outrank_returning_member() {
    run_for(1s);
    const log::Position commit = cluster_->find_leader(kShardId)
                                     ->get_application()
                                     .get_session(kShardId)
                                     .get_commit_position();
    restart_data_nodes();
    get_log_node(kSiteA).start();
    run_for(5s);
    require(!get_log_node(kSiteC).has_quarantined(kShardId, commit) &&
                get_log_node(kSiteC).find_log(kShardId)->get_epoch_history().contains(commit),
            "log-c1 keeps the current log");
  }

  void require_quarantine() {
    require(get_log_node(kSiteA).has_quarantined(kShardId, lost_commit_),
            "log-a1 keeps the records");
  }

  log::Position lost_commit_;
};

// These scenarios need an election that loses commits, which a witness would prevent.
class UnwitnessedLoss : public LostCommit {};

TEST_P(UnwitnessedLoss, ReturningMemberQuarantinesLostRecords) {
  start_with_bug("bug_delete_conflicting_log");
  hide_restarts();
  lose_commits_on_reverted_member();
  application_->allow_data_loss();
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).start();
  restart_data_nodes();
  require(commits_within(3s), "the remaining members elect a leader");
  get_log_node(kSiteA).start();
  run_for(2s);
  get_log_node(kSiteA).lose_power();
  get_log_node(kSiteA).start();
  require_quarantine();
}

TEST_P(UnwitnessedLoss, DeletionOfRemovedLogQuarantinesLostRecords) {
  start_with_bug("bug_delete_conflicting_log");
  hide_restarts();
  lose_commits_on_reverted_member();
  application_->allow_data_loss();
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).start();
  restart_data_nodes();
  require(commits_within(3s), "the remaining members elect a leader");
  std::string lineage;
  for (const std::size_t index : {kSiteA, kSiteB, kSiteC}) {
    lineage += get_session(index).encode_lineage();
  }
  // Only a follower reaches the returning member, so no leader tells it of the loss.
  const std::size_t follower = get_session(kSiteA).is_leader() ? kSiteB : kSiteA;
  cluster_->get_network().cut_path(get_leader_name(), "log-a1");
  get_log_node(kSiteA).start();
  get_data_node(follower).get_log_client().delete_log(kShardId, get_log_node(kSiteA).get_address(),
                                                      lineage, [](const Status&) {});
  run_for(2s);
  require_quarantine();
  cluster_->get_network().restore_path(get_leader_name(), "log-a1");
}

TEST_P(LostCommit, DeletionQuarantinesLogOfUnknownForcedRecovery) {
  start_with_bug("bug_delete_conflicting_log");
  const std::string lineage = get_session(kSiteA).encode_lineage();
  application_->allow_data_loss();
  for (const std::size_t index : {kSiteA, kSiteB}) get_log_node(index).wipe_disk();
  for (const std::size_t index : {kSiteA, kSiteB}) get_log_node(index).start();
  restart_data_nodes();
  get_session(kSiteA).force_recover({});
  require(commits_within(10s), "the shard recovers");
  const log::Position commit = get_session(kSiteA).get_commit_position();
  run_for(2s);
  cluster_->get_network().cut_path(get_leader_name(), "log-c1");
  const std::size_t follower = get_session(kSiteA).is_leader() ? kSiteB : kSiteA;
  get_data_node(follower).get_log_client().delete_log(kShardId, get_log_node(kSiteC).get_address(),
                                                      lineage, [](const Status&) {});
  run_for(2s);
  require(get_log_node(kSiteC).has_quarantined(kShardId, commit), "log-c1 keeps the records");
  cluster_->get_network().restore_path(get_leader_name(), "log-c1");
}

TEST_P(LostCommit, DeletionThatCrossesAnElectionQuarantinesNothing) {
  start_with_bug("bug_delete_by_outdated_history");
  const auto request = decode<log::DeleteLog>(get_session(kSiteA).encode_lineage());
  ASSERT_TRUE(request);
  get_data_node(kSiteA).get_application().start_handover(kShardId, "data-b1");
  run_for(1s);
  const log::Position commit = get_session(kSiteB).get_commit_position();
  get_log_node(kSiteC).get_service()->handle_message(
      /*connection=*/0, encode(kShardId) + encode(log::MessageBody(*request)));
  run_for(1s);
  require(!get_log_node(kSiteC).has_quarantined(kShardId, commit), "log-c1 reports no lost record");
}

TEST_P(UnwitnessedLoss, ForgottenEpochIsNotUsedAgain) {
  start_with_bug("bug_reuse_forgotten_epoch");
  hide_restarts();
  lose_commits_on_reverted_member();
  application_->allow_data_loss();
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).start();
  restart_data_nodes();
  run_for(4s);
  get_log_node(kSiteA).start();
  run_for(2s);
  require_quarantine();
}

TEST_P(LostCommit, MemberRemembersCommitThatCopyReported) {
  start_with_bug("bug_ignore_commit_evidence");
  hide_restarts();
  lose_commits_on_reverted_member();
  get_log_node(kSiteC).start();
  run_for(1s);
  get_log_node(kSiteC).kill();
  restart_data_nodes();
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).start();
  run_for(5s);
  get_log_node(kSiteA).start();
}

TEST_P(LostCommit, FullMemberRemembersCommitThatCopyReported) {
  start_with_bug("bug_forget_commit_on_full_disk");
  hide_restarts();
  lose_commits_on_reverted_member();
  for (const std::size_t index : {kSiteA, kSiteB}) get_data_node(index).pause_for(500ms);
  get_log_node(kSiteC).start();
  get_log_node(kSiteC).limit_disk(0);
  run_for(2s);
  get_log_node(kSiteC).kill();
  get_log_node(kSiteC).limit_disk(std::nullopt);
  restart_data_nodes();
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).start();
  run_for(5s);
  get_log_node(kSiteA).start();
}

TEST_P(UnwitnessedLoss, QuarantineStartsBeforeEpochThatWasUsedTwice) {
  start_with_bug("bug_match_reused_epoch");
  scope_.enable_bug("bug_reuse_forgotten_epoch");
  hide_restarts();
  get_log_node(kSiteC).kill();
  const MachineImage image = get_log_node(kSiteB).copy_machine();
  // This commit precedes the epoch that excludes log-c1.
  run_for(15ms);
  lost_commit_ = get_session(kSiteA).get_commit_position();
  run_for(500ms);
  get_log_node(kSiteA).kill();
  get_log_node(kSiteB).restore_machine(image);
  application_->allow_data_loss();
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).start();
  restart_data_nodes();
  run_for(4s);
  get_log_node(kSiteA).start();
  run_for(2s);
  require_quarantine();
}

TEST_P(LostCommit, RebootedFormerMembersNeedNonMembers) {
  start_with_bug("bug_elect_rebooted_members_without_non_members", {.log_nodes_per_site = 2});
  // This stands for a copy whose seeds are only the former members.
  scope_.enable_bug("bug_elect_without_silent_node");
  restore_first_membership(/*wipes_third_member=*/false);
  for (const char* name : {"log-b2", "log-c2"}) set_paths_cut(name, true);
  restart_data_nodes();
  run_for(10s);
  for (const char* name : {"log-b2", "log-c2"}) set_paths_cut(name, false);
}

TEST_P(LostCommit, CreatedLogSurvivesPowerLoss) {
  start_with_bug("bug_report_unsynced_creation");
  constexpr ShardId kNewShardId = 1;
  for (const auto& node : cluster_->get_log_nodes()) node->stall_disk_for(1s);
  bool is_created = false;
  get_data_node(kSiteA).get_log_client().create_log(
      kNewShardId,
      {get_log_node(kSiteA).get_address(), get_log_node(kSiteB).get_address(),
       get_log_node(kSiteC).get_address()},
      [&is_created](const Status& status) { is_created = status.has_value(); });
  ASSERT_TRUE(cluster_->get_scheduler().run_until(60s, [&] { return is_created; }, 10us));
  std::size_t holder_count = 0;
  for (const auto& node : cluster_->get_log_nodes()) {
    node->lose_power();
    node->start();
    holder_count += node->find_log(kNewShardId) != nullptr;
  }
  require(holder_count == log::kMemberCount, "every member still has the new log");
}

TEST_P(LostCommit, CopyBlocksElectionByWipedAndRolledBackMembers) {
  start_with_bug("bug_ignore_commit_evidence");
  lose_commits_on_reverted_member();
  get_log_node(kSiteA).wipe_disk();
  get_log_node(kSiteB).lose_power();
  for (const auto& node : cluster_->get_log_nodes()) node->start();
  get_data_node(kSiteC).start(*application_);
  run_for(15s);
  require(get_session(kSiteC).get_status().commit_loss.missing.lsn > 0, "the status explains why");
  application_->allow_data_loss();
  get_session(kSiteB).force_recover({});
}

TEST_P(LostCommit, FirstElectionWaitsForLogNodeThatKnowsLaterMembers) {
  start_with_bug("bug_elect_without_silent_node", {.log_nodes_per_site = 2});
  scope_.enable_bug("bug_elect_without_paused_non_member");
  start_former_members_during_pause(500ms);
}

TEST_P(LostCommit, FirstElectionWaitsForPausedNonMember) {
  start_with_bug("bug_elect_without_paused_non_member", {.log_nodes_per_site = 2});
  // This stands for a copy whose seeds are only the former members.
  scope_.enable_bug("bug_elect_without_silent_node");
  start_former_members_during_pause(8s);
}

TEST_P(LostCommit, UnobservedRestartNeedsThirdMember) {
  start_with_bug("bug_trust_unobserved_restart");
  lose_commits_on_reverted_member();
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).start();
  restart_data_nodes();
  run_for(10s);
  require(get_session(kSiteB).get_status().members[kSiteB].health == get_health_after_revert(),
          "the status explains why");
  get_log_node(kSiteA).start();
}

TEST_P(LostCommit, CopyThatWasCutOffHasNotObservedRestart) {
  start_with_bug("bug_ignore_observation_gap");
  cluster_->set_site_isolated("c", true);
  const MachineImage image = get_log_node(kSiteB).copy_machine();
  run_for(3s);
  for (const std::size_t index : {kSiteA, kSiteB}) get_data_node(index).kill();
  get_log_node(kSiteA).kill();
  get_log_node(kSiteB).restore_machine(image);
  get_log_node(kSiteB).start();
  get_data_node(kSiteB).start(*application_);
  // The restart drops the appends that the partition has only delayed.
  get_log_node(kSiteC).kill();
  get_log_node(kSiteC).start();
  cluster_->set_site_isolated("c", false);
  run_for(10s);
  get_log_node(kSiteA).start();
}

TEST_P(LostCommit, CopyThatWasCutOffAfterMemberStoppedHasNotObservedRestart) {
  start_with_bug("bug_ignore_observation_gap");
  get_log_node(kSiteB).kill();
  const MachineImage image = get_log_node(kSiteB).copy_machine();
  run_for(10ms);
  cluster_->set_site_isolated("c", true);
  get_log_node(kSiteB).start();
  ASSERT_TRUE(commits_within(3s));
  run_for(2s);
  for (const std::size_t index : {kSiteA, kSiteB}) get_data_node(index).kill();
  get_log_node(kSiteA).kill();
  get_log_node(kSiteB).restore_machine(image);
  get_log_node(kSiteC).kill();
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).start();
  cluster_->set_site_isolated("c", false);
  run_for(10s);
  get_log_node(kSiteA).start();
}

TEST_P(LostCommit, FirstElectionWaitsForMemberThatHasNotAnswered) {
  start_with_bug("bug_elect_without_silent_node");
  hide_restarts();
  lose_commits_on_reverted_member();
  for (const auto& node : cluster_->get_data_nodes()) node->kill();
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).start();
  run_for(1s);
  restart_data_nodes();
  run_for(600ms);
  get_log_node(kSiteA).start();
  run_for(3s);
}

TEST_P(LostCommit, FirstElectionWaitsForSlowPromise) {
  start_with_bug("bug_elect_without_slow_member");
  scope_.enable_bug("bug_ignore_unobserved_records");
  hide_restarts();
  start_holder_with_slow_promise();
}

class LostCommitWithAllRules : public LostCommit {
 protected:
  LostCommitWithAllRules() { has_witnesses_ = true; }
};

TEST_F(LostCommitWithAllRules, FirstElectionWaitsForLogNodeThatKnowsLaterMembers) {
  start({.log_nodes_per_site = 2}, {.mean_write_interval = 1ms});
  start_former_members_during_pause(500ms);
}

TEST_F(LostCommitWithAllRules, FirstElectionWaitsForSlowPromise) {
  start({}, {.mean_write_interval = 1ms});
  start_holder_with_slow_promise();
}

// The restarted members resume their leases, so the new copy sees the dead leader as a live one.
TEST_P(LostCommit, ElectionWaitsForHolderAfterResumedLeases) {
  start_with_bug("bug_trust_reconnected_member");
  scope_.enable_bug("bug_ignore_unobserved_records");
  leave_last_commit_on_running_member();
  cluster_->get_network().node_impairments["log-a1"].delay = 10ms;
  for (const auto& node : cluster_->get_log_nodes()) node->start();
  get_data_node(kSiteB).start(*application_);
  run_for(3s);
  restart_data_nodes();
}

TEST_P(LostCommit, ElectionWaitsForHolderWithStalledDisk) {
  start_with_bug("bug_elect_without_slow_member");
  scope_.enable_bug("bug_ignore_unobserved_records");
  leave_last_commit_on_running_member();
  get_log_node(kSiteA).stall_disk_for(20s);
  for (const auto& node : cluster_->get_log_nodes()) node->start();
  restart_data_nodes();
  run_for(20s);
}

TEST_P(LostCommit, ElectionWaitsForHolderThatStopsAfterItsFirstStatus) {
  start_with_bug("bug_ignore_unobserved_records");
  scope_.enable_bug("bug_trust_last_status_of_stopped_member");
  leave_last_commit_on_running_member();
  get_log_node(kSiteC).start();
  get_log_node(kSiteA).stall_disk_for(20s);
  restart_data_nodes();
  run_for(2s);
  get_log_node(kSiteA).kill();
  get_log_node(kSiteB).start();
  run_for(20s);
  require(get_session(kSiteB).get_status().members[kSiteB].health == log::MemberHealth::kRecovering,
          "the status explains why");
  get_log_node(kSiteA).start();
}

TEST_P(LostCommit, UnsyncedRecordOfStalledMemberBlocksNoElection) {
  start_with_bug("bug_wait_for_unsynced_records");
  get_log_node(kSiteA).stall_disk_for(15s);
  run_for(100ms);
  for (const char* site : {"b", "c"}) cluster_->set_site_isolated(site, true);
  run_for(3s);
  for (const char* site : {"b", "c"}) cluster_->set_site_isolated(site, false);
  // This keeps the appends that the partition has only delayed from arriving.
  for (const char* name : {"log-b1", "log-c1"}) cluster_->get_network().cut_path("data-a1", name);
  require(commits_within(5s), "the other members elect a leader");
  for (const char* name : {"log-b1", "log-c1"})
    cluster_->get_network().restore_path("data-a1", name);
}

// Data-b1 sees log-c1 stop before any status has shown the last commit.
TEST_P(LostCommit, ObservedStopOfHolderVerifiesNoSilentMember) {
  start_with_bug("bug_trust_last_status_of_stopped_member");
  application_->set_workload_running(false);
  run_for(2500ms);
  const MachineImage image = get_log_node(kSiteA).copy_machine();
  get_log_node(kSiteB).pause_for(1s);
  application_->set_workload_running(true);
  run_for(20ms);
  get_log_node(kSiteA).pause_for(10s);
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).kill();
  for (const std::size_t index : {kSiteA, kSiteC}) get_data_node(index).kill();
  run_for(4s);
  get_log_node(kSiteA).restore_machine(image);
  for (const std::size_t index : {kSiteA, kSiteB}) get_log_node(index).start();
  run_for(5s);
  get_log_node(kSiteC).start();
}

TEST_F(LogScenario, NewCopiesElectWithoutStalledMemberThatHasNoFurtherRecord) {
  start();
  application_->set_workload_running(false);
  run_for(1s);
  get_log_node(kSiteC).stall_disk_for(10s);
  restart_data_nodes();
  application_->set_workload_running(true);
  EXPECT_TRUE(commits_within(2s));
}

TEST_P(UnwitnessedLoss, ElectionAfterRevertOutranksEpochsOfMissingMember) {
  start_with_bug("bug_skip_epochs_only_at_random");
  hide_restarts();
  get_log_node(kSiteC).kill();
  const MachineImage image = get_log_node(kSiteB).copy_machine();
  skip_epochs();
  application_->allow_data_loss();
  get_log_node(kSiteA).kill();
  get_log_node(kSiteB).restore_machine(image);
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).start();
  restart_data_nodes();
  ASSERT_TRUE(commits_within(5s));
  require_current_log_to_outrank_returning_member();
}

TEST_P(LostCommit, ForcedRecoveryOutranksEpochFromWrongClock) {
  start_with_bug("bug_force_with_small_epoch_gap");
  get_log_node(kSiteC).kill();
  constexpr UnixMilliseconds kCenturyMs = 100LL * 365 * 24 * 3600 * 1000;
  cluster_->shift_all_wall_clocks(kCenturyMs);
  restart_data_nodes();
  ASSERT_TRUE(commits_within(5s));
  cluster_->shift_all_wall_clocks(-kCenturyMs);
  application_->allow_data_loss();
  get_log_node(kSiteA).kill();
  get_log_node(kSiteB).wipe_disk();
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).start();
  restart_data_nodes();
  run_for(3s);
  get_session(kSiteB).force_recover({});
  ASSERT_TRUE(commits_within(5s));
  require_current_log_to_outrank_returning_member();
}

TEST_P(UnwitnessedLoss, MemberQuarantinesCommitsThatAreOlderThanHistoryOfLeader) {
  start_with_bug("bug_trust_log_before_history");
  hide_restarts();
  lose_commits_on_reverted_member();
  application_->allow_data_loss();
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).start();
  restart_data_nodes();
  run_for(4s);
  for (std::size_t count = 0; count <= log::kMaxHistoryEpochCount; ++count) {
    ASSERT_TRUE(commits_within(5s));
    cluster_->find_leader(kShardId)->get_application().start_handover(kShardId, "");
    run_for(100ms);
  }
  get_log_node(kSiteA).start();
  run_for(2s);
  require_quarantine();
}

TEST_P(LostCommit, StartingCopyDoesNotCatchUpWithEmptyMember) {
  start_with_bug("bug_catch_up_with_any_member");
  // Log-c1 follows the leader again, but can receive no entry from its peers.
  get_data_node(kSiteC).kill();
  get_log_node(kSiteC).wipe_disk();
  for (const char* name : {"log-a1", "log-b1"}) {
    cluster_->get_network().cut_path(name, "log-c1");
    cluster_->get_network().cut_path(name, "data-c1");
  }
  get_log_node(kSiteC).start();
  run_for(1s);
  get_data_node(kSiteC).start(*application_);
  run_for(3s);
  require(!get_session(kSiteC).get_status().is_caught_up, "the copy waits for an intact member");
  for (const char* name : {"log-a1", "log-b1"}) {
    cluster_->get_network().restore_path(name, "log-c1");
    cluster_->get_network().restore_path(name, "data-c1");
  }
}

// Log-b1 holds the other copy of the last commits, which log-a1 does not know to be committed.
TEST_P(LostCommit, MemberThatDiscardsUnreadableEntriesStopsVoting) {
  start_with_bug("bug_vote_after_discarding_entries");
  get_log_node(kSiteC).kill();
  stop_data_nodes_after_next_commit();
  get_log_node(kSiteB).kill();
  run_for(1s);
  log::LogService& service = *get_log_node(kSiteA).get_service();
  const log::LogStatus status = *service.get_status(kShardId);
  ASSERT_LT(status.commit_lsn, status.end.lsn);
  EXPECT_FALSE(service.discard_unreadable_entries(kShardId, status.commit_lsn + 1));
  const log::Membership& members = status.state.membership;
  const log::Prepare prepare{status.state.promised_epoch + 1, status.state.promised_proposer,
                             members, members};
  service.handle_message(/*connection=*/0, encode(kShardId) + encode(log::MessageBody(prepare)));
  EXPECT_FALSE(service.discard_unreadable_entries(kShardId, status.commit_lsn));
  ASSERT_TRUE(service.discard_unreadable_entries(kShardId, status.commit_lsn + 1));
  hide_restarts();
  get_log_node(kSiteC).start();
  restart_data_nodes();
  require(!commits_within(5s), "the election waits for log-b1");
  get_log_node(kSiteB).start();
}

TEST_P(LostCommit, RevertedMemberStopsVoting) {
  start_with_bug("bug_ignore_sync_mark");
  get_log_node(kSiteC).kill();
  const MachineImage image = get_log_node(kSiteB).copy_machine();
  run_for(1200ms);
  get_log_node(kSiteA).kill();
  get_data_node(kSiteA).kill();
  get_log_node(kSiteB).restore_machine(image);
  get_log_node(kSiteB).start();
  run_for(500ms);
  get_log_node(kSiteB).kill();
  get_log_node(kSiteB).start();
  require(!get_log_node(kSiteB).get_service()->is_voting(kShardId), "log-b1 does not vote");
  for (const auto& node : cluster_->get_log_nodes()) node->start();
}

// The leader shares the reverted machine, and no other copy has heard of its last commits.
TEST_P(LostCommit, ElectionAfterReconnectWaitsForThirdMember) {
  start_with_bug("bug_trust_reconnected_member");
  application_->set_workload_running(false);
  run_for(1500ms);
  const MachineImage image = get_log_node(kSiteA).copy_machine();
  cluster_->get_network().cut_path("data-a1", "log-b1");
  get_data_node(kSiteC).kill();
  application_->set_workload_running(true);
  run_for(20ms);
  get_data_node(kSiteA).lose_power();
  get_log_node(kSiteA).restore_machine(image);
  get_log_node(kSiteA).start();
  get_log_node(kSiteC).pause_for(500ms);
  run_for(3s);
  cluster_->get_network().restore_path("data-a1", "log-b1");
}

// Before its revert, the leader had written other records at the positions of its new ones.
TEST_P(LostCommit, RevertedLeaderDoesNotMistakeEarlierRecordsForItsWrites) {
  start_with_bug("bug_identify_own_entry_by_epoch");
  application_->set_workload_running(false);
  run_for(100ms);
  const log::Position end = get_session(kSiteA).get_commit_position();
  const std::string message =
      encode(kShardId) + encode(log::MessageBody(log::Append{end.epoch, end})) +
      log::encode_entry(end.epoch, end.lsn + 1, 0, std::array{std::string_view("earlier")});
  for (const auto& node : cluster_->get_log_nodes()) {
    node->get_service()->handle_message(/*connection=*/0, message);
    cluster_->get_network().cut_path("data-a1", node->get_address().name);
    cluster_->get_network().cut_path(node->get_address().name, "data-a1");
  }
  application_->set_workload_running(true);
  run_for(3s);
  for (const auto& node : cluster_->get_log_nodes()) {
    cluster_->get_network().restore_path("data-a1", node->get_address().name);
    cluster_->get_network().restore_path(node->get_address().name, "data-a1");
  }
}

TEST_F(LogScenario, RunningCopyElectsWithMembersWhoseRestartItHasObserved) {
  start();
  for (const auto& node : cluster_->get_log_nodes()) node->kill();
  run_for(10s);
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).start();
  EXPECT_TRUE(commits_within(3s));
  get_log_node(kSiteA).start();
}

INSTANTIATE_TEST_SUITE_P(, UnwitnessedLoss, testing::Bool(), UnwitnessedLoss::get_run_name);
INSTANTIATE_TEST_SUITE_P(, LostCommit, testing::Bool(), LostCommit::get_run_name);
INSTANTIATE_TEST_SUITE_P(WithWitnesses, LostCommit, testing::Values(false),
                         LostCommit::get_run_name);

}  // namespace
}  // namespace keelkv::simulation
