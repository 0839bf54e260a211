#include "store/effects.h"

#include <array>

namespace keelkv::store {
namespace {

using effect_detail::read_field;
using effect_detail::read_fields;

using Decoder = void (*)(ByteReader&, Effect&);

constexpr auto kDecoders = []<std::size_t... kOpcodes>(std::index_sequence<kOpcodes...>) {
  return std::array<Decoder, sizeof...(kOpcodes)>{[](ByteReader& reader, Effect& effect) {
    read_fields(reader, effect.template emplace<kOpcodes>());
  }...};
}(std::make_index_sequence<std::variant_size_v<Effect>>());

KeyForm get_key_form(std::uint8_t head) { return static_cast<KeyForm>(head & 3); }

bool is_table_of(const SlotSet& slots, std::size_t table) {
  return table != kMetadataTable && slots[table % kSlotCount];
}

void write_cleared_ranges(const effect::ClearTables& cleared, const SlotSet& slots,
                          EffectWriter& writer) {
  for (std::size_t table = cleared.first; table <= cleared.last; ++table) {
    if (!is_table_of(slots, table)) continue;
    const auto first = static_cast<TableId>(table);
    while (table < cleared.last && is_table_of(slots, table + 1)) ++table;
    writer.write_without_key(effect::ClearTables{first, static_cast<TableId>(table)});
  }
}

}  // namespace

bool EffectReader::read_next(KeyedEffect& result) {
  if (reader_.is_at_end()) return false;
  const std::uint8_t head = reader_.read_byte();
  result.form = get_key_form(head);
  if (result.form == KeyForm::kClient) {
    result.name = reader_.read_string();
    result.table = get_key_slot(result.name);
  } else if (result.form == KeyForm::kHidden) {
    read_field(reader_, result.table);
    if (result.table < kFirstTokenTable) reader_.mark_failed();
    result.name = reader_.read_string();
  }
  if (const std::size_t opcode = head >> 2; opcode < kDecoders.size()) {
    kDecoders[opcode](reader_, result.effect);
  } else {
    reader_.mark_failed();
  }
  return !reader_.has_failed();
}

Status EffectReader::get_status() const {
  if (!reader_.has_failed()) return {};
  return make_error(ErrorCode::kCorruption, "malformed effect, or an opcode of a newer version");
}

std::optional<KeyLookup> peek_first_lookup(std::string_view effects) {
  ByteReader reader(effects);
  if (get_key_form(reader.read_byte()) != KeyForm::kClient) return std::nullopt;
  const KeyLocation location = locate_key(reader.read_string());
  if (!effects.starts_with(make_effect_head<effect::SetScore>(KeyForm::kClient))) {
    return KeyLookup{location};
  }
  effect::SetScore change;
  effect_detail::read_fields(reader, change);
  return KeyLookup{location, change.member, change.score};
}

Result<std::string> filter_effects(std::string_view effects, const SlotSet& slots) {
  EffectReader reader(effects);
  EffectWriter writer;
  for (KeyedEffect next; reader.read_next(next);) {
    if (const auto* cleared = std::get_if<effect::ClearTables>(&next.effect)) {
      write_cleared_ranges(*cleared, slots, writer);
    } else if (next.form != KeyForm::kNone && is_table_of(slots, next.table)) {
      std::visit([&](const auto& effect) { writer.write(next.table, next.name, effect); },
                 next.effect);
    }
  }
  KEELKV_RETURN_IF_ERROR(reader.get_status());
  return writer.take_bytes();
}

}  // namespace keelkv::store
