#include "backup/migration_loads.h"

#include <algorithm>
#include <limits>

#include "commands/incomplete_slot.h"
#include "log/protocol/entry_time.h"
#include "shard/record.h"
#include "store/effects.h"
#include "store/migrating_slots.h"

namespace keelkv::backup {

void track_migration_loads(std::string_view entries, TimeRange window, ShardArchive& state) {
  SlotSet slots = make_slot_set(state.loading_slots);
  while (const auto entry = log::take_verified_entry(entries)) {
    bool has_changed = false;
    entry->for_each_record([&](Lsn /*lsn*/, std::string_view record) {
      const shard::DecodedRecord decoded = shard::decode_record(record);
      // A block that changes an origin has no commands, so it never runs as a record group.
      if (const auto* body = decoded.find_body<shard::EffectsRecord>())
        has_changed |= update_loading_slots(body->effects, slots);
    });
    if (!has_changed) continue;
    const UnixMilliseconds time = std::min(log::get_entry_time(entry->header), window.latest);
    set_loading_slots(slots, std::max(time, window.earliest), state);
  }
}

void set_loading_slots(const SlotSet& slots, UnixMilliseconds time, ShardArchive& state) {
  const bool was_loading = !state.loading_slots.empty() && !state.load_periods.empty();
  if (slots.any() && !was_loading)
    state.load_periods.push_back({time + 1, std::numeric_limits<UnixMilliseconds>::max()});
  if (slots.none() && was_loading) state.load_periods.back().latest = time;
  state.loading_slots = make_slot_ranges(slots);
}

bool update_loading_slots(std::string_view effects, SlotSet& slots) {
  namespace effect = store::effect;
  bool has_changed = false;
  const auto set_loading = [&](std::size_t table, bool is_loading) {
    if (table < store::kFirstTokenTable || table >= store::kMetadataTable) return;
    has_changed |= slots[table - store::kFirstTokenTable] != is_loading;
    slots[table - store::kFirstTokenTable] = is_loading;
  };
  store::EffectReader reader(effects);
  for (store::KeyedEffect next; reader.read_next(next);) {
    if (const auto* cleared = std::get_if<effect::ClearTables>(&next.effect)) {
      for (std::size_t table = cleared->first; table <= cleared->last; ++table)
        set_loading(table, false);
    }
    if (next.form == store::KeyForm::kNone || next.name != store::kMigrationEntryName) continue;
    if (const auto* value = std::get_if<effect::SetString>(&next.effect))
      set_loading(next.table, commands::is_entry_of_incomplete_slot(value->bytes));
    if (std::holds_alternative<effect::DeleteKey>(next.effect)) set_loading(next.table, false);
  }
  return has_changed;
}

}  // namespace keelkv::backup
