#include "log/client/election.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/injection.h"
#include "log/client/exclusion_rules.h"
#include "log/client/predecessor_rules.h"

namespace keelkv::log {
namespace {

// The bits above these count the forced recoveries, so no clock can outrank one. Tools read an
// epoch as a double, which is exact for the first 63.
constexpr int kEpochTimeBits = 47;

// Returns an epoch whose low bits are `unix_time`, in units of 10 us since 2025.
Epoch make_epoch_from_time(std::uint64_t recovery_count, UnixMilliseconds unix_time) {
  constexpr UnixMilliseconds kStartTime = 1'735'689'600'000;
  constexpr std::int64_t kUnitsPerMillisecond = 100;
  // The elections that follow a clock at this limit must not reach the high bits.
  constexpr std::int64_t kMaxElapsedMs = (std::int64_t{1} << kEpochTimeBits) / 128;
  const std::int64_t elapsed_ms =
      reach_injection_point("bug_skip_epochs_only_at_random")
          ? 0
          : std::clamp(unix_time, kStartTime, kStartTime + kMaxElapsedMs) - kStartTime;
  return (recovery_count << kEpochTimeBits) +
         static_cast<std::uint64_t>(elapsed_ms * kUnitsPerMillisecond);
}

bool is_leased_to_other(const LogStatus& status, const ElectionInput& input) {
  return status.state.promised_proposer != input.proposer &&
         !has_lease_ended(status.lease, input.lease_evidence);
}

bool can_force(const MemberReports& reports) {
  const auto has_answered = [](const LogStatus* status) { return status != nullptr; };
  return std::ranges::count_if(reports, has_answered) >= std::ptrdiff_t{kQuorumSize};
}

// Returns true if an earlier forced recovery has left out a member that is still missing. Counting
// another one would let this branch outrank a later recovery from that member.
bool is_repeated_recovery(const Membership& membership, const MemberReports& reports) {
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const Member& member = membership[index];
    if (reports[index] == nullptr && member.discard_epoch != 0 && member.incarnation == 0)
      return !reach_injection_point("bug_count_repeated_recovery");
  }
  return false;
}

std::size_t count_members(const Membership& membership, const MemberReports& reports,
                          MemberHealth health) {
  std::array<MemberHealth, kMemberCount> healths{};
  std::ranges::transform(membership, reports, healths.begin(), get_member_health);
  return std::ranges::count(healths, health);
}

bool depends_on_non_voting_member(const Electorate& electorate) {
  const auto& [membership, reports] = electorate;
  return count_members(membership, reports, MemberHealth::kVoting) < kQuorumSize &&
         (count_members(membership, reports, MemberHealth::kDamaged) > 0 ||
          !reach_injection_point("bug_elect_rebooted_members_without_non_members"));
}

// Returns the predecessor that `proposed` names as the member at `index`.
std::optional<Predecessor> select_predecessor(const ElectionInput& input, std::size_t index,
                                              const Member& proposed) {
  const Member& known = input.membership[index];
  const bool is_voting = get_member_health(known, input.reports[index]) == MemberHealth::kVoting;
  if (proposed.incarnation == known.incarnation)
    return is_voting ? std::nullopt : known.predecessor;
  if (!is_voting || !input.names_predecessor) return std::nullopt;
  return Predecessor{known.node, known.incarnation, known.generation};
}

}  // namespace

std::uint64_t get_recovery_count(Epoch epoch) { return std::uint64_t{epoch} >> kEpochTimeBits; }

std::uint64_t get_epoch_time(Epoch epoch) {
  return std::uint64_t{epoch} % (std::uint64_t{1} << kEpochTimeBits);
}

const NodeAddress* find_participant(const Membership& membership, std::size_t index) {
  const Member& member = membership[index % kMemberCount];
  if (index < kMemberCount) return &member.node;
  return member.predecessor ? &member.predecessor->node : nullptr;
}

