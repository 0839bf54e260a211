#include "backup/change_decoder.h"

#include "backup/effect_description.h"
#include "backup/transaction_step.h"

namespace keelkv::backup {
namespace {

constexpr std::size_t kMaxDescribedEffectCount = 8;

}  // namespace

Result<std::vector<std::string>> ChangeDecoder::decode_record(std::string_view record,
                                                              UnixMilliseconds& time) {
  using Origin = shard::ChangeReader::Origin;
  has_released_unknown_lock_ = false;
  const auto add_change = [&](const store::KeyedEffect& change, Origin origin) {
    track_lock(change, time);
    origin == Origin::kRecord ? add_record_effect(change) : add_fragment_effect(change);
  };
  const auto select_locked_keys = [this](const shard::ForkKeys& keys) {
    unreported_locked_keys_.clear();
    for (const store::KeyName& key : keys.locked) {
      if (is_selected(key.table, key.name)) unreported_locked_keys_.insert(key.name);
    }
    return !unreported_locked_keys_.empty();
  };
  KEELKV_RETURN_IF_ERROR(reader_.read_record(record, add_change, select_locked_keys));
  finish_key_changes();
  return std::exchange(descriptions_, {});
}

bool ChangeDecoder::is_selected(store::TableId table, std::string_view name) const {
  return selector_ && table < kSlotCount && reader_.get_served_slots()[table] &&
         selector_->get_slots()[table] && selector_->matches_key(name);
}

void ChangeDecoder::track_lock(const store::KeyedEffect& change, UnixMilliseconds& time) {
  const std::optional<TransactionStep> step = find_transaction_step(change);
  if (!step || step->kind == TransactionStep::Kind::kDecision) return;
  if (step->kind == TransactionStep::Kind::kLock) {
    times_by_lock_name_[std::string(change.name)] = time;
  } else if (const auto lock = times_by_lock_name_.extract(std::string(change.name))) {
    time = lock.mapped();
  } else {
    has_released_unknown_lock_ = true;
  }
}

void ChangeDecoder::add_record_effect(const store::KeyedEffect& change) {
  if (const auto* flush = std::get_if<store::effect::ClearTables>(&change.effect))
    add_flush(*flush);
  if (change.form == store::KeyForm::kNone) return;
  if (is_selected(change.table, change.name))
    add_effect(change.name, describe_effect(change.effect));
  const auto* rename = std::get_if<store::effect::RenameFrom>(&change.effect);
  if (rename != nullptr && is_selected(get_key_slot(rename->source), rename->source)) {
    add_effect(rename->source, fmt::format("rename to {:?}", change.name));
  }
  const auto* value = std::get_if<store::effect::SetString>(&change.effect);
  if (value != nullptr && report_token_ && change.table >= store::kFirstTokenTable &&
      change.table != store::kMetadataTable) {
    report_token_(change.name, value->deadline);
  }
}

void ChangeDecoder::add_fragment_effect(const store::KeyedEffect& change) {
  const auto report_once = [this](std::string_view name) {
    const auto key = unreported_locked_keys_.find(name);
    if (key == unreported_locked_keys_.end()) return;
    unreported_locked_keys_.erase(key);
    add_effect(name, "result of a large command");
  };
  if (change.form == store::KeyForm::kClient) report_once(change.name);
  if (const auto* rename = std::get_if<store::effect::RenameFrom>(&change.effect))
    report_once(rename->source);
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
  SlotSet slots = make_slot_set({{flush.first, flush.last}}) & reader_.get_served_slots();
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
    if (has_released_unknown_lock_)
      descriptions_.back() += " (committed earlier, by a transaction across shards)";
    if (change.effect_count <= kMaxDescribedEffectCount) continue;
    descriptions_.back() +=
        fmt::format(", and {} more", change.effect_count - kMaxDescribedEffectCount);
  }
  key_changes_.clear();
}

}  // namespace keelkv::backup
