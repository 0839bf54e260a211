#include "log/client/member_tracker.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>

#include "base/injection.h"
#include "base/logging.h"
#include "log/client/exclusion_rules.h"
#include "log/client/recovery_conflict.h"

namespace keelkv::log {
namespace {

constexpr Duration kSecondSiteTimeout = 1s;
// A member answers a request for its clock twice a second. A connection that closes after a longer
// silence has timed out, or this process was suspended.
constexpr Duration kMaxObservationGap = 1s;

// Assumes that the records of the log have equal sizes.
std::uint64_t estimate_bytes_after(const LogStatus& status, Lsn lsn) {
  if (status.end.lsn <= std::max(lsn, status.start.lsn)) return 0;
  const auto record_count = static_cast<double>(status.end.lsn - std::max(lsn, status.start.lsn));
  return std::llround(status.size_bytes * record_count / (status.end.lsn - status.start.lsn));
}

}  // namespace

MemberTracker::MemberTracker(ClientContext& context, ShardId shard_id, Witness& witness,
                             std::vector<NodeAddress> seeds)
    : context_(context), shard_id_(shard_id), witness_(witness), seeds_(std::move(seeds)) {}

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
  const bool is_unidentified = context_.get_cluster_id().empty() && !status.cluster_id.empty();
  if (is_unidentified || context_.is_from_other_cluster(status)) {
    if (!is_unidentified && !peer->withheld_status) {
      log_warning("shard {}: ignoring log node {:?}, whose directory has cluster ID {} and not {}",
                  shard_id_, peer->node.name, status.cluster_id, context_.get_cluster_id());
    }
    peer->withheld_status = status;
    peer->status.reset();
    peer->conflicting_status.reset();
    has_changed_ = true;
    return;
  }
  if (status.exists && !status.cluster_id.empty()) own_cluster_sites_.insert(peer->node.site);
  peer->withheld_status.reset();
  std::optional<LogStatus>& latest =
      peer->conflicting_status ? peer->conflicting_status : peer->status;
  const bool is_outdated =
      latest && latest->incarnation == status.incarnation && latest->sequence >= status.sequence;
  if (is_outdated) return;
  latest = status;
  peer->has_reported = true;
  peer->shard_time_offset_ms =
      status.shard_time - context_.get_environment().get_time().time_since_epoch() / 1ms;
  // The status of a reverted node must not replace the evidence against it.
  SyncMark& mark = peer->sync_mark;
  if (mark.incarnation != status.incarnation || mark.synced_sequence < status.synced_sequence) {
    mark = {status.incarnation, status.synced_sequence, context_.generate_id()};
  }
  has_changed_ = true;
}

bool MemberTracker::record_answer(ConnectionId connection, const LeaseResult& result,
                                  MonotonicTime now) {
  Peer* peer = find_peer(connection);
  if (peer == nullptr || result.send_time < peer->reading.request_time) return false;
  const ClockReading previous = std::exchange(peer->reading, make_clock_reading(result));
  const bool has_reconnected = previous.request_time < peer->connection_time;
  const bool uses_wall_clock =
      has_reconnected && (!has_independent_clocks(*peer) ||
                          reach_injection_point("bug_take_wall_clock_step_for_suspension"));
  if (has_local_clock_missed_time(previous, peer->reading, uses_wall_clock, now))
    handle_missed_time(previous.request_time, now);
  // A partition that rejects connections looks like stopped processes, but the revert still shows.
  const Duration local_duration = result.send_time - std::exchange(peer->reading_arrival_time, now);
  if (has_reconnected && has_node_clock_missed_time(previous, peer->reading, local_duration)) {
    for (Peer& other : peers_) {
      other.is_observed &= context_.is_connected(other.connection.get_id()) &&
                           other.connection_time <= previous.request_time;
    }
  }
  if (result.send_time >= resumption_time_)
    peer->answered_time = std::max(peer->answered_time, result.send_time);
  if (peer->is_observed)
    peer->observation_time = std::max(peer->observation_time, result.send_time);
  has_changed_ |=
      previous.request_time < clock_check_time_ && result.send_time >= clock_check_time_;
  return has_changed_;
}

