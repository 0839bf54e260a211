#include "log/client/revert_detector.h"

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "base/injection.h"

namespace keelkv::log {
namespace {

using View = RevertDetector::View;

// A member answers a request for its clock twice a second. A connection that closes after a longer
// silence has timed out, or this process was suspended.
constexpr Duration kMaxObservationGap = 1s;
constexpr std::int64_t kNoOffset = std::numeric_limits<std::int64_t>::min();

const std::string& get_member_name(const View& view, std::size_t index) {
  return (*view.membership)[index].node.name;
}

const RevertDetector::NodeView& get_node_view(const View& view, std::string_view name) {
  const auto node = std::ranges::find(view.nodes, name, &RevertDetector::NodeView::name);
  KEELKV_CHECK(node != view.nodes.end(), "the view lacks log node {:?}", name);
  return *node;
}

}  // namespace

void RevertDetector::add_node(const NodeAddress& address, bool is_connected,
                              const std::optional<WitnessedMember>& earlier) {
  Node& node = nodes_[address.name] = {.site = address.site, .is_connected = is_connected};
  if (!earlier) return;
  node.sync_mark = earlier->sync_mark;
  // No observation outlasts its session: the member may have committed and been reverted since.
  node.is_observed = reach_injection_point("bug_resume_witnessed_observation");
}

void RevertDetector::record_status(std::string_view name, const LogStatus& status,
                                   MonotonicTime now,
                                   absl::FunctionRef<std::uint64_t()> generate_nonce) {
  Node& node = get_node(name);
  node.has_reported = true;
  node.shard_time_offset_ms = status.shard_time - now.time_since_epoch() / 1ms;
  // The status of a reverted node must not replace the evidence against it. A node that keeps its
  // incarnation after a Watch with that evidence has been recovered by force, and is watched anew.
  SyncMark& mark = node.sync_mark;
  if (mark.incarnation != status.incarnation || mark.synced_sequence < status.synced_sequence ||
      (mark.precedes_recovery(status.last_recovery_time) &&
       !reach_injection_point("bug_keep_mark_from_before_recovery"))) {
    mark = {status.incarnation, status.synced_sequence, generate_nonce(),
            status.last_recovery_time};
  }
}

std::optional<RevertDetector::Action> RevertDetector::record_answer(
    std::string_view name, const LeaseResult& result, MonotonicTime now,
    absl::FunctionRef<View()> make_view) {
  Node& node = get_node(name);
  if (result.send_time < node.get_request_time()) return std::nullopt;
  const ClockReading reading = make_clock_reading(result);
  const bool has_reconnected = node.get_request_time() < node.connection_time;
  const bool uses_wall_clock =
      has_reconnected && (!has_independent_clocks(make_view(), name) ||
                          reach_injection_point("bug_take_wall_clock_step_for_suspension"));
  const auto [previous, previous_arrival_time] = std::exchange(node.last_answer, {reading, now});
  const bool is_resumed = has_local_clock_missed_time(previous, reading, uses_wall_clock, now);
  if (is_resumed) handle_missed_time(previous.request_time, now);
  // A partition that rejects connections looks like stopped processes, but the revert still shows.
  if (has_reconnected &&
      has_node_clock_missed_time(previous, reading, result.send_time - previous_arrival_time)) {
    for (auto& [other_name, other] : nodes_)
      other.is_observed &= other.is_connected && other.connection_time <= previous.request_time;
  }
  if (has_reconnected) {
    node.has_continuous_clock &= previous.incarnation == reading.incarnation &&
                                 reading.node_time - previous.node_time + kMaxMissedTime >=
                                     result.send_time - previous_arrival_time;
  }
  if (result.send_time >= resumption_time_)
    node.answered_time = std::max(node.answered_time, result.send_time);
  if (node.is_observed) node.observation_time = std::max(node.observation_time, result.send_time);
  if (is_resumed) return Action::kStartClockCheck;
  const bool answers_check =
      previous.request_time < clock_check_time_ && result.send_time >= clock_check_time_;
  return answers_check ? Action::kUpdate : Action::kNone;
}

RevertDetector::Action RevertDetector::handle_connection(std::string_view name,
                                                         bool has_seen_leader, MonotonicTime now) {
  Node& node = get_node(name);
  node.is_connected = true;
  node.has_continuous_clock |= node.is_verified;
  node.is_observed_on_connection = node.is_verified = false;
  node.min_shard_time = 0;
  node.answered_time = node.connection_time = now;
  node.disconnection_time = MonotonicTime::min();
  if (node.has_reported || !has_seen_leader) {
    for (auto& [other_name, other] : nodes_) other.is_checked_end_outdated = true;
  }
  start_clock_check(now);
  return Action::kStartClockCheck;
}

RevertDetector::Action RevertDetector::handle_disconnection(std::string_view name,
                                                            const View& view) {
  Node& node = get_node(name);
  node.is_connected = node.is_observed_on_connection = false;
  node.min_shard_time = 0;
  node.disconnection_time = view.now;
  if (std::exchange(node.answered_time, MonotonicTime::max()) <= view.now - kMaxObservationGap &&
      !reach_injection_point("bug_ignore_observation_gap")) {
    node.is_observed = false;
  }
  if (!node.is_observed) return Action::kNone;
  for (auto& [other_name, other] : nodes_) {
    if (!other.is_connected && is_observed(view, other_name)) other.observation_time = view.now;
  }
  // The answers carry sync marks that cover every commit which the stopped node has shared.
  start_clock_check(view.now);
  return Action::kStartClockCheck;
}

std::vector<std::string_view> RevertDetector::update(const View& view) {
  if (view.membership != nullptr) record_checked_ends(view);
  start_observations(view);
  return correct_clock_drift(view);
}

void RevertDetector::complete_watch(std::string_view name, Watch& watch) const {
  const Node& node = get_node(name);
  watch.sync_mark = node.sync_mark;
  watch.min_shard_time = node.min_shard_time;
}

std::optional<Position> RevertDetector::find_checked_end(std::string_view name) const {
  const Node& node = get_node(name);
  return node.is_checked_end_outdated ? std::nullopt : std::optional(node.checked_end);
}

bool RevertDetector::has_missed_time(const View& view, std::string_view name) const {
  const Node& node = get_node(name);
  const auto is_ahead = [&](const NodeView& other) {
    return other.status != nullptr && other.status->exists && other.status->shard_time != 0 &&
           get_node(other.name).shard_time_offset_ms - node.shard_time_offset_ms >
               kMaxMissedTime / 1ms;
  };
  const LogStatus* status = get_node_view(view, name).status;
  return !node.is_verified && status != nullptr && status->shard_time != 0 &&
         std::ranges::any_of(view.nodes, is_ahead);
}

RevertEvidence RevertDetector::collect_evidence(const View& view) const {
  // Until the clock check is complete, the copy may have been suspended without knowing it.
  const MemberReports checked_reports = get_checked_reports(view);
  bool is_complete = checked_reports != MemberReports{};
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const LogStatus* status = view.reports[index];
    const bool has_restarted = status != nullptr && status->leader_epoch == 0;
    is_complete &= !has_restarted || checked_reports[index] != nullptr;
  }
  const bool includes_verified =
      !is_complete && !reach_injection_point("bug_trust_verification_before_clock_check");
  return {is_complete ? find_unobserved_members(view) : MemberFlags{true, true, true},
          find_members_without_current_time(view, includes_verified), get_unobserved_ends(view)};
}

