// The part of QuorumSession that wins an election, adopts the log and leads.
#include <algorithm>

#include "base/injection.h"
#include "base/logging.h"
#include "log/client/quorum_session.h"

namespace keelkv::log {
namespace {

constexpr Duration kReadTimeout = 1s;
constexpr Duration kBackoffStep = 10ms;
constexpr int kMaxBackoffSteps = 20;
// After a handover, or after losing its majority, a former leader lets the others campaign first.
constexpr Duration kFormerLeaderDelay = 100ms;

}  // namespace

MonotonicTime QuorumSession::poll_proposer(MonotonicTime now) {
  if (candidacy_ && now >= candidacy_deadline_) {
    reach_injection_point("log_election_timed_out");
    ++election_timeout_count_;
    become_follower("the election timed out");
    return now;
  }
  if (!leadership_) return std::min(candidacy_deadline_, candidacy_->renew_promise_leases(now));

  report_confirmation(now);
  MonotonicTime deadline = leadership_->poll(now, is_leader());
  if (candidacy_) deadline = std::min(deadline, candidacy_deadline_);
  if (!leadership_->get_failure().empty()) [[unlikely]] {
    become_follower(leadership_->get_failure());
    return now;
  }
  if (handover_) [[unlikely]] {
    const bool is_drained =
        applied_.lsn == get_last_lsn() && !leadership_->get_read_confirmer().is_pending();
    if (is_drained || now >= handover_->deadline) {
      become_follower("it hands over", std::string(handover_->successor_name));
      return now;
    }
    deadline = std::min(deadline, handover_->deadline);
  }
  return deadline;
}

void QuorumSession::handle_prepare_result(ConnectionId connection, const PrepareResult& result) {
  members_.record_status(connection, result.status);
  // A non-member of another cluster knows nothing about this log, like one with an empty disk.
  if (context_.is_from_other_cluster(result.status)) {
    return handle_prepare_result(connection, PrepareResult{result.epoch});
  }
  const MonotonicTime now = context_.get_environment().get_time();
  if (is_leader()) {
    leadership_->handle_prepare_result(connection, result, now);
    is_status_stale_ = true;
    return;
  }
  if (role_ != Role::kCandidate) return;
  candidacy_->handle_prepare_result(connection, result);
  const Election& election = candidacy_->get_election();
  if (const auto& non_member = election.get_conflicting_non_member())
    members_.consult_node(*non_member);
  if (election.get_outcome() == Election::Outcome::kLost) {
    const std::optional<Position> missing_commit = election.find_missing_commit();
    if (missing_commit) guard_.record_missing_commit(*missing_commit);
    return become_follower(missing_commit ? "the promisers lack committed records"
                                          : "it was refused");
  }
  if (election.get_outcome() == Election::Outcome::kPending) return;

  reach_injection_point(election.is_forced() ? "log_forced_election_won" : "log_election_won");
  role_ = Role::kAdopting;
  guard_.record_won_election(election);
  members_.record_won_election(candidacy_->get_start_time());
  leadership_.emplace(context_, shard_id_, members_, guard_, election, now);
  continue_adoption(now);
}

void QuorumSession::continue_adoption(MonotonicTime now) {
  const Election& election = candidacy_->get_election();
  const Position end =
      adopted_entries_ ? adopted_entries_->get_buffer().get_sealed_end() : applied_;
  const Position adopted_end = election.get_adopted_end();
  if (end.lsn < adopted_end.lsn && election.adopts_snapshot()) {
    if (election.adopts_obsolete_log()) candidacy_->announce_adopted_log();
    become_follower("it has to load the adopted snapshot first");
    return require_snapshot(false);
  }
  if (end.lsn < adopted_end.lsn) {
    context_.send(candidacy_->get_connection(election.get_source_index()), shard_id_,
                  ReadRequest{election.get_epoch(), end, adopted_end.lsn});
    candidacy_deadline_ = now + extend_timeout(kReadTimeout, election_timeout_count_);
    return;
  }
  if (end != adopted_end) {
    candidacy_->announce_adopted_log();
    become_follower("its state is not a prefix of the adopted log");
    return require_snapshot(true);
  }
  if (!adopted_entries_) {
    adopted_entries_ =
        std::make_unique<Replicator>(context_, clock_, members_, shard_id_, proposer_, applied_);
  }
  adopted_entries_->adopt_history(election.get_adopted_history());
  leadership_->start_epoch(std::move(adopted_entries_), now);
  replicator_ = leadership_->get_replicator();
  candidacy_.reset();
  role_ = Role::kStarting;
  if (reach_injection_point("bug_serve_before_epoch_commit")) start_serving();
}

void QuorumSession::handle_read_result(ConnectionId connection, const ReadResult& result,
                                       std::string_view entries) {
  if (role_ != Role::kAdopting) return;
  const Election& election = candidacy_->get_election();
  const auto get_end_lsn = [this] {
    return adopted_entries_ ? adopted_entries_->get_buffer().get_last_lsn() : applied_.lsn;
  };
  if (result.epoch != election.get_epoch() || result.previous_lsn != get_end_lsn() ||
      connection != candidacy_->get_connection(election.get_source_index())) {
    return;
  }
  if (result.outcome != ReadOutcome::kSucceeded) {
    if (result.outcome != ReadOutcome::kUnavailable) candidacy_->announce_adopted_log();
    become_follower("it cannot read the adopted log");
    if (result.outcome == ReadOutcome::kUnavailable) return;
    return require_snapshot(result.outcome == ReadOutcome::kDiverged);
  }
  const Lsn known_commit_lsn = election.get_known_commit_lsn();
  while (!entries.empty()) {
    const std::optional<EntryView> entry = take_verified_entry(entries);
    if (!entry || entry->header.first_lsn != get_end_lsn() + 1) {
      return become_follower("the adopted log is corrupt");
    }
    if (entry->get_last_lsn() <= known_commit_lsn) {
      if (!apply_entry(*entry)) return;
      continue;
    }
    reach_injection_point("log_uncommitted_entry_adopted");
    if (!adopted_entries_) {
      adopted_entries_ =
          std::make_unique<Replicator>(context_, clock_, members_, shard_id_, proposer_, applied_);
    }
    adopted_entries_->adopt_entry(*entry);
  }
  continue_adoption(context_.get_environment().get_time());
}

void QuorumSession::handle_append_result(ConnectionId connection, const AppendResult& result) {
  if (replicator_ == nullptr) return;
  const Lsn previous_offerable_lsn = replicator_->get_offerable_lsn();
  if (replicator_->handle_append_result(connection, result,
                                        context_.get_environment().get_time())) {
    if (is_leader()) [[likely]] {
      set_applied(std::max(applied_, replicator_->get_commit_position()));
      listener_.handle_commit(applied_.lsn);
    } else {
      start_serving();
    }
  }
  if (!is_leader()) return;
  replicator_->release_entries();
  const Lsn offerable_lsn = replicator_->get_offerable_lsn();
  if (offerable_lsn > previous_offerable_lsn) listener_.handle_offer_available(offerable_lsn);
}

void QuorumSession::start_serving() {
  const EntryBuffer& buffer = replicator_->get_buffer();
  std::string_view entries = buffer.read_after(applied_.lsn, std::string_view::npos).bytes;
  while (const std::optional<EntryView> entry = parse_entry(entries)) {
    entries.remove_prefix(entry->bytes.size());
    if (!apply_entry(*entry)) return become_follower("it was told not to campaign");
  }
  log_info("shard {} is led by this node in epoch {} from lsn {}", shard_id_,
           replicator_->get_epoch(), applied_.lsn);
  role_ = Role::kLeader;
  failed_election_count_ = election_timeout_count_ = 0;
  force_request_.reset();
  is_caught_up_ = true;
  leadership_->handle_members_changed();
  listener_.handle_leadership_started();
  is_status_stale_ = true;
}

void QuorumSession::become_follower(std::string_view reason, const std::string& successor_name) {
  const MonotonicTime now = context_.get_environment().get_time();
  const bool was_leader = is_leader();
  if (was_leader) {
    log_info("shard {} is no longer led by this node after epoch {}: {}", shard_id_,
             replicator_->get_epoch(), reason);
    own_checksums_ = replicator_->list_uncommitted_checksums();
    backoff_end_ = now + kFormerLeaderDelay;
  } else {
    log_debug("shard {} gave up epoch {}: {}", shard_id_, last_used_epoch_, reason);
    failed_election_count_ = std::min(failed_election_count_ + 1, kMaxBackoffSteps);
    backoff_end_ = now + context_.generate_delay(failed_election_count_ * kBackoffStep);
  }
  if (leadership_) {
    last_used_epoch_ = leadership_->get_last_used_epoch();
    leadership_->release(successor_name);
  } else {
    candidacy_->release_promises();
  }
  role_ = Role::kFollower;
  replicator_ = nullptr;
  leadership_.reset();
  candidacy_.reset();
  adopted_entries_.reset();
  handover_.reset();
  // A proposer that can send but not receive must not campaign again on old statuses.
  members_.invalidate_statuses();
  status_.has_live_leader &= !was_leader;
  schedule_election_check();
  if (was_leader) listener_.handle_leadership_ended();
}

}  // namespace keelkv::log
