#include "control/slow_copy_monitor.h"

#include <algorithm>

#include "base/injection.h"
#include "control/accepted_delays.h"

namespace keelkv::control {
namespace {

constexpr int kRecoveryFactor = 8;
// Bursts, and the handovers that a copy has caused, are remembered for this long.
constexpr Duration kHistoryRetention = 10min;
constexpr Duration kMaxBurstDuration = 10s;
// The bursts of a single node say nothing about the other machines.
constexpr std::size_t kMinBurstNodeCount = 2;
constexpr Duration kVerificationDuration = 10s;
// A delay is tolerated until the primary has not been slow for this long.
constexpr Duration kToleranceDuration = 2min;
constexpr Duration kExclusionDuration = 5min;

}  // namespace

bool SlowCopyMonitor::update_view(const ClusterMap& map, ClusterView& view, MonotonicTime now) {
  std::erase_if(histories_,
                [&map](const auto& entry) { return !map.shards.contains(entry.first); });
  while (!bursts_.empty() && now >= bursts_.front().episode.last_slow_time + kHistoryRetention) {
    bursts_.pop_front();
  }
  std::map<std::string, std::set<ShardId>> slow_copies;
  std::map<std::string, std::set<ShardId>> faster_copies;
  for (const auto& [id, shard] : map.shards) {
    for (const std::string& node : check_shard(map, shard, view, now))
      faster_copies[node].insert(id);
    for (const auto& [node, copy] : histories_[id].copies) {
      if (now < copy.recovery_time) slow_copies[node].insert(id);
    }
  }
  bool has_changed = false;
  for (auto& [name, node] : view.nodes) {
    has_changed |=
        node.slow_copies != slow_copies[name] || node.faster_copies != faster_copies[name];
    node.slow_copies = std::move(slow_copies[name]);
    node.faster_copies = std::move(faster_copies[name]);
  }
  return has_changed;
}

std::vector<std::string> SlowCopyMonitor::check_shard(const ClusterMap& map,
                                                      const ShardRecord& shard,
                                                      const ClusterView& view, MonotonicTime now) {
  DelayByNode delays;
  for (const CopyRecord& copy : shard.copies) {
    if (const std::optional<CopyDelay> delay = estimate_delay(map, view, shard.id, copy.node)) {
      delays.emplace(copy.node, *delay);
    }
  }
  ShardHistory& history = histories_[shard.id];
  if (history.preferred_node.empty()) {
    if (const std::optional<CopyDelay> delay = find_accepted_delay(map, shard)) {
      history.tolerated_delay = *delay;
      history.tolerance_expiry = now + kToleranceDuration;
    }
  }
  update_episodes(history, delays, now);
  follow_preferred_node(history, shard.preferred_node, delays, now);
  const std::optional<LocatedCopy> primary = view.find_primary(shard.id);
  if (!primary) return {};
  follow_primary(history, primary->node, delays, now);
  if (!delays.contains(primary->node)) return {};
  verify_handover(history, delays, now);

  const CopyDelay& delay = delays.at(primary->node);
  std::vector<std::string> faster_nodes;
  for (const auto& [node, other_delay] : delays) {
    const bool is_excluded = node == history.excluded_node && now < history.exclusion_expiry;
    if (!is_excluded && delay.is_much_slower_than(other_delay)) faster_nodes.push_back(node);
  }
  if (faster_nodes.empty()) return {};
  if (now < history.tolerance_expiry && delay.is_within_twice(history.tolerated_delay)) {
    history.tolerance_expiry = now + kToleranceDuration;
    return {};
  }
  if (is_likely_burst(history.copies.at(primary->node).episode.value(), delay)) return {};
  return faster_nodes;
}

void SlowCopyMonitor::update_episodes(ShardHistory& history, const DelayByNode& delays,
                                      MonotonicTime now) {
  for (auto& [node, copy] : history.copies) {
    if (!copy.episode || now < copy.episode->last_slow_time + kMinRecoveryDuration) continue;
    if (copy.episode->last_slow_time < copy.episode->start_time + kMaxBurstDuration) {
      bursts_.push_back({node, *copy.episode});
    }
    copy.episode.reset();
  }
  std::erase_if(history.copies, [now](const auto& entry) {
    return now >= entry.second.recovery_time + kHistoryRetention;
  });
  for (const auto& [node, delay] : delays) {
    CopyHistory& copy = history.copies[node];
    // A smaller difference continues an episode than begins one.
    const auto is_faster = [&](const auto& entry) {
      const CopyDelay& other = entry.second;
      return delay.is_much_slower_than(other) ||
             (copy.episode && other.typical > Duration::zero() &&
              delay.is_typically_slower_than(other) && delay.typical >= 2 * other.typical);
    };
    if (std::ranges::none_of(delays, is_faster)) continue;
    if (!copy.episode) copy.episode = Episode{.start_time = now};
    copy.episode->last_slow_time = now;
    copy.episode->max_delay.merge(delay);
    copy.recovery_time = now + std::max(copy.recovery_duration, kMinRecoveryDuration);
  }
}

// Whoever has chosen `node` has accepted the delays that it had at that time.
void SlowCopyMonitor::follow_preferred_node(ShardHistory& history, const std::string& node,
                                            const DelayByNode& delays, MonotonicTime now) {
  std::string previous_node = std::exchange(history.preferred_node, node);
  if (previous_node == node || previous_node.empty()) return;
  history.excluded_node = std::move(previous_node);
  history.exclusion_expiry = now + kExclusionDuration;
  accept_delay(history, node, delays, now);
}

void SlowCopyMonitor::accept_delay(ShardHistory& history, const std::string& node,
                                   const DelayByNode& delays, MonotonicTime now) {
  if (!delays.contains(node)) return;
  const std::optional<Episode>& episode = history.copies.at(node).episode;
  if (now >= history.tolerance_expiry) history.tolerated_delay = {};
  history.tolerated_delay.merge(episode ? episode->max_delay : delays.at(node));
  history.tolerance_expiry = now + kToleranceDuration;
}

void SlowCopyMonitor::follow_primary(ShardHistory& history, const std::string& node,
                                     const DelayByNode& delays, MonotonicTime now) {
  const std::string previous_node = std::exchange(history.primary_node, node);
  if (previous_node == node || !delays.contains(previous_node)) return;
  // The controller returns no shard to a slow copy, so an operator has done this.
  if (node == history.preferred_node && now < history.copies[node].recovery_time) {
    accept_delay(history, node, delays, now);
  }
  CopyHistory& previous = history.copies.at(previous_node);
  if (!previous.episode) return;
  previous.recovery_duration = std::clamp(kRecoveryFactor * previous.recovery_duration,
                                          kMinRecoveryDuration, kMaxRecoveryDuration);
  previous.recovery_time = previous.episode->last_slow_time + previous.recovery_duration;
  history.predecessor_node = previous_node;
  history.verification_deadline = now + kVerificationDuration;
}

// A replica's delay lacks the load of a primary. If the delay has moved with the primary's role,
// that load is its cause, and every copy would have it.
void SlowCopyMonitor::verify_handover(ShardHistory& history, const DelayByNode& delays,
                                      MonotonicTime now) {
  const auto predecessor = delays.find(history.predecessor_node);
  if (now >= history.verification_deadline || predecessor == delays.end() ||
      !delays.at(history.primary_node).is_much_slower_than(predecessor->second)) {
    return;
  }
  accept_delay(history, history.predecessor_node, delays, now);
}

bool SlowCopyMonitor::is_likely_burst(const Episode& episode, const CopyDelay& delay) const {
  if (delay.is_constant() || episode.last_slow_time >= episode.start_time + kMaxBurstDuration) {
    return false;
  }
  std::set<std::string_view> nodes;
  for (const Burst& burst : bursts_) {
    if (delay.is_within_twice(burst.episode.max_delay)) nodes.insert(burst.node);
  }
  return nodes.size() >= kMinBurstNodeCount && !reach_injection_point("bug_ignore_usual_delay");
}

}  // namespace keelkv::control
