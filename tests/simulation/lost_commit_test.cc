// This file tests machines that are reverted with their memory, and second faults that lose
// committed records.
#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

class LostCommit : public MutatedLogScenario {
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

  void require_quarantine() {
    require(get_log_node(kSiteA).has_quarantined(kShardId, lost_commit_),
            "log-a1 keeps the records");
  }

  log::Position lost_commit_;
};

TEST_P(LostCommit, ReturningMemberQuarantinesLostRecords) {
  start_with_bug("bug_delete_conflicting_log");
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

TEST_P(LostCommit, ForgottenEpochIsNotUsedAgain) {
  start_with_bug("bug_reuse_forgotten_epoch");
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
  lose_commits_on_reverted_member();
  get_log_node(kSiteC).start();
  run_for(1s);
  get_log_node(kSiteC).kill();
  restart_data_nodes();
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).start();
  run_for(5s);
  get_log_node(kSiteA).start();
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

INSTANTIATE_TEST_SUITE_P(, LostCommit, testing::Bool(), LostCommit::get_run_name);

}  // namespace
}  // namespace keelkv::simulation
