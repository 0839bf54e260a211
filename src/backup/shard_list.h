// Derives the catalog's list of shards from the system log.
#pragma once

#include "backup/catalog.h"
#include "control/cluster_map.h"

namespace keelkv::backup {

// Applies the records of an entry of the system log to `map`.
Status apply_system_entry(const log::EntryView& entry, control::ClusterMap& map);

// Records the creations and removals of shards that `map` shows and `catalog` lacks. They happened
// within `window`.
void update_shard_list(Catalog& catalog, const control::ClusterMap& map, TimeRange window);

}  // namespace keelkv::backup
