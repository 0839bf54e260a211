// The quorum rules, and the promises of one election. It has no I/O and no timers.
#pragma once

#include <array>
#include <optional>
#include <set>
#include <span>
#include <vector>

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

// The high bits of an epoch count the forced recoveries. The others are at least the wall clock of
// the last election that skipped epochs.
std::uint64_t get_recovery_count(Epoch epoch);
std::uint64_t get_epoch_time(Epoch epoch);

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

// Two voting members, or all three with at most one damaged.
bool has_election_quorum(const Membership& membership, const MemberReports& reports);

// Returns the members that may have been reverted to before a commit that only a missing member
// shares: they have restarted or missed time since they last had a leader, and the copy has
// observed neither them nor the missing member without a gap. All are unverified if none reaches
// the missing member's element of `unobserved_ends`.
MemberFlags find_unverified_members(const MemberReports& reports, const MemberFlags& was_unobserved,
                                    const MemberFlags& has_missed_time,
                                    const MemberPositions& unobserved_ends);

// Returns the end of the most recent log in `reports` that is not obsolete.
Position find_latest_end(const Membership& membership, const MemberReports& reports);

struct ElectionInput {
  ProposerId proposer = 0;
  Epoch last_used_epoch = 0;
  Membership membership = Membership();  // The newest members that any report names.
  Epoch elected_epoch = 0;               // See Prepare::elected_epoch.
  MemberReports reports{};
  MemberReports predecessor_reports{};
  // In a member move, these are the node that takes over in its site, and its status.
  const NodeAddress* replacement_node = nullptr;
  const LogStatus* replacement_status = nullptr;
  bool names_predecessor = false;  // The replaced member stays readable until the move ends.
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
  MemberFlags was_unobserved{};        // See MemberTracker::find_unobserved_members().
  MemberFlags has_missed_time{};       // See MemberTracker::find_members_with_missed_time().
  MemberPositions unobserved_ends{};   // See MemberTracker::Peer::unobserved_end.
  UnixMilliseconds unix_time = 0;      // It is a lower bound for an epoch that skips others.
  std::uint64_t epoch_gap = 0;         // This is the number of epochs to skip.
  std::optional<Exclusion> exclusion;  // The new epoch has this exclusion.
  std::string_view node_name;          // This is the proposer's data node.
  Epoch last_bypass_epoch = 0;  // This is the last one that the proposer has won with is_bypass().
  // Unless it is a tie, `membership` and `reports` have nothing from its nodes.
  std::optional<RecoveryConflict> conflict;
};

class Election {
 public:
  enum class Outcome { kPending, kWon, kLost };

  // Returns nothing if the reports show that the election cannot succeed.
  static std::optional<Election> plan(const ElectionInput& input);

  const Prepare& get_prepare() const { return prepare_; }
  Epoch get_epoch() const { return prepare_.epoch; }
  bool is_forced() const { return is_forced_; }

  // `index` is that of a participant.
  void record_result(std::size_t index, const PrepareResult& result);
  Outcome get_outcome() const;

  // A non-voting member may be a former one that has lost its tombstone. If the quorum depends on
  // it, the other log nodes are non-members: those of two sites have to deny that the log has
  // moved.
  struct NonMember {
    NodeAddress node;
    bool has_answered = false;
  };
  const std::vector<NonMember>& get_non_members() const { return non_members_; }
  void record_non_member_result(std::size_t non_member_index, const PrepareResult& result);
  // The non-member that knows later members, if the election was lost to one.
  const std::optional<NodeAddress>& get_conflicting_non_member() const {
    return conflicting_non_member_;
  }

  // Returns a committed position that no promiser has, if that alone keeps a quorum from winning.
  std::optional<Position> find_missing_commit() const;

  // The following require the outcome kWon.
  Membership get_elected_membership() const;
  // Returns true if a member that has not promised may still count itself as a sole source.
  bool is_bypass() const;
  bool depends_on_sole_source() const;
  // Returns the promiser with the most recent log, which the winner adopts, and that log's end.
  std::size_t get_source_index() const;
  Position get_adopted_end() const;
  // The adopted end is a snapshot, and the entries before it cannot be read.
  bool adopts_snapshot() const;
  // An earlier forced recovery has left the source out. No copy reads from it before the next Lead.
  bool adopts_obsolete_log() const;
  Lsn get_known_commit_lsn() const;
  EpochHistory get_adopted_history() const;

 private:
  void select_non_members(std::span<const NodeAddress> log_nodes, const MemberReports& reports);
  bool has_quorum(const Electorate& electorate) const;
  bool is_outvoted(const Member& member) const;
  // Returns {0, 0} if `commit` belongs to the outvoted branch, and otherwise `commit`.
  Position filter_commit(Position commit) const;
  bool is_awaiting_result() const;
  bool has_non_member_quorum() const;
  bool has_required_promises() const;
  Position get_usable_end(const LogStatus& status) const;
  Electorate get_promisers() const;
  bool must_postpone_member(std::size_t index) const;
  bool may_adopt_obsolete_log(std::size_t index) const;
  // Returns the promise of each participant whose log may be adopted.
  std::array<const LogStatus*, kParticipantCount> get_usable_logs() const;

  Prepare prepare_;
  bool is_forced_ = false;
  std::optional<RecoveryConflict> outvoted_branch_;
  std::array<bool, kParticipantCount> is_expected_{};  // It was reachable during plan().
  std::array<bool, kParticipantCount> has_refused_{};
  std::array<std::optional<LogStatus>, kParticipantCount> promises_;
  std::array<EpochHistory, kParticipantCount> histories_;
  std::array<bool, kMemberCount> is_required_{};
  MemberFlags is_unreadable_{};
  MemberFlags was_unobserved_{};
  MemberFlags has_missed_time_{};
  MemberPositions unobserved_ends_{};
  Position own_commit_;
  bool is_by_leader_ = false;
  std::string node_name_;
  Epoch last_bypass_epoch_ = 0;
  bool may_count_non_voting_member_ = false;
  bool needs_all_non_members_ = false;
  std::vector<NonMember> non_members_;
  Epoch followed_epoch_ = 0;  // The highest among the members.
  std::optional<NodeAddress> conflicting_non_member_;
};

}  // namespace keelkv::log