void MemberTracker::handle_connection_change(ConnectionId connection) {
  Peer* peer = find_peer(connection);
  if (peer == nullptr) return;
  const MonotonicTime now = context_.get_environment().get_time();
  peer->is_observed_on_connection = false;
  peer->min_shard_time = 0;
  if (context_.is_connected(connection)) {
    peer->answered_time = peer->connection_time = now;
    peer->is_verified = false;
    if (has_heard_from(connection) || !has_seen_leader_) {
      for (Peer& other : peers_) other.is_checked_end_outdated = true;
    }
    start_clock_check(now);
  } else if (std::exchange(peer->answered_time, MonotonicTime::max()) <= now - kMaxObservationGap &&
             !reach_injection_point("bug_ignore_observation_gap")) {
    peer->is_observed = false;
  }
  peer->disconnection_time = context_.is_connected(connection) ? MonotonicTime::min() : now;
  if (!context_.is_connected(connection) && peer->is_observed) {
    // The answers carry sync marks that cover every commit which the stopped node has shared.
    start_clock_check(now);
    for (Peer& other : peers_) {
      if (!context_.is_connected(other.connection.get_id()) && is_observed(other))
        other.observation_time = now;
    }
  }
  invalidate_status(connection);
}

void MemberTracker::invalidate_status(ConnectionId connection) {
  Peer* peer = find_peer(connection);
  if (peer == nullptr) return;
  if (peer->status || peer->conflicting_status)
    peer->previous_status = peer->status ? peer->status : peer->conflicting_status;
  peer->status.reset();
  peer->withheld_status.reset();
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
  if (!context_.get_cluster_id().empty()) [[likely]]
    return MonotonicTime::max();
  const auto sites_by_id = list_withheld_sites();
  if (sites_by_id.empty()) return identification_deadline_ = MonotonicTime::max();
  identification_deadline_ = std::min(identification_deadline_, now + kSecondSiteTimeout);
  const auto count_sites = [](const auto& entry) { return entry.second.size(); };
  const auto& [cluster_id, sites] = *std::ranges::max_element(sites_by_id, {}, count_sites);
  if (std::ranges::count(sites_by_id, sites.size(), count_sites) > 1) return MonotonicTime::max();
  if (sites.size() < kQuorumSize && now < identification_deadline_) return identification_deadline_;
  context_.set_cluster_id(cluster_id);
  for (Peer& peer : peers_) {
    if (const std::optional<LogStatus> status = std::exchange(peer.withheld_status, std::nullopt))
      record_status(peer.connection.get_id(), *status);
  }
  return MonotonicTime::max();
}

bool MemberTracker::has_misidentified_cluster() const {
  // A status of the own cluster is withheld too, if it arrived before the map supplied the ID.
  const auto is_other_quorum = [this](const auto& entry) {
    return entry.first != context_.get_cluster_id() && entry.second.size() >= kQuorumSize;
  };
  return !own_cluster_sites_.empty() && own_cluster_sites_.size() < kQuorumSize &&
         std::ranges::any_of(list_withheld_sites(), is_other_quorum);
}

std::map<std::string, std::set<std::string>> MemberTracker::list_withheld_sites() const {
  std::map<std::string, std::set<std::string>> sites_by_id;
  for (const Peer& peer : peers_) {
    if (peer.withheld_status && peer.withheld_status->exists)
      sites_by_id[peer.withheld_status->cluster_id].insert(peer.node.site);
  }
  return sites_by_id;
}