RevertEvidence RevertDetector::predict_evidence(const View& view) const {
  MemberFlags is_behind = find_members_without_current_time(view);
  // A leader needs no shard time from a member whose clock it has compared with its own throughout.
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (is_behind[index] && view.reports[index]->shard_time == 0 &&
        resumption_time_ == MonotonicTime::min()) {
      is_behind[index] = !get_node(get_member_name(view, index)).has_continuous_clock &&
                         !reach_injection_point("bug_verify_member_without_time");
    }
  }
  return {find_unobserved_members(view), is_behind, get_unobserved_ends(view)};
}

MemberFlags RevertDetector::find_unverified_members(const View& view,
                                                    const MemberReports& reports) const {
  // An outvoted member is reachable, and has no commit that the others could have forgotten.
  if (view.has_outvoted_member) return {};
  return log::find_unverified_members(reports, predict_evidence(view));
}

std::vector<WitnessedMember> RevertDetector::list_witnessed_members(
    const Membership& membership) const {
  std::vector<WitnessedMember> members;
  for (const Member& member : membership)
    members.push_back({member.node.name, get_node(member.node.name).sync_mark});
  return members;
}

void RevertDetector::record_won_election(MonotonicTime start_time) {
  for (auto& [name, node] : nodes_) node.is_verified |= node.connection_time <= start_time;
}

