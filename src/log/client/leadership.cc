#include "log/client/leadership.h"

#include <algorithm>

#include "base/injection.h"

namespace keelkv::log {
namespace {

constexpr Duration kCheckInterval = 100ms;
constexpr Duration kReconfigurationTimeout = 500ms;
constexpr Duration kMinReconfigurationInterval = 20ms;
constexpr Duration kStartStallTimeout = 2s;
// A leader without a majority answers nothing, but it outlasts a short outage with its backlog.
constexpr int kIsolationTimeoutInLeases = 4;
// Another copy may reach a majority whose disks work.
constexpr Duration kCommitStallTimeout = 5s;

Lease::Options make_lease_options(const LogClientOptions& options, ShardId shard_id,
                                  ProposerId proposer) {
  return {shard_id, proposer, options.read_mode, options.lease_duration,
          options.worker_stall_timeout};
}

}  // namespace

Leadership::Leadership(ClientContext& context, ShardId shard_id, MemberTracker& members,
                       ElectionGuard& guard, const Election& won_election, MonotonicTime now)
    : context_(context),
      shard_id_(shard_id),
      members_(members),
      guard_(guard),
      proposer_(won_election.get_prepare().proposer),
      lease_(std::make_shared<Lease>(make_lease_options(context.get_options(), shard_id, proposer_),
                                     now)),
      read_confirmer_(context, shard_id, *lease_),
      membership_(won_election.get_elected_membership()),
      exclusion_(won_election.get_prepare().exclusion),
      last_used_epoch_(won_election.get_epoch()),
      connected_time_(now) {
  restart_lease(last_used_epoch_);
  context.get_lease_table().add_lease(lease_);
  for (const Member& member : membership_) connections_.emplace_back(context, member.node);
}

Leadership::~Leadership() {
  context_.get_lease_table().remove_lease(proposer_);
  members_.set_extra_nodes({});
}

void Leadership::start_epoch(std::unique_ptr<Replicator> replicator, MonotonicTime now) {
  replicator_ = std::move(replicator);
  replicator_->start_epoch(last_used_epoch_, membership_, exclusion_, now);
  read_confirmer_.schedule_renewal();
}

void Leadership::replace_member(NodeAddress node) {
  const auto is_in_site = [&node](const Member& member) { return member.node.site == node.site; };
  if (find_member_index(membership_, node.name) || std::ranges::none_of(membership_, is_in_site)) {
    return;
  }
  incoming_node_ = std::move(node);
  handle_members_changed();
}

void Leadership::discard_former_member(NodeAddress node) {
  if (former_nodes_.insert(std::move(node)).second) handle_members_changed();
}

void Leadership::handle_prepare_result(ConnectionId connection, const PrepareResult& result,
                                       MonotonicTime now) {
  if (!reconfiguration_) return;
  reconfiguration_->handle_prepare_result(connection, result);
  const Election::Outcome outcome = reconfiguration_->get_election().get_outcome();
  if (outcome == Election::Outcome::kPending) return;
  if (outcome == Election::Outcome::kWon) finish_reconfiguration(now);
  if (reconfiguration_->get_election().get_conflicting_non_member()) failure_ = "its log has moved";
  if (outcome == Election::Outcome::kLost &&
      reconfiguration_->get_election().find_missing_commit()) {
    failure_ = "the log nodes have lost committed records";
  }
  reconfiguration_.reset();
  next_reconfiguration_time_ = now + kMinReconfigurationInterval;
  next_check_time_ = next_reconfiguration_time_;
}

MonotonicTime Leadership::poll(MonotonicTime now, bool is_serving) {
  if (now >= next_check_time_) [[unlikely]] {
    next_check_time_ = get_next_tick(now, kCheckInterval);
    lease_->record_worker_progress(now);
    if (replicator_) replicator_->set_space_level(members_.compute_space_level());
    check_health(now, is_serving);
    if (replicator_ && failure_.empty()) verify_members();
    if (replicator_ && failure_.empty()) check_members(now, is_serving);
  }
  MonotonicTime deadline = next_check_time_;
  // Members that have promised the raised epoch would reject the appends.
  if (replicator_ && !reconfiguration_) deadline = std::min(deadline, replicator_->poll(now));
  return std::min(deadline, read_confirmer_.poll(now));
}

void Leadership::release(const std::string& successor_name) {
  if (replicator_) replicator_->announce_commit();
  if (reconfiguration_) reconfiguration_->release_promises();
  const MessageBody release = Release{last_used_epoch_, proposer_, successor_name};
  for (const ConnectionHandle& connection : connections_) {
    context_.send(connection.get_id(), shard_id_, release);
  }
}

// A reconfiguration keeps new records in the open entry, and one reconfiguration can follow
// another.
bool Leadership::is_waiting_for_commit() const {
  const EntryBuffer& buffer = replicator_->get_buffer();
  const Lsn end_lsn = reconfiguration_ ? buffer.get_last_lsn() : buffer.get_sealed_end().lsn;
  return replicator_->get_commit_position().lsn < end_lsn;
}

void Leadership::restart_lease(Epoch epoch) {
  Membership grantors = membership_;
  for (std::size_t index = 0; exclusion_ && index < kMemberCount; ++index) {
    if (exclusion_->excludes(index) && !reach_injection_point("bug_count_excluded_grant")) {
      grantors[index].incarnation = 0;
    }
  }
  lease_->set_membership(epoch, grantors);
  read_confirmer_.set_members(membership_);
}

MemberReports Leadership::get_reports(const Membership& membership) const {
  MemberReports reports{};
  std::ranges::transform(membership, reports.begin(), [this](const Member& member) {
    return members_.find_status(member.node.name);
  });
  return reports;
}

void Leadership::check_health(MonotonicTime now, bool is_serving) {
  const auto connected_count = std::ranges::count_if(
      connections_, [this](const auto& handle) { return context_.is_connected(handle.get_id()); });
  if (connected_count >= std::ptrdiff_t{kQuorumSize}) connected_time_ = now;
  // On full disks, no other copy would commit either.
  if (replicator_ && replicator_->get_space_level() >= SpaceLevel::kCritical) full_disk_time_ = now;
  const Duration timeout = kIsolationTimeoutInLeases * context_.get_options().lease_duration;
  if (replicator_ && replicator_->has_lost_records()) {
    failure_ = "its machine was reverted";
  } else if (lease_->has_missed_time()) {
    failure_ = "a log node's clock shows that its own has missed time";
  } else if (now - lease_->get_majority_contact_time() > timeout) {
    failure_ = "no majority of the log nodes has renewed its lease";
  } else if (now - connected_time_ > timeout + context_.get_options().worker_stall_timeout) {
    failure_ = "it is not connected to a majority of the log nodes";
  } else if (is_serving && is_waiting_for_commit() &&
             now - std::max(replicator_->get_progress_time(), full_disk_time_) >
                 kCommitStallTimeout) {
    failure_ = "its records do not commit";
  }
  if (reconfiguration_ &&
      now - reconfiguration_->get_start_time() >
          extend_timeout(kReconfigurationTimeout, reconfiguration_timeout_count_)) {
    ++reconfiguration_timeout_count_;
    reach_injection_point("log_raise_timed_out");
    reconfiguration_.reset();
  }
}

// A member that has reconnected may have been reverted to before the election of another leader.
void Leadership::verify_members() {
  if (!members_.get_detector().verify_members(members_.make_view(), replicator_->get_epoch())) {
    reach_injection_point("log_leader_found_unverified_member");
    failure_ = "a log node may have been reverted while another is unreachable";
  }
  replicator_->apply_verifications();
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    lease_->set_grantor_ignored(index,
                                members_.is_awaiting_verification(connections_[index].get_id()));
  }
}