std::optional<Membership> merge_reported_memberships(std::span<const NodeReport> reports,
                                                     bool drops_failed_moves) {
  if (reports.empty()) return std::nullopt;
  const auto get_elected_epoch = [](const NodeReport& report) {
    return report.status->state.followed_epoch;
  };
  const NodeReport& newest = *std::ranges::max_element(reports, {}, get_elected_epoch);
  const Membership& elected = newest.status->state.membership;
  Membership membership = elected;
  const auto is_member = [&elected](const NodeReport& report) {
    return find_member_index(elected, report.node_name).has_value();
  };
  // A majority of the members knows of every later election. Another node may have promised to a
  // candidate that lost, and no leader will ever correct it.
  const auto is_intact_member = [&is_member](const NodeReport& report) {
    return is_member(report) && !report.status->state.is_damaged;
  };
  const bool has_majority =
      std::ranges::count_if(reports, is_intact_member) >= std::ptrdiff_t{kQuorumSize};
  for (const NodeReport& report : reports) {
    const AcceptorState& state = report.status->state;
    const bool may_be_newer = state.promised_epoch > get_elected_epoch(newest);
    if (!is_member(report) && (has_majority || !may_be_newer)) continue;
    Membership view = state.membership;
    // A move that was promised before the last election, and is not part of it, has failed.
    for (std::size_t index = 0; drops_failed_moves && !may_be_newer && index < kMemberCount;
         ++index) {
      if (view[index].node.name != elected[index].node.name) view[index] = elected[index];
    }
    merge_membership(membership, view);
  }
  return membership;
}

bool has_obsolete_data(const Member& member, const LogStatus& status) {
  return status.state.followed_epoch < member.discard_epoch;
}

MemberHealth get_member_health(const Member& member, const LogStatus* status) {
  if (status == nullptr) return MemberHealth::kUnreachable;
  if (!status->exists || status->state.is_damaged || has_obsolete_data(member, *status)) {
    return MemberHealth::kDamaged;
  }
  const bool is_voting = status->incarnation == member.incarnation &&
                         status->state.voting_incarnation == member.incarnation &&
                         status->state.voting_generation == member.generation;
  return is_voting ? MemberHealth::kVoting : MemberHealth::kRecovering;
}

bool has_election_quorum(const Membership& membership, const MemberReports& reports) {
  const auto count = [&](MemberHealth health) {
    return count_members(membership, reports, health);
  };
  const std::size_t voting_count = count(MemberHealth::kVoting);
  if (voting_count >= kQuorumSize) return true;
  if (voting_count + count(MemberHealth::kRecovering) >= kQuorumSize &&
      reach_injection_point("bug_trust_rebooted_member")) {
    return true;
  }
  return count(MemberHealth::kUnreachable) == 0 && count(MemberHealth::kDamaged) <= 1;
}

MemberFlags find_unverified_members(const MemberReports& reports, const MemberFlags& was_unobserved,
                                    const MemberFlags& has_missed_time,
                                    const MemberPositions& unobserved_ends) {
  bool lacks_unobserved_member = false;
  bool has_had_leader = false;
  Position reported_end;
  Position missing_end;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    lacks_unobserved_member |= reports[index] == nullptr && was_unobserved[index];
    has_had_leader |= reports[index] != nullptr && reports[index]->state.followed_epoch > 0;
    if (reports[index] == nullptr) {
      missing_end = std::max(missing_end, unobserved_ends[index]);
    } else {
      reported_end = std::max(reported_end, reports[index]->end);
    }
  }
  MemberFlags is_unverified{};
  if (missing_end > reported_end && std::ranges::count(reports, nullptr) == 1 &&
      !reach_injection_point("bug_ignore_unobserved_records")) {
    std::ranges::transform(reports, is_unverified.begin(),
                           [](const LogStatus* status) { return status != nullptr; });
    return is_unverified;
  }
  for (std::size_t index = 0; lacks_unobserved_member && index < kMemberCount; ++index) {
    is_unverified[index] = has_had_leader && was_unobserved[index] && reports[index] != nullptr &&
                           (reports[index]->leader_epoch == 0 || has_missed_time[index]) &&
                           !reach_injection_point("bug_trust_unobserved_restart");
  }
  return is_unverified;
}

Position find_latest_end(const Membership& membership, const MemberReports& reports) {
  Position end;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (reports[index] == nullptr || has_obsolete_data(membership[index], *reports[index]))
      continue;
    end = std::max(end, reports[index]->end);
  }
  return end;
}

