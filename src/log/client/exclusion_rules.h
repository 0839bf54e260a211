// Describes how an exclusion changes the quorum of an election. With A excluded, two elections have
// no voting member in common: one by A and B, which bypasses C, and one by C and a new incarnation
// of B, in which C is the sole source. Only the tie-breaker of B may win either, so it knows of
// both.
#pragma once

#include <optional>

#include "log/client/quorum_rules.h"

namespace keelkv::log {

// Returns the exclusion of the latest leader that one of `reports` has followed.
std::optional<Exclusion> find_followed_exclusion(const MemberReports& reports);

// Returns the exclusion for a candidate's Prepare: the followed one, for as long as the excluded
// member cannot be readmitted.
std::optional<Exclusion> find_inherited_exclusion(const Membership& membership,
                                                  const MemberReports& reports);

// Returns the data node that alone may win with `reports`, if they bypass a remaining member.
std::optional<std::string> find_bypass_tie_breaker(const Membership& membership,
                                                   const MemberReports& reports);

// Returns true if one of `reports` is known to hold every committed record, and the other remaining
// member of `exclusion` has `proposer` as its tie-breaker.
bool has_sole_source(const Exclusion& exclusion, const Membership& membership,
                     const MemberReports& reports, ProposerId proposer, Epoch last_bypass_epoch);

}  // namespace keelkv::log
