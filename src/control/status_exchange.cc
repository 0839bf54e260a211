#include "control/status_exchange.h"

#include <algorithm>

namespace keelkv::control {
namespace {

using config::NodeRole;

constexpr std::uint64_t kTicksPerPoll = 4;
// The neighbors know this node's free memory to within this fraction.
constexpr std::uint64_t kFreeMemoryResolution = 16;

bool differs_significantly(std::uint64_t first_bytes, std::uint64_t second_bytes) {
  const auto [min_bytes, max_bytes] = std::minmax(first_bytes, second_bytes);
  return max_bytes - min_bytes > min_bytes / kFreeMemoryResolution;
}

}  // namespace

StatusExchange::StatusExchange(NodeRecord self, const Dependencies& dependencies,
                               std::function<void()> handle_view_change)
    : self_(std::move(self)),
      transport_(dependencies.transport),
      view_(dependencies.view),
      local_status_(dependencies.local_status),
      handle_view_change_(std::move(handle_view_change)) {}

void StatusExchange::add_peer(const NodeRecord& node, MonotonicTime now) {
  peers_[node.name] = {node};
  view_.nodes[node.name].change_time = now;
}

void StatusExchange::remove_peer(const std::string& node) {
  peers_.erase(node);
  view_.nodes.erase(node);
}

void StatusExchange::set_controller(bool is_controller) {
  if (std::exchange(is_controller_, is_controller) != is_controller) update_links();
}

void StatusExchange::set_topology(const Topology& topology) {
  std::set<std::string> neighbors;
  for (const CopyAssignment& assignment : topology.local_copies) {
    for (const CopyAddress& copy : topology.find_shard(assignment.shard_id)->copies) {
      neighbors.insert(copy.node_name);
    }
  }
  if (neighbors == neighbors_) return;
  neighbors_ = std::move(neighbors);
  update_links();
}

void StatusExchange::run_tick() {
  publish_status();
  if (++tick_count_ % kTicksPerPoll != 0 || peers_.empty()) return;
  if (is_observer()) {
    for (const auto& [name, peer] : peers_) {
      if (peer.is_open && peer.record.role == NodeRole::kLog) transport_.poll_log_node(name);
    }
    return;
  }
  // Verifying the links in turn finds those that have failed for this node alone.
  const auto next_peer = peers_.upper_bound(last_verified_node_);
  last_verified_node_ = (next_peer == peers_.end() ? peers_.begin() : next_peer)->first;
  request_status(last_verified_node_);
}

void StatusExchange::publish_status() {
  send_failure_report();
  const bool is_urgent = local_status_.has_urgent_change();
  std::optional<NodeStatus> changes = local_status_.take_changes();
  if (!changes) return;
  StatusLevel min_level = StatusLevel::kAllChanges;
  const std::uint64_t free_bytes = view_.get_node(self_.name).get_free_memory_bytes();
  if (is_urgent || differs_significantly(free_bytes, published_free_bytes_)) {
    min_level = is_urgent ? StatusLevel::kUrgentChanges : StatusLevel::kMemoryChanges;
    published_free_bytes_ = free_bytes;
  }
  std::set<std::string> recipients;
  for (const auto& [name, level] : subscribers_) {
    if (level >= min_level) recipients.insert(name);
  }
  transport_.send_status(recipients, *std::move(changes));
}

void StatusExchange::handle_link_open(const std::string& node) {
  Peer& peer = peers_.at(node);
  peer.is_open = peer.is_monitored = true;
  update_link(peer);
}

void StatusExchange::handle_link_close(const std::string& node, MonotonicTime now) {
  Peer& peer = peers_.at(node);
  peer = {peer.record};
  const bool was_observer = node == observer_name_;
  set_reachable(peer, false, now);
  if (observer_name_ == self_.name) unreported_failures_.insert(node);
  // The observer may have left failures unreported, or this node may be the one that is cut off.
  if (was_observer) {
    for (const auto& [name, other] : peers_) request_status(name);
  }
  update_detail_state();
}

void StatusExchange::handle_data_node_status(const std::string& node, NodeStatus status,
                                             MonotonicTime now) {
  const bool is_complete = status.is_complete;
  if (is_complete) view_.nodes[node].copies.clear();
  if (is_complete && node == observer_name_ && !is_observer()) {
    for (auto& [name, log_node] : view_.nodes) {
      const auto logs = status.lagging_logs.find(name);
      log_node.lagging_logs =
          logs == status.lagging_logs.end() ? std::set<ShardId>() : logs->second;
    }
  }
  if (apply_node_status(view_.nodes[node], std::move(status))) handle_view_change_();
  if (is_complete) handle_complete_status(node, now);
}

void StatusExchange::handle_complete_status(const std::string& node, MonotonicTime now) {
  Peer& peer = peers_.at(node);
  peer.is_awaiting_answer = peer.is_awaiting_status = false;
  set_reachable(peer, true, now);
  update_link(peer);
  update_detail_state();
}

void StatusExchange::set_awaiting_answer(const std::string& node, bool is_awaiting_answer) {
  Peer& peer = peers_.at(node);
  peer.is_awaiting_answer = is_awaiting_answer;
  update_link(peer);
}

void StatusExchange::request_status(const std::string& node) {
  const auto peer = peers_.find(node);
  if (peer == peers_.end() || peer->second.is_awaiting_status) return;
  peer->second.level.reset();
  update_link(peer->second);
}

void StatusExchange::add_subscriber(const std::string& subscriber, StatusLevel level) {
  subscribers_[subscriber] = level;
  send_complete_status(subscriber);
}

void StatusExchange::send_complete_status(const std::string& subscriber) {
  NodeStatus status = local_status_.make_complete_status();
  status.is_complete = true;
  for (const auto& [name, node] : view_.nodes) {
    if (!node.lagging_logs.empty()) status.lagging_logs[name] = node.lagging_logs;
  }
  transport_.send_status({subscriber}, std::move(status));
}

// The report is believed at once, and is corrected within a round trip if this node's link works.
void StatusExchange::handle_failure_report(const FailureReport& report, MonotonicTime now) {
  for (const std::string& node : report.nodes) {
    const auto peer = peers_.find(node);
    if (peer == peers_.end() || is_observer() || node == observer_name_) continue;
    set_reachable(peer->second, false, now);
    request_status(node);
  }
}

StatusLevel StatusExchange::choose_level(const Peer& peer) const {
  if (is_observer()) return StatusLevel::kAllChanges;
  return neighbors_.contains(peer.record.name) ? StatusLevel::kMemoryChanges
                                               : StatusLevel::kUrgentChanges;
}

void StatusExchange::update_link(Peer& peer) {
  if (!peer.is_open) return;
  const std::string& name = peer.record.name;
  if (const StatusLevel level = choose_level(peer); std::exchange(peer.level, level) != level) {
    peer.is_awaiting_status = true;
    peer.record.role == NodeRole::kData
        ? transport_.send_to_data_node(name, StatusSubscription{level})
        : transport_.poll_log_node(name);
  }
  const bool is_monitored =
      is_observer() || name == observer_name_ || peer.is_awaiting_answer || peer.is_awaiting_status;
  if (std::exchange(peer.is_monitored, is_monitored) != is_monitored) {
    transport_.set_link_monitored(name, is_monitored);
  }
}

void StatusExchange::update_links() {
  for (auto& [name, peer] : peers_) update_link(peer);
  update_detail_state();
}

void StatusExchange::update_observer() {
  const auto first_peer = std::ranges::find_if(peers_, [this](const auto& entry) {
    return is_local_data_node(entry.second) && view_.get_node(entry.first).is_reachable;
  });
  const std::string name =
      first_peer == peers_.end() ? self_.name : std::min(first_peer->first, self_.name);
  if (std::exchange(observer_name_, name) != name) update_links();
}

void StatusExchange::update_detail_state() {
  if (!is_observer()) {
    view_.has_current_details = false;
    return;
  }
  const auto is_outdated = [](const auto& entry) { return entry.second.is_awaiting_status; };
  if (view_.has_current_details || std::ranges::any_of(peers_, is_outdated)) return;
  view_.has_current_details = true;
  handle_view_change_();
}

void StatusExchange::set_reachable(const Peer& peer, bool is_reachable, MonotonicTime now) {
  NodeView& node = view_.nodes[peer.record.name];
  if (node.is_reachable == is_reachable) return;
  node.set_reachable(is_reachable, now);
  if (is_local_data_node(peer)) update_observer();
  handle_view_change_();
}

void StatusExchange::send_failure_report() {
  std::erase_if(unreported_failures_,
                [this](const std::string& node) { return view_.get_node(node).is_reachable; });
  if (unreported_failures_.empty()) return;
  const ClientMessage report = FailureReport{std::exchange(unreported_failures_, {})};
  for (const auto& [name, peer] : peers_) {
    if (peer.is_open && is_local_data_node(peer)) transport_.send_to_data_node(name, report);
  }
}

bool StatusExchange::is_local_data_node(const Peer& peer) const {
  return peer.record.role == NodeRole::kData && peer.record.site == self_.site;
}

}  // namespace keelkv::control