bool RevertDetector::verify_members(const View& view, Epoch epoch) {
  const MemberReports reports = get_checked_reports(view);
  const auto has_later_leader = [epoch](const LogStatus* status) {
    return status != nullptr && status->state.followed_epoch > epoch;
  };
  if (reports == MemberReports{} || std::ranges::any_of(view.reports, has_later_leader))
    return true;
  const MemberFlags is_pending = find_unverified_members(view, reports);
  const MemberFlags is_unverified = find_unverified_members(view, view.reports);
  bool can_continue = true;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (reports[index] == nullptr) continue;
    const Member& member = (*view.membership)[index];
    Node& node = get_node(member.node.name);
    node.is_verified |= !is_pending[index];
    // A reconfiguration verifies a non-voting member, but none is due for one that was refilling.
    const AcceptorState& state = reports[index]->state;
    const bool was_refilling = reports[index]->incarnation == member.incarnation &&
                               state.followed_epoch == epoch && state.promised_epoch == epoch &&
                               !reach_injection_point("bug_wait_for_unverified_refill");
    can_continue &=
        node.is_verified || !is_unverified[index] ||
        (get_member_health(member, reports[index]) != MemberHealth::kVoting && !was_refilling);
  }
  return can_continue || reach_injection_point("bug_lead_unverified_member");
}

bool RevertDetector::has_verified_quorum(const View& view) const {
  const MemberReports reports = get_checked_reports(view);
  std::size_t count = 0;
  for (std::size_t index = 0; index < kMemberCount; ++index)
    count += reports[index] != nullptr && is_verified(get_member_name(view, index));
  return count >= kQuorumSize;
}

RevertDetector::Node& RevertDetector::get_node(std::string_view name) {
  return const_cast<Node&>(std::as_const(*this).get_node(name));
}

const RevertDetector::Node& RevertDetector::get_node(std::string_view name) const {
  const auto entry = nodes_.find(name);
  KEELKV_CHECK(entry != nodes_.end(), "log node {:?} has not been added", name);
  return entry->second;
}

// A node that has stopped may have run again while a partition was hiding it.
bool RevertDetector::is_observed(const View& view, std::string_view name) const {
  const Node& node = get_node(name);
  const bool has_gap =
      node.answered_time <= view.now - kMaxObservationGap ||
      get_node_view(view, name).unanswered_attempt_count != node.unanswered_attempt_count;
  return node.is_observed && (!has_gap || reach_injection_point("bug_ignore_observation_gap"));
}

void RevertDetector::start_observation(const View& view, std::string_view name) {
  Node& node = get_node(name);
  node.is_observed = true;
  node.unanswered_attempt_count = get_node_view(view, name).unanswered_attempt_count;
}

void RevertDetector::start_clock_check(MonotonicTime now) {
  clock_check_time_ = now;
  for (auto& [name, node] : nodes_) node.is_end_check_due = true;
}

// Returns true if the elapsed-time clocks of the other members would show a suspension of this
// machine: none can share it, and each that is reachable has stayed connected.
bool RevertDetector::has_independent_clocks(const View& view,
                                            std::string_view reconnected_name) const {
  const MonotonicTime last_answer_time = get_node(reconnected_name).last_answer.arrival_time;
  bool has_reachable_member = false;
  for (std::size_t index = 0; view.membership != nullptr && index < kMemberCount; ++index) {
    const NodeAddress& address = (*view.membership)[index].node;
    if (address.name == reconnected_name) continue;
    const LogStatus* status = view.reports[index];
    const bool is_independent =
        address.site != options_.site ||
        (status != nullptr && status->has_explicit_machine && options_.has_explicit_machine &&
         are_different_machines(status->lease.machine_id, options_.machine_id));
    if (!is_independent) return false;
    if (status == nullptr) continue;
    if (get_node(address.name).connection_time > last_answer_time) return false;
    has_reachable_member = true;
  }
  return has_reachable_member;
}

