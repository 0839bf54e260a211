// Finds the log members that vote but do not keep up with their log. Such a member delays no write
// until another one fails, and then delays all of them. See journal/lagging-members.md. The same
// holds for a member that keeps up, but whose disk takes long for each write.
#pragma once

#include <map>
#include <string>

#include "control/cluster_view.h"

namespace keelkv::control {

class MemberLagMonitor {
 public:
  // A member is behind if it lacks a record that another member had this long ago. It is twice the
  // interval at which a primary asks the members for their positions.
  static constexpr Duration kSampleInterval = 2s;
  // Keeps rebalancing from refilling a node that members have just left because it is slow.
  static constexpr Duration kSlowNodeDuration = 5min;

  // A member is lagging once it has been behind for `lag_timeout` without halving its lag.
  explicit MemberLagMonitor(Duration lag_timeout) : lag_timeout_(lag_timeout) {}

  // Sets NodeView::is_behind, lagging_logs, slow_disk_logs and is_slow, and
  // ClusterView::log_bytes_per_second. Call it several times per kSampleInterval.
  void update_view(ClusterView& view, MonotonicTime now);

 private:
  struct LagPeriod {
    MonotonicTime start_time;
    Lsn start_lag = 0;
    bool is_lagging = false;  // This is the outcome of the previous period.
  };

  struct LogSample {
    Lsn newest_lsn = 0;
    std::map<std::string, LagPeriod> periods;  // Each node whose member is behind has one.
    std::map<std::string, MonotonicTime> slow_disk_start_times;
  };

  LogSample sample_log(const CopyStatus& primary, const ClusterView& view, MonotonicTime now) const;

  const Duration lag_timeout_;
  MonotonicTime next_sample_time_ = MonotonicTime::min();
  std::map<ShardId, LogSample> samples_;
  std::map<std::string, MonotonicTime> last_lagging_times_;  // The key is the node.
};

}  // namespace keelkv::control
