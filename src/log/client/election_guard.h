// Describes what one copy knows that the quorum rules do not: which members may have been reverted
// together with their memory, which committed records the members lack, and what it has decided as
// a tie-breaker.
#pragma once

#include "log/client/client_context.h"
#include "log/client/member_tracker.h"

namespace keelkv::log {

class ElectionGuard {
 public:
  ElectionGuard(ClientContext& context, ShardId shard_id, const MemberTracker& members)
      : context_(context), shard_id_(shard_id), members_(members) {}

  // Reverting a virtual machine breaks its connections, so a member is suspect after a reconnect.
  void handle_connection_change(ConnectionId connection);
  void handle_live_leader();

  void record_won_election(const Election& election);
  Epoch get_last_bypass_epoch() const { return last_bypass_epoch_; }

  // An election was lost because no promiser had the committed position `commit`.
  void record_missing_commit(Position commit);
  // The copy has to discard its state, because the log has continued without `commit`.
  void record_discarded_commit(Position commit);

  // Returns true if `commit` belongs to a branch of the log that two members have outvoted.
  bool is_outvoted_commit(Position commit) const;

  // Marks the member of a conflicting branch from which the copy may have read `applied`, even if
  // that member is unreachable now.
  void mark_conflicting_source(Position applied, std::vector<MemberStatus>& members) const;

  // Sets the fields of `input` that restrict an election beyond the quorum rules.
  void restrict_election(ElectionInput& input) const;

  // Sets MemberStatus::is_promise_required.
  void mark_required_members(std::vector<MemberStatus>& members) const;

  // Sets MemberStatus::is_in_quorum for the copy that campaigns as `proposer`.
  void mark_quorum(ProposerId proposer, std::vector<MemberStatus>& members) const;

  CommitLoss get_commit_loss() const;

 private:
  // Returns true if the connected member at `index` may have a record that the other two lack, and
  // that one of them has acknowledged before a revert.
  bool may_hold_lost_commit(const ElectionInput& input, std::size_t index) const;

  ClientContext& context_;
  const ShardId shard_id_;
  const MemberTracker& members_;
  MonotonicTime suspicion_end_ = MonotonicTime::min();
  // The copy has seen a live leader over its current connections, so it knows the latest epoch.
  bool knows_latest_epoch_ = false;
  CommitLoss loss_;
  Epoch last_bypass_epoch_ = 0;
};

}  // namespace keelkv::log