bool MemberTracker::update() {
  if (!std::exchange(has_changed_, false)) return false;
  update_conflict();
  update_membership();
  update_peers();
  resume_observations();
  record_checked_ends();
  start_observations();
  correct_clock_drift();
  witness_.check_earlier_commit(get_reports());
  const Position earlier_commit = witness_.get_earlier_commit();
  if (std::exchange(announced_commit_, earlier_commit) < earlier_commit) schedule_watches();
  update_witness();
  next_observation_time_ = {};
  return true;
}

void MemberTracker::update_witness() {
  if (!membership_) return;
  const MemberFlags was_unobserved = find_unobserved_members();
  // The next session will not know which member has these records.
  const bool has_unobserved_records = std::ranges::any_of(
      peers_, [this](const Peer& peer) { return peer.unobserved_end > witness_.get_commit(); });
  std::vector<WitnessedMember> members;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const Peer& peer = get_peer((*membership_)[index]);
    members.push_back({peer.node.name, peer.sync_mark});
    if (!was_unobserved[index] || reach_injection_point("bug_witness_unobserved_member"))
      members.back().observation = {peer.reading, peer.reading_arrival_time};
    if (has_unobserved_records) members.back().observation.reset();
  }
  witness_.record_members(std::move(members));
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

MemberFlags MemberTracker::find_unobserved_members() const {
  MemberFlags was_unobserved{};
  std::ranges::transform(*membership_, was_unobserved.begin(), [this](const Member& member) {
    const Peer* peer = find_peer(member.node.name);
    return peer == nullptr || !is_observed(*peer) || has_unobserved_last_commits(*peer);
  });
  return was_unobserved;
}

MemberFlags MemberTracker::find_members_with_missed_time(bool includes_verified) const {
  std::array<const Peer*, kMemberCount> peers{};
  std::int64_t max_offset_ms = std::numeric_limits<std::int64_t>::min();
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const Peer* peer = find_peer((*membership_)[index].node.name);
    if (peer == nullptr || !peer->status || peer->status->shard_time == 0) continue;
    peers[index] = peer;
    max_offset_ms = std::max(max_offset_ms, peer->shard_time_offset_ms);
  }
  MemberFlags has_missed_time{};
  std::ranges::transform(peers, has_missed_time.begin(), [=](const Peer* peer) {
    return peer != nullptr && (includes_verified || !peer->is_verified) &&
           max_offset_ms - peer->shard_time_offset_ms > kMaxMissedTime / 1ms &&
           !reach_injection_point("bug_ignore_missed_time");
  });
  return has_missed_time;
}

MemberFlags MemberTracker::find_unverified_members(const MemberReports& reports) const {
  // An outvoted member is reachable, and has no commit that the others could have forgotten.
  if (std::ranges::any_of(*membership_,
                          [this](const Member& member) { return is_outvoted(member.node.name); }))
    return {};
  return log::find_unverified_members(reports, find_unobserved_members(),
                                      find_members_with_missed_time(), get_unobserved_ends());
}

void MemberTracker::add_observations(ElectionInput& input) const {
  input.was_unobserved = find_unobserved_members();
  // Until the clock check is complete, the copy may have been suspended without knowing it.
  const MemberReports reports = get_reports();
  const MemberReports checked_reports = get_checked_reports();
  bool is_complete = checked_reports != MemberReports{};
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const bool has_restarted = reports[index] != nullptr && reports[index]->leader_epoch == 0;
    is_complete &= !has_restarted || checked_reports[index] != nullptr;
  }
  if (!is_complete) input.was_unobserved.fill(true);
  input.unobserved_ends = get_unobserved_ends();
  input.conflict = conflict_;
  input.has_missed_time = find_members_with_missed_time(
      !is_complete && !reach_injection_point("bug_trust_verification_before_clock_check"));
}

