#include "shard/change_reader.h"

#include "base/codec.h"
#include "shard/record.h"
#include "shard/slot_ownership.h"

namespace keelkv::shard {

Status ChangeReader::read_record(std::string_view record, Visitor visit, GroupFilter needs_group) {
  const DecodedRecord decoded = decode_record(record);
  if (const auto* body = decoded.find_body<EffectsRecord>())
    return read_effects(body->effects, visit);
  const auto* const group = decoded.find_body<GroupRecord>();
  if (group == nullptr) return {};
  switch (group->get_type()) {
    case RecordType::kGroupBegin: {
      KEELKV_ASSIGN_OR_RETURN(const ForkKeys keys, decode_begin_record(group->bytes));
      needs_fragments_ = needs_group(keys);
      fragment_records_.clear();
      return {};
    }
    case RecordType::kGroupFragment:
      if (needs_fragments_) fragment_records_.emplace_back(group->bytes);
      return {};
    case RecordType::kGroupCommit:
      KEELKV_RETURN_IF_ERROR(read_fragments(visit));
      return read_effects(group->get_commit_effects(), visit);
    case RecordType::kGroupAbort:
      fragment_records_.clear();
      return {};
    default:
      return {};
  }
}

Status ChangeReader::read_effects(std::string_view effects, Visitor visit) {
  store::EffectReader reader(effects);
  for (store::KeyedEffect next; reader.read_next(next);) {
    const bool has_key = next.form != store::KeyForm::kNone;
    if (!has_key || next.table == store::kMetadataTable || served_slots_[next.table % kSlotCount])
      visit(next, Origin::kRecord);
    const auto* const value = std::get_if<store::effect::SetString>(&next.effect);
    if (value != nullptr && next.table == store::kMetadataTable && next.name == kSlotStateName) {
      KEELKV_ASSIGN_OR_RETURN(const auto state, decode<SlotState>(value->bytes));
      served_slots_ = make_slot_set(state.owned_slots);
      if (state.frozen) served_slots_ &= ~make_slot_set(state.frozen->slots);
    }
  }
  return reader.get_status();
}

Status ChangeReader::read_fragments(Visitor visit) {
  store::Fragment fragment;
  for (const std::string& record : std::exchange(fragment_records_, {})) {
    KEELKV_RETURN_IF_ERROR(decode_fragment_record(record, fragment));
    store::EffectReader reader(fragment.effects);
    for (store::KeyedEffect next; reader.read_next(next);) visit(next, Origin::kGroupFragment);
    KEELKV_RETURN_IF_ERROR(reader.get_status());
  }
  return {};
}

}  // namespace keelkv::shard
