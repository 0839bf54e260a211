// This file defines the state of a proposer from a won election until it steps down: its lease, its
// replication, and the reconfigurations, which raise its epoch to install new incarnations and move
// members.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "log/client/candidacy.h"
#include "log/client/election_guard.h"
#include "log/client/exclusion_policy.h"
#include "log/client/member_tracker.h"
#include "log/client/read_confirmer.h"
#include "log/client/replicator.h"

namespace keelkv::log {

class Leadership {
 public:
  // Starts to renew the lease. The epoch starts once the adopted log is complete.
  Leadership(ClientContext& context, ShardId shard_id, MemberTracker& members, ElectionGuard& guard,
             const Election& won_election, MonotonicTime now);
  ~Leadership();

  // `replicator` holds the adopted entries that are not known to be committed.
  void start_epoch(std::unique_ptr<Replicator> replicator, MonotonicTime now);
  // Returns null before start_epoch.
  Replicator* get_replicator() const { return replicator_.get(); }
  const Membership& get_membership() const { return membership_; }

  ReadConfirmer& get_read_confirmer() { return read_confirmer_; }
  Epoch get_last_used_epoch() const { return last_used_epoch_; }

  void replace_member(NodeAddress node);
  void discard_former_member(NodeAddress node);
  void handle_prepare_result(ConnectionId connection, const PrepareResult& result,
                             MonotonicTime now);
  void handle_members_changed() { next_check_time_ = MonotonicTime::min(); }

  // `is_serving`: the first epoch record has committed, so the epoch may be raised.
  MonotonicTime poll(MonotonicTime now, bool is_serving);

  // Returns why the leadership has to end, or an empty string.
  std::string_view get_failure() const { return failure_; }

  // Gives the lease up for good. Only destruction may follow.
  void release(const std::string& successor_name);

 private:
  void restart_lease(Epoch epoch);
  MemberReports get_reports(const Membership& membership) const;
  bool is_waiting_for_commit() const;
  void check_health(MonotonicTime now, bool is_serving);
  void verify_members();
  void check_members(MonotonicTime now, bool is_serving);
  void start_reconfiguration(bool needs_reconfiguration, bool is_move_ready, MonotonicTime now);
  bool update_move();
  bool delete_former_copy(const NodeAddress& node);
  void finish_reconfiguration(MonotonicTime now);

  ClientContext& context_;
  const ShardId shard_id_;
  MemberTracker& members_;
  ElectionGuard& guard_;
  const ProposerId proposer_;
  std::shared_ptr<Lease> lease_;
  ReadConfirmer read_confirmer_;
  Membership membership_;
  std::optional<Exclusion> exclusion_;
  std::vector<ConnectionHandle> connections_;  // The vector is indexed by member.
  Epoch last_used_epoch_;
  std::unique_ptr<Replicator> replicator_;
  std::string_view failure_;
  MonotonicTime next_check_time_ = MonotonicTime::min();
  MonotonicTime connected_time_;  // At this time, a majority of the connections was last seen open.
  MonotonicTime full_disk_time_;  // At this time, the space level was last critical or worse.

  ExclusionPolicy exclusion_policy_;
  std::optional<Exclusion> next_exclusion_;  // The next reconfiguration applies this exclusion.
  std::optional<Candidacy> reconfiguration_;
  MonotonicTime next_reconfiguration_time_;
  int reconfiguration_timeout_count_ = 0;
  // This is the target of a member move, until the switch.
  std::optional<NodeAddress> incoming_node_;
  std::set<NodeAddress> former_nodes_;  // Former members stay here until their copies are deleted.
};

}  // namespace keelkv::log
