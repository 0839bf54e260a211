// Turns the members' statuses into the plan of an election. It has no I/O and no timers.
#pragma once

#include <optional>
#include <span>

#include "log/client/election.h"

namespace keelkv::log {

struct ElectionInput {
  ProposerId proposer = 0;
  Epoch last_used_epoch = 0;
  Membership membership = Membership();  // The newest members that any report names.
  Epoch elected_epoch = 0;               // See Prepare::elected_epoch.
  MemberReports reports{};
  MemberReports predecessor_reports{};
  bool may_force = false;
  MemberFlags is_unreadable{};             // A forced election adopts none of these members' logs.
  std::span<const NodeAddress> log_nodes;  // These are all log nodes of the cluster.
  bool needs_all_non_members = false;      // Otherwise those of one site may stay silent.
  LeaseEvidence lease_evidence;
  // The adopted log must reach this committed position, and those that the promisers know of.
  Position own_commit;
  // A serving leader keeps its own log, so only `own_commit` concerns it.
  bool is_by_leader = false;
  Position missing_commit;  // An earlier election was lost for lack of it.
  // These members have to promise even if the others form a quorum.
  std::array<bool, kMemberCount> is_required{};
  RevertEvidence revert_evidence;
  UnixMilliseconds unix_time = 0;      // It is a lower bound for an epoch that skips others.
  std::uint64_t epoch_gap = 0;         // This is the number of epochs to skip.
  std::optional<Exclusion> exclusion;  // The new epoch has this exclusion.
  std::string_view node_name;          // This is the proposer's data node.
  Epoch last_bypass_epoch = 0;  // This is the last one that the proposer has won with is_bypass().
  // Unless it is a tie, `membership` and `reports` have nothing from its nodes.
  std::optional<RecoveryConflict> conflict;
};

// Plans a regular election, or a forced one if only that can succeed and `input` allows it. Either
// outvotes the nodes of `input.conflict`. Returns nothing if the reports show that it cannot
// succeed.
std::optional<Election> plan_election(const ElectionInput& input);

// Returns true if the reports allow a regular election once their leases have ended.
bool can_win_after_leases(const ElectionInput& input);

// Plans a reconfiguration in which `node`, with `status`, takes over from the member in its site.
std::optional<Election> plan_member_move(const ElectionInput& input, const NodeAddress& node,
                                         const LogStatus* status);

}  // namespace keelkv::log