// The local clock has missed time after `start_time`. An observation continues only if a connection
// from before then answers again. One within this site proves nothing, because both of its ends
// may have resumed from memory images.
void RevertDetector::handle_missed_time(MonotonicTime start_time, MonotonicTime now) {
  reach_injection_point("log_copy_missed_time");
  resumption_time_ = now;
  for (auto& [name, node] : nodes_) {
    if (node.is_connected && node.connection_time <= start_time &&
        !reach_injection_point("bug_end_observation_on_intact_connection") &&
        (node.site != options_.site || reach_injection_point("bug_observe_within_resumed_site"))) {
      node.answered_time = MonotonicTime::min();
    } else {
      node.is_observed = node.is_verified = false;
    }
  }
  start_clock_check(now);
}

MemberReports RevertDetector::get_checked_reports(const View& view) const {
  MemberReports reports = view.reports;
  std::size_t count = 0;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (reports[index] == nullptr) continue;
    if (get_node(get_member_name(view, index)).get_request_time() < clock_check_time_)
      reports[index] = nullptr;
    count += reports[index] != nullptr;
  }
  return count >= kQuorumSize ? reports : MemberReports{};
}

// The last status of the stopped member `name` can be a second older than its last commit. Only an
// observation of the other members that has outlasted it covers that commit.
bool RevertDetector::has_unobserved_last_commits(const View& view, std::string_view name) const {
  if (std::ranges::count(view.reports, nullptr) > 1) return false;  // No election is possible.
  const Node& node = get_node(name);
  const LogStatus* last_status = get_node_view(view, name).previous_status;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    // An excluded member shares no commit, and `name` would have reported its readmission.
    if (last_status != nullptr && last_status->state.exclusion &&
        last_status->state.promised_epoch == last_status->state.followed_epoch &&
        last_status->state.exclusion->excludes(index)) {
      continue;
    }
    // Node::unobserved_end covers a member that had connected before the last answer of `name`.
    const Node& other = get_node(get_member_name(view, index));
    if (view.reports[index] != nullptr && !is_observed(view, get_member_name(view, index)) &&
        other.connection_time > node.get_request_time() &&
        other.observation_time < node.disconnection_time &&
        !reach_injection_point("bug_trust_last_status_of_stopped_member")) {
      return true;
    }
  }
  return false;
}

MemberFlags RevertDetector::find_unobserved_members(const View& view) const {
  MemberFlags was_unobserved{};
  std::ranges::transform(*view.membership, was_unobserved.begin(), [&](const Member& member) {
    return !is_observed(view, member.node.name) ||
           has_unobserved_last_commits(view, member.node.name);
  });
  return was_unobserved;
}

MemberFlags RevertDetector::find_members_with_missed_time(const View& view,
                                                          bool includes_verified) const {
  std::array<const Node*, kMemberCount> nodes{};
  std::int64_t max_offset_ms = kNoOffset;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (view.reports[index] == nullptr || view.reports[index]->shard_time == 0) continue;
    nodes[index] = &get_node(get_member_name(view, index));
    max_offset_ms = std::max(max_offset_ms, nodes[index]->shard_time_offset_ms);
  }
  MemberFlags is_behind{};
  std::ranges::transform(nodes, is_behind.begin(), [=](const Node* node) {
    return node != nullptr && (includes_verified || !node->is_verified) &&
           max_offset_ms - node->shard_time_offset_ms > kMaxMissedTime / 1ms &&
           !reach_injection_point("bug_ignore_missed_time");
  });
  return is_behind;
}

// A member that has yet to get the leader's time reports none while it honors a lease. In an image
// that lease can outlast the others' evidence of its end.
MemberFlags RevertDetector::find_members_without_current_time(const View& view,
                                                              bool includes_verified) const {
  MemberFlags is_behind = find_members_with_missed_time(view, includes_verified);
  const bool lacks_member = std::ranges::count(view.reports, nullptr) > 0;
  for (std::size_t index = 0; lacks_member && index < kMemberCount; ++index) {
    const LogStatus* status = view.reports[index];
    is_behind[index] |= status != nullptr && status->shard_time == 0 &&
                        (includes_verified || !is_verified(get_member_name(view, index))) &&
                        !reach_injection_point("bug_trust_member_without_time");
  }
  return is_behind;
}

