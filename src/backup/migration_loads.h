// Finds the times at which a live migration was loading slots, which a restore refuses. The restore
// does not rely on them: it examines the rebuilt shards.
#pragma once

#include <string_view>

#include "backup/catalog.h"

namespace keelkv::backup {

// Updates the load periods of `state` with the shard's next `entries`. See LogObject for `window`.
void track_migration_loads(std::string_view entries, TimeRange window, ShardArchive& state);

// Sets the slots that are being loaded after `time`, which begins or ends a load period.
void set_loading_slots(const SlotSet& slots, UnixMilliseconds time, ShardArchive& state);

// Updates `slots` with the changes of migration entries in `effects`. Returns whether it changed.
// Malformed effects are ignored, because they must not stop the backup.
bool update_loading_slots(std::string_view effects, SlotSet& slots);

}  // namespace keelkv::backup
