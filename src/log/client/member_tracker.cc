#include "log/client/member_tracker.h"

#include <algorithm>
#include <map>

#include "base/injection.h"
#include "log/client/recovery_conflict.h"

namespace keelkv::log {

MemberTracker::MemberTracker(ClientContext& context, ShardId shard_id, Witness& witness,
                             std::vector<NodeAddress> seeds)
    : context_(context),
      shard_id_(shard_id),
      witness_(witness),
      detector_({context.get_options().site, context.get_options().machine_id,
                 context.get_options().has_explicit_machine}),
      seeds_(std::move(seeds)) {}

MemberTracker::~MemberTracker() {
  for (const Peer& peer : peers_) context_.send(peer.connection.get_id(), shard_id_, Unwatch{});
}

void MemberTracker::set_seeds(std::vector<NodeAddress> seeds) {
  has_changed_ |= seeds != seeds_;
  seeds_ = std::move(seeds);
}

void MemberTracker::set_extra_nodes(std::vector<NodeAddress> nodes) {
  has_changed_ |= nodes != extra_nodes_;
  extra_nodes_ = std::move(nodes);
}

void MemberTracker::consult_node(const NodeAddress& node) {
  consulted_nodes_ = {node};
  has_changed_ = true;
}

void MemberTracker::record_status(ConnectionId connection, const LogStatus& status) {
  Peer* peer = find_peer(connection);
  if (peer == nullptr) return;
  if (!identifier_.admit_status(peer->node, status)) {
    peer->status.reset();
    peer->conflicting_status.reset();
    has_changed_ = true;
    return;
  }
  std::optional<LogStatus>& latest =
      peer->conflicting_status ? peer->conflicting_status : peer->status;
  const bool is_outdated =
      latest && latest->incarnation == status.incarnation && latest->sequence >= status.sequence;
  if (is_outdated) return;
  latest = status;
  detector_.record_status(peer->node.name, status, context_.get_environment().get_time(),
                          [this] { return context_.generate_id(); });
  has_changed_ = true;
}

bool MemberTracker::record_answer(ConnectionId connection, const LeaseResult& result,
                                  MonotonicTime now) {
  const Peer* peer = find_peer(connection);
  if (peer == nullptr) return false;
  const std::optional<RevertDetector::Action> action =
      detector_.record_answer(peer->node.name, result, now, [this] { return make_view(); });
  if (action) perform_action(*action);
  return action && has_changed_;
}

void MemberTracker::handle_connection_change(ConnectionId connection) {
  const Peer* peer = find_peer(connection);
  if (peer == nullptr) return;
  const RevertDetector::View view = make_view();
  perform_action(context_.is_connected(connection)
                     ? detector_.handle_connection(peer->node.name, has_seen_leader_, view.now)
                     : detector_.handle_disconnection(peer->node.name, view));
  invalidate_status(connection);
}

void MemberTracker::invalidate_status(ConnectionId connection) {
  Peer* peer = find_peer(connection);
  if (peer == nullptr) return;
  if (peer->status || peer->conflicting_status)
    peer->previous_status = peer->status ? peer->status : peer->conflicting_status;
  peer->status.reset();
  identifier_.take_withheld_status(peer->node.name);
  peer->conflicting_status.reset();
  has_changed_ = true;
  schedule_watch(connection);
}

void MemberTracker::invalidate_statuses() {
  for (const Peer& peer : peers_) invalidate_status(peer.connection.get_id());
}

void MemberTracker::schedule_watch(ConnectionId connection) {
  if (Peer* peer = find_peer(connection)) peer->is_watch_due = has_due_watch_ = true;
}

void MemberTracker::schedule_watches() {
  for (Peer& peer : peers_) peer.is_watch_due = has_due_watch_ = true;
}

MonotonicTime MemberTracker::identify_cluster(MonotonicTime now) {
  if (identifier_.identify_cluster(now)) [[unlikely]] {
    for (const Peer& peer : peers_) {
      if (const std::optional<LogStatus> status = identifier_.take_withheld_status(peer.node.name))
        record_status(peer.connection.get_id(), *status);
    }
  }
  return identifier_.get_next_attempt_time();
}

bool MemberTracker::update() {
  if (!std::exchange(has_changed_, false)) return false;
  update_conflict();
  update_membership();
  update_peers();
  for (const std::string_view name : detector_.update(make_view()))
    schedule_watch(find_peer(name)->connection.get_id());
  witness_.check_earlier_commit(get_reports());
  const Position earlier_commit = witness_.get_earlier_commit();
  if (std::exchange(announced_commit_, earlier_commit) < earlier_commit) schedule_watches();
  if (membership_) witness_.record_members(detector_.list_witnessed_members(*membership_));
  next_observation_time_ = {};
  return true;
}

bool MemberTracker::observe_leases(MonotonicTime now) {
  if (now < next_observation_time_) return false;
  LeaseObserver::Reports reports;
  for (std::size_t index = 0; membership_ && index < kParticipantCount; ++index) {
    const NodeAddress* node = find_participant(*membership_, index);
    const Peer* peer = node == nullptr ? nullptr : find_peer(node->name);
    if (peer != nullptr && peer->status)
      reports[index] = {peer->connection.get_id(), &peer->status->lease, peer->status->sequence};
  }
  next_observation_time_ = lease_observer_.update_evidence(reports, now);
  return true;
}

MemberReports MemberTracker::get_reports() const {
  MemberReports reports{};
  for (std::size_t index = 0; membership_ && index < kMemberCount; ++index) {
    reports[index] = find_status((*membership_)[index].node.name);
  }
  return reports;
}

bool MemberTracker::is_outvoted(std::string_view node_name) const {
  return conflict_ && conflict_->outcome == RecoveryConflict::Outcome::kOutvoted &&
         conflict_->node_names.contains(node_name);
}

std::optional<RecoveryConflict> MemberTracker::find_conflict_with_previous_statuses() const {
  std::vector<NodeReport> reports;
  for (const Peer& peer : peers_) {
    const std::optional<LogStatus>& status = peer.status ? peer.status : peer.previous_status;
    if (status && status->exists) reports.push_back({peer.node.name, &*status, peer.node.site});
  }
  return find_recovery_conflict(reports);
}

MemberReports MemberTracker::get_predecessor_reports(const Membership& membership) const {
  MemberReports reports{};
  std::ranges::transform(membership, reports.begin(), [this](const Member& member) {
    return member.predecessor ? find_status(member.predecessor->node.name) : nullptr;
  });
  return reports;
}

const MemberTracker::Peer* MemberTracker::find_peer(std::string_view node_name) const {
  const auto peer =
      std::ranges::find_if(peers_, [&](const Peer& other) { return other.node.name == node_name; });
  return peer == peers_.end() ? nullptr : &*peer;
}

const LogStatus* MemberTracker::find_status(std::string_view node_name) const {
  const Peer* peer = find_peer(node_name);
  return peer != nullptr && peer->status ? &*peer->status : nullptr;
}

std::vector<std::string> MemberTracker::list_connected_nodes() const {
  std::vector<std::string> names;
  for (const Peer& peer : peers_) {
    if (context_.is_connected(peer.connection.get_id())) names.push_back(peer.node.name);
  }
  return names;
}

bool MemberTracker::has_silent_peer() const {
  return std::ranges::any_of(peers_, [](const Peer& peer) { return !peer.status; });
}

std::size_t MemberTracker::count_intact_members() const {
  const MemberReports reports = get_reports();
  std::size_t count = 0;
  for (std::size_t index = 0; membership_ && index < kMemberCount; ++index) {
    count += get_member_health((*membership_)[index], reports[index]) > MemberHealth::kDamaged;
  }
  return count;
}

SpaceLevel MemberTracker::compute_space_level() const {
  const MemberReports reports = get_reports();
  std::vector<SpaceLevel> voting_levels;
  SpaceLevel highest_level = SpaceLevel::kAvailable;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const LogStatus* status = reports[index];
    if (status == nullptr || reach_injection_point("bug_ignore_space_level")) continue;
    highest_level = std::max(highest_level, status->space_level);
    if (get_member_health((*membership_)[index], status) == MemberHealth::kVoting) {
      voting_levels.push_back(status->space_level);
    }
  }
  if (voting_levels.size() < kQuorumSize) return highest_level;
  std::ranges::sort(voting_levels);
  return voting_levels[kQuorumSize - 1];
}