void Leadership::check_members(MonotonicTime now, bool is_serving) {
  if (reconfiguration_) return reconfiguration_->query_non_members();
  if (!members_.get_membership()) return;
  const Epoch epoch = replicator_->get_epoch();
  const std::optional<RecoveryConflict>& conflict = members_.get_conflict();
  bool needs_reconfiguration = conflict && conflict->highest_epoch > epoch &&
                               conflict->outcome == RecoveryConflict::Outcome::kOutvoted;
  for (const Member& member : membership_) {
    const LogStatus* status = members_.find_status(member.node.name);
    if (status == nullptr) continue;
    if (member.node.site == context_.get_options().site)
      read_confirmer_.record_confirmer_status(*status);
    if (!is_serving) replicator_->record_snapshot(status->snapshot);
    if (status->leader_epoch > epoch) {
      failure_ = "another copy has been elected";
      return;
    }
    // No election can name the new incarnation of a member that honors another copy's lease.
    const bool can_name_member =
        !is_serving || !is_leased_to_other(*status, proposer_, members_.get_lease_evidence()) ||
        reach_injection_point("bug_reconfigure_during_foreign_lease");
    needs_reconfiguration |= (status->incarnation != member.incarnation && can_name_member) ||
                             status->state.promised_epoch > epoch ||
                             status->latest_commit.epoch > epoch || status->watcher_epoch > epoch;
  }
  next_exclusion_ =
      exclusion_policy_.choose_exclusion(exclusion_, membership_, get_reports(membership_), now);
  next_check_time_ = std::min(next_check_time_, exclusion_policy_.get_next_change_time(now));
  needs_reconfiguration |= exclusion_ && !next_exclusion_;
  if (is_serving) {
    const bool is_move_ready = update_move();
    needs_reconfiguration |= last_used_epoch_ > epoch || next_exclusion_ != exclusion_;
    if (needs_reconfiguration || is_move_ready)
      start_reconfiguration(needs_reconfiguration, is_move_ready, now);
  } else if (needs_reconfiguration && now - replicator_->get_progress_time() > kStartStallTimeout) {
    // Before the first epoch record has committed, a reconfiguration would be a new election.
    failure_ = "a member changed during its election";
  }
}

