#include "log/protocol/acceptor.h"

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "base/codec.h"
#include "base/injection.h"
#include "log/protocol/log_conflict.h"

namespace keelkv::log {
namespace {

constexpr char kCompactStateFormatVersion = 2;
constexpr char kStateFormatVersion = 3;

std::string encode_state(const AcceptorState& state) {
  return kStateFormatVersion + ProtobufCodec<AcceptorState>::encode(state);
}

Result<AcceptorState> decode_state(ShardId shard_id, std::string_view bytes) {
  if (bytes.starts_with(kStateFormatVersion)) {
    return ProtobufCodec<AcceptorState>::decode(bytes.substr(1));
  }
  if (bytes.starts_with(kCompactStateFormatVersion)) return decode<AcceptorState>(bytes.substr(1));
  return make_error(ErrorCode::kUnsupportedVersion,
                    "the acceptor state of shard {} is not of format version {} or {}", shard_id,
                    int{kCompactStateFormatVersion}, int{kStateFormatVersion});
}

void check_transition(ShardId shard_id, const AcceptorState& previous, const AcceptorState& next) {
  KEELKV_CHECK(next.promised_epoch >= previous.promised_epoch &&
                   next.followed_epoch >= previous.followed_epoch,
               "shard {} would go from promised_epoch {} and followed_epoch {} to {} and {}",
               shard_id, previous.promised_epoch, previous.followed_epoch, next.promised_epoch,
               next.followed_epoch);
  KEELKV_CHECK(
      next.exclusion_commit_epoch <= next.followed_epoch &&
          next.followed_epoch <= next.promised_epoch,
      "shard {} would have exclusion_commit_epoch {}, followed_epoch {} and promised_epoch {}",
      shard_id, next.exclusion_commit_epoch, next.followed_epoch, next.promised_epoch);
  KEELKV_CHECK(next.voting_generation <= next.followed_epoch,
               "shard {} would vote in generation {} with followed_epoch {}", shard_id,
               next.voting_generation, next.followed_epoch);
  KEELKV_CHECK(next.reported_commit >= previous.reported_commit,
               "shard {} would forget the reported commit at lsn {}", shard_id,
               previous.reported_commit.lsn);
}

}  // namespace

Acceptor::Acceptor(ShardId shard_id, const std::string& node_name, LeaseGrantor& lease_grantor,
                   LogStorage& storage)
    : shard_id_(shard_id), node_name_(node_name), storage_(storage), lease_(lease_grantor) {}

Status Acceptor::load(MonotonicTime now) {
  log_ = storage_.find_log(shard_id_);
  KEELKV_ASSIGN_OR_RETURN(state_, decode_state(shard_id_, log_->get_state()));
  if (reach_injection_point("bug_forget_read_promises_at_restart")) state_.read_promise_epoch = 0;
  if (storage_.is_damaged()) mark_damaged();
  commit_lsn_ = log_->get_commit_position().lsn;
  term_start_epoch_ = state_.promised_epoch;
  // The previous process may have granted a lease just before it stopped.
  if (state_.promised_proposer != 0) extend_lease(now);
  return {};
}

LogStatus Acceptor::get_status(MonotonicTime now) const {
  LogStatus status;
  status.incarnation = storage_.get_incarnation();
  status.cluster_id = storage_.get_cluster_id();
  status.synced_sequence = storage_.get_synced_sequence();
  status.lease = lease_.get_status(now);
  status.lease.last_renewal_id = lease_.get_last_renewal_id();
  if (log_ == nullptr) return status;
  status.exists = true;
  status.space_level = storage_.get_space_level();
  status.state = state_;
  status.start = log_->get_start();
  status.end = log_->get_end();
  status.snapshot = log_->get_snapshot_position();
  status.is_snapshot_corrupt = status.snapshot.lsn > 0 && !log_->has_intact_snapshot();
  status.commit_lsn = commit_lsn_;
  status.latest_commit =
      std::max({log_->get_commit_position(), status.snapshot, state_.reported_commit});
  status.size_bytes = log_->get_size_bytes();
  status.leader_epoch = leader_epoch_;
  status.leader_name = leader_name_;
  status.successor_name = successor_name_;
  return status;
}

bool Acceptor::is_voting() const {
  if (state_.is_damaged || state_.voting_incarnation != storage_.get_incarnation()) return false;
  const Member* member = find_own_member(state_.membership);
  return member != nullptr && member->generation == state_.voting_generation;
}

bool Acceptor::contains(Position position) const {
  return position.lsn >= log_->get_start().lsn && position.lsn <= log_->get_end().lsn &&
         log_->get_epoch_at(position.lsn) == position.epoch;
}

void Acceptor::create_log(const Membership& membership) {
  if (log_ != nullptr || !find_member_index(membership, node_name_)) return;
  // A node that has rebooted since the first attempt to create the log starts as recovering.
  const Member* member = find_own_member(membership);
  write_state({.membership = membership, .voting_incarnation = member ? member->incarnation : 0});
}

void Acceptor::delete_log(const DeleteLog& request) {
  const Epoch epoch = request.leader_epoch;
  if (log_ == nullptr || (epoch != 0 && epoch < state_.promised_epoch)) return;
  // An election has followed the sender's query. It repeats the request without a history.
  if (epoch == 0 && !request.history.starts.empty() &&
      !request.covers_epoch(state_.followed_epoch) &&
      !reach_injection_point("bug_delete_by_outdated_history")) {
    return;
  }
  // Both mutations go into one journal frame, so a crash keeps both or neither.
  discard_log(request.membership, request.history);
  if (epoch == 0) return;
  write_state({.promised_epoch = epoch,
               .membership = request.membership,
               .followed_epoch = epoch,
               .is_damaged = true});
}

void Acceptor::mark_damaged() {
  if (log_ == nullptr) return;
  AcceptorState state = state_;
  state.is_damaged = true;
  write_state(state);
}

bool Acceptor::discard_unreadable_entries(Lsn first_lsn) {
  if (state_.promised_epoch == state_.followed_epoch || first_lsn > log_->get_end().lsn ||
      first_lsn <= std::max(commit_lsn_, log_->get_commit_position().lsn)) {
    return false;
  }
  // The commit LSN lags, so the entries may have been acknowledged.
  if (!reach_injection_point("bug_vote_after_discarding_entries")) mark_damaged();
  log_->truncate_after(first_lsn - 1);
  matched_lsn_ = std::min(matched_lsn_, first_lsn - 1);
  return true;
}

void Acceptor::record_reported_commit(Position position) {
  if (log_ == nullptr || state_.is_tombstone() ||
      position <= std::max(log_->get_end(), state_.reported_commit) ||
      !storage_.can_append_despite_low_space() ||
      (reach_injection_point("bug_forget_commit_on_full_disk") && !storage_.can_append(0))) {
    return;
  }
  AcceptorState state = state_;
  state.reported_commit = position;
  write_state(state);
}

bool Acceptor::promise(const Prepare& prepare, MonotonicTime now) {
  if (find_own_member(prepare.proposed_membership) == nullptr &&
      !is_predecessor_in(prepare.proposed_membership)) {
    return false;
  }
  const bool is_same_proposer = prepare.proposer == state_.promised_proposer;
  if (prepare.epoch <= state_.promised_epoch) {
    return prepare.epoch == state_.promised_epoch && is_same_proposer;
  }
  if (!is_same_proposer && !has_lease_ended(get_status(now).lease, prepare.lease_evidence)) {
    reach_injection_point("log_prepare_refused_by_lease");
    return false;
  }
  // The proposer may be counting the promise of an incarnation that has been replaced.
  if (state_.promised_epoch > prepare.elected_epoch &&
      has_newer_member(state_.membership, prepare.known_membership) &&
      !reach_injection_point("bug_count_superseded_incarnation")) {
    reach_injection_point("log_prepare_refused_by_membership");
    return false;
  }
  record_promise(prepare.epoch, prepare.proposer, prepare.proposed_membership, prepare.exclusion,
                 /*is_elected=*/false);
  extend_lease(now);
  return true;
}

bool Acceptor::accept_leader(const Lead& lead, MonotonicTime now) {
  const Member* member = find_own_member(lead.membership);
  const bool is_learner = lead.learner == storage_.get_incarnation();
  if (lead.epoch < state_.promised_epoch ||
      (member == nullptr && !is_learner && !is_predecessor_in(lead.membership))) {
    return false;
  }
  // A learner's data may stem from an earlier membership, and has no known relation to this log.
  const bool must_discard =
      member != nullptr ? member->discard_epoch > state_.followed_epoch
                        : is_learner && (lead.epoch != state_.followed_epoch || !state_.is_damaged);
  if (lead.epoch != get_accepted_epoch() || must_discard) {
    if (log_ != nullptr && !reconcile_with_leader(lead, must_discard)) return false;
    record_promise(lead.epoch, lead.proposer, lead.membership, lead.exclusion, /*is_elected=*/true);
    leader_epoch_ = lead.epoch;
    leader_name_ = lead.leader_name;
    leader_commit_lsn_ = 0;
    catch_up_lsn_ = 0;
    matched_lsn_ = log_->get_end().epoch == lead.epoch ? log_->get_end().lsn : commit_lsn_;
    matched_lsn_ = std::max(
        matched_lsn_, lead.history.find_common_lsn(log_->get_epoch_history(), log_->get_end().lsn));
    acknowledged_lsn_ = lead.acknowledged_lsn;
    extend_lease(now);
  }
  leader_commit_lsn_ = std::max(leader_commit_lsn_, lead.commit.lsn);
  catch_up_lsn_ = std::max(catch_up_lsn_, lead.base.lsn);
  leader_space_level_ = lead.space_level;
  record_read_promise_epoch(lead.read_promise_epoch);
  record_reported_commit(lead.commit);
  match_position(lead.base);
  match_position(lead.commit);
  apply_match_progress();
  return true;
}

bool Acceptor::append(const Append& request, std::string_view entries) {
  if (request.epoch == 0 || request.epoch != get_accepted_epoch()) return false;
  leader_commit_lsn_ = std::max(leader_commit_lsn_, request.commit_lsn);
  match_position(request.previous);
  bool is_accepted = request.previous.lsn <= matched_lsn_;
  if (is_accepted && !entries.empty()) {
    // An election must succeed on a full disk, or the shard could never snapshot and trim.
    const bool has_space = storage_.can_append(entries.size()) ||
                           log_->get_epoch_at(matched_lsn_) < request.epoch ||
                           (storage_.get_space_level() <= leader_space_level_ &&
                            storage_.can_append_despite_low_space());
    // A full disk can neither append up to a snapshot that is ahead, nor trim before it has.
    if (!has_space) skip_to_snapshot();
    is_accepted = has_space && store_entries(entries, std::numeric_limits<Lsn>::max());
  }
  apply_match_progress();
  return is_accepted;
}

bool Acceptor::append_from_peer(std::string_view entries) {
  if (!storage_.can_append(entries.size())) return false;
  const bool is_accepted = store_entries(entries, get_catch_up_lsn());
  apply_match_progress();
  return is_accepted;
}

void Acceptor::match_appended_segment() {
  matched_lsn_ = log_->get_end().lsn;
  apply_match_progress();
}

void Acceptor::install_snapshot() {
  if (matched_lsn_ < get_catch_up_lsn()) skip_to_snapshot();
}

void Acceptor::skip_to_snapshot() {
  // A snapshot beyond this leader's commit LSN may belong to a later leader's log.
  const Position snapshot = log_->get_snapshot_position();
  if (snapshot.lsn <= matched_lsn_ || snapshot.lsn > leader_commit_lsn_) return;
  if (!contains(snapshot)) {
    reach_injection_point("log_reset_to_snapshot");
    log_->reset(snapshot);
  }
  matched_lsn_ = snapshot.lsn;
  apply_match_progress();
}

std::optional<LeaseClaim> Acceptor::renew_lease(LeaseClaim claim, MonotonicTime now) {
  // A leader that raises its own epoch still claims the old one, which is only valid if no other
  // proposer had a promise in between.
  if (claim.proposer != state_.promised_proposer || claim.epoch < term_start_epoch_ ||
      claim.epoch > state_.promised_epoch || claim.epoch <= released_epoch_) {
    return std::nullopt;
  }
  if (claim.is_binding) {
    lease_.bind_confirmer(claim.epoch, claim.confirmer);
    extend_lease(now);
  }
  // After a restart, the promise may stem from a reverted machine, so a leader verifies it first.
  claim.is_binding = claim.is_binding && is_voting() &&
                     (leader_epoch_ != 0 || reach_injection_point("bug_grant_lease_before_lead"));
  return claim;
}

bool Acceptor::release_lease(const Release& release) {
  if (release.proposer != state_.promised_proposer || release.epoch < state_.promised_epoch) {
    return false;
  }
  released_epoch_ = std::max(released_epoch_, release.epoch);
  lease_.release();
  successor_name_ = release.successor_name;
  return true;
}

const Member* Acceptor::find_own_member(const Membership& membership) const {
  const auto member =
      std::ranges::find(membership, storage_.get_incarnation(), &Member::incarnation);
  return member == membership.end() ? nullptr : &*member;
}

bool Acceptor::is_predecessor_in(const Membership& membership) const {
  return std::ranges::any_of(membership, [this](const Member& member) {
    return can_vote_for(state_, storage_.get_incarnation(), member);
  });
}

void Acceptor::write_state(const AcceptorState& state) {
  check_transition(shard_id_, state_, state);
  if (log_ == nullptr) {
    log_ = &storage_.create_log(shard_id_, encode_state(state));
  } else if (state != state_) {
    log_->write_state(encode_state(state));
  }
  state_ = state;
}

// Discards the log if the leader's log does not continue it. Returns false if the leader has to be
// refused instead, because its election would have adopted this log and it has committed nothing.
bool Acceptor::reconcile_with_leader(const Lead& lead, bool is_obsolete) {
  // A forced recovery has adopted all of this log, whose only other copy may be corrupt.
  const Position end = std::max(log_->get_end(), log_->get_snapshot_position());
  if (is_obsolete && find_own_member(lead.membership) != nullptr && end.lsn > 0 &&
      lead.history.contains(end) && !lead.history.contradicts(log_->get_end()) &&
      !find_conflicting_commit(*log_, lead.history) &&
      !reach_injection_point("bug_delete_adopted_log")) {
    reach_injection_point("log_kept_after_forced_recovery");
    mark_damaged();
    return true;
  }
  if (!is_obsolete && !may_have_lost_commit(*log_, state_.followed_epoch, lead.history)) {
    const std::optional<Position> conflict = find_conflicting_commit(*log_, lead.history);
    if (!conflict) return true;
    if (std::max(lead.commit, lead.history.get_previous_end()) < *conflict &&
        !was_forced_after(lead.membership, conflict->epoch)) {
      reach_injection_point("log_lead_refused_by_conflict");
      return false;
    }
  }
  reach_injection_point("log_discarded_by_leader");
  // Until a forced recovery has committed, only one other disk may have the records that it
  // adopted.
  const Member* member = find_own_member(lead.membership);
  const bool keeps_prefix = is_obsolete && member != nullptr &&
                            lead.commit.epoch < member->discard_epoch &&
                            !reach_injection_point("bug_delete_unreplicated_prefix");
  discard_log(lead.membership, keeps_prefix ? EpochHistory{} : lead.history);
  return true;
}

void Acceptor::discard_log(const Membership& leader_membership,
                           const EpochHistory& leader_history) {
  const std::optional<std::size_t> index = find_member_index(state_.membership, node_name_);
  const bool has_missed_forced_recovery =
      index && leader_membership[*index].discard_epoch > state_.followed_epoch;
  if (must_quarantine(*log_, leader_history, has_missed_forced_recovery) ||
      may_have_lost_commit(*log_, state_.followed_epoch, leader_history)) {
    reach_injection_point("log_quarantined");
    storage_.quarantine_log(
        shard_id_, leader_history.find_common_lsn(log_->get_epoch_history(), log_->get_end().lsn));
  } else {
    storage_.delete_log(shard_id_);
  }
  log_ = nullptr;
  ++deletion_count_;
  state_ = {};
  commit_lsn_ = 0;
  matched_lsn_ = 0;
  leader_epoch_ = 0;
  lease_.release();
}

void Acceptor::record_promise(Epoch epoch, ProposerId proposer, const Membership& membership,
                              const std::optional<Exclusion>& exclusion, bool is_elected) {
  lease_.bind_confirmer(epoch, {});
  if (proposer != state_.promised_proposer) {
    term_start_epoch_ = epoch;
    released_epoch_ = 0;
  }
  successor_name_.clear();
  AcceptorState state = state_;
  state.promised_epoch = epoch;
  state.promised_proposer = proposer;
  state.membership = membership;
  for (Member& member : state.membership) {
    if (!confirms_predecessor(state_.membership, member)) member.predecessor.reset();
  }
  if (exclusion != state.exclusion && !reach_injection_point("bug_keep_exclusion_after_promise")) {
    state.exclusion_commit_epoch = 0;
  }
  if (is_elected) {
    state.followed_epoch = epoch;
    state.exclusion = exclusion;
  }
  state.is_damaged |= log_ == nullptr;
  write_state(state);
}

// A leader promises only after its first commit, so a majority has synced this by then.
void Acceptor::record_read_promise_epoch(Epoch epoch) {
  if (epoch <= state_.read_promise_epoch) return;
  AcceptorState state = state_;
  state.read_promise_epoch = epoch;
  write_state(state);
}

void Acceptor::extend_lease(MonotonicTime now) {
  if (state_.promised_epoch > released_epoch_) lease_.extend(now);
}

void Acceptor::match_position(Position position) {
  if (position.lsn > matched_lsn_ && contains(position)) matched_lsn_ = position.lsn;
}

// Stores the entries, which belong to the leader's log, that continue the matched prefix.
bool Acceptor::store_entries(std::string_view entries, Lsn max_lsn) {
  KEELKV_CHECK(get_accepted_epoch() != 0,
               "shard {} would store entries of epoch {} with promised_epoch {}", shard_id_,
               leader_epoch_, state_.promised_epoch);
  while (!entries.empty() && matched_lsn_ < max_lsn) {
    const std::optional<EntryView> entry = take_verified_entry(entries);
    if (!entry || entry->header.epoch > leader_epoch_) return false;
    if (entry->get_last_lsn() <= matched_lsn_) continue;
    if (entry->header.first_lsn != matched_lsn_ + 1) return false;

    if (matched_lsn_ == log_->get_end().lsn) {
      log_->append(*entry);
    } else if (!contains(entry->get_end())) {
      reach_injection_point("log_truncated_at_epoch_mismatch");
      KEELKV_CHECK(matched_lsn_ >= commit_lsn_,
                   "shard {} would truncate after lsn {} with commit lsn {}", shard_id_,
                   matched_lsn_, commit_lsn_);
      log_->truncate_after(matched_lsn_);
      log_->append(*entry);
    }
    matched_lsn_ = entry->get_last_lsn();
  }
  return true;
}

void Acceptor::apply_match_progress() {
  KEELKV_CHECK(commit_lsn_ <= matched_lsn_ && matched_lsn_ <= log_->get_end().lsn,
               "shard {} has commit lsn {}, matched lsn {} and last lsn {}", shard_id_, commit_lsn_,
               matched_lsn_, log_->get_end().lsn);
  const Lsn commit_lsn = std::min(leader_commit_lsn_, matched_lsn_);
  if (commit_lsn > commit_lsn_) {
    commit_lsn_ = commit_lsn;
    log_->set_commit_hint(commit_lsn);
  }
  if (state_.exclusion) [[unlikely]] {
    record_exclusion_commit();
  }
  if (is_voting() || !has_caught_up()) return;
  const Member* member = find_own_member(state_.membership);
  if (member == nullptr) return;
  reach_injection_point("log_member_recovered");
  AcceptorState state = state_;
  state.voting_incarnation = member->incarnation;
  state.voting_generation = member->generation;
  state.is_damaged = false;
  write_state(state);
}

// Returns true if the log holds every record whose commit counted an earlier incarnation.
bool Acceptor::has_caught_up() const {
  if (log_->get_epoch_at(matched_lsn_) == leader_epoch_) return true;
  // A damaged member could vote as early, but would then be reported as repaired while it is empty.
  return acknowledged_lsn_ && !state_.is_damaged &&
         (matched_lsn_ >= *acknowledged_lsn_ ||
          reach_injection_point("bug_vote_without_acknowledged_records"));
}

void Acceptor::record_exclusion_commit() {
  const Epoch epoch = get_accepted_epoch();
  if (epoch <= state_.exclusion_commit_epoch) return;
  const Lsn lsn =
      reach_injection_point("bug_trust_uncommitted_exclusion") ? matched_lsn_ : commit_lsn_;
  if (log_->get_epoch_at(lsn) != epoch) return;
  AcceptorState state = state_;
  state.exclusion_commit_epoch = epoch;
  write_state(state);
}

}  // namespace keelkv::log
