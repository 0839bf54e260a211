#include "control/slow_copy_monitor.h"

#include <algorithm>

namespace keelkv::control {
namespace {

// A copy becomes slow when its sustained delay exceeds another copy's peak delay by both this
// factor and this margin. It counts as fast again below half of that.
constexpr int kSlownessFactor = 3;
constexpr Duration kSlownessMargin = 15ms;
// A copy that becomes slow within this time of its recovery has relapsed.
constexpr Duration kIncidentRetention = 10min;

struct CopyDelay {
  Duration sustained{};
  Duration peak{};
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
  CopyDelay read_delay;
  std::vector<Duration> sustained_delays;
  std::vector<Duration> peak_delays;
  for (const std::string& name : map.logs.at(shard_id).nodes) {
    const NodeRecord* member = map.find_node(name);
    const log::PathDelay* path = member ? find_path(view.get_node(node), *member) : nullptr;
    if (path == nullptr) continue;
    sustained_delays.push_back(path->sustained);
    peak_delays.push_back(path->peak);
    if (member->site == map.nodes.at(node).site) read_delay = {path->sustained, path->peak};
  }
  if (peak_delays.size() < log::kQuorumSize) return std::nullopt;
  std::ranges::sort(sustained_delays);
  std::ranges::sort(peak_delays);
  return CopyDelay{std::max(sustained_delays[log::kQuorumSize - 1], read_delay.sustained),
                   std::max(peak_delays[log::kQuorumSize - 1], read_delay.peak)};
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
    const Duration threshold = std::max(kSlownessFactor * min_peak, min_peak + kSlownessMargin);
    const auto known = incidents_.find({node, shard.id});
    const bool is_slow = known != incidents_.end() && now < known->second.end_time;
    if (delay.sustained < (is_slow ? threshold / 2 : threshold)) continue;
    Incident& incident = incidents_[{node, shard.id}];
    if (!is_slow) {
      incident.recovery_duration =
          std::clamp(2 * incident.recovery_duration, kMinRecoveryDuration, kMaxRecoveryDuration);
    }
    incident.end_time = now + incident.recovery_duration;
  }
}

}  // namespace keelkv::control
