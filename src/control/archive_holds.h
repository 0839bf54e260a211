// Describes the holds of backup archives, as the reachable log nodes report them.
#pragma once

#include "control/cluster_map.h"
#include "control/cluster_view.h"

namespace keelkv::control {

std::vector<log::ArchiveHold> list_archive_holds(const ClusterView& view);

// Returns whether a hold delays a trim of the shard's log.
bool is_trim_held(const ClusterView& view, ShardId shard_id);

// Returns whether only the member on `node` has an entry of `log` that an archive still needs. A
// move of that member would discard it. An unreachable member counts if the others lack an entry.
bool is_last_holder(const ClusterView& view, const LogRecord& log, const std::string& node);

// Returns a removed shard whose log an archive still needs, and could not read without `node`: a
// backup needs two sites. An unreachable log node counts as having the log.
std::optional<ShardId> find_needed_removed_log(const ClusterMap& map, const ClusterView& view,
                                               const std::string& node);

}  // namespace keelkv::control