void Leadership::start_reconfiguration(bool needs_reconfiguration, bool is_move_ready,
                                       MonotonicTime now) {
  if (now < next_reconfiguration_time_) {
    next_check_time_ = std::min(next_check_time_, next_reconfiguration_time_);
    return;
  }
  ElectionInput input{.proposer = proposer_,
                      .last_used_epoch = last_used_epoch_,
                      .membership = *members_.get_membership(),
                      .log_nodes = context_.get_log_nodes(),
                      .lease_evidence = members_.get_lease_evidence()};
  input.own_commit = replicator_->get_buffer().get_base();
  input.is_by_leader = true;
  input.elected_epoch = members_.get_elected_epoch();
  merge_membership(input.membership, membership_);
  input.reports = get_reports(input.membership);
  input.predecessor_reports = members_.get_predecessor_reports(input.membership);
  input.node_name = context_.get_options().node_name;
  input.last_bypass_epoch = guard_.get_last_bypass_epoch();
  members_.add_evidence(input);
  std::optional<Election> election;
  if (is_move_ready) {
    election = plan_member_move(input, *incoming_node_, members_.find_status(incoming_node_->name));
    if (election) reach_injection_point("log_move_proposed");
  }
  input.exclusion = next_exclusion_;
  if (!election && needs_reconfiguration) election = plan_election(input);
  // A member may have promised a move to a candidate that has failed. If the members of that move
  // cannot elect this leader, its own members can, and its next Lead overrules the promise.
  if (!election && needs_reconfiguration && input.membership != membership_ &&
      !reach_injection_point("bug_reconfigure_only_reported_members")) {
    input.membership = membership_;
    input.elected_epoch = std::min(input.elected_epoch, replicator_->get_epoch());
    input.reports = get_reports(membership_);
    input.predecessor_reports = members_.get_predecessor_reports(membership_);
    election = plan_election(input);
  }
  if (!election) return;
  last_used_epoch_ = election->get_epoch();
  reconfiguration_.emplace(context_, shard_id_, *std::move(election), now);
}

