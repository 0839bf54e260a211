// Finds a log's members from seed nodes, watches them, and keeps their latest statuses.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "log/client/client_context.h"
#include "log/client/clock_reading.h"
#include "log/client/election.h"
#include "log/client/lease_observer.h"
#include "log/client/witness.h"

namespace keelkv::log {

class MemberTracker {
 public:
  struct Peer {
    NodeAddress node;
    ConnectionHandle connection;
    std::optional<LogStatus> status;  // It is empty while the node is unreachable.
    // This replaces `status` if it names a cluster that is not known to be the client's.
    std::optional<LogStatus> withheld_status;
    // This replaces `status` while two members follow a forced recovery that the node outranks.
    std::optional<LogStatus> conflicting_status;
    std::optional<LogStatus> previous_status;  // This is the last one that was invalidated.
    bool is_watch_due = true;
    SyncMark sync_mark;  // This comes from the latest status. It outlasts the connection.
    bool has_reported = false;
    // An earlier session has left this. It is checked against the node's first answer.
    std::optional<Observation> earlier_observation;
    // The copy has seen the node follow a leader, and has lost no connection to it since, except
    // by the end of its process.
    bool is_observed = false;
    // At this time the node was observed, and either had stopped or answered a request.
    MonotonicTime observation_time = MonotonicTime::min();
    MonotonicTime disconnection_time = MonotonicTime::min();  // It is min() while connected.
    // The node has answered a request of this time. It is max() once the connection has closed.
    MonotonicTime answered_time = MonotonicTime::min();
    // This is Environment::count_unanswered_attempts() when `is_observed` was last set.
    std::uint64_t unanswered_attempt_count = 0;
    ClockReading reading;  // This is the latest one. It outlasts the connection.
    MonotonicTime reading_arrival_time;
    // This is LogStatus::shard_time minus the local elapsed-time clock at its arrival.
    std::int64_t shard_time_offset_ms = 0;
    // The copy has started an observation since `connection_time`.
    bool is_observed_on_connection = false;
    UnixMilliseconds min_shard_time = 0;  // See Watch::min_shard_time.
    // A revert of the node's machine after this time would have broken the connection.
    MonotonicTime connection_time = MonotonicTime::min();
    // The copy has established, as a leader and since `connection_time`, that the node has
    // forgotten no commit of another leader.
    bool is_verified = false;
    // This is the member's acknowledged end or latest known commit at the last clock check that it
    // has answered. It covers every commit that another member can have lost in an earlier revert.
    Position checked_end;
    bool is_end_check_due = true;
    // The copy has started, or a node has reconnected, since `checked_end` was set.
    bool is_checked_end_outdated = true;
    // This is the last `checked_end` at which another member may have had an unobserved revert.
    // Observing this member from then on does not show that those records are uncommitted.
    Position unobserved_end;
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

  // Sets the client's cluster ID if it is unknown, to the one with which most sites report the log.
  // Returns when to call it again.
  MonotonicTime identify_cluster(MonotonicTime now);
  // Returns true if two sites report the log of another cluster, and two have never reported it
  // with the client's ID.
  bool has_misidentified_cluster() const;

  // Recomputes the membership and the set of watched nodes. Returns whether anything has changed
  // since the last call. Invalidates the pointers that the methods below returned.
  bool update();

  // Stores the sync marks and observations for the next session.
  void update_witness();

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
      watch.sync_mark = peer.sync_mark;
      watch.min_shard_time = peer.min_shard_time;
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
  // Returns the members that may have acknowledged writes without this copy's knowledge.
  MemberFlags find_unobserved_members() const;
  // Returns the members whose elapsed-time clock has counted less than another member's since a
  // leader last sent them its time. Their machines may have resumed from a memory image.
  MemberFlags find_members_with_missed_time(bool includes_verified = false) const;
  MemberFlags find_unverified_members(const MemberReports& reports) const;
  // Sets `was_unobserved`, `has_missed_time`, `unobserved_ends` and `conflict` of
  // `input`.
  void add_observations(ElectionInput& input) const;

  // A leader sends nothing to a member, and counts none of its grants, while this returns true.
  bool is_awaiting_verification(ConnectionId connection) const;
  // Verifies the nodes that have been connected since `start_time`, when the election began.
  void record_won_election(MonotonicTime start_time);
  // Verifies members for the leader of `epoch`. Returns false if a voting or refilling member
  // cannot be verified until an unreachable one returns.
  bool verify_members(Epoch epoch);
  bool has_verified_quorum() const;

  // Returns true if `connection` has ever delivered a status.
  bool has_heard_from(ConnectionId connection) const;

  SessionStatus summarize() const;
  // See SessionStatus::space_level.
  SpaceLevel compute_space_level() const;

 private:
  Peer* find_peer(ConnectionId connection);
  // Returns the sites that report the log, for each cluster ID among the withheld statuses.
  std::map<std::string, std::set<std::string>> list_withheld_sites() const;
  bool is_observed(const Peer& peer) const;
  Peer& get_peer(const Member& member);
  void start_clock_check(MonotonicTime now);
  bool has_independent_clocks(const Peer& reconnected) const;
  void handle_missed_time(MonotonicTime start_time, MonotonicTime now);
  // Returns the statuses of the members that have answered the last clock check, if a quorum has.
  MemberReports get_checked_reports() const;
  bool has_unobserved_last_commits(const Peer& peer) const;
  void record_checked_ends();
  MemberPositions get_unobserved_ends() const;
  void resume_observations();
  void start_observations();
  void update_conflict();
  void correct_clock_drift();
  void update_membership();
  void update_peers();
  void summarize_snapshots(SessionStatus& summary) const;
  void summarize_leader(SessionStatus& summary) const;
  void summarize_exclusion(SessionStatus& summary) const;

  ClientContext& context_;
  const ShardId shard_id_;
  Witness& witness_;
  Position announced_commit_;  // This is the last Watch::witnessed_commit.
  std::vector<NodeAddress> seeds_;
  std::vector<NodeAddress> extra_nodes_;
  std::vector<NodeAddress> consulted_nodes_;
  // The members when a majority last had the log. They serve as further seeds.
  std::vector<NodeAddress> confirmed_nodes_;
  std::vector<Peer> peers_;
  std::optional<Membership> membership_;
  std::optional<RecoveryConflict> conflict_;
  Epoch elected_epoch_ = 0;
  LeaseObserver lease_observer_{context_, shard_id_};
  MonotonicTime next_observation_time_ = MonotonicTime::max();
  // One site is enough to identify the cluster from this time on.
  MonotonicTime identification_deadline_ = MonotonicTime::max();
  std::set<std::string> own_cluster_sites_;  // They have reported the log with the client's ID.
  // At this time, the copy last asked all nodes for their clocks, to check that its own has run.
  MonotonicTime clock_check_time_ = MonotonicTime::min() + 1ns;
  // At this time, the copy last found that its elapsed-time clock had missed time.
  MonotonicTime resumption_time_ = MonotonicTime::min();
  // The local clock has missed no time since the earlier session's observations.
  bool is_earlier_clock_confirmed_ = false;
  bool has_seen_leader_ = false;
  bool has_changed_ = true;
  bool has_due_watch_ = false;
};

}  // namespace keelkv::log