std::optional<Election> Election::plan(const ElectionInput& input) {
  Membership proposed = input.membership;
  MemberReports reports = input.reports;
  MemberReports predecessor_reports = input.predecessor_reports;
  Epoch highest_epoch = input.last_used_epoch;
  bool has_foreign_lease = false;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    highest_epoch = std::max(highest_epoch, proposed[index].generation);
    if (input.replacement_node && input.replacement_node->site == proposed[index].node.site) {
      proposed[index].node = *input.replacement_node;
      reports[index] = input.replacement_status;
      predecessor_reports[index] = nullptr;
    }
    for (MemberReports* statuses : {&reports, &predecessor_reports}) {
      const LogStatus*& status = (*statuses)[index];
      if (status == nullptr) continue;
      highest_epoch = std::max({highest_epoch, status->state.promised_epoch,
                                status->latest_commit.epoch, status->watcher_epoch});
      if (is_leased_to_other(*status, input)) {
        status = nullptr;
        has_foreign_lease = true;
      }
    }
  }

  Election election;
  if (input.conflict && input.conflict->outcome == RecoveryConflict::Outcome::kOutvoted) {
    election.outvoted_branch_ = input.conflict;
    highest_epoch = std::max(highest_epoch, input.conflict->highest_epoch);
  } else if (input.conflict &&
             (!input.is_by_leader || input.conflict->outcome == RecoveryConflict::Outcome::kTie)) {
    return std::nullopt;
  }
  Prepare& prepare = election.prepare_;
  prepare.proposer = input.proposer;
  if (!election.outvoted_branch_) prepare.exclusion = input.exclusion;
  election.node_name_ = input.node_name;
  election.last_bypass_epoch_ = input.last_bypass_epoch;
  election.is_required_ = input.is_required;
  election.was_unobserved_ = input.was_unobserved;
  election.has_missed_time_ = input.has_missed_time;
  election.unobserved_ends_ = input.unobserved_ends;
  if (input.is_unreadable != MemberFlags{} ||
      !election.has_quorum(select_electorate(proposed, reports, predecessor_reports)) ||
      std::max(find_latest_end(proposed, reports), find_latest_end(proposed, predecessor_reports)) <
          election.filter_commit(input.missing_commit)) {
    // A forced recovery waits for the leases to expire, so as to use every reachable member.
    if (!input.may_force || has_foreign_lease || !can_force(reports)) return std::nullopt;
    election.is_forced_ = true;
    election.is_unreadable_ = input.is_unreadable;
    prepare.exclusion.reset();
  }
  // This election has to outrank any branch of the log that only a missing member knows.
  if (election.is_forced_ || (highest_epoch > 0 && input.epoch_gap > 0)) {
    std::uint64_t recovery_count = get_recovery_count(highest_epoch);
    if (election.is_forced_ && !is_repeated_recovery(proposed, reports) &&
        !reach_injection_point("bug_force_with_small_epoch_gap"))
      ++recovery_count;
    highest_epoch = std::max(highest_epoch, make_epoch_from_time(recovery_count, input.unix_time));
  }
  // A missing member may have followed epochs that a reverted member has forgotten. If one of them
  // were used again, equal positions would no longer mean equal records.
  if (highest_epoch > 0) highest_epoch += input.epoch_gap;
  const Epoch epoch = highest_epoch + 1;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (prepare.exclusion && prepare.exclusion->excludes(index)) {
      election.is_required_[index] = false;
      continue;
    }
    Member& member = proposed[index];
    const bool is_outvoted = election.is_outvoted(member);
    election.is_required_[index] &= !is_outvoted;
    if (election.is_required_[index] && reports[index] == nullptr) return std::nullopt;
    election.is_expected_[index] = reports[index] != nullptr;
    const Incarnation unknown_incarnation =
        election.is_forced_ || is_outvoted ? 0 : member.incarnation;
    const Incarnation incarnation =
        reports[index] ? reports[index]->incarnation : unknown_incarnation;
    if (incarnation != member.incarnation) {
      member.incarnation = incarnation;
      member.generation = epoch;
    }
    // A forced recovery may not know of the last move, and has to outrank it.
    if (election.is_forced_ || member.node.name != input.membership[index].node.name) {
      member.move_epoch = epoch;
    }
    member.predecessor = select_predecessor(input, index, member);
    const LogStatus* predecessor = predecessor_reports[index];
    election.is_expected_[kMemberCount + index] =
        predecessor != nullptr &&
        can_vote_for(predecessor->state, predecessor->incarnation, member);
  }
  prepare.epoch = epoch;
  prepare.known_membership = input.membership;
  prepare.elected_epoch = input.elected_epoch;
  prepare.proposed_membership = std::move(proposed);
  prepare.lease_evidence = input.lease_evidence;
  election.own_commit_ = input.own_commit;
  election.is_by_leader_ = input.is_by_leader;
  election.may_count_non_voting_member_ =
      !prepare.exclusion && depends_on_non_voting_member(select_electorate(
                                prepare.proposed_membership, reports, predecessor_reports));
  if (election.may_count_non_voting_member_ && !input.may_force) {
    election.select_non_members(input.log_nodes, reports);
    election.needs_all_non_members_ = input.needs_all_non_members;
  }
  return election;
}

