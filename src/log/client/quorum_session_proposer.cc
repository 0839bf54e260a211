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

MonotonicTime QuorumSession::poll_role(Candidate& candidate, MonotonicTime now) {
  if (!check_election_deadline(candidate.deadline, now)) return now;
  return std::min(candidate.deadline, candidate.candidacy->renew_promise_leases(now));
}

MonotonicTime QuorumSession::poll_role(Adopter& adopter, MonotonicTime now) {
  if (!check_election_deadline(adopter.deadline, now)) return now;
  const MonotonicTime deadline = adopter.leadership->poll(now, /*is_serving=*/false);
  return check_leadership(*adopter.leadership) ? std::min(deadline, adopter.deadline) : now;
}

MonotonicTime QuorumSession::poll_role(StartingLeader& leader, MonotonicTime now) {
  const MonotonicTime deadline = leader.leadership->poll(now, /*is_serving=*/false);
  if (!check_leadership(*leader.leadership)) return now;
  return earlier_promise_timeout_ ? std::min(deadline, continue_wait_for_read_promises(now))
                                  : deadline;
}

// A predecessor has confirmed each of its promises before this election was won. A commit in a
// later epoch shows that another leader has waited for them.
void QuorumSession::begin_wait_for_read_promises(MonotonicTime now) {
  earlier_promise_timeout_.reset();
  const bool may_have_promises =
      has_local_reads() || (read_promise_epoch_ != 0 && read_promise_epoch_ >= applied_.epoch &&
                            !reach_injection_point("bug_ignore_reported_read_promises"));
  if (!may_have_promises || reach_injection_point("bug_commit_during_earlier_promise")) return;
  earlier_promise_timeout_.emplace(context_.get_read_round(), now);
  member_clocks_.request_all_readings();
}

MonotonicTime QuorumSession::continue_wait_for_read_promises(MonotonicTime now) {
  if (const auto next_time = earlier_promise_timeout_->poll(member_clocks_, now)) return *next_time;
  earlier_promise_timeout_.reset();
  Replicator& replicator = *find_replicator();
  replicator.set_commit_limit(kNoCommitLimit);
  if (replicator.advance_commit(now)) report_commit(replicator);
  return now;
}

MonotonicTime QuorumSession::poll_role(Leader& leader, MonotonicTime now) {
  report_confirmation(now);
  if (Replicator& replicator = get_replicator();
      replicator.is_commit_limited() && replicator.advance_commit(now)) [[unlikely]] {
    report_commit(replicator);
    replicator.release_entries();
  }
  const MonotonicTime deadline = leader.leadership->poll(now, /*is_serving=*/true);
  if (!check_leadership(*leader.leadership)) return now;
  if (!leader.handover) [[likely]]
    return deadline;
  const bool is_drained =
      applied_.lsn == get_last_lsn() && !leader.leadership->get_read_confirmer().is_pending();
  if (!is_drained && now < leader.handover->deadline)
    return std::min(deadline, leader.handover->deadline);
  become_follower("it hands over", std::string(leader.handover->successor_name));
  return now;
}

bool QuorumSession::check_election_deadline(MonotonicTime deadline, MonotonicTime now) {
  if (now < deadline) return true;
  reach_injection_point("log_election_timed_out");
  ++election_timeout_count_;
  become_follower("the election timed out");
  return false;
}

bool QuorumSession::check_leadership(const Leadership& leadership) {
  if (leadership.get_failure().empty()) [[likely]]
    return true;
  become_follower(leadership.get_failure());
  return false;
}

void QuorumSession::handle_prepare_result(ConnectionId connection, const PrepareResult& result) {
  members_.record_status(connection, result.status);
  // A non-member of another cluster knows nothing about this log, like one with an empty disk.
  if (context_.is_from_other_cluster(result.status)) {
    return handle_prepare_result(connection, PrepareResult{result.epoch});
  }
  const MonotonicTime now = context_.get_environment().get_time();
  if (is_leader()) {
    get_leadership().handle_prepare_result(connection, result, now);
    is_status_stale_ = true;
    return;
  }
  Candidate* candidate = std::get_if<Candidate>(&role_);
  if (candidate == nullptr) return;
  read_promise_epoch_ = std::max(read_promise_epoch_, result.status.state.read_promise_epoch);
  candidate->candidacy->handle_prepare_result(connection, result);
  const Election& election = candidate->candidacy->get_election();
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
  guard_.record_won_election(election);
  members_.get_detector().record_won_election(candidate->candidacy->get_start_time());
  begin_wait_for_read_promises(now);
  auto leadership =
      std::make_unique<Leadership>(context_, shard_id_, members_, guard_, election, now);
  role_ =
      Adopter{nullptr, std::move(candidate->candidacy), std::move(leadership), candidate->deadline};
  continue_adoption(std::get<Adopter>(role_), now);
}