// Advances a member move. Returns whether the incoming node is ready to take over.
bool Leadership::update_move() {
  std::erase_if(former_nodes_,
                [this](const NodeAddress& node) { return delete_former_copy(node); });
  std::vector<NodeAddress> extra_nodes(former_nodes_.begin(), former_nodes_.end());
  if (incoming_node_) extra_nodes.push_back(*incoming_node_);
  for (const NodeAddress& node : extra_nodes) {
    // A node that has promised to a failed candidate obeys only a leader of a higher epoch.
    if (const LogStatus* status = members_.find_status(node.name)) {
      last_used_epoch_ = std::max(last_used_epoch_, status->state.promised_epoch);
    }
  }
  // The reported membership can differ from the leader's.
  for (const Member& member : membership_) extra_nodes.push_back(member.node);
  members_.set_extra_nodes(std::move(extra_nodes));

  const LogStatus* status = incoming_node_ ? members_.find_status(incoming_node_->name) : nullptr;
  if (status == nullptr) return false;
  replicator_->set_learner(*incoming_node_, status->incarnation);
  // The status must already show the learner as damaged, and not what it held before.
  return replicator_->is_learner_current() && status->leader_epoch == replicator_->get_epoch();
}

// Returns true once nothing is left to do for `node`.
bool Leadership::delete_former_copy(const NodeAddress& node) {
  const auto member = std::ranges::find(membership_, node.site,
                                        [](const Member& other) { return other.node.site; });
  if (member == membership_.end() || member->node.name == node.name ||
      (incoming_node_ && incoming_node_->name == node.name)) {
    return true;
  }
  const MemberTracker::Peer* peer = members_.find_peer(node.name);
  if (peer == nullptr || !peer->status) return false;
  if (!peer->status->exists || peer->status->state.is_tombstone()) return true;
  if (get_member_health(*member, members_.find_status(member->node.name)) ==
      MemberHealth::kVoting) {
    context_.send(peer->connection.get_id(), shard_id_,
                  DeleteLog{replicator_->get_epoch(), membership_, replicator_->get_history()});
  }
  return false;
}

void Leadership::finish_reconfiguration(MonotonicTime now) {
  const Election& election = reconfiguration_->get_election();
  // Memory is still valid only if no other leader has written since this one's last epoch.
  if (election.get_adopted_end().epoch > replicator_->get_epoch()) {
    reach_injection_point("log_raise_found_later_leader");
    failure_ = "another copy was elected in between";
    return;
  }
  reach_injection_point("log_epoch_raised");
  reconfiguration_timeout_count_ = 0;
  const Membership previous_membership =
      std::exchange(membership_, election.get_elected_membership());
  std::vector<ConnectionHandle> connections;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const NodeAddress& node = membership_[index].node;
    connections.emplace_back(context_, node);
    if (node.name == previous_membership[index].node.name) continue;
    reach_injection_point("log_member_moved");
    former_nodes_.insert(previous_membership[index].node);
    if (incoming_node_ && incoming_node_->name == node.name) incoming_node_.reset();
  }
  connections_ = std::move(connections);
  exclusion_ = election.get_prepare().exclusion;
  guard_.record_won_election(election);
  members_.get_detector().record_won_election(reconfiguration_->get_start_time());
  restart_lease(election.get_epoch());
  replicator_->start_epoch(election.get_epoch(), membership_, exclusion_, now);
  read_confirmer_.schedule_renewal();
}

}  // namespace keelkv::log
