#include "backup/key_filter.h"

#include "store/effects.h"

namespace keelkv::backup {

Result<std::string> remove_other_keys(std::string_view effects, const KeyFilter& filter) {
  namespace effect = store::effect;
  const auto keeps_table = [&](std::size_t table) {
    return table == store::kMetadataTable || filter.slots[table % kSlotCount];
  };
  store::EffectReader reader(effects);
  store::EffectWriter writer;
  for (store::KeyedEffect next; reader.read_next(next);) {
    if (next.form == store::KeyForm::kNone) {
      const auto* reservation = std::get_if<effect::ReserveTable>(&next.effect);
      if (reservation != nullptr && !keeps_table(reservation->table)) continue;
      std::visit([&](const auto& kept) { writer.write_without_key(kept); }, next.effect);
      continue;
    }
    const bool is_kept =
        next.table < kSlotCount ? filter.keeps_key(next.table, next.name) : keeps_table(next.table);
    if (!is_kept && next.table < kSlotCount && filter.report_other_key)
      filter.report_other_key(next.name);
    const auto* rename = std::get_if<effect::RenameFrom>(&next.effect);
    const auto* copy = std::get_if<effect::CopyFrom>(&next.effect);
    if (rename != nullptr || copy != nullptr) {
      const std::string_view source = rename != nullptr ? rename->source : copy->source;
      const Slot source_slot = get_key_slot(source);
      const bool is_source_kept = filter.keeps_key(source_slot, source);
      if (is_kept && !is_source_kept) {
        return make_error(ErrorCode::kCancelled, "key {:?} depends on key {:?}",
                          next.name.substr(0, 200), source.substr(0, 200));
      }
      if (rename != nullptr && !is_kept && is_source_kept)
        writer.write(source_slot, source, effect::DeleteKey{});
    }
    // A skipped record group may have created this token, so it is created before it is deleted.
    if (is_kept && filter.pattern && next.table >= kSlotCount &&
        std::holds_alternative<effect::DeleteKey>(next.effect))
      writer.write(next.table, next.name, effect::SetString{});
    if (is_kept)
      std::visit([&](const auto& kept) { writer.write(next.table, next.name, kept); }, next.effect);
  }
  KEELKV_RETURN_IF_ERROR(reader.get_status());
  return writer.take_bytes();
}

}  // namespace keelkv::backup
