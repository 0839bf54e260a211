// Decides whether this data node is so slow that other copies should serve its site's clients. The
// node announces the result, so that all nodes choose the same gateways. See
// journal/slow-gateways.md. Performs no I/O.
#pragma once

#include <string>
#include <vector>

#include "control/cluster_map.h"
#include "control/cluster_view.h"

namespace keelkv::control {

class SlowNodeMonitor {
 public:
  // The node counts as slow until it has been fast for this long. Each recurrence multiplies that
  // time.
  static constexpr Duration kMinRecoveryDuration = 10s;
  static constexpr Duration kMaxRecoveryDuration = 640s;

  explicit SlowNodeMonitor(std::string own_name) : own_name_(std::move(own_name)) {}

  // Call this periodically. Returns the nodes whose status the next call needs to be current.
  std::vector<std::string> check_delays(const ClusterMap& map, const ClusterView& view,
                                        MonotonicTime now);

  bool is_slow(MonotonicTime now) const { return now < recovery_time_; }

 private:
  const std::string own_name_;
  bool is_suspect_ = false;  // The previous call has found a delay that is high by itself.
  MonotonicTime next_refresh_time_ = MonotonicTime::min();
  MonotonicTime recovery_time_ = MonotonicTime::min();
  Duration recovery_duration_{};
};

}  // namespace keelkv::control