RevertDetector::View MemberTracker::make_view() const {
  const Environment& environment = context_.get_environment();
  RevertDetector::View view{.now = environment.get_time(),
                            .membership = membership_ ? &*membership_ : nullptr,
                            .reports = get_reports(),
                            .earlier_commit = witness_.get_earlier_commit()};
  for (const Peer& peer : peers_) {
    view.nodes.push_back({peer.node.name, peer.status ? &*peer.status : nullptr,
                          peer.previous_status ? &*peer.previous_status : nullptr,
                          environment.count_unanswered_attempts(peer.connection.get_id())});
  }
  for (std::size_t index = 0; membership_ && index < kMemberCount; ++index)
    view.has_outvoted_member |= is_outvoted((*membership_)[index].node.name);
  return view;
}

void MemberTracker::add_evidence(ElectionInput& input) const {
  input.revert_evidence = detector_.collect_evidence(make_view());
  input.conflict = conflict_;
}

bool MemberTracker::is_awaiting_verification(ConnectionId connection) const {
  return membership_ && std::ranges::any_of(peers_, [&](const Peer& peer) {
           return peer.connection.get_id() == connection &&
                  !detector_.is_verified(peer.node.name) && context_.is_connected(connection) &&
                  find_member_index(*membership_, peer.node.name) &&
                  !reach_injection_point("bug_lead_unverified_member");
         });
}

bool MemberTracker::has_heard_from(ConnectionId connection) const {
  return std::ranges::any_of(peers_, [&](const Peer& peer) {
    return peer.connection.get_id() == connection && detector_.has_reported(peer.node.name);
  });
}

