#include "log/client/election_guard.h"

#include "base/injection.h"
#include "base/logging.h"
#include "log/client/exclusion_rules.h"

namespace keelkv::log {
namespace {

// For this long after a reconnect, a lease that a reverted member reports may stem from its image.
constexpr Duration kSuspicionDuration = 1s;
constexpr Epoch kRandomEpochRange = 10'000;

}  // namespace

void ElectionGuard::handle_connection_change(ConnectionId connection) {
  if (!context_.is_connected(connection) || !members_.has_heard_from(connection)) return;
  suspicion_end_ = context_.get_environment().get_time() + kSuspicionDuration;
  knows_latest_epoch_ = false;
}

void ElectionGuard::handle_live_leader() {
  knows_latest_epoch_ = context_.get_environment().get_time() >= suspicion_end_;
}

void ElectionGuard::record_won_election(const Election& election) {
  if (election.depends_on_sole_source()) reach_injection_point("log_sole_source_elected");
  if (!election.is_bypass()) return;
  reach_injection_point("log_exclusion_bypassed");
  last_bypass_epoch_ = election.get_epoch();
}

void ElectionGuard::record_missing_commit(Position commit) {
  reach_injection_point("log_election_blocked_by_commit");
  loss_.missing = std::max(loss_.missing, commit);
}

void ElectionGuard::record_discarded_commit(Position commit) {
  // The operator has accepted the loss that a forced recovery causes.
  if (was_forced_after(*members_.get_membership(), commit.epoch) || is_outvoted_commit(commit))
    return;
  log_warning("shard {}: the log has lost lsn {} of epoch {}, which this copy had applied",
              shard_id_, commit.lsn, commit.epoch);
  loss_.discarded = commit;
}

bool ElectionGuard::is_outvoted_commit(Position commit) const {
  const std::optional<RecoveryConflict>& conflict = members_.get_conflict();
  // A status can be older than the first record of the epoch that its member follows.
  return conflict && conflict->is_outvoted_epoch(commit.epoch) &&
         std::ranges::none_of(members_.get_reports(), [commit](const LogStatus* status) {
           return status != nullptr && status->state.followed_epoch == commit.epoch;
         });
}

void ElectionGuard::mark_conflicting_source(Position applied,
                                            std::vector<MemberStatus>& members) const {
  if (members.empty() || members_.get_conflict() ||
      applied.epoch <= find_latest_end(*members_.get_membership(), members_.get_reports()).epoch) {
    return;
  }
  const std::optional<RecoveryConflict> conflict = members_.find_conflict_with_previous_statuses();
  for (MemberStatus& member : members)
    member.has_conflicting_log = conflict && conflict->node_names.contains(member.node.name);
}

void ElectionGuard::restrict_election(ElectionInput& input) const {
  input.missing_commit = loss_.missing;
  input.exclusion = find_inherited_exclusion(input.membership, input.reports);
  input.node_name = context_.get_options().node_name;
  input.last_bypass_epoch = last_bypass_epoch_;
  members_.add_evidence(input);
  input.unix_time = context_.get_environment().get_unix_time();
  std::array<bool, kMemberCount> is_connected{};
  std::ranges::transform(input.membership, is_connected.begin(), [this](const Member& member) {
    const MemberTracker::Peer* peer = members_.find_peer(member.node.name);
    return peer != nullptr && context_.is_connected(peer->connection.get_id());
  });
  for (std::size_t index = 0; index < kMemberCount; ++index)
    input.is_required[index] = is_connected[index] && may_hold_lost_commit(input, index);
  const bool is_member_missing = std::ranges::count(is_connected, false) > 0 ||
                                 (std::ranges::count(input.reports, nullptr) > 0 &&
                                  !reach_injection_point("bug_skip_epochs_only_if_disconnected"));
  if (!knows_latest_epoch_ && is_member_missing &&
      !reach_injection_point("bug_reuse_forgotten_epoch")) {
    input.epoch_gap = kMinEpochGap + (input.proposer + input.last_used_epoch) % kRandomEpochRange;
  }
}

void ElectionGuard::mark_required_members(std::vector<MemberStatus>& members) const {
  if (members.empty()) return;
  ElectionInput input{.membership = *members_.get_membership(), .reports = members_.get_reports()};
  restrict_election(input);
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    members[index].is_promise_required =
        input.is_required[index] && !(input.exclusion && input.exclusion->excludes(index));
  }
}

void ElectionGuard::mark_quorum(ProposerId proposer, std::vector<MemberStatus>& members) const {
  if (members.empty()) return;
  ElectionInput input{.proposer = proposer,
                      .membership = *members_.get_membership(),
                      .reports = members_.get_reports()};
  input.predecessor_reports = members_.get_predecessor_reports(input.membership);
  restrict_election(input);
  input.revert_evidence = members_.get_detector().predict_evidence(members_.make_view());
  if (!can_win_after_leases(input)) return;
  for (std::size_t index = 0; index < kMemberCount; ++index)
    members[index].is_in_quorum = input.reports[index] != nullptr;
}

bool ElectionGuard::may_hold_lost_commit(const ElectionInput& input, std::size_t index) const {
  if (reach_injection_point(members_.has_seen_leader() ? "bug_trust_reconnected_member"
                                                       : "bug_elect_without_slow_member")) {
    return false;
  }
  const MemberTracker::Peer& peer = *members_.find_peer(input.membership[index].node.name);
  if (members_.get_identifier().is_in_other_cluster(peer.node.name)) return false;
  // An election without its status would have to skip epochs.
  if (!peer.status && !knows_latest_epoch_) return true;
  MemberReports other_reports = input.reports;
  other_reports[index] = nullptr;
  // A leader may still count what a member had acknowledged before its restart or its resumption
  // from a memory image.
  bool has_restarted_member = false;
  for (std::size_t other = 0; other < kMemberCount; ++other) {
    if (other_reports[other] == nullptr) continue;
    has_restarted_member |= other_reports[other]->leader_epoch == 0 ||
                            (input.revert_evidence.has_missed_time[other] &&
                             !reach_injection_point("bug_ignore_unsynced_record_after_resumption"));
  }
  const Position current_end = has_restarted_member && peer.status ? peer.status->end : Position{};
  const std::optional<Position> checked_end =
      members_.get_detector().find_checked_end(peer.node.name);
  return !checked_end ||
         std::max(*checked_end, current_end) > find_latest_end(input.membership, other_reports);
}

CommitLoss ElectionGuard::get_commit_loss() const {
  const std::optional<Membership>& membership = members_.get_membership();
  const MemberReports reports = members_.get_reports();
  if (!membership || !has_election_quorum(*membership, reports)) return {{}, loss_.discarded};
  Position missing = loss_.missing;
  // An unverified member prevents the election that would have found the commit to be missing.
  const MemberFlags is_unverified =
      members_.get_detector().find_unverified_members(members_.make_view(), reports);
  for (const LogStatus* status : reports) {
    if (status != nullptr && is_unverified != MemberFlags{})
      missing = std::max(missing, status->latest_commit);
  }
  const bool is_blocked = find_latest_end(*membership, reports) < missing;
  return {is_blocked ? missing : Position{}, loss_.discarded};
}

}  // namespace keelkv::log
