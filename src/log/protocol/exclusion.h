// An epoch can exclude an unreachable member, so that each of the other two holds every committed
// record. "A site and one more machine" in docs/contributors/log-protocol.md has the rules.
#pragma once

#include <array>
#include <string>

#include "log/protocol/membership.h"

namespace keelkv::log {

// Represents a shard copy in a member's site, on another machine than the member.
struct TieBreaker {
  std::string node_name;
  ProposerId proposer = 0;  // It is 0 if the member has no tie-breaker.

  bool operator==(const TieBreaker&) const = default;
};

struct RemainingMember {
  std::string node_name;
  TieBreaker tie_breaker;

  bool operator==(const RemainingMember&) const = default;
};

struct Exclusion {
  using Members = std::array<RemainingMember, kMemberCount>;

  // The array is indexed by member. The element of the excluded member is empty.
  Members members = Members();

  bool excludes(std::size_t index) const { return members[index].node_name.empty(); }
  bool operator==(const Exclusion&) const = default;
};

}  // namespace keelkv::log