void Election::record_result(std::size_t index, const PrepareResult& result) {
  if (result.epoch != prepare_.epoch || promises_[index]) return;
  const Member& member = prepare_.proposed_membership[index % kMemberCount];
  const bool is_named = index < kMemberCount
                            ? result.status.incarnation == member.incarnation
                            : can_vote_for(result.status.state, result.status.incarnation, member);
  if (result.is_promised && is_named) {
    promises_[index] = result.status;
    histories_[index] = result.history;
  } else {
    has_refused_[index] = true;
  }
}

void Election::record_non_member_result(std::size_t non_member_index, const PrepareResult& result) {
  if (result.epoch != prepare_.epoch) return;
  NonMember& non_member = non_members_[non_member_index];
  non_member.has_answered = true;
  const AcceptorState& state = result.status.state;
  if (state.followed_epoch > followed_epoch_ &&
      has_newer_member(state.membership, prepare_.known_membership)) {
    reach_injection_point("log_non_member_objected");
    conflicting_non_member_ = non_member.node;
  }
}

Election::Outcome Election::get_outcome() const {
  if (conflicting_non_member_) return Outcome::kLost;
  const Electorate promisers = get_promisers();
  if (!is_forced_ && has_quorum(promisers) && has_required_promises() && !find_missing_commit()) {
    // A sole source needs no non-members, because a move would have ended its exclusion.
    if (prepare_.exclusion || !depends_on_non_voting_member(promisers)) return Outcome::kWon;
    // All members have promised, but a predecessor may still make up for one that does not vote.
    if (is_awaiting_result()) return Outcome::kPending;
    if (!may_count_non_voting_member_) return Outcome::kLost;
    return has_non_member_quorum() ? Outcome::kWon : Outcome::kPending;
  }
  if (is_awaiting_result()) return Outcome::kPending;
  for (std::size_t index = 0; index < kParticipantCount; ++index) {
    if (is_expected_[index] && !promises_[index]) return Outcome::kLost;
  }
  return is_forced_ ? Outcome::kWon : Outcome::kLost;
}

bool Election::is_awaiting_result() const {
  for (std::size_t index = 0; index < kParticipantCount; ++index) {
    if (is_expected_[index] && !promises_[index] && !has_refused_[index]) return true;
  }
  return false;
}

std::optional<Position> Election::find_missing_commit() const {
  if (is_forced_ || !has_quorum(get_promisers()) ||
      reach_injection_point("bug_ignore_commit_evidence")) {
    return std::nullopt;
  }
  Position commit = filter_commit(own_commit_);
  for (const LogStatus* status : get_usable_logs()) {
    if (status != nullptr && !is_by_leader_)
      commit = std::max(commit, filter_commit(status->latest_commit));
  }
  return commit > get_adopted_end() ? std::optional(commit) : std::nullopt;
}