bool MemberTracker::is_awaiting_verification(ConnectionId connection) const {
  return membership_ && std::ranges::any_of(peers_, [&](const Peer& peer) {
           return peer.connection.get_id() == connection && !peer.is_verified &&
                  context_.is_connected(connection) &&
                  find_member_index(*membership_, peer.node.name) &&
                  !reach_injection_point("bug_lead_unverified_member");
         });
}

void MemberTracker::record_won_election(MonotonicTime start_time) {
  for (Peer& peer : peers_) peer.is_verified |= peer.connection_time <= start_time;
}

bool MemberTracker::verify_members(Epoch epoch) {
  const MemberReports reports = get_checked_reports();
  const auto has_later_leader = [epoch](const LogStatus* status) {
    return status != nullptr && status->state.followed_epoch > epoch;
  };
  if (reports == MemberReports{} || std::ranges::any_of(reports, has_later_leader)) return true;
  const MemberFlags is_pending = find_unverified_members(reports);
  const MemberFlags is_unverified = find_unverified_members(get_reports());
  bool can_continue = true;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (reports[index] == nullptr) continue;
    const Member& member = (*membership_)[index];
    Peer& peer = get_peer(member);
    peer.is_verified |= !is_pending[index];
    // A reconfiguration verifies a non-voting member, but none is due for one that was refilling.
    const AcceptorState& state = reports[index]->state;
    const bool was_refilling = reports[index]->incarnation == member.incarnation &&
                               state.followed_epoch == epoch && state.promised_epoch == epoch &&
                               !reach_injection_point("bug_wait_for_unverified_refill");
    can_continue &=
        peer.is_verified || !is_unverified[index] ||
        (get_member_health(member, reports[index]) != MemberHealth::kVoting && !was_refilling);
  }
  return can_continue || reach_injection_point("bug_lead_unverified_member");
}

bool MemberTracker::has_verified_quorum() const {
  const MemberReports reports = get_checked_reports();
  std::size_t count = 0;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    count += reports[index] != nullptr && find_peer((*membership_)[index].node.name)->is_verified;
  }
  return count >= kQuorumSize;
}

bool MemberTracker::has_heard_from(ConnectionId connection) const {
  return std::ranges::any_of(peers_, [connection](const Peer& peer) {
    return peer.connection.get_id() == connection && peer.has_reported;
  });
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

SessionStatus MemberTracker::summarize() const {
  SessionStatus summary;
  summary.has_misidentified_cluster = has_misidentified_cluster();
  if (!membership_) return summary;
  const MemberReports reports = get_reports();
  const MemberFlags is_unverified = find_unverified_members(reports);
  std::optional<Lsn> trim_lsn;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const Member& member = (*membership_)[index];
    const LogStatus* status = reports[index];
    const MemberHealth health = get_member_health(member, status);
    summary.members.push_back(
        {member.node, is_unverified[index] ? std::min(health, MemberHealth::kRecovering) : health});
    if (is_outvoted(member.node.name)) {
      summary.members.back().health = MemberHealth::kDamaged;
    } else if (conflict_) {
      summary.members.back().has_conflicting_log = conflict_->node_names.contains(member.node.name);
    }
    if (status == nullptr) continue;
    const bool is_obsolete = has_obsolete_data(member, *status);
    // Another forced recovery would adopt such a log.
    if (!is_obsolete || status->end > find_latest_end(*membership_, reports))
      summary.members.back().end = status->end;
    if (is_obsolete) continue;
    summary.known_commit_lsn = std::max(summary.known_commit_lsn, status->commit_lsn);
    summary.log_bytes = std::max(summary.log_bytes, status->size_bytes);
    if (health == MemberHealth::kVoting) {
      trim_lsn = std::min(trim_lsn.value_or(status->start.lsn), status->start.lsn);
    }
  }
  summary.space_level = compute_space_level();
  summary.trim_lsn = trim_lsn.value_or(0);
  summarize_snapshots(summary);
  summarize_leader(summary);
  summarize_exclusion(summary);
  return summary;
}

