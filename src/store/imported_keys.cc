#include "store/imported_keys.h"

#include "store/database_state.h"
#include "store/effect_applier.h"
#include "store/key_prefetcher.h"

namespace keelkv::store {

ImportedKeys::ImportedKeys(Transaction& transaction)
    : transaction_(transaction),
      state_(transaction.state_),
      observer_(state_.observer),
      start_(transaction.get_savepoint()) {
  if (observer_ != nullptr) state_.observer = this;
  state_.has_imported_keys = true;
  // The next effect then names its key.
  state_.effects.truncate(start_.effects_bytes);
}

ImportedKeys::~ImportedKeys() {
  if (state_.observer == this) state_.observer = observer_;
  state_.has_imported_keys = false;
  state_.earliest_imported_deadline = kNeverMs;
}

bool ImportedKeys::is_foreign(TableId table) const { return state_.is_foreign(table); }

void ImportedKeys::prefetch_keys(std::span<const KeyLocation> locations) const {
  KeyPrefetcher& prefetcher = get_key_prefetcher();
  for (const KeyLocation& location : locations) prefetcher.add_lookup(state_, location);
  prefetcher.prefetch_all();
}

void ImportedKeys::prefetch_members(std::string_view name,
                                    std::span<const std::string_view> members) const {
  const Entry* const entry = state_.keyspace.find(locate_key(name));
  if (entry == nullptr || entry->get_type() != ValueType::kSortedSet || entry->is_compressed())
    return;
  const SortedSet& sorted_set = *entry->get_value()->get_if<SortedSet>();
  MemberPrefetcher prefetcher;
  for (const std::string_view member :
       members.first(std::min(members.size(), MemberPrefetcher::kMaxLookupCount))) {
    prefetcher.add_lookup(sorted_set, member);
  }
  prefetcher.prefetch_all();
}

Status ImportedKeys::import_key(TableId table, std::string_view name, std::string_view effects,
                                std::string_view packed_fields) {
  const KeyLocation location = locate_key(table, name);
  Key key = transaction_.find_without_value(location);
  transaction_.delete_key(key);
  if (!packed_fields.empty()) {
    std::optional<Hash> hash = Hash::decode_packed_fields(packed_fields);
    if (!hash) {
      return make_error(ErrorCode::kCorruption, "the packed fields of key {:?} are malformed",
                        name.substr(0, 100));
    }
    Value& value = state_.allocator.adopt(Value::create_without_digest(*std::move(hash)));
    transaction_.replace_entry(key, state_.allocator.create_entry(name, value, kNoDeadline));
  }
  Status status = EffectApplier(transaction_).apply_prepared_effects(effects);
  state_.effects.truncate(start_.effects_bytes);
  if (const Entry* entry = state_.keyspace.find(location)) {
    state_.earliest_imported_deadline =
        std::min(state_.earliest_imported_deadline, get_earliest_deadline(*entry));
  }
  return status;
}

std::int64_t ImportedKeys::get_max_time_error_ms() const {
  return transaction_.has_provisional_lifetime_
             ? std::max<std::int64_t>(transaction_.time_.future_from_ms - transaction_.now_ms_, 0)
             : 0;
}

void ImportedKeys::set_creation_handler(std::function<void(std::string_view)> handler) {
  handle_creation_ = std::move(handler);
  if (handle_creation_) state_.observer = this;
}

std::string_view ImportedKeys::get_effects() const {
  return transaction_.get_effects().substr(start_.effects_bytes);
}

bool ImportedKeys::did_key_exist(TableId table, std::string_view name) const {
  const UndoLog& undo_log = state_.undo_log;
  const UndoRecord* record = undo_log.find_newest(locate_key(table, name));
  KEELKV_CHECK(record != nullptr, "key {:?} has not been written", name);
  while (record->previous_of_key >= start_.undo_sequence)
    record = &undo_log.get(record->previous_of_key);
  return record->kind != UndoRecord::Kind::kReplaceEntry || record->old_entry != nullptr;
}

void ImportedKeys::finish(std::string_view local_effects) {
  const std::uint64_t end_sequence = state_.undo_log.get_end_sequence();
  for (std::uint64_t sequence = start_.undo_sequence; sequence < end_sequence; ++sequence) {
    // This is a copy, because installing an entry can move the records.
    const UndoRecord record = state_.undo_log.get(sequence);
    if (record.kind == UndoRecord::Kind::kClearTables || !is_foreign(record.table) ||
        record.previous_of_key >= start_.undo_sequence) {
      continue;
    }
    KEELKV_CHECK(record.kind == UndoRecord::Kind::kReplaceEntry,
                 "foreign key {:?} was changed without an import", record.get_name());
    transaction_.install_entry({record.get_name(), record.hash, record.table}, record.old_entry);
  }
  state_.effects.truncate(start_.effects_bytes);
  state_.effects.append_encoded(local_effects);
}

void ImportedKeys::on_key_changed(std::string_view name) {
  if (!is_hidden(name)) observer_->on_key_changed(name);
}

void ImportedKeys::on_key_created(std::string_view name) {
  if (!is_hidden(name)) observer_->on_key_created(name);
  if (handle_creation_ && !hides_changes_ && is_foreign(get_key_slot(name))) handle_creation_(name);
}

void ImportedKeys::on_all_keys_changed() {
  if (observer_ != nullptr) observer_->on_all_keys_changed();
}

void ImportedKeys::on_key_expired(std::string_view name) {
  if (observer_ != nullptr) observer_->on_key_expired(name);
}

void ImportedKeys::on_hash_fields_expired(std::string_view name, bool is_key_deleted) {
  if (observer_ != nullptr) observer_->on_hash_fields_expired(name, is_key_deleted);
}

}  // namespace keelkv::store
