#include "control/map_confirmer.h"

#include <algorithm>

#include "base/injection.h"
#include "control/topology.h"

namespace keelkv::control {
namespace {

// These bound the messages that a storm of AUTH commands causes.
constexpr Duration kMinRoundInterval = 2ms;
constexpr Duration kMinRoundIntervalPerDataNode = 5ms;
constexpr Duration kRetryInterval = 200ms;
constexpr Duration kDataNodeTimeout = 1s;
// A node reconnects to the log nodes, and has their status, within this time.
constexpr Duration kLogStatusDelay = 3s;
// Log nodes that answer at once take less than this. It is below the timeout of every request that
// must wait for a round.
constexpr Duration kPromptLogStatusDelay = 700ms;
constexpr std::size_t kMaxTargetCount = 64;

// Returns whether the log nodes of two sites have last reported another cluster than `map`'s.
bool is_cluster_replaced(const ClusterMap& map, const ClusterView& view) {
  std::set<std::string_view> sites;
  for (const auto& [name, node] : map.nodes) {
    const std::string& cluster_id = view.get_node(name).cluster_id;
    if (!cluster_id.empty() && cluster_id != map.cluster.id) sites.insert(node.site);
  }
  return sites.size() >= log::kQuorumSize;
}

}  // namespace

MapConfirmer::MapConfirmer(SystemLog& system_log, SystemShardHost& host, const ClusterView& view,
                           Duration round_interval)
    : system_log_(system_log),
      host_(host),
      view_(view),
      round_interval_(round_interval),
      waiter_([&host] { host.request_poll(); }) {}

void MapConfirmer::confirm_map(Duration timeout, std::function<void(bool)> callback) {
  // A round that is running may have missed a change that was acknowledged since it started.
  const std::uint64_t number = last_round_.number + 1;
  requested_round_number_ = number;
  const auto is_decided = [this, number, timeout] {
    return confirmed_round_.number >= number ||
           (first_failed_round_ && last_failed_round_.number >= number &&
            last_failed_round_.start_time - first_failed_round_->start_time >= timeout);
  };
  waiter_.wait_until(is_decided, host_.get_time() + timeout,
                     [this, number, callback = std::move(callback)](bool) {
                       callback(confirmed_round_.number >= number);
                     });
}

std::map<std::string, MonotonicTime> MapConfirmer::get_remote_times(
    MonotonicTime min_time, std::string_view local_node) const {
  const NodeRecord* const self = system_log_.get_map().find_node(local_node);
  std::map<std::string, MonotonicTime> times;
  for (const auto& [name, sample] : clock_samples_) {
    const NodeRecord* const node = system_log_.get_map().find_node(name);
    if (sample.request_time >= min_time && node != nullptr && self != nullptr &&
        node->site != self->site) {
      times[name] = sample.node_time;
    }
  }
  return times;
}

std::optional<log::Position> MapConfirmer::find_reportable_position() const {
  if (!last_log_end_ && !reach_injection_point("bug_count_restarted_data_node")) {
    return std::nullopt;
  }
  return std::max(last_log_end_.value_or(log::Position()), system_log_.get_highest_position());
}

MonotonicTime MapConfirmer::poll(MonotonicTime now) {
  confirm_reached_targets();
  end_lease_of_replaced_cluster(now);
  // After a suspension, the first sign of it is that the members have closed their connections.
  const auto unreachable_count =
      std::ranges::count(system_log_.get_session().get_status().members,
                         log::MemberHealth::kUnreachable, &log::MemberStatus::health);
  if (std::exchange(unreachable_member_count_, unreachable_count) != unreachable_count) {
    requested_round_number_ = last_round_.number + 1;
  }
  const MonotonicTime waiter_deadline = waiter_.poll(now);
  if (now >= get_next_round_time()) {
    last_round_ = {last_round_.number + 1, now};
    is_query_running_ = true;
    system_log_.query_end(std::bind_front(&MapConfirmer::handle_log_end, this));
  }
  return std::min(waiter_deadline, get_next_round_time());
}

// Another such node may have confirmed the map before the log nodes had reported their cluster.
void MapConfirmer::end_lease_of_replaced_cluster(MonotonicTime now) {
  const MonotonicTime expired_time = now - kUserLeaseDuration;
  if (has_log_quorum_ || confirmed_round_.start_time <= expired_time ||
      !is_cluster_replaced(system_log_.get_map(), view_)) {
    return;
  }
  confirmed_round_.start_time = expired_time;
  host_.publish_confirmation(expired_time);
}

MonotonicTime MapConfirmer::get_next_round_time() const {
  if (is_query_running_) return MonotonicTime::max();
  const bool is_requested =
      requested_round_number_ > last_round_.number || (first_failed_round_ && !waiter_.is_empty());
  Duration interval =
      first_failed_round_ ? std::min(round_interval_, kRetryInterval) : round_interval_;
  if (is_requested) interval = kMinRoundInterval;
  if (!has_log_quorum_) {
    const auto node_count = 1 + std::ssize(list_data_nodes(system_log_.get_map()));
    interval = std::max<Duration>(interval, node_count * kMinRoundIntervalPerDataNode);
  }
  return last_round_.start_time + interval;
}

void MapConfirmer::account_for_missed_time(const std::map<std::string, MonotonicTime>& node_times) {
  const MonotonicTime now = host_.get_time();
  Duration missed_duration{};
  for (const auto& [node, node_time] : node_times) {
    const ClockSample sample{node_time, last_round_.start_time};
    const ClockSample previous =
        std::exchange(clock_samples_.try_emplace(node, sample).first->second, sample);
    // The local interval encloses the log node's, and the clocks' rates may differ by 10%.
    const Duration local_duration = now - previous.request_time;
    const Duration excess = node_time - previous.node_time - local_duration;
    if (excess > local_duration / 8) missed_duration = std::max(missed_duration, excess);
  }
  if (missed_duration == Duration::zero()) return;
  reach_injection_point("control_local_clock_missed_time");
  last_round_.start_time -= missed_duration;
  for (auto& [position, round] : targets_) round.start_time -= missed_duration;
  if (confirmed_round_.number == 0) return;
  confirmed_round_.start_time -= missed_duration;
  host_.publish_confirmation(confirmed_round_.start_time);
}

void MapConfirmer::handle_log_end(const log::LogEnd& log_end) {
  account_for_missed_time(log_end.node_times);
  const Result<log::Position>& end = log_end.position;
  if (std::exchange(has_log_quorum_, end.has_value())) quorum_loss_time_ = last_round_.start_time;
  if (end) {
    last_log_end_ = *end;
    return finish_query(*end);
  }
  // A cluster that is not initialized has no stored user, so the empty map is current.
  if (end.error().code == ErrorCode::kNotFound &&
      system_log_.get_session().get_status().members.empty()) {
    return finish_query(log::Position());
  }
  // Data nodes that are left over from an earlier cluster would confirm each other's users.
  const ClusterMap& map = system_log_.get_map();
  map.is_initialized() && !is_cluster_replaced(map, view_) ? query_data_nodes()
                                                           : finish_query(std::nullopt);
}

// Nodes that return together after their leases have ended may be left over from an earlier
// cluster, which only the log nodes can tell them. If their clocks were stopped, they still have
// their leases, and notice only that the log nodes have closed their connections.
bool MapConfirmer::awaits_log_status() {
  const MonotonicTime now = host_.get_time();
  if (confirmed_round_.number == 0) return false;
  if (now < confirmed_round_.start_time + kUserLeaseDuration)
    return now < quorum_loss_time_ + kPromptLogStatusDelay;
  // An earlier majority may have been lost again before this node had reached a log node.
  if (now - std::exchange(last_majority_time_, now) > kUserLeaseDuration / 2)
    first_majority_time_ = now;
  return now < first_majority_time_ + kLogStatusDelay;
}

void MapConfirmer::query_data_nodes() {
  struct Query {
    std::size_t pending_count = 0;
    NodeNames answered_nodes;
    log::Position highest_position;
    bool is_finished = false;
  };
  const NodeNames nodes = list_data_nodes(system_log_.get_map());
  const auto query = std::make_shared<Query>(nodes.size());
  for (const std::string& node : nodes) {
    const auto record_answer = [this, query, node](const Result<RequestResult>& result) {
      if (query->is_finished) return;
      if (result) {
        query->answered_nodes.insert(node);
        query->highest_position = std::max(query->highest_position, {result->epoch, result->lsn});
      }
      const bool has_majority = is_data_node_majority(system_log_.get_map(), query->answered_nodes);
      query->is_finished = has_majority || --query->pending_count == 0;
      if (!query->is_finished) return;
      const bool is_confirmed = has_majority && !awaits_log_status();
      finish_query(is_confirmed ? std::optional(query->highest_position) : std::nullopt);
    };
    host_.send_request(node, MapPositionQuery{system_log_.get_map().cluster.id}, kDataNodeTimeout,
                       record_answer);
  }
}

void MapConfirmer::finish_query(std::optional<log::Position> target) {
  is_query_running_ = false;
  host_.request_poll();
  if (!target) {
    last_failed_round_ = last_round_;
    if (!first_failed_round_) first_failed_round_ = last_round_;
    return;
  }
  if (!has_log_quorum_) reach_injection_point("control_map_target_without_log_quorum");
  first_failed_round_.reset();
  if (targets_.size() == kMaxTargetCount) targets_.erase(std::prev(targets_.end()));
  targets_[*target] = last_round_;
}

void MapConfirmer::confirm_reached_targets() {
  Round newest_round;
  while (!targets_.empty() && (system_log_.has_applied(targets_.begin()->first) ||
                               reach_injection_point("bug_confirm_before_applying"))) {
    const auto [position, round] = *targets_.begin();
    targets_.erase(targets_.begin());
    if (position.lsn > 0) system_log_.mark_loaded();
    if (round.number > newest_round.number) newest_round = round;
  }
  if (newest_round.number <= confirmed_round_.number) return;
  confirmed_round_ = newest_round;
  host_.publish_confirmation(newest_round.start_time);
}

}  // namespace keelkv::control
