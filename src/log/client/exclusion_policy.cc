#include "log/client/exclusion_policy.h"

#include <algorithm>

namespace keelkv::log {
namespace {

// A connection that was only reset is open again by then.
constexpr Duration kExclusionDelay = 20ms;

}  // namespace

std::optional<Exclusion> ExclusionPolicy::choose_exclusion(const std::optional<Exclusion>& current,
                                                           const Membership& membership,
                                                           const MemberReports& reports,
                                                           MonotonicTime now) {
  if (const auto unreachable_count = std::ranges::count(reports, nullptr); unreachable_count != 1) {
    exclusion_time_ = MonotonicTime::max();
    return unreachable_count == 0 ? std::nullopt : current;
  }
  exclusion_time_ = std::min(exclusion_time_, now + kExclusionDelay);

  Exclusion exclusion;
  bool are_voting = true;
  bool has_tie_breaker = false;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (reports[index] == nullptr) continue;
    if (current && current->excludes(index)) return std::nullopt;
    exclusion.members[index] = {membership[index].node.name, reports[index]->tie_breaker};
    are_voting &= get_member_health(membership[index], reports[index]) == MemberHealth::kVoting;
    has_tie_breaker |= reports[index]->tie_breaker.proposer != 0;
  }
  if (!are_voting || now < exclusion_time_) return current;
  return has_tie_breaker ? std::optional(std::move(exclusion)) : std::nullopt;
}

}  // namespace keelkv::log
