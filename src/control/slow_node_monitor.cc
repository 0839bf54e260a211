#include "control/slow_node_monitor.h"

#include <algorithm>

#include "control/copy_delay.h"

namespace keelkv::control {
namespace {

// A node is slow if its typical delay exceeds another's by both this margin and this factor. Half
// of each keeps it slow.
constexpr Duration kDelayMargin = 15ms;
constexpr int kDelayFactor = 4;
constexpr int kRecoveryFactor = 4;
constexpr Duration kHistoryRetention = 10min;
constexpr Duration kRefreshInterval = 1s;

// A slow log node, or a slow link between sites, leaves a fast path. Without a path within the
// site, a distant node could not be told from a slow one.
std::optional<CopyDelay> find_fastest_path(const ClusterMap& map, const ClusterView& view,
                                           const std::string& name) {
  const NodeRecord* const node = map.find_node(name);
  const std::vector<log::PathDelay>& paths = view.get_node(name).path_delays;
  if (node == nullptr || !view.is_available(name) ||
      std::ranges::count(paths, node->site, &log::PathDelay::site) == 0) {
    return std::nullopt;
  }
  const log::PathDelay& path = *std::ranges::min_element(paths, {}, &log::PathDelay::typical);
  return CopyDelay{path.sustained, path.peak, path.typical, path.usual_peak};
}

// Returns the nodes with the other copies of one of the node's shards.
std::vector<std::string> list_reference_nodes(const ClusterMap& map, const std::string& name) {
  std::vector<std::string> nodes;
  for (const auto& [id, shard] : map.shards) {
    if (shard.find_copy(name) == nullptr) continue;
    for (const CopyRecord& copy : shard.copies) {
      if (copy.node != name) nodes.push_back(copy.node);
    }
    break;
  }
  return nodes;
}

}  // namespace

std::vector<std::string> SlowNodeMonitor::check_delays(const ClusterMap& map,
                                                       const ClusterView& view, MonotonicTime now) {
  const bool was_slow = is_slow(now);
  const int divisor = was_slow ? 2 : 1;
  const std::optional<CopyDelay> delay = find_fastest_path(map, view, own_name_);
  const bool was_suspect =
      std::exchange(is_suspect_, delay && delay->typical >= kDelayMargin / divisor);
  if (!delay || !is_suspect_) return {};

  std::vector<std::string> reference_nodes = list_reference_nodes(map, own_name_);
  const auto is_faster = [&](const std::string& node) {
    const std::optional<CopyDelay> other = find_fastest_path(map, view, node);
    return other && delay->typical >= other->typical + kDelayMargin / divisor &&
           delay->typical >= other->typical * kDelayFactor / divisor &&
           (was_slow || delay->is_much_slower_than(*other));
  };
  if (was_suspect && std::ranges::any_of(reference_nodes, is_faster)) {
    if (!was_slow) {
      recovery_duration_ =
          now < recovery_time_ + kHistoryRetention
              ? std::min(kRecoveryFactor * recovery_duration_, kMaxRecoveryDuration)
              : kMinRecoveryDuration;
    }
    recovery_time_ = now + recovery_duration_;
  }
  if (was_suspect && now < next_refresh_time_) return {};
  next_refresh_time_ = now + kRefreshInterval;
  return reference_nodes;
}

}  // namespace keelkv::control