void QuorumSession::continue_adoption(Adopter& adopter, MonotonicTime now) {
  const Election& election = adopter.candidacy->get_election();
  const Position end = adopter.entries ? adopter.entries->get_buffer().get_sealed_end() : applied_;
  const Position adopted_end = election.get_adopted_end();
  if (end.lsn < adopted_end.lsn && election.adopts_snapshot()) {
    if (election.adopts_obsolete_log()) adopter.candidacy->announce_adopted_log();
    become_follower("it has to load the adopted snapshot first");
    return require_snapshot(false);
  }
  if (end.lsn < adopted_end.lsn) {
    context_.send(adopter.candidacy->get_connection(election.get_source_index()), shard_id_,
                  ReadRequest{election.get_epoch(), end, adopted_end.lsn});
    adopter.deadline = now + extend_timeout(kReadTimeout, election_timeout_count_);
    return;
  }
  if (end != adopted_end) {
    adopter.candidacy->announce_adopted_log();
    become_follower("its state is not a prefix of the adopted log");
    return require_snapshot(true);
  }
  create_adopted_entries(adopter).adopt_history(election.get_adopted_history());
  if (earlier_promise_timeout_) adopter.entries->await_read_promises(read_promise_epoch_);
  adopter.leadership->start_epoch(std::move(adopter.entries), now);
  role_ = StartingLeader{std::move(adopter.leadership)};
  if (reach_injection_point("bug_serve_before_epoch_commit")) start_serving();
}

// Returns adopter.entries, which it creates if needed.
Replicator& QuorumSession::create_adopted_entries(Adopter& adopter) {
  if (!adopter.entries) {
    adopter.entries =
        std::make_unique<Replicator>(context_, clock_, members_, shard_id_, proposer_, applied_);
  }
  return *adopter.entries;
}

void QuorumSession::handle_read_result(ConnectionId connection, const ReadResult& result,
                                       std::string_view entries) {
  Adopter* adopter = std::get_if<Adopter>(&role_);
  if (adopter == nullptr) return;
  const Election& election = adopter->candidacy->get_election();
  const auto get_end_lsn = [&] {
    return adopter->entries ? adopter->entries->get_buffer().get_last_lsn() : applied_.lsn;
  };
  if (result.epoch != election.get_epoch() || result.previous_lsn != get_end_lsn() ||
      connection != adopter->candidacy->get_connection(election.get_source_index())) {
    return;
  }
  if (result.outcome != ReadOutcome::kSucceeded) {
    if (result.outcome != ReadOutcome::kUnavailable) adopter->candidacy->announce_adopted_log();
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
    create_adopted_entries(*adopter).adopt_entry(*entry);
  }
  continue_adoption(*adopter, context_.get_environment().get_time());
}

void QuorumSession::handle_append_result(ConnectionId connection, const AppendResult& result) {
  Replicator* replicator = find_replicator();
  if (replicator == nullptr) return;
  const Lsn previous_offerable_lsn = replicator->get_offerable_lsn();
  if (replicator->handle_append_result(connection, result, context_.get_environment().get_time()))
    report_commit(*replicator);
  if (!is_leader()) return;
  replicator->release_entries();
  const Lsn offerable_lsn = replicator->get_offerable_lsn();
  if (offerable_lsn > previous_offerable_lsn) listener_.handle_offer_available(offerable_lsn);
}

void QuorumSession::report_commit(const Replicator& replicator) {
  if (!is_leader()) [[unlikely]] {
    return start_serving();
  }
  set_applied(std::max(applied_, replicator.get_commit_position()));
  listener_.handle_commit(applied_.lsn);
}

void QuorumSession::start_serving() {
  StartingLeader& starting = std::get<StartingLeader>(role_);
  const Replicator& replicator = *starting.leadership->get_replicator();
  const EntryBuffer& buffer = replicator.get_buffer();
  std::string_view entries = buffer.read_after(applied_.lsn, std::string_view::npos).bytes;
  while (const std::optional<EntryView> entry = parse_entry(entries)) {
    entries.remove_prefix(entry->bytes.size());
    if (!apply_entry(*entry)) return become_follower("it was told not to campaign");
  }
  log_info("shard {} is led by this node in epoch {} from lsn {}", shard_id_,
           replicator.get_epoch(), applied_.lsn);
  role_ = Leader{std::move(starting.leadership)};
  failed_election_count_ = election_timeout_count_ = 0;
  force_request_.reset();
  is_caught_up_ = true;
  get_leadership().handle_members_changed();
  listener_.handle_leadership_started();
  is_status_stale_ = true;
}

void QuorumSession::release_leases(const std::string& successor_name) {
  if (Leadership* leadership = find_leadership()) {
    leadership->release(successor_name);
  } else if (const Candidate* candidate = std::get_if<Candidate>(&role_)) {
    candidate->candidacy->release_promises();
  }
}

void QuorumSession::become_follower(std::string_view reason, const std::string& successor_name) {
  const MonotonicTime now = context_.get_environment().get_time();
  const bool was_leader = is_leader();
  if (was_leader) {
    log_info("shard {} is no longer led by this node after epoch {}: {}", shard_id_,
             get_replicator().get_epoch(), reason);
    own_checksums_ = get_replicator().list_uncommitted_checksums();
    backoff_end_ = now + kFormerLeaderDelay;
  } else {
    log_debug("shard {} gave up epoch {}: {}", shard_id_, last_used_epoch_, reason);
    failed_election_count_ = std::min(failed_election_count_ + 1, kMaxBackoffSteps);
    backoff_end_ = now + context_.generate_delay(failed_election_count_ * kBackoffStep);
  }
  if (const Leadership* leadership = find_leadership())
    last_used_epoch_ = leadership->get_last_used_epoch();
  release_leases(successor_name);
  role_ = Follower{};
  // A proposer that can send but not receive must not campaign again on old statuses.
  members_.invalidate_statuses();
  status_.has_live_leader &= !was_leader;
  schedule_election_check();
  if (was_leader) listener_.handle_leadership_ended();
}

}  // namespace keelkv::log