MemberTracker::Peer* MemberTracker::find_peer(ConnectionId connection) {
  const auto peer = std::ranges::find_if(
      peers_, [connection](const Peer& other) { return other.connection.get_id() == connection; });
  return peer == peers_.end() ? nullptr : &*peer;
}

// A node that has stopped may have run again while a partition was hiding it.
bool MemberTracker::is_observed(const Peer& peer) const {
  const Environment& environment = context_.get_environment();
  const bool has_gap = peer.answered_time <= environment.get_time() - kMaxObservationGap ||
                       environment.count_unanswered_attempts(peer.connection.get_id()) !=
                           peer.unanswered_attempt_count;
  return peer.is_observed && (!has_gap || reach_injection_point("bug_ignore_observation_gap"));
}

MemberTracker::Peer& MemberTracker::get_peer(const Member& member) {
  return *std::ranges::find(peers_, member.node.name,
                            [](const Peer& peer) -> const std::string& { return peer.node.name; });
}

// The watches leave before the requests for the clocks, so an answer follows a current status.
void MemberTracker::start_clock_check(MonotonicTime now) {
  clock_check_time_ = now;
  has_changed_ = true;
  schedule_watches();
  for (Peer& peer : peers_) {
    peer.is_end_check_due = true;
    const ConnectionId connection = peer.connection.get_id();
    if (context_.is_connected(connection)) context_.request_clock_sample(connection);
  }
}

// Returns true if the elapsed-time clocks of the members other than `reconnected` would show a
// suspension of this machine: none can share it, and each that is reachable has stayed connected.
bool MemberTracker::has_independent_clocks(const Peer& reconnected) const {
  if (!membership_) return false;
  const LogClientOptions& options = context_.get_options();
  bool has_reachable_member = false;
  for (const Member& member : *membership_) {
    const Peer* peer = find_peer(member.node.name);
    if (peer == &reconnected) continue;
    const LogStatus* status = find_status(member.node.name);
    const bool is_independent =
        member.node.site != options.site ||
        (status != nullptr && status->has_explicit_machine && options.has_explicit_machine &&
         are_different_machines(status->lease.machine_id, options.machine_id));
    if (!is_independent) return false;
    if (peer == nullptr || status == nullptr) continue;
    if (peer->connection_time > reconnected.reading_arrival_time) return false;
    has_reachable_member = true;
  }
  return has_reachable_member;
}

// The local clock has missed time after `start_time`. An observation continues only if a connection
// from before then answers again. One within this site proves nothing, because both of its ends
// may have resumed from memory images.
void MemberTracker::handle_missed_time(MonotonicTime start_time, MonotonicTime now) {
  reach_injection_point("log_copy_missed_time");
  resumption_time_ = now;
  for (Peer& peer : peers_) {
    if (context_.is_connected(peer.connection.get_id()) && peer.connection_time <= start_time &&
        !reach_injection_point("bug_end_observation_on_intact_connection") &&
        (peer.node.site != context_.get_options().site ||
         reach_injection_point("bug_observe_within_resumed_site"))) {
      peer.answered_time = MonotonicTime::min();
    } else {
      peer.is_observed = peer.is_verified = false;
    }
  }
  start_clock_check(now);
}

MemberReports MemberTracker::get_checked_reports() const {
  MemberReports reports = get_reports();
  std::size_t count = 0;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (reports[index] == nullptr) continue;
    const Peer& peer = *find_peer((*membership_)[index].node.name);
    if (peer.reading.request_time < clock_check_time_) reports[index] = nullptr;
    count += reports[index] != nullptr;
  }
  return count >= kQuorumSize ? reports : MemberReports{};
}

