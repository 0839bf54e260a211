#include "backup/slot_filter.h"

#include "store/effects.h"

namespace keelkv::backup {

Result<std::string> remove_other_slots(std::string_view effects, const SlotSet& slots) {
  namespace effect = store::effect;
  const auto is_kept = [&](std::size_t table) {
    return table == store::kMetadataTable || slots[table % kSlotCount];
  };
  store::EffectReader reader(effects);
  store::EffectWriter writer;
  for (store::KeyedEffect next; reader.read_next(next);) {
    if (next.form == store::KeyForm::kNone) {
      const auto* reservation = std::get_if<effect::ReserveTable>(&next.effect);
      if (reservation != nullptr && !is_kept(reservation->table)) continue;
      std::visit([&](const auto& kept) { writer.write_without_key(kept); }, next.effect);
      continue;
    }
    const auto* rename = std::get_if<effect::RenameFrom>(&next.effect);
    const auto* copy = std::get_if<effect::CopyFrom>(&next.effect);
    if (rename != nullptr || copy != nullptr) {
      const std::string_view source = rename != nullptr ? rename->source : copy->source;
      const Slot source_slot = get_key_slot(source);
      if (is_kept(next.table) && !slots[source_slot]) {
        return make_error(ErrorCode::kCancelled, "slot {} depends on slot {}", next.table,
                          source_slot);
      }
      if (rename != nullptr && !is_kept(next.table) && slots[source_slot])
        writer.write(source_slot, source, effect::DeleteKey{});
    }
    if (is_kept(next.table))
      std::visit([&](const auto& kept) { writer.write(next.table, next.name, kept); }, next.effect);
  }
  KEELKV_RETURN_IF_ERROR(reader.get_status());
  return writer.take_bytes();
}

}  // namespace keelkv::backup
