#include "backup/shard_list.h"

#include "base/injection.h"
#include "control/shard_ids.h"

namespace keelkv::backup {

Status apply_system_entry(const log::EntryView& entry, control::ClusterMap& map) {
  for (ByteReader reader(entry.get_payload()); !reader.is_at_end();) {
    const std::string_view record = reader.read_string();
    if (record.empty()) continue;
    KEELKV_ASSIGN_OR_RETURN(const auto changes, control::decode_map_record(record));
    for (const control::MapChange& change : changes) map.apply_change(change);
  }
  return {};
}

void update_shard_list(Catalog& catalog, const control::ClusterMap& map, TimeRange window) {
  const control::RecoveryRecord recovery = control::read_recovery_record(map);
  // Each other ID was used, so this also finds a shard that was created and removed in `window`.
  for (ShardId id = 0; id < map.cluster.next_shard_id; ++id) {
    if (recovery.skipped_ranges.contains(id)) {
      id = recovery.skipped_ranges.at(id) - 1;
      continue;
    }
    ShardArchive new_shard{.spans = {LogSpan()}, .creation_time = window.earliest};
    const auto record = map.shards.find(id);
    if (record == map.shards.end()) {
      if (!catalog.shards.contains(id) && reach_injection_point("bug_ignore_unseen_shard"))
        continue;
      // Unless the shard is known to be a later one, its initial slots are unknown.
      if (window.earliest == 0) new_shard.spans.clear();
      ShardArchive& shard = catalog.shards.try_emplace(id, new_shard).first->second;
      shard.removal_time = shard.removal_time.value_or(window.latest);
      continue;
    }
    new_shard.initial_slots = record->second.initial_slots;
    const bool is_initial_shard = !new_shard.initial_slots.empty();
    if (is_initial_shard) new_shard.creation_time = 0;
    if (is_initial_shard || record->second.state != control::ShardState::kCreating) {
      catalog.shards.try_emplace(id, std::move(new_shard));
    }
  }
}

}  // namespace keelkv::backup
