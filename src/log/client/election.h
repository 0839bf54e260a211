// Collects the promises of one election, and decides its outcome. It has no I/O and no timers.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "log/client/quorum_rules.h"

namespace keelkv::log {

// States what an election asks, and which promises it needs. election_planner.h creates it, and
// ElectionInput documents the fields of the same names.
struct ElectionPlan {
  Prepare prepare;
  bool is_forced = false;
  std::optional<RecoveryConflict> outvoted_branch;
  std::array<bool, kParticipantCount> is_expected{};  // The participant was reachable.
  MemberFlags is_required{};
  MemberFlags is_unreadable{};
  RevertEvidence revert_evidence;
  Position own_commit;
  bool is_by_leader = false;
  std::string node_name;
  Epoch last_bypass_epoch = 0;

  bool may_count_non_voting_member = false;
  std::vector<NodeAddress> non_members;
  bool needs_all_non_members = false;
  Epoch followed_epoch = 0;  // The highest among the members, if there are `non_members`.

  bool has_quorum(const Electorate& electorate) const;
  bool is_outvoted(const Member& member) const;
  // Returns {0, 0} if `commit` belongs to the outvoted branch, and otherwise `commit`.
  Position filter_commit(Position commit) const;
};

class Election {
 public:
  enum class Outcome { kPending, kWon, kLost };

  explicit Election(ElectionPlan plan);

  const Prepare& get_prepare() const { return plan_.prepare; }
  Epoch get_epoch() const { return plan_.prepare.epoch; }
  bool is_forced() const { return plan_.is_forced; }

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
  bool is_awaiting_result() const;
  bool has_non_member_quorum() const;
  bool has_required_promises() const;
  Position get_usable_end(const LogStatus& status) const;
  Electorate get_promisers() const;
  bool must_postpone_member(std::size_t index) const;
  bool may_adopt_obsolete_log(std::size_t index) const;
  // Returns the promise of each participant whose log may be adopted.
  std::array<const LogStatus*, kParticipantCount> get_usable_logs() const;

  ElectionPlan plan_;
  std::array<bool, kParticipantCount> has_refused_{};
  std::array<std::optional<LogStatus>, kParticipantCount> promises_;
  std::array<EpochHistory, kParticipantCount> histories_;
  std::vector<NonMember> non_members_;
  std::optional<NodeAddress> conflicting_non_member_;
};

}  // namespace keelkv::log
