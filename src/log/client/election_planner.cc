#include "log/client/election_planner.h"

#include <algorithm>

#include "base/injection.h"
#include "log/client/predecessor_rules.h"

namespace keelkv::log {
namespace {

// Holds a plan that has no epoch yet, and the statuses of the participants that can promise.
struct Draft {
  ElectionPlan plan;
  MemberReports reports{};
  MemberReports predecessor_reports{};
  Epoch highest_epoch = 0;
  bool has_foreign_lease = false;

  Membership& get_membership() { return plan.prepare.proposed_membership; }
  Electorate select_electorate() const {
    return log::select_electorate(plan.prepare.proposed_membership, reports, predecessor_reports);
  }
};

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

// Returns the predecessor that `proposed` names as the member at `index`.
std::optional<Predecessor> select_predecessor(const ElectionInput& input, std::size_t index,
                                              const Member& proposed, bool is_move) {
  const Member& known = input.membership[index];
  const bool is_voting = get_member_health(known, input.reports[index]) == MemberHealth::kVoting;
  if (proposed.incarnation == known.incarnation)
    return is_voting ? std::nullopt : known.predecessor;
  if (!is_voting || !is_move || reach_injection_point("bug_move_without_predecessor"))
    return std::nullopt;
  return Predecessor{known.node, known.incarnation, known.generation};
}

Draft make_draft(const ElectionInput& input) {
  return {.plan = {.prepare = {.proposer = input.proposer,
                               .known_membership = input.membership,
                               .proposed_membership = input.membership,
                               .lease_evidence = input.lease_evidence,
                               .exclusion = input.exclusion,
                               .elected_epoch = input.elected_epoch},
                   .is_required = input.is_required,
                   .revert_evidence = input.revert_evidence,
                   .own_commit = input.own_commit,
                   .is_by_leader = input.is_by_leader,
                   .node_name = std::string(input.node_name),
                   .last_bypass_epoch = input.last_bypass_epoch},
          .reports = input.reports,
          .predecessor_reports = input.predecessor_reports,
          .highest_epoch = input.last_used_epoch};
}

// Finds the highest epoch, and drops the statuses of the nodes that honor another copy's lease.
void read_statuses(const ElectionInput& input, Draft& draft) {
  for (const Member& member : input.membership)
    draft.highest_epoch = std::max(draft.highest_epoch, member.generation);
  for (MemberReports* statuses : {&draft.reports, &draft.predecessor_reports}) {
    for (const LogStatus*& status : *statuses) {
      if (status == nullptr) continue;
      draft.highest_epoch = std::max({draft.highest_epoch, status->state.promised_epoch,
                                      status->latest_commit.epoch, status->watcher_epoch});
      if (!is_leased_to_other(*status, input.proposer, input.lease_evidence)) continue;
      status = nullptr;
      draft.has_foreign_lease = true;
    }
  }
}

// Has the election outvote the nodes of a conflict. Returns false if the conflict prevents it.
bool plan_outvoting(const ElectionInput& input, Draft& draft) {
  if (!input.conflict) return true;
  if (input.conflict->outcome != RecoveryConflict::Outcome::kOutvoted)
    return input.is_by_leader && input.conflict->outcome != RecoveryConflict::Outcome::kTie;
  draft.plan.outvoted_branch = input.conflict;
  draft.plan.prepare.exclusion.reset();
  draft.highest_epoch = std::max(draft.highest_epoch, input.conflict->highest_epoch);
  return true;
}

bool can_win_without_force(const ElectionInput& input, const Draft& draft) {
  const Membership& membership = draft.plan.prepare.proposed_membership;
  return input.is_unreadable == MemberFlags{} && draft.plan.has_quorum(draft.select_electorate()) &&
         std::max(find_latest_end(membership, draft.reports),
                  find_latest_end(membership, draft.predecessor_reports)) >=
             draft.plan.filter_commit(input.missing_commit);
}

// Outranks any branch of the log that only a missing member knows.
void raise_epoch_to_wall_clock(const ElectionInput& input, Draft& draft, bool counts_recovery) {
  const std::uint64_t recovery_count = get_recovery_count(draft.highest_epoch) + counts_recovery;
  draft.highest_epoch =
      std::max(draft.highest_epoch, make_epoch_from_time(recovery_count, input.unix_time));
}

// Names the incarnation of the member at `index`. Returns false if a required promise cannot come.
bool propose_member(const ElectionInput& input, Draft& draft, std::size_t index, bool is_move) {
  ElectionPlan& plan = draft.plan;
  if (plan.prepare.exclusion && plan.prepare.exclusion->excludes(index)) {
    plan.is_required[index] = false;
    return true;
  }
  Member& member = draft.get_membership()[index];
  const LogStatus* status = draft.reports[index];
  const bool is_outvoted = plan.is_outvoted(member);
  plan.is_required[index] &= !is_outvoted;
  if (plan.is_required[index] && status == nullptr) return false;
  plan.is_expected[index] = status != nullptr;
  const Incarnation unknown_incarnation = plan.is_forced || is_outvoted ? 0 : member.incarnation;
  const Incarnation incarnation = status != nullptr ? status->incarnation : unknown_incarnation;
  if (incarnation != member.incarnation) {
    member.incarnation = incarnation;
    member.generation = plan.prepare.epoch;
  }
  // A forced recovery may not know of the last move, and has to outrank it.
  if (plan.is_forced || member.node.name != input.membership[index].node.name)
    member.move_epoch = plan.prepare.epoch;
  member.predecessor = select_predecessor(input, index, member, is_move);
  const LogStatus* predecessor = draft.predecessor_reports[index];
  plan.is_expected[kMemberCount + index] =
      predecessor != nullptr && can_vote_for(predecessor->state, predecessor->incarnation, member);
  return true;
}

void select_non_members(const ElectionInput& input, Draft& draft) {
  ElectionPlan& plan = draft.plan;
  plan.may_count_non_voting_member =
      !plan.prepare.exclusion && depends_on_non_voting_member(draft.select_electorate());
  if (!plan.may_count_non_voting_member || input.may_force) return;
  plan.needs_all_non_members = input.needs_all_non_members;
  for (const LogStatus* status : draft.reports) {
    if (status != nullptr)
      plan.followed_epoch = std::max(plan.followed_epoch, status->state.followed_epoch);
  }
  for (const NodeAddress& node : input.log_nodes) {
    if (!find_member_index(draft.get_membership(), node.name)) plan.non_members.push_back(node);
  }
}

std::optional<Election> complete_draft(const ElectionInput& input, Draft& draft, bool is_move) {
  // A missing member may have followed epochs that a reverted member has forgotten. If one of them
  // were used again, equal positions would no longer mean equal records.
  if (draft.highest_epoch > 0) draft.highest_epoch += input.epoch_gap;
  draft.plan.prepare.epoch = draft.highest_epoch + 1;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (!propose_member(input, draft, index, is_move)) return std::nullopt;
  }
  select_non_members(input, draft);
  return Election(std::move(draft.plan));
}

std::optional<Election> plan_regular_election(const ElectionInput& input, Draft& draft) {
  if (draft.highest_epoch > 0 && input.epoch_gap > 0)
    raise_epoch_to_wall_clock(input, draft, /*counts_recovery=*/false);
  return complete_draft(input, draft, /*is_move=*/false);
}

std::optional<Election> plan_forced_election(const ElectionInput& input, Draft& draft) {
  // It waits for the leases to expire, so as to use every reachable member.
  const auto missing_count = static_cast<std::size_t>(std::ranges::count(draft.reports, nullptr));
  if (draft.has_foreign_lease || kMemberCount - missing_count < kQuorumSize) return std::nullopt;
  draft.plan.is_forced = true;
  draft.plan.is_unreadable = input.is_unreadable;
  draft.plan.prepare.exclusion.reset();
  raise_epoch_to_wall_clock(input, draft,
                            !is_repeated_recovery(draft.get_membership(), draft.reports) &&
                                !reach_injection_point("bug_force_with_small_epoch_gap"));
  return complete_draft(input, draft, /*is_move=*/false);
}

}  // namespace

std::optional<Election> plan_election(const ElectionInput& input) {
  Draft draft = make_draft(input);
  read_statuses(input, draft);
  if (!plan_outvoting(input, draft)) return std::nullopt;
  if (can_win_without_force(input, draft)) return plan_regular_election(input, draft);
  return input.may_force ? plan_forced_election(input, draft) : std::nullopt;
}

bool can_win_after_leases(const ElectionInput& input) {
  Draft draft = make_draft(input);
  return plan_outvoting(input, draft) && can_win_without_force(input, draft);
}

std::optional<Election> plan_member_move(const ElectionInput& input, const NodeAddress& node,
                                         const LogStatus* status) {
  Draft draft = make_draft(input);
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (input.membership[index].node.site != node.site) continue;
    draft.get_membership()[index].node = node;
    draft.reports[index] = status;
    draft.predecessor_reports[index] = nullptr;
  }
  read_statuses(input, draft);
  if (!plan_outvoting(input, draft) || !can_win_without_force(input, draft)) return std::nullopt;
  return complete_draft(input, draft, /*is_move=*/true);
}

}  // namespace keelkv::log
