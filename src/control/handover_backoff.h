// Spaces the controller's handovers of each shard. Each costs a short outage, so the interval
// doubles after one that has failed or has not helped. See journal/gray-failures.md. Performs no
// I/O.
#pragma once

#include <map>
#include <string>

#include "base/clock.h"
#include "base/types.h"

namespace keelkv::control {

class HandoverBackoff {
 public:
  static constexpr Duration kMinInterval = 5s;
  static constexpr Duration kMaxInterval = 320s;

  struct Handover {
    std::string source_node;
    std::string successor_node;
    bool is_source_slow = false;
  };

  // Call this whenever `handover` is planned. Returns whether it may start now.
  bool try_start_handover(ShardId shard_id, const Handover& handover, MonotonicTime now);

 private:
  struct Attempt {
    Handover handover;
    MonotonicTime start_time;
    Duration interval = kMinInterval;
    // The successor became slow at once, so the shard's own load is the cause.
    bool has_slowness_followed = false;
  };

  std::map<ShardId, Attempt> attempts_;
};

}  // namespace keelkv::control
