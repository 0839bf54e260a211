#include "log/client/election.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/injection.h"
#include "log/client/exclusion_rules.h"
#include "log/client/predecessor_rules.h"

namespace keelkv::log {

bool ElectionPlan::has_quorum(const Electorate& electorate) const {
  auto [membership, reports] = electorate;
  const std::optional<Exclusion>& exclusion = prepare.exclusion;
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
      reach_injection_point("bug_verify_with_excluded_member") ? reports : counted,
      revert_evidence);
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (is_unverified[index]) membership[index].incarnation = 0;
  }
  if (!has_election_quorum(membership, counted)) {
    return exclusion &&
           has_sole_source(*exclusion, membership, reports, prepare.proposer, last_bypass_epoch);
  }
  return find_bypass_tie_breaker(membership, reports).value_or(node_name) == node_name ||
         reach_injection_point("bug_bypass_without_tie_breaker");
}

bool ElectionPlan::is_outvoted(const Member& member) const {
  return outvoted_branch && outvoted_branch->node_names.contains(member.node.name);
}

Position ElectionPlan::filter_commit(Position commit) const {
  const bool is_discarded = outvoted_branch && outvoted_branch->is_outvoted_epoch(commit.epoch) &&
                            !reach_injection_point("bug_require_outvoted_commit");
  return is_discarded ? Position{} : commit;
}

Election::Election(ElectionPlan plan) : plan_(std::move(plan)) {
  for (const NodeAddress& node : plan_.non_members) non_members_.push_back({node});
}

void Election::record_result(std::size_t index, const PrepareResult& result) {
  if (result.epoch != plan_.prepare.epoch || promises_[index]) return;
  const Member& member = plan_.prepare.proposed_membership[index % kMemberCount];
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
  if (result.epoch != plan_.prepare.epoch) return;
  NonMember& non_member = non_members_[non_member_index];
  non_member.has_answered = true;
  const AcceptorState& state = result.status.state;
  if (state.followed_epoch > plan_.followed_epoch &&
      has_newer_member(state.membership, plan_.prepare.known_membership)) {
    reach_injection_point("log_non_member_objected");
    conflicting_non_member_ = non_member.node;
  }
}

Election::Outcome Election::get_outcome() const {
  if (conflicting_non_member_) return Outcome::kLost;
  const Electorate promisers = get_promisers();
  if (!plan_.is_forced && plan_.has_quorum(promisers) && has_required_promises() &&
      !find_missing_commit()) {
    // A sole source needs no non-members, because a move would have ended its exclusion.
    if (plan_.prepare.exclusion || !depends_on_non_voting_member(promisers)) return Outcome::kWon;
    // All members have promised, but a predecessor may still make up for one that does not vote.
    if (is_awaiting_result()) return Outcome::kPending;
    if (!plan_.may_count_non_voting_member) return Outcome::kLost;
    return has_non_member_quorum() ? Outcome::kWon : Outcome::kPending;
  }
  if (is_awaiting_result()) return Outcome::kPending;
  for (std::size_t index = 0; index < kParticipantCount; ++index) {
    if (plan_.is_expected[index] && !promises_[index]) return Outcome::kLost;
  }
  return plan_.is_forced ? Outcome::kWon : Outcome::kLost;
}

bool Election::is_awaiting_result() const {
  for (std::size_t index = 0; index < kParticipantCount; ++index) {
    if (plan_.is_expected[index] && !promises_[index] && !has_refused_[index]) return true;
  }
  return false;
}

std::optional<Position> Election::find_missing_commit() const {
  if (plan_.is_forced || !plan_.has_quorum(get_promisers()) ||
      reach_injection_point("bug_ignore_commit_evidence")) {
    return std::nullopt;
  }
  Position commit = plan_.filter_commit(plan_.own_commit);
  for (const LogStatus* status : get_usable_logs()) {
    if (status != nullptr && !plan_.is_by_leader)
      commit = std::max(commit, plan_.filter_commit(status->latest_commit));
  }
  return commit > get_adopted_end() ? std::optional(commit) : std::nullopt;
}