Membership Election::get_elected_membership() const {
  KEELKV_CHECK(get_outcome() == Outcome::kWon, "epoch {} has not been won", prepare_.epoch);
  Membership membership = prepare_.proposed_membership;
  for (std::size_t index = 0; is_forced_ && index < kMemberCount; ++index) {
    if (!promises_[index]) membership[index].discard_epoch = prepare_.epoch;
    if (must_postpone_member(index)) membership[index].incarnation = 0;
  }
  // This repeats the forced recovery in an epoch that outranks the outvoted branch. It is not in
  // the Prepare, because only the promises show that the statuses of the majority were current.
  for (std::size_t index = 0; outvoted_branch_ && index < kMemberCount; ++index) {
    membership[index].move_epoch = prepare_.epoch;
    if (is_outvoted(membership[index])) membership[index].discard_epoch = prepare_.epoch;
  }
  return membership;
}

bool Election::is_bypass() const {
  const auto [membership, promises] = get_promisers();
  return is_forced_ || find_bypass_tie_breaker(membership, promises);
}

bool Election::depends_on_sole_source() const {
  const auto [membership, promises] = get_promisers();
  return !is_forced_ && !has_election_quorum(membership, promises);
}

std::size_t Election::get_source_index() const {
  const auto logs = get_usable_logs();
  const auto get_end = [this](const LogStatus* status) {
    return status ? std::optional(get_usable_end(*status)) : std::nullopt;
  };
  return std::ranges::max_element(logs, {}, get_end) - logs.begin();
}

Position Election::get_adopted_end() const {
  const LogStatus* source_member = get_usable_logs()[get_source_index()];
  return source_member ? get_usable_end(*source_member) : Position{};
}

bool Election::adopts_snapshot() const {
  const LogStatus* source_member = get_usable_logs()[get_source_index()];
  return source_member != nullptr && get_usable_end(*source_member) != source_member->end;
}

bool Election::adopts_obsolete_log() const {
  const std::size_t index = get_source_index();
  return promises_[index] &&
         has_obsolete_data(prepare_.proposed_membership[index % kMemberCount], *promises_[index]);
}

EpochHistory Election::get_adopted_history() const {
  const Position end = get_adopted_end();
  EpochHistory history{{{end.epoch, end.lsn}}};
  // A log that was reset to a snapshot has a short history, which another promiser may complete.
  history.extend_backwards(histories_[get_source_index()]);
  for (const EpochHistory& other : histories_) history.extend_backwards(other);
  return history;
}

bool Election::has_quorum(const Electorate& electorate) const {
  auto [membership, reports] = electorate;
  const std::optional<Exclusion>& exclusion = prepare_.exclusion;
  MemberReports counted = reports;
  for (std::size_t index = 0; exclusion && index < kMemberCount; ++index) {
    if (exclusion->excludes(index)) counted[index] = nullptr;
  }
  const LogStatus empty_status;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (is_outvoted(membership[index])) counted[index] = &empty_status;
  }
  // An unverified member counts like a rebooted one. An excluded one never promises, so its
  // status verifies no other.
  const MemberFlags is_unverified = find_unverified_members(
      reach_injection_point("bug_verify_with_excluded_member") ? reports : counted, was_unobserved_,
      has_missed_time_, unobserved_ends_);
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (is_unverified[index]) membership[index].incarnation = 0;
  }
  if (!has_election_quorum(membership, counted)) {
    return exclusion &&
           has_sole_source(*exclusion, membership, reports, prepare_.proposer, last_bypass_epoch_);
  }
  return find_bypass_tie_breaker(membership, reports).value_or(node_name_) == node_name_ ||
         reach_injection_point("bug_bypass_without_tie_breaker");
}

bool Election::is_outvoted(const Member& member) const {
  return outvoted_branch_ && outvoted_branch_->node_names.contains(member.node.name);
}

Position Election::filter_commit(Position commit) const {
  const bool is_discarded = outvoted_branch_ && outvoted_branch_->is_outvoted_epoch(commit.epoch) &&
                            !reach_injection_point("bug_require_outvoted_commit");
  return is_discarded ? Position{} : commit;
}

bool Election::has_required_promises() const {
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (is_required_[index] && !promises_[index]) return false;
  }
  return true;
}

