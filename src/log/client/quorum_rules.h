// The rules that every kind of election shares: which members count, and when they form a quorum.
#pragma once

#include <array>
#include <optional>
#include <set>
#include <span>

#include "log/client/log_session.h"
#include "log/protocol/messages.h"

namespace keelkv::log {

// The array is indexed by member. An element is null if its member has not answered.
using MemberReports = std::array<const LogStatus*, kMemberCount>;

using MemberFlags = std::array<bool, kMemberCount>;
using MemberPositions = std::array<Position, kMemberCount>;

// The nodes that vote for the three sites.
struct Electorate {
  Membership membership = Membership();
  MemberReports reports{};
};

// An election asks the members, and at kMemberCount plus a member's index its predecessor.
inline constexpr std::size_t kParticipantCount = 2 * kMemberCount;

// Returns nullptr if `index` is that of a predecessor which `membership` does not name.
const NodeAddress* find_participant(const Membership& membership, std::size_t index);

struct NodeReport {
  std::string_view node_name;
  const LogStatus* status = nullptr;  // This is null unless the node has the log.
  // Only find_recovery_conflict() uses these two.
  std::string_view site = {};
  bool has_missed_time = false;
};

// Returns an epoch whose low bits are `unix_time`, in units of 10 us since 2025.
Epoch make_epoch_from_time(std::uint64_t recovery_count, UnixMilliseconds unix_time);

// Describes the nodes of one site whose epochs outrank a forced recovery that they have missed.
struct RecoveryConflict {
  enum class Outcome : std::uint8_t {
    kTie,          // Only one member follows that recovery.
    kUnconfirmed,  // Two do, but one of them may have lost a later recovery.
    kOutvoted,
  };

  Outcome outcome = Outcome::kTie;
  std::set<std::string, std::less<>> node_names;
  Epoch highest_epoch = 0;   // The nodes know no higher one.
  Epoch majority_epoch = 0;  // The logs of the two members end in this epoch.

  bool is_outvoted_epoch(Epoch epoch) const {
    return outcome == Outcome::kOutvoted && epoch > majority_epoch && epoch <= highest_epoch;
  }
};

// Returns the newest members that `reports` name, or nothing if it is empty. A former member's view
// counts only if it may be newer than the last election. A candidate that sets `drops_failed_moves`
// has to send Prepare::elected_epoch.
std::optional<Membership> merge_reported_memberships(std::span<const NodeReport> reports,
                                                     bool drops_failed_moves = true);

MemberHealth get_member_health(const Member& member, const LogStatus* status);

// Returns true if `status` describes data that a forced recovery has made obsolete.
bool has_obsolete_data(const Member& member, const LogStatus& status);

// Returns true if the node with `status` refuses `proposer` because of another copy's lease.
bool is_leased_to_other(const LogStatus& status, ProposerId proposer,
                        const LeaseEvidence& evidence);

// Two voting members, or all three with at most one damaged.
bool has_election_quorum(const Membership& membership, const MemberReports& reports);

// Holds what a copy's RevertDetector knows about the members.
struct RevertEvidence {
  // These members may have acknowledged writes without the copy's knowledge.
  MemberFlags was_unobserved{};
  // Their elapsed-time clock has counted less than another member's since a leader last sent them
  // its time. Their machines may have resumed from a memory image.
  MemberFlags has_missed_time{};
  // The records up to here may be committed, although no other member has them.
  MemberPositions unobserved_ends{};
};

// Returns the members that may have been reverted to before a commit that only a missing member
// shares: they have restarted or missed time since they last had a leader, and the copy has
// observed neither them nor the missing member without a gap. All are unverified if none reaches
// the missing member's element of `unobserved_ends`.
MemberFlags find_unverified_members(const MemberReports& reports, const RevertEvidence& evidence);

// Returns true if `electorate` has no quorum of voting members.
bool depends_on_non_voting_member(const Electorate& electorate);

// Returns the end of the most recent log in `reports` that is not obsolete.
Position find_latest_end(const Membership& membership, const MemberReports& reports);

}  // namespace keelkv::log
