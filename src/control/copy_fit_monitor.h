// A copy must apply every committed write, and shards keep growing while one of their nodes is
// unreachable. So a node that returns may have no room for all its copies. This class selects those
// that it leaves empty. See journal/returning-copies.md. Performs no I/O.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/cluster_view.h"

namespace keelkv::control {

class CopyFitMonitor {
 public:
  // Returns the shards that would fit on `node_name` again, but need a snapshot first.
  std::vector<ShardId> check_copies(const std::string& node_name, const ClusterView& view);

  // Adds a copy whose replay has run out of memory before `min_snapshot_lsn`.
  void unload_copy(ShardId shard_id, Lsn min_snapshot_lsn) {
    unloaded_shards_[shard_id] = {.min_snapshot_lsn = min_snapshot_lsn};
  }
  std::set<ShardId> list_unloaded_shards() const;

 private:
  struct UnloadedShard {
    // This is set once the shard fits. The log before it may lead through a size that does not.
    std::optional<Lsn> fitting_lsn = {};
    Lsn min_snapshot_lsn = 0;
  };

  std::map<ShardId, UnloadedShard> unloaded_shards_;
};

}  // namespace keelkv::control