void Election::select_non_members(std::span<const NodeAddress> log_nodes,
                                  const MemberReports& reports) {
  for (const LogStatus* status : reports) {
    if (status != nullptr)
      followed_epoch_ = std::max(followed_epoch_, status->state.followed_epoch);
  }
  for (const NodeAddress& node : log_nodes) {
    if (!find_member_index(prepare_.proposed_membership, node.name)) non_members_.push_back({node});
  }
}

// Two members of any later membership have then answered, and at most one of them has lost data.
bool Election::has_non_member_quorum() const {
  std::set<std::string_view> silent_sites;
  for (const NonMember& non_member : non_members_) {
    if (!non_member.has_answered) silent_sites.insert(non_member.node.site);
  }
  return silent_sites.size() <= (needs_all_non_members_ ? 0 : kMemberCount - kQuorumSize);
}

// After a loss of two members, the survivor's snapshot can be newer than any log.
Position Election::get_usable_end(const LogStatus& status) const {
  return is_forced_ ? std::max(status.end, status.snapshot) : status.end;
}

Lsn Election::get_known_commit_lsn() const {
  Lsn commit_lsn = 0;
  const auto logs = get_usable_logs();
  const EpochHistory history = get_adopted_history();
  for (std::size_t index = 0; index < kParticipantCount; ++index) {
    if (logs[index] == nullptr) continue;
    // The commit LSN of a conflicting log says nothing about the adopted records.
    const Lsn common_lsn = history.find_common_lsn(histories_[index], logs[index]->end.lsn);
    commit_lsn = std::max(commit_lsn, std::min(logs[index]->commit_lsn, common_lsn));
  }
  return commit_lsn;
}

Electorate Election::get_promisers() const {
  std::array<MemberReports, 2> reports{};
  for (std::size_t index = 0; index < kParticipantCount; ++index) {
    if (promises_[index]) reports[index / kMemberCount][index % kMemberCount] = &*promises_[index];
  }
  return select_electorate(prepare_.proposed_membership, reports[0], reports[1]);
}

// A Lead would make a member with a diverged, obsolete log delete the adopted records too. If the
// other two can commit without it, it stays their second copy until a reconfiguration names it.
bool Election::must_postpone_member(std::size_t index) const {
  const auto has_promised = [](const auto& promise) { return promise.has_value(); };
  return std::ranges::all_of(std::span(promises_).first(kMemberCount), has_promised) &&
         index != get_source_index() &&
         has_obsolete_data(prepare_.proposed_membership[index], *promises_[index]) &&
         get_adopted_history().find_common_lsn(histories_[index], promises_[index]->end.lsn) > 0 &&
         (promises_[index]->end.lsn > get_adopted_end().lsn ||
          !get_adopted_history().contains(promises_[index]->end)) &&
         !reach_injection_point("bug_lead_diverged_member_before_commit");
}

// The members of an earlier forced recovery may have lost its log before they had copied it. The
// log that it left out is then the most recent one, unless their commits have diverged from it.
bool Election::may_adopt_obsolete_log(std::size_t index) const {
  if (!is_forced_ || reach_injection_point("bug_ignore_obsolete_log")) return false;
  for (std::size_t other = 0; other < kParticipantCount; ++other) {
    if (other == index || !promises_[other]) continue;
    Position commit;
    for (const EpochStart& start : histories_[other].starts) {
      if (start.first_lsn <= promises_[other]->commit_lsn)
        commit = {start.epoch, promises_[other]->commit_lsn};
    }
    if (histories_[index].contradicts(commit)) return false;
  }
  return true;
}

std::array<const LogStatus*, kParticipantCount> Election::get_usable_logs() const {
  std::array<const LogStatus*, kParticipantCount> logs{};
  for (std::size_t index = 0; index < kParticipantCount; ++index) {
    const Member& member = prepare_.proposed_membership[index % kMemberCount];
    if (index < kMemberCount && is_unreadable_[index]) continue;
    if (promises_[index] &&
        (!has_obsolete_data(member, *promises_[index]) || may_adopt_obsolete_log(index))) {
      logs[index] = &*promises_[index];
    }
  }
  return logs;
}

}  // namespace keelkv::log
