// Spaces the controller's handovers of each shard. Each costs a short outage, so the interval
// doubles after one that has failed. See journal/gray-failures.md. Performs no I/O.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <string>

#include "base/clock.h"
#include "base/types.h"

namespace keelkv::control {

class HandoverBackoff {
 public:
  static constexpr Duration kMinInterval = 5s;
  static constexpr Duration kMaxInterval = 320s;

  // Call this whenever a handover is planned. Returns whether it may start now.
  bool try_start_handover(ShardId shard_id, const std::string& successor_node, MonotonicTime now);

  // Call this while an operator's request for handovers is pending. Repeating one whose successor
  // `is_primary` then counts as no failure.
  void record_requested_handovers(
      absl::FunctionRef<bool(ShardId, const std::string& node)> is_primary);

 private:
  struct Attempt {
    std::string successor_node;
    MonotonicTime start_time;
    Duration interval = kMinInterval;
    bool has_succeeded = false;
  };

  std::map<ShardId, Attempt> attempts_;
};

}  // namespace keelkv::control