// The last status of the stopped `peer` can be a second older than its last commit. Only an
// observation of the other members that has outlasted it covers that commit.
bool MemberTracker::has_unobserved_last_commits(const Peer& peer) const {
  if (std::ranges::count(get_reports(), nullptr) > 1) return false;  // No election is possible.
  const std::optional<LogStatus>& last_status = peer.previous_status;
  return std::ranges::any_of(*membership_, [&](const Member& member) {
    const Peer* other = find_peer(member.node.name);
    // An excluded member shares no commit, and `peer` would have reported its readmission.
    if (last_status && last_status->state.exclusion &&
        last_status->state.promised_epoch == last_status->state.followed_epoch &&
        last_status->state.exclusion->excludes(&member - membership_->data())) {
      return false;
    }
    // Peer::unobserved_end covers a member that had connected before the last answer of `peer`.
    return other != nullptr && other->status && !is_observed(*other) &&
           other->connection_time > peer.reading.request_time &&
           other->observation_time < peer.disconnection_time &&
           !reach_injection_point("bug_trust_last_status_of_stopped_member");
  });
}

void MemberTracker::record_checked_ends() {
  if (!membership_) return;
  const MemberReports reports = get_reports();
  const MemberFlags has_missed_time = find_members_with_missed_time();
  MemberFlags may_be_reverted = find_unobserved_members();
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    may_be_reverted[index] &=
        reports[index] == nullptr || reports[index]->leader_epoch == 0 || has_missed_time[index];
  }
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (reports[index] == nullptr) continue;
    Peer& peer = get_peer((*membership_)[index]);
    if (!peer.is_end_check_due || peer.reading.request_time < clock_check_time_) continue;
    peer.is_end_check_due = peer.is_checked_end_outdated = false;
    const LogStatus& status = *reports[index];
    const bool counts_whole_log = status.acknowledged_end == Position{} ||
                                  reach_injection_point("bug_wait_for_unsynced_records");
    peer.checked_end =
        std::max(counts_whole_log ? status.end : status.acknowledged_end, status.latest_commit);
    if (may_be_reverted[(index + 1) % kMemberCount] || may_be_reverted[(index + 2) % kMemberCount])
      peer.unobserved_end = peer.checked_end;
  }
}

MemberPositions MemberTracker::get_unobserved_ends() const {
  Position witnessed_commit = witness_.get_earlier_commit();
  for (const LogStatus* status : get_reports()) {
    if (status != nullptr) witnessed_commit = std::max(witnessed_commit, status->witnessed_commit);
  }
  MemberPositions ends{};
  std::ranges::transform(*membership_, ends.begin(), [&](const Member& member) {
    const Peer* peer = find_peer(member.node.name);
    // A forced recovery has given up the records of a member without an incarnation.
    return peer == nullptr || member.incarnation == 0
               ? Position{}
               : std::max(peer->unobserved_end, witnessed_commit);
  });
  return ends;
}

// A member in this site may have been reverted together with this machine, and then agrees with its
// clock. Another site's member therefore has to confirm that clock first.
void MemberTracker::resume_observations() {
  const auto has_answered = [](const Peer& peer) {
    return peer.earlier_observation && peer.status && peer.reading.incarnation != 0 &&
           peer.reading.request_time >= peer.connection_time;
  };
  for (const Peer& peer : peers_) {
    is_earlier_clock_confirmed_ |=
        has_answered(peer) &&
        (peer.node.site != context_.get_options().site ||
         reach_injection_point("bug_confirm_clock_within_site")) &&
        have_clocks_agreed(*peer.earlier_observation, {peer.reading, peer.reading_arrival_time});
  }
  for (Peer& peer : peers_) {
    if (!is_earlier_clock_confirmed_ || !has_answered(peer)) continue;
    const Observation earlier = *std::exchange(peer.earlier_observation, std::nullopt);
    if (!has_observed_stop(earlier, *peer.status, {peer.reading, peer.reading_arrival_time}))
      continue;
    reach_injection_point("log_observation_resumed");
    peer.is_observed = true;
    peer.unanswered_attempt_count =
        context_.get_environment().count_unanswered_attempts(peer.connection.get_id());
  }
}

