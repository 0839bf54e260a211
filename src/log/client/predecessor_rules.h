// Describes how a member move changes the quorum of an election. Until the new member has voted,
// its predecessor votes for the site. "Moving a member" in docs/contributors/log-protocol.md has
// the rules, and spec/member_moves.pml checks them.
#pragma once

#include "log/client/quorum_rules.h"

namespace keelkv::log {

// Returns `membership` and `reports`, with each member replaced by its predecessor if that votes
// for it. `predecessor_reports` is indexed like `reports`.
Electorate select_electorate(const Membership& membership, const MemberReports& reports,
                             const MemberReports& predecessor_reports);

}  // namespace keelkv::log
