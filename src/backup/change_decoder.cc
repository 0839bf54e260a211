#include "backup/change_decoder.h"

#include "backup/effect_description.h"
#include "base/codec.h"
#include "shard/receipt.h"
#include "shard/record_group.h"
#include "shard/slot_ownership.h"

namespace keelkv::backup {
namespace {

constexpr std::size_t kMaxDescribedEffectCount = 8;

}  // namespace

Result<std::vector<std::string>> ChangeDecoder::decode_record(std::string_view record) {
  record = shard::strip_forwarding_data(record);
  if (shard::is_group_record(record)) {
    KEELKV_RETURN_IF_ERROR(decode_group_record(record));
  } else if (shard::get_record_type(record) != shard::RecordType::kDigest) {
    KEELKV_RETURN_IF_ERROR(decode_effects(record));
  }
  finish_key_changes();
  return std::exchange(descriptions_, {});
}

bool ChangeDecoder::is_selected(store::TableId table, std::string_view name) const {
  return selector_ && table < kSlotCount && served_slots_[table] && selector_->get_slots()[table] &&
         selector_->matches_key(name);
}

Status ChangeDecoder::decode_effects(std::string_view effects) {
  store::EffectReader reader(effects);
  for (store::KeyedEffect next; reader.read_next(next);) {
    if (const auto* flush = std::get_if<store::effect::ClearTables>(&next.effect))
      add_flush(*flush);
    if (next.form == store::KeyForm::kNone) continue;
    if (is_selected(next.table, next.name)) add_effect(next.name, describe_effect(next.effect));
    const auto* rename = std::get_if<store::effect::RenameFrom>(&next.effect);
    if (rename != nullptr && is_selected(get_key_slot(rename->source), rename->source)) {
      add_effect(rename->source, fmt::format("rename to {:?}", next.name));
    }
    const auto* value = std::get_if<store::effect::SetString>(&next.effect);
    if (value != nullptr && report_token_ && next.table >= store::kFirstTokenTable &&
        next.table != store::kMetadataTable &&
        served_slots_[next.table - store::kFirstTokenTable]) {
      report_token_(next.name, value->deadline);
    }
    if (value != nullptr && next.table == store::kMetadataTable &&
        next.name == shard::kSlotStateName) {
      KEELKV_ASSIGN_OR_RETURN(const auto state, decode<shard::SlotState>(value->bytes));
      served_slots_ = make_slot_set(state.owned_slots);
      if (state.frozen) served_slots_ &= ~make_slot_set(state.frozen->slots);
    }
  }
  return reader.get_status();
}

// The result of a group counts at its commit record, as it does in a restore.
Status ChangeDecoder::decode_group_record(std::string_view record) {
  const shard::RecordType type = shard::get_record_type(record);
  if (type == shard::RecordType::kGroupBegin) {
    KEELKV_ASSIGN_OR_RETURN(const shard::ForkKeys keys, shard::decode_begin_record(record));
    locked_keys_.clear();
    group_changed_keys_.clear();
    for (const store::KeyName& key : keys.locked) {
      if (is_selected(key.table, key.name)) locked_keys_.insert(key.name);
    }
  } else if (type == shard::RecordType::kGroupCommit) {
    for (const std::string& name : group_changed_keys_)
      add_effect(name, "result of a large command");
    return decode_effects(record.substr(1));
  } else if (type == shard::RecordType::kGroupFragment &&
             group_changed_keys_.size() < locked_keys_.size()) {
    return decode_fragment(record);
  }
  return {};
}

Status ChangeDecoder::decode_fragment(std::string_view record) {
  store::Fragment fragment;
  KEELKV_RETURN_IF_ERROR(shard::decode_fragment_record(record, fragment));
  const auto mark_changed = [this](std::string_view name) {
    if (locked_keys_.contains(name)) group_changed_keys_.emplace(name);
  };
  store::EffectReader reader(fragment.effects);
  for (store::KeyedEffect next; reader.read_next(next);) {
    if (next.form == store::KeyForm::kClient) mark_changed(next.name);
    if (const auto* rename = std::get_if<store::effect::RenameFrom>(&next.effect)) {
      mark_changed(rename->source);
    }
  }
  return reader.get_status();
}

void ChangeDecoder::add_effect(std::string_view name, std::string_view description) {
  if (report_key_) return report_key_(name);
  KeyChange& change = key_changes_[std::string(name)];
  if (++change.effect_count > kMaxDescribedEffectCount) return;
  if (change.effect_count > 1) change.description += ", ";
  change.description += description;
}

// One FLUSHALL logs an effect for each range of served slots.
void ChangeDecoder::add_flush(const store::effect::ClearTables& flush) {
  if (flush.last >= kSlotCount) return;
  SlotSet slots = make_slot_set({{flush.first, flush.last}}) & served_slots_;
  if (selector_) slots &= selector_->get_slots();
  if (slots.none()) return;
  finish_key_changes();
  std::string description = describe_effect(flush);
  if (descriptions_.empty() || descriptions_.back() != description) {
    descriptions_.push_back(std::move(description));
  }
}

void ChangeDecoder::finish_key_changes() {
  for (const auto& [name, change] : key_changes_) {
    descriptions_.push_back(fmt::format("{:?} {}", name, change.description));
    if (change.effect_count <= kMaxDescribedEffectCount) continue;
    descriptions_.back() +=
        fmt::format(", and {} more", change.effect_count - kMaxDescribedEffectCount);
  }
  key_changes_.clear();
}

}  // namespace keelkv::backup
