#include "log/client/exclusion_rules.h"

#include <algorithm>

#include "base/injection.h"

namespace keelkv::log {
namespace {

// A spare node does not count, because the node that it replaces may still be running.
bool is_present(const Exclusion& exclusion, const Membership& membership,
                const MemberReports& reports, std::size_t index) {
  return reports[index] != nullptr &&
         membership[index].node.name == exclusion.members[index].node_name;
}

bool holds_every_commit(const Exclusion& exclusion, const Member& member, const LogStatus& status,
                        Epoch last_bypass_epoch) {
  const Epoch commit_epoch = status.state.exclusion_commit_epoch;
  // What an earlier incarnation knew may have been rolled back to.
  return get_member_health(member, &status) == MemberHealth::kVoting &&
         status.state.exclusion == exclusion && commit_epoch >= member.generation &&
         commit_epoch > (reach_injection_point("bug_forget_bypass") ? Epoch() : last_bypass_epoch);
}

}  // namespace

std::optional<Exclusion> find_followed_exclusion(const MemberReports& reports) {
  const LogStatus* latest = std::ranges::max(reports, {}, [](const LogStatus* status) {
    return status == nullptr ? Epoch() : status->state.followed_epoch;
  });
  return latest == nullptr ? std::nullopt : latest->state.exclusion;
}

std::optional<Exclusion> find_inherited_exclusion(const Membership& membership,
                                                  const MemberReports& reports) {
  std::optional<Exclusion> exclusion = find_followed_exclusion(reports);
  for (std::size_t index = 0; exclusion && index < kMemberCount; ++index) {
    if (exclusion->excludes(index) && reports[index] != nullptr &&
        has_election_quorum(membership, reports)) {
      exclusion.reset();
    }
  }
  return exclusion;
}

std::optional<std::string> find_bypass_tie_breaker(const Membership& membership,
                                                   const MemberReports& reports) {
  const std::optional<Exclusion> exclusion = find_followed_exclusion(reports);
  if (!exclusion) return std::nullopt;
  const TieBreaker* tie_breaker = nullptr;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (!is_present(*exclusion, membership, reports, index)) continue;
    if (tie_breaker != nullptr) return std::nullopt;
    tie_breaker = &exclusion->members[index].tie_breaker;
  }
  if (tie_breaker == nullptr || tie_breaker->proposer == 0) return std::nullopt;
  return tie_breaker->node_name;
}

bool has_sole_source(const Exclusion& exclusion, const Membership& membership,
                     const MemberReports& reports, ProposerId proposer, Epoch last_bypass_epoch) {
  bool has_own_member = false;
  bool has_source = false;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (!is_present(exclusion, membership, reports, index)) continue;
    const bool is_own_member =
        exclusion.members[index].tie_breaker.proposer == proposer ||
        (get_member_health(membership[index], reports[index]) != MemberHealth::kVoting &&
         reach_injection_point("bug_trust_restarted_tie_breaker"));
    has_own_member |= is_own_member;
    has_source |= !is_own_member && holds_every_commit(exclusion, membership[index],
                                                       *reports[index], last_bypass_epoch);
  }
  return has_own_member && has_source;
}

}  // namespace keelkv::log