Membership Election::get_elected_membership() const {
  KEELKV_CHECK(get_outcome() == Outcome::kWon, "epoch {} has not been won", plan_.prepare.epoch);
  Membership membership = plan_.prepare.proposed_membership;
  for (std::size_t index = 0; plan_.is_forced && index < kMemberCount; ++index) {
    if (!promises_[index]) membership[index].discard_epoch = plan_.prepare.epoch;
    if (must_postpone_member(index)) membership[index].incarnation = 0;
  }
  // This repeats the forced recovery in an epoch that outranks the outvoted branch. It is not in
  // the Prepare, because only the promises show that the statuses of the majority were current.
  for (std::size_t index = 0; plan_.outvoted_branch && index < kMemberCount; ++index) {
    membership[index].move_epoch = plan_.prepare.epoch;
    if (plan_.is_outvoted(membership[index])) membership[index].discard_epoch = plan_.prepare.epoch;
  }
  return membership;
}

bool Election::is_bypass() const {
  const auto [membership, promises] = get_promisers();
  return plan_.is_forced || find_bypass_tie_breaker(membership, promises);
}

bool Election::depends_on_sole_source() const {
  const auto [membership, promises] = get_promisers();
  return !plan_.is_forced && !has_election_quorum(membership, promises);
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
         has_obsolete_data(plan_.prepare.proposed_membership[index % kMemberCount],
                           *promises_[index]);
}

EpochHistory Election::get_adopted_history() const {
  const Position end = get_adopted_end();
  EpochHistory history{{{end.epoch, end.lsn}}};
  // A log that was reset to a snapshot has a short history, which another promiser may complete.
  history.extend_backwards(histories_[get_source_index()]);
  for (const EpochHistory& other : histories_) history.extend_backwards(other);
  return history;
}

bool Election::has_required_promises() const {
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (plan_.is_required[index] && !promises_[index]) return false;
  }
  return true;
}

// Two members of any later membership have then answered, and at most one of them has lost data.
bool Election::has_non_member_quorum() const {
  std::set<std::string_view> silent_sites;
  for (const NonMember& non_member : non_members_) {
    if (!non_member.has_answered) silent_sites.insert(non_member.node.site);
  }
  return silent_sites.size() <= (plan_.needs_all_non_members ? 0 : kMemberCount - kQuorumSize);
}

// After a loss of two members, the survivor's snapshot can be newer than any log.
Position Election::get_usable_end(const LogStatus& status) const {
  return plan_.is_forced ? std::max(status.end, status.snapshot) : status.end;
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
  return select_electorate(plan_.prepare.proposed_membership, reports[0], reports[1]);
}

// A Lead would make a member with a diverged, obsolete log delete the adopted records too. If the
// other two can commit without it, it stays their second copy until a reconfiguration names it.
bool Election::must_postpone_member(std::size_t index) const {
  const auto has_promised = [](const auto& promise) { return promise.has_value(); };
  return std::ranges::all_of(std::span(promises_).first(kMemberCount), has_promised) &&
         index != get_source_index() &&
         has_obsolete_data(plan_.prepare.proposed_membership[index], *promises_[index]) &&
         get_adopted_history().find_common_lsn(histories_[index], promises_[index]->end.lsn) > 0 &&
         (promises_[index]->end.lsn > get_adopted_end().lsn ||
          !get_adopted_history().contains(promises_[index]->end)) &&
         !reach_injection_point("bug_lead_diverged_member_before_commit");
}

// The members of an earlier forced recovery may have lost its log before they had copied it. The
// log that it left out is then the most recent one, unless their commits have diverged from it.
bool Election::may_adopt_obsolete_log(std::size_t index) const {
  if (!plan_.is_forced || reach_injection_point("bug_ignore_obsolete_log")) return false;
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
    const Member& member = plan_.prepare.proposed_membership[index % kMemberCount];
    if (index < kMemberCount && plan_.is_unreadable[index]) continue;
    if (promises_[index] &&
        (!has_obsolete_data(member, *promises_[index]) || may_adopt_obsolete_log(index))) {
      logs[index] = &*promises_[index];
    }
  }
  return logs;
}

}  // namespace keelkv::log
