#include "control/copy_delay.h"

#include <algorithm>

#include "base/injection.h"

namespace keelkv::control {
namespace {

// A copy is much slower if its sustained delay exceeds another copy's peak delay by both this
// factor and this margin.
constexpr int kSlownessFactor = 3;
constexpr Duration kSlownessMargin = 15ms;
constexpr Duration kTypicalDelayMargin = 8ms;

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

Duration get_slowness_threshold(Duration peak) {
  return std::max(kSlownessFactor * peak, peak + kSlownessMargin);
}

}  // namespace

// On noisy machines, one copy's stalls often coincide with a quiet moment of another. A handover
// gains only if the other copy is faster for most requests, or does not usually stall as much.
bool CopyDelay::is_much_slower_than(const CopyDelay& other) const {
  return sustained >= get_slowness_threshold(other.peak) &&
         (is_typically_slower_than(other) ||
          sustained >= get_slowness_threshold(other.usual_peak) ||
          reach_injection_point("bug_ignore_usual_delay"));
}

bool CopyDelay::is_typically_slower_than(const CopyDelay& other) const {
  return typical >= other.typical + kTypicalDelayMargin;
}

bool CopyDelay::is_within_twice(const CopyDelay& other) const {
  return sustained <= 2 * std::max(other.peak, other.usual_peak) && typical <= 2 * other.typical;
}

bool CopyDelay::is_constant() const { return 4 * typical >= 3 * sustained; }

void CopyDelay::merge(const CopyDelay& other) {
  sustained = std::max(sustained, other.sustained);
  peak = std::max(peak, other.peak);
  typical = std::max(typical, other.typical);
  usual_peak = std::max(usual_peak, other.usual_peak);
}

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

}  // namespace keelkv::control
