// Finds the copies that are, or as primary would be, several times slower than another copy of
// their shard. See journal/gray-failures.md. Performs no I/O.
#pragma once

#include <map>
#include <string>

#include "control/cluster_map.h"
#include "control/cluster_view.h"

namespace keelkv::control {

class SlowCopyMonitor {
 public:
  // A copy stays slow until it has been fast for this long. Each relapse doubles that time.
  static constexpr Duration kMinRecoveryDuration = 10s;
  static constexpr Duration kMaxRecoveryDuration = 320s;

  // Sets NodeView::slow_copies, and returns whether that has changed.
  bool update_view(const ClusterMap& map, ClusterView& view, MonotonicTime now);

 private:
  struct Incident {
    MonotonicTime end_time;
    Duration recovery_duration{};
  };

  void check_shard(const ClusterMap& map, const ShardRecord& shard, const ClusterView& view,
                   MonotonicTime now);

  std::map<std::pair<std::string, ShardId>, Incident> incidents_;
};

}  // namespace keelkv::control
