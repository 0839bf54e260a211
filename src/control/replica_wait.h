#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/types.h"

namespace keelkv::control {

// The wait ends once `replica_count` of the copies on `nodes` have applied `lsn`, once all that
// still serve have, or at `deadline`. The callback gets the number of those that have applied it.
struct ReplicaWait {
  ShardId shard_id = 0;
  Lsn lsn = 0;
  // These are the epochs of the primary's last committed and last appended record.
  Epoch min_epoch = 0;
  Epoch max_epoch = 0;
  std::string primary_node = {};
  std::vector<std::string> nodes = {};
  std::size_t replica_count = 0;
  MonotonicTime deadline;
  std::function<void(std::size_t applied_count)> callback = {};
};

}  // namespace keelkv::control
