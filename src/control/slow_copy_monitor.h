// Decides when another copy of a shard would be a faster primary, and learns from the cases in
// which it was not. See journal/futile-handovers.md. Performs no I/O.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "control/cluster_map.h"
#include "control/cluster_view.h"
#include "control/copy_delay.h"

namespace keelkv::control {

class SlowCopyMonitor {
 public:
  // A copy counts as slow until it has been fast for this long. Each further handover that it
  // causes multiplies that time.
  static constexpr Duration kMinRecoveryDuration = 10s;
  static constexpr Duration kMaxRecoveryDuration = 640s;

  // Sets NodeView::slow_copies and faster_copies, and returns whether they have changed.
  bool update_view(const ClusterMap& map, ClusterView& view, MonotonicTime now);

 private:
  using DelayByNode = std::map<std::string, CopyDelay>;

  // An episode is a period in which one copy is slower than another.
  struct Episode {
    MonotonicTime start_time;
    MonotonicTime last_slow_time;
    CopyDelay max_delay;
  };

  // A burst is an episode that ended so soon that a handover would have gained nothing.
  struct Burst {
    std::string node;
    Episode episode;
  };

  struct CopyHistory {
    std::optional<Episode> episode;
    MonotonicTime recovery_time = MonotonicTime::min();
    Duration recovery_duration{};  // This is zero unless the copy has caused a handover recently.
  };

  struct ShardHistory {
    std::map<std::string, CopyHistory> copies;
    std::string primary_node;
    std::string preferred_node;
    // This slow node has lost the shard, and its successor is compared with it until the deadline.
    std::string predecessor_node;
    MonotonicTime verification_deadline = MonotonicTime::min();
    // A delay like this one causes no handover, because it would follow the primary, or because the
    // operator has accepted it.
    CopyDelay tolerated_delay;
    MonotonicTime tolerance_expiry = MonotonicTime::min();
    // The operator has moved the shard away from this node.
    std::string excluded_node;
    MonotonicTime exclusion_expiry = MonotonicTime::min();
  };

  // Returns the nodes that should be offered the primary's role.
  std::vector<std::string> check_shard(const ClusterMap& map, const ShardRecord& shard,
                                       const ClusterView& view, MonotonicTime now);
  void update_episodes(ShardHistory& history, const DelayByNode& delays, MonotonicTime now);
  static void follow_preferred_node(ShardHistory& history, const std::string& node,
                                    const DelayByNode& delays, MonotonicTime now);
  static void follow_primary(ShardHistory& history, const std::string& node,
                             const DelayByNode& delays, MonotonicTime now);
  // Tolerates the delay that the copy on `node` has, or has had in its present episode.
  static void accept_delay(ShardHistory& history, const std::string& node,
                           const DelayByNode& delays, MonotonicTime now);
  static void verify_handover(ShardHistory& history, const DelayByNode& delays, MonotonicTime now);
  bool is_likely_burst(const Episode& episode, const CopyDelay& delay) const;

  std::map<ShardId, ShardHistory> histories_;
  std::deque<Burst> bursts_;
};

}  // namespace keelkv::control
