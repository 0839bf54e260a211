// A forced recovery of the system shard can lose shards together with their log nodes, so the map
// cannot tell which IDs were used. Its next shard therefore skips a random number of them.
#pragma once

#include "control/planning/map_editor.h"

namespace keelkv::control {

inline constexpr ShardId kMinSkippedIdCount = 10'000;

struct RecoveryRecord {
  bool is_skipped(ShardId id) const;

  // This is the system log's epoch when the recovery was recorded, or 0 if there was none.
  Epoch epoch = 0;
  bool must_skip_ids = false;
  // Maps the first ID of each skipped range to the one that follows the range.
  std::map<ShardId, ShardId> skipped_ranges;
};

RecoveryRecord read_recovery_record(const ClusterMap& map);

// Returns the changes that the controller of `epoch` must commit before any other, which are none
// unless an election since the recorded one may have lost records of `map`.
std::vector<MapChange> plan_recovery_record(const ClusterMap& map, Epoch epoch);

// Raises ClusterRecord::next_shard_id to `next_id`. The logs of the skipped IDs remain unknown.
void skip_shard_ids(MapEditor& editor, ShardId next_id);
// Call this before ClusterRecord::next_shard_id is used.
Status skip_lost_shard_ids(MapEditor& editor);

}  // namespace keelkv::control
