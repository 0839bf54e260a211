// Estimates and compares the delays that the copies of a shard have, or would have as its primary.
// See journal/gray-failures.md.
#pragma once

#include <optional>
#include <string>

#include "control/cluster_map.h"
#include "control/cluster_view.h"

namespace keelkv::control {

// The durations are those of log::PathDelay.
struct CopyDelay {
  Duration sustained{};
  Duration peak{};
  Duration typical{};
  Duration usual_peak{};

  bool is_much_slower_than(const CopyDelay& other) const;
  // Returns whether most requests, and not only the tail, would be faster with `other`.
  bool is_typically_slower_than(const CopyDelay& other) const;
  bool is_within_twice(const CopyDelay& other) const;
  // Returns whether all answers are about equally late, as they are on a longer path.
  bool is_constant() const;
  // Raises each duration to that of `other`.
  void merge(const CopyDelay& other);
};

// A write waits for the second fastest member, and a read for the one in the copy's site.
std::optional<CopyDelay> estimate_delay(const ClusterMap& map, const ClusterView& view,
                                        ShardId shard_id, const std::string& node);

}  // namespace keelkv::control
