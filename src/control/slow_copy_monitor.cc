#include "control/slow_copy_monitor.h"

#include <algorithm>

#include "base/injection.h"

namespace keelkv::control {
namespace {

// A copy becomes slow when its sustained delay exceeds another copy's peak delay by both this
// factor and this margin. It counts as fast again below half of that.
constexpr int kSlownessFactor = 3;
constexpr Duration kSlownessMargin = 15ms;
// A copy whose typical delay is this much higher is slow for most requests, not only in the tail.
constexpr Duration kTypicalDelayMargin = 8ms;
// A copy that becomes slow within this time of its recovery has relapsed.
constexpr Duration kIncidentRetention = 10min;

struct CopyDelay {
  Duration sustained{};
  Duration peak{};
  Duration typical{};
  Duration usual_peak{};
};

// A replica does not time every member, so its best path to the member's site is the fallback.
const log::PathDelay* find_path(const NodeView& node, const NodeRecord& member) {
  const log::PathDelay* best_path = nullptr;
  for (const log::PathDelay& path : node.path_delays) {
    if (path.node == member.name) return &path;
    if (path.site == member.site && (best_path == nullptr || path.peak < best_path->peak)) {
      best_path = &path;
    }
  }
  return best_path;
}

// A write waits for the second fastest member, and a read for the one in the copy's site.
std::optional<CopyDelay> estimate_delay(const ClusterMap& map, const ClusterView& view,
                                        ShardId shard_id, const std::string& node) {
  if (!view.is_available(node)) return std::nullopt;
  const log::PathDelay* read_path = nullptr;
  std::vector<const log::PathDelay*> paths;
  for (const std::string& name : map.logs.at(shard_id).nodes) {
    const NodeRecord* member = map.find_node(name);
    const log::PathDelay* path = member ? find_path(view.get_node(node), *member) : nullptr;
    if (path == nullptr) continue;
    paths.push_back(path);
    if (member->site == map.nodes.at(node).site) read_path = path;
  }
  if (paths.size() < log::kQuorumSize) return std::nullopt;
  const auto combine_paths = [&](Duration log::PathDelay::* delay) {
    std::ranges::sort(paths, {}, delay);
    return std::max(paths[log::kQuorumSize - 1]->*delay,
                    read_path ? read_path->*delay : Duration());
  };
  return CopyDelay{combine_paths(&log::PathDelay::sustained), combine_paths(&log::PathDelay::peak),
                   combine_paths(&log::PathDelay::typical),
                   combine_paths(&log::PathDelay::usual_peak)};
}

Duration get_slowness_threshold(Duration peak) {
  return std::max(kSlownessFactor * peak, peak + kSlownessMargin);
}

// On noisy machines, one copy's stalls often coincide with a quiet moment of another. A handover
// gains only if the other copy is faster for most requests, or does not usually stall as much.
bool would_handover_help(const CopyDelay& copy, const CopyDelay& successor) {
  return copy.sustained >= get_slowness_threshold(successor.peak) &&
         (copy.typical >= successor.typical + kTypicalDelayMargin ||
          copy.sustained >= get_slowness_threshold(successor.usual_peak) ||
          reach_injection_point("bug_ignore_usual_delay"));
}

}  // namespace

bool SlowCopyMonitor::update_view(const ClusterMap& map, ClusterView& view, MonotonicTime now) {
  for (const auto& [id, shard] : map.shards) check_shard(map, shard, view, now);
  std::erase_if(incidents_, [now](const auto& entry) {
    return now >= entry.second.end_time + kIncidentRetention;
  });
  std::map<std::string, std::set<ShardId>> slow_copies;
  for (const auto& [copy, incident] : incidents_) {
    if (now < incident.end_time) slow_copies[copy.first].insert(copy.second);
  }
  bool has_changed = false;
  for (auto& [name, node] : view.nodes) {
    has_changed |= node.slow_copies != slow_copies[name];
    node.slow_copies = std::move(slow_copies[name]);
  }
  return has_changed;
}

void SlowCopyMonitor::check_shard(const ClusterMap& map, const ShardRecord& shard,
                                  const ClusterView& view, MonotonicTime now) {
  std::map<std::string, CopyDelay> delays;
  Duration min_peak = Duration::max();
  for (const CopyRecord& copy : shard.copies) {
    if (const std::optional<CopyDelay> delay = estimate_delay(map, view, shard.id, copy.node)) {
      delays.emplace(copy.node, *delay);
      min_peak = std::min(min_peak, delay->peak);
    }
  }
  for (const auto& [node, delay] : delays) {
    const auto known = incidents_.find({node, shard.id});
    const bool is_slow = known != incidents_.end() && now < known->second.end_time;
    const auto is_faster = [&delay](const auto& other) {
      return would_handover_help(delay, other.second);
    };
    if (is_slow ? delay.sustained < get_slowness_threshold(min_peak) / 2
                : std::ranges::none_of(delays, is_faster)) {
      continue;
    }
    Incident& incident = incidents_[{node, shard.id}];
    if (!is_slow) {
      incident.recovery_duration =
          std::clamp(2 * incident.recovery_duration, kMinRecoveryDuration, kMaxRecoveryDuration);
    }
    incident.end_time = now + incident.recovery_duration;
  }
}

}  // namespace keelkv::control
