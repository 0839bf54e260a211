// Finds a log's members from seed nodes, watches them, and keeps their latest statuses. It passes
// what it sees to the ClusterIdentifier and the RevertDetector.
#pragma once

#include <optional>
#include <vector>

#include "log/client/client_context.h"
#include "log/client/cluster_identifier.h"
#include "log/client/election_planner.h"
#include "log/client/lease_observer.h"
#include "log/client/revert_detector.h"
#include "log/client/witness.h"

namespace keelkv::log {

class MemberTracker {
 public:
  struct Peer {
    NodeAddress node;
    ConnectionHandle connection;
    // It is empty while the node is unreachable, or the ClusterIdentifier withholds it.
    std::optional<LogStatus> status;
    // This replaces `status` while two members follow a forced recovery that the node outranks.
    std::optional<LogStatus> conflicting_status;
    std::optional<LogStatus> previous_status;  // This is the last one that was invalidated.
    bool is_watch_due = true;
  };

  MemberTracker(ClientContext& context, ShardId shard_id, Witness& witness,
                std::vector<NodeAddress> seeds);
  ~MemberTracker();

  void set_seeds(std::vector<NodeAddress> seeds);
  // Nodes to watch although they are not members, during a member move.
  void set_extra_nodes(std::vector<NodeAddress> nodes);
  // Watches `node`, which knows later members, until two members vote.
  void consult_node(const NodeAddress& node);

  void record_status(ConnectionId connection, const LogStatus& status);
  // Returns whether update() has to be called.
  bool record_answer(ConnectionId connection, const LeaseResult& result, MonotonicTime now);
  void handle_connection_change(ConnectionId connection);
  // The seeds are watched until this is called, because one of them may know later members.
  void record_live_leader() { has_changed_ |= !std::exchange(has_seen_leader_, true); }
  bool has_seen_leader() const { return has_seen_leader_; }
  // Forgets the status of one node, or of all, and asks for it again.
  void invalidate_status(ConnectionId connection);
  void invalidate_statuses();
  void schedule_watch(ConnectionId connection);
  void schedule_watches();

  // See ClusterIdentifier::identify_cluster(). Returns when to call it again.
  MonotonicTime identify_cluster(MonotonicTime now);
  const ClusterIdentifier& get_identifier() const { return identifier_; }

  // Recomputes the membership and the set of watched nodes. Returns whether anything has changed
  // since the last call. Invalidates the pointers that the methods below returned.
  bool update();

  // Updates get_lease_evidence() if a status has changed or get_next_observation_time() has come,
  // and returns whether it did.
  bool observe_leases(MonotonicTime now);
  MonotonicTime get_next_observation_time() const { return next_observation_time_; }
  const LeaseEvidence& get_lease_evidence() const { return lease_observer_.get_evidence(); }

  // Sends `make_watch(peer)` to each node whose watch is due.
  template <typename MakeWatch>
  void send_watches(MakeWatch make_watch) {
    if (!std::exchange(has_due_watch_, false)) return;
    for (Peer& peer : peers_) {
      const ConnectionId connection = peer.connection.get_id();
      if (!std::exchange(peer.is_watch_due, false) || !context_.is_connected(connection)) continue;
      Watch watch = make_watch(peer);
      watch.is_member = membership_ && find_member_index(*membership_, peer.node.name);
      watch.cluster_id = context_.get_cluster_id();
      detector_.complete_watch(peer.node.name, watch);
      context_.send(connection, shard_id_, watch);
    }
  }

  // The result is empty until a node has reported the membership.
  const std::optional<Membership>& get_membership() const { return membership_; }
  MemberReports get_reports() const;
  // Returns the Prepare::elected_epoch that belongs to get_membership().
  Epoch get_elected_epoch() const { return elected_epoch_; }
  const std::optional<RecoveryConflict>& get_conflict() const { return conflict_; }
  // Also considers what the unreachable nodes have reported last.
  std::optional<RecoveryConflict> find_conflict_with_previous_statuses() const;
  bool is_outvoted(std::string_view node_name) const;
  MemberReports get_predecessor_reports(const Membership& membership) const;
  const Peer* find_peer(std::string_view node_name) const;
  const LogStatus* find_status(std::string_view node_name) const;
  std::vector<std::string> list_connected_nodes() const;

  bool has_silent_peer() const;
  // Counts the members that have reported, and are not damaged.
  std::size_t count_intact_members() const;
  // See SessionStatus::space_level.
  SpaceLevel compute_space_level() const;

  const RevertDetector& get_detector() const { return detector_; }
  RevertDetector& get_detector() { return detector_; }
  // The result is valid until the next change of a status or of the membership.
  RevertDetector::View make_view() const;
  // Sets `revert_evidence` and `conflict` of `input`.
  void add_evidence(ElectionInput& input) const;
  // A leader sends nothing to a member, and counts none of its grants, while this returns true.
  bool is_awaiting_verification(ConnectionId connection) const;
  // Returns true if `connection` has ever delivered a status.
  bool has_heard_from(ConnectionId connection) const;

 private:
  Peer* find_peer(ConnectionId connection);
  void perform_action(RevertDetector::Action action);
  void update_conflict();
  void update_membership();
  void update_peers();

  ClientContext& context_;
  const ShardId shard_id_;
  Witness& witness_;
  ClusterIdentifier identifier_{context_, shard_id_};
  RevertDetector detector_;
  LeaseObserver lease_observer_{context_, shard_id_};
  std::vector<NodeAddress> seeds_;
  std::vector<NodeAddress> extra_nodes_;
  std::vector<NodeAddress> consulted_nodes_;
  // The members when a majority last had the log. They serve as further seeds.
  std::vector<NodeAddress> confirmed_nodes_;
  std::vector<Peer> peers_;  // It includes every member.
  std::optional<Membership> membership_;
  std::optional<RecoveryConflict> conflict_;
  Epoch elected_epoch_ = 0;
  Position announced_commit_;  // This is the last Watch::witnessed_commit.
  MonotonicTime next_observation_time_ = MonotonicTime::max();
  bool has_seen_leader_ = false;
  bool has_changed_ = true;
  bool has_due_watch_ = false;
};

}  // namespace keelkv::log