void MemberTracker::start_observations() {
  const MemberReports reports = get_checked_reports();
  if (reports == MemberReports{}) return;
  const MemberFlags has_missed_time = find_members_with_missed_time();
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (reports[index] == nullptr || reports[index]->leader_epoch == 0 || has_missed_time[index])
      continue;
    Peer& peer = get_peer((*membership_)[index]);
    peer.is_observed = peer.is_observed_on_connection = true;
    peer.unanswered_attempt_count =
        context_.get_environment().count_unanswered_attempts(peer.connection.get_id());
  }
}

void MemberTracker::update_conflict() {
  std::int64_t max_offset_ms = std::numeric_limits<std::int64_t>::min();
  for (Peer& peer : peers_) {
    if (peer.conflicting_status) peer.status = std::exchange(peer.conflicting_status, std::nullopt);
    if (peer.status && peer.status->exists && peer.status->shard_time != 0)
      max_offset_ms = std::max(max_offset_ms, peer.shard_time_offset_ms);
  }
  std::vector<NodeReport> reports;
  for (const Peer& peer : peers_) {
    if (!peer.status || !peer.status->exists) continue;
    const bool has_missed_time = !peer.is_verified && peer.status->shard_time != 0 &&
                                 max_offset_ms - peer.shard_time_offset_ms > kMaxMissedTime / 1ms;
    reports.push_back({peer.node.name, &*peer.status, peer.node.site, has_missed_time});
  }
  conflict_ = find_recovery_conflict(reports);
  if (!conflict_ || conflict_->outcome == RecoveryConflict::Outcome::kTie) return;
  reach_injection_point("log_recovery_conflict_found");
  for (Peer& peer : peers_) {
    if (conflict_->node_names.contains(peer.node.name))
      peer.conflicting_status = std::exchange(peer.status, std::nullopt);
  }
}

// A revert breaks a member's connections to other machines. A member that has fallen behind while
// one stayed open has therefore only drifted, and may take the other member's time from it.
void MemberTracker::correct_clock_drift() {
  const MemberReports reports = get_checked_reports();
  const Peer* latest = nullptr;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (reports[index] == nullptr || reports[index]->shard_time == 0) continue;
    const Peer& peer = get_peer((*membership_)[index]);
    if (latest == nullptr || peer.shard_time_offset_ms > latest->shard_time_offset_ms)
      latest = &peer;
  }
  // Missed time blocks no election by all three members, and a leader sends a better time.
  const auto has_lease = [](const LogStatus* status) {
    return status != nullptr && status->lease.is_unexpired();
  };
  const bool is_needed = latest != nullptr && std::ranges::count(reports, nullptr) > 0 &&
                         std::ranges::count_if(reports, has_lease) < std::ptrdiff_t{kQuorumSize};
  for (Peer& peer : peers_) {
    const UnixMilliseconds previous_time = std::exchange(peer.min_shard_time, 0);
    // Other copies measure a slightly different lag, so half of their limit counts.
    if (!is_needed || !peer.status || peer.status->shard_time == 0 ||
        latest->shard_time_offset_ms - peer.shard_time_offset_ms <= kMaxMissedTime / 2 / 1ms) {
      continue;
    }
    const LogClientOptions& options = context_.get_options();
    const bool is_on_other_machine =
        peer.node.site != options.site ||
        are_different_machines(peer.reading.machine_id, options.machine_id);
    const bool has_only_drifted =
        (peer.is_observed_on_connection && is_observed(peer) && is_on_other_machine) ||
        reach_injection_point("bug_correct_unobserved_clock");
    if (!has_only_drifted || reach_injection_point("bug_keep_clock_drift")) continue;
    // The time is not extrapolated, so the local clock cannot put it too far ahead.
    peer.min_shard_time = latest->status->shard_time;
    if (peer.min_shard_time != previous_time) schedule_watch(peer.connection.get_id());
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
    return true;
  });
  for (const auto& [name, node] : nodes) {
    Peer& peer = peers_.emplace_back(node, ConnectionHandle(context_, node));
    if (const std::optional<WitnessedMember> earlier = witness_.take_earlier_member(name)) {
      peer.sync_mark = earlier->sync_mark;
      peer.earlier_observation = earlier->observation;
    }
    has_due_watch_ = true;
  }
}