MemberTracker::Peer* MemberTracker::find_peer(ConnectionId connection) {
  const auto peer = std::ranges::find_if(
      peers_, [connection](const Peer& other) { return other.connection.get_id() == connection; });
  return peer == peers_.end() ? nullptr : &*peer;
}

void MemberTracker::perform_action(RevertDetector::Action action) {
  has_changed_ |= action != RevertDetector::Action::kNone;
  if (action != RevertDetector::Action::kStartClockCheck) return;
  // The watches leave before the requests for the clocks, so an answer follows a current status.
  schedule_watches();
  for (const Peer& peer : peers_) {
    const ConnectionId connection = peer.connection.get_id();
    if (context_.is_connected(connection)) context_.request_clock_sample(connection);
  }
}

void MemberTracker::update_conflict() {
  for (Peer& peer : peers_) {
    if (peer.conflicting_status) peer.status = std::exchange(peer.conflicting_status, std::nullopt);
  }
  const RevertDetector::View view = make_view();
  std::vector<NodeReport> reports;
  for (const Peer& peer : peers_) {
    if (!peer.status || !peer.status->exists) continue;
    reports.push_back({peer.node.name, &*peer.status, peer.node.site,
                       detector_.has_missed_time(view, peer.node.name)});
  }
  conflict_ = find_recovery_conflict(reports);
  if (!conflict_ || conflict_->outcome == RecoveryConflict::Outcome::kTie) return;
  reach_injection_point("log_recovery_conflict_found");
  for (Peer& peer : peers_) {
    if (conflict_->node_names.contains(peer.node.name))
      peer.conflicting_status = std::exchange(peer.status, std::nullopt);
  }
}

void MemberTracker::update_membership() {
  std::vector<NodeReport> reports;
  for (const Peer& peer : peers_) {
    if (peer.status && peer.status->exists) reports.push_back({peer.node.name, &*peer.status});
  }
  const bool drops_failed_moves = !reach_injection_point("bug_resume_failed_move");
  if (!reports.empty()) membership_ = merge_reported_memberships(reports, drops_failed_moves);
  elected_epoch_ = 0;
  for (const NodeReport& report : reports) {
    if (drops_failed_moves)
      elected_epoch_ = std::max(elected_epoch_, report.status->state.followed_epoch);
  }
  if (!membership_) return;
  // The configuration knows better than the stored membership where a node listens.
  for (Member& member : *membership_) {
    const auto seed = std::ranges::find(seeds_, member.node.name, &NodeAddress::name);
    if (seed != seeds_.end()) member.node = *seed;
  }
}

void MemberTracker::update_peers() {
  std::vector<NodeAddress> member_nodes;
  std::vector<NodeAddress> predecessor_nodes;
  std::size_t intact_count = 0;
  std::size_t voting_count = 0;
  for (std::size_t index = 0; membership_ && index < kMemberCount; ++index) {
    member_nodes.push_back((*membership_)[index].node);
    const LogStatus* status = find_status(member_nodes.back().name);
    if (status != nullptr && status->exists && !status->state.is_damaged) ++intact_count;
    if (get_member_health((*membership_)[index], status) == MemberHealth::kVoting) {
      ++voting_count;
    } else if (const auto& predecessor = (*membership_)[index].predecessor) {
      predecessor_nodes.push_back(predecessor->node);
    }
  }
  if (voting_count >= kQuorumSize) consulted_nodes_.clear();
  std::map<std::string, NodeAddress> nodes;
  const auto add_nodes = [&nodes](const std::vector<NodeAddress>& added_nodes) {
    for (const NodeAddress& node : added_nodes) nodes.try_emplace(node.name, node);
  };
  add_nodes(member_nodes);
  add_nodes(extra_nodes_);
  add_nodes(predecessor_nodes);
  add_nodes(consulted_nodes_);
  if (intact_count >= kQuorumSize) {
    confirmed_nodes_ = std::move(member_nodes);
    if (!has_seen_leader_ && !reach_injection_point("bug_elect_without_silent_node"))
      add_nodes(seeds_);
  } else {
    add_nodes(seeds_);
    add_nodes(confirmed_nodes_);
  }

  std::erase_if(peers_, [&](const Peer& peer) {
    const auto node = nodes.find(peer.node.name);
    if (node != nodes.end() && node->second == peer.node) {
      nodes.erase(node);
      return false;
    }
    context_.send(peer.connection.get_id(), shard_id_, Unwatch{});
    identifier_.take_withheld_status(peer.node.name);
    detector_.remove_node(peer.node.name);
    return true;
  });
  for (const auto& [name, node] : nodes) {
    const Peer& peer = peers_.emplace_back(node, ConnectionHandle(context_, node));
    detector_.add_node(node, context_.is_connected(peer.connection.get_id()),
                       witness_.take_earlier_member(name));
    has_due_watch_ = true;
  }
}

}  // namespace keelkv::log