MemberPositions RevertDetector::get_unobserved_ends(const View& view) const {
  Position witnessed_commit = view.earlier_commit;
  for (const LogStatus* status : view.reports) {
    if (status != nullptr) witnessed_commit = std::max(witnessed_commit, status->witnessed_commit);
  }
  MemberPositions ends{};
  std::ranges::transform(*view.membership, ends.begin(), [&](const Member& member) {
    // A forced recovery has given up the records of a member without an incarnation.
    return member.incarnation == 0
               ? Position{}
               : std::max(get_node(member.node.name).unobserved_end, witnessed_commit);
  });
  return ends;
}

void RevertDetector::record_checked_ends(const View& view) {
  const MemberReports& reports = view.reports;
  const MemberFlags is_behind = find_members_without_current_time(view);
  MemberFlags may_be_reverted = find_unobserved_members(view);
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    may_be_reverted[index] &=
        reports[index] == nullptr || reports[index]->leader_epoch == 0 || is_behind[index];
  }
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (reports[index] == nullptr) continue;
    Node& node = get_node(get_member_name(view, index));
    if (!node.is_end_check_due || node.get_request_time() < clock_check_time_) continue;
    node.is_end_check_due = node.is_checked_end_outdated = false;
    const LogStatus& status = *reports[index];
    const bool counts_whole_log = status.acknowledged_end == Position{} ||
                                  reach_injection_point("bug_wait_for_unsynced_records");
    node.checked_end =
        std::max(counts_whole_log ? status.end : status.acknowledged_end, status.latest_commit);
    if (may_be_reverted[(index + 1) % kMemberCount] || may_be_reverted[(index + 2) % kMemberCount])
      node.unobserved_end = node.checked_end;
  }
}

void RevertDetector::start_observations(const View& view) {
  const MemberReports reports = get_checked_reports(view);
  if (reports == MemberReports{}) return;
  const MemberFlags is_behind = find_members_without_current_time(view);
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (reports[index] == nullptr || reports[index]->leader_epoch == 0 || is_behind[index])
      continue;
    start_observation(view, get_member_name(view, index));
    get_node(get_member_name(view, index)).is_observed_on_connection = true;
  }
}

// A revert breaks a member's connections to other machines. A member that has fallen behind while
// one stayed open has therefore only drifted, and may take the other member's time from it.
std::vector<std::string_view> RevertDetector::correct_clock_drift(const View& view) {
  const MemberReports reports = get_checked_reports(view);
  std::int64_t latest_offset_ms = kNoOffset;
  UnixMilliseconds latest_time = 0;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (reports[index] == nullptr || reports[index]->shard_time == 0) continue;
    const std::int64_t offset_ms = get_node(get_member_name(view, index)).shard_time_offset_ms;
    if (offset_ms <= latest_offset_ms) continue;
    latest_offset_ms = offset_ms;
    latest_time = reports[index]->shard_time;
  }
  // Missed time blocks no election by all three members, and a leader sends a better time.
  const auto has_lease = [](const LogStatus* status) {
    return status != nullptr && status->lease.is_unexpired();
  };
  const bool is_needed = latest_time != 0 && std::ranges::count(reports, nullptr) > 0 &&
                         std::ranges::count_if(reports, has_lease) < std::ptrdiff_t{kQuorumSize};
  std::vector<std::string_view> changed_names;
  for (const NodeView& node_view : view.nodes) {
    Node& node = get_node(node_view.name);
    const UnixMilliseconds previous_time = std::exchange(node.min_shard_time, 0);
    // Other copies measure a slightly different lag, so half of their limit counts.
    if (!is_needed || node_view.status == nullptr || node_view.status->shard_time == 0 ||
        latest_offset_ms - node.shard_time_offset_ms <= kMaxMissedTime / 2 / 1ms) {
      continue;
    }
    const bool is_on_other_machine =
        node.site != options_.site ||
        are_different_machines(node.last_answer.reading.machine_id, options_.machine_id);
    const bool has_only_drifted = (node.is_observed_on_connection &&
                                   is_observed(view, node_view.name) && is_on_other_machine) ||
                                  reach_injection_point("bug_correct_unobserved_clock");
    if (!has_only_drifted || reach_injection_point("bug_keep_clock_drift")) continue;
    // The time is not extrapolated, so the local clock cannot put it too far ahead.
    node.min_shard_time = latest_time;
    if (latest_time != previous_time) changed_names.push_back(node_view.name);
  }
  return changed_names;
}

}  // namespace keelkv::log