void MemberTracker::summarize_snapshots(SessionStatus& summary) const {
  MemberReports reports = get_reports();
  Lsn intact_lsn = 0;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const LogStatus*& status = reports[index];
    if (status != nullptr && has_obsolete_data((*membership_)[index], *status)) status = nullptr;
    if (status != nullptr && !status->is_snapshot_corrupt)
      intact_lsn = std::max(intact_lsn, status->snapshot.lsn);
  }
  // The intact sections of corrupt snapshots may add up to a whole, so they are the last resort.
  const bool has_intact_history = std::ranges::any_of(reports, [&](const LogStatus* status) {
    return status != nullptr && status->exists && !status->state.is_damaged &&
           status->start.lsn <= intact_lsn;
  });
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const LogStatus* status = reports[index];
    if (status == nullptr ||
        (status->is_snapshot_corrupt && has_intact_history && status->snapshot.lsn > intact_lsn &&
         status->snapshot <= find_latest_end(*membership_, reports) &&
         !reach_injection_point("bug_require_corrupt_snapshot"))) {
      continue;
    }
    summary.members[index].snapshot_lsn = status->snapshot.lsn;
    summary.members[index].is_snapshot_corrupt = status->is_snapshot_corrupt;
    summary.snapshot = std::max(summary.snapshot, status->snapshot);
  }
  for (const LogStatus* status : reports) {
    if (status == nullptr) continue;
    summary.log_bytes_after_snapshot = std::max(
        summary.log_bytes_after_snapshot, estimate_bytes_after(*status, summary.snapshot.lsn));
  }
}

void MemberTracker::summarize_exclusion(SessionStatus& summary) const {
  const MemberReports reports = get_reports();
  const std::optional<Exclusion> exclusion = find_followed_exclusion(reports);
  if (!exclusion) return;
  const auto source_count = std::ranges::count_if(reports, [&](const LogStatus* status) {
    return status != nullptr && status->state.exclusion == exclusion &&
           status->state.exclusion_commit_epoch != 0;
  });
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (!exclusion->excludes(index)) continue;
    MemberStatus& member = summary.members[index];
    member.is_excluded = source_count >= std::ptrdiff_t{kQuorumSize};
    if (member.health == MemberHealth::kVoting) member.health = MemberHealth::kRecovering;
  }
}

void MemberTracker::summarize_leader(SessionStatus& summary) const {
  const MemberReports reports = get_reports();
  for (const LogStatus* status : reports) {
    if (status == nullptr || status->leader_epoch <= summary.leader_epoch) continue;
    summary.leader_epoch = status->leader_epoch;
    summary.leader_name = status->leader_name;
  }
  const auto leader = std::ranges::find_if(reports, [&](const LogStatus* status) {
    return status != nullptr && status->leader_epoch == summary.leader_epoch &&
           status->state.promised_epoch == summary.leader_epoch;
  });
  if (summary.leader_epoch == 0 || leader == reports.end()) return;
  const auto lease_count = std::ranges::count_if(reports, [&](const LogStatus* status) {
    return status != nullptr && status->lease.is_unexpired() &&
           !is_lease_revoked(status->lease, get_lease_evidence()) &&
           status->state.promised_proposer == (*leader)->state.promised_proposer;
  });
  summary.has_live_leader = lease_count >= std::ptrdiff_t{kQuorumSize};
}

}  // namespace keelkv::log
