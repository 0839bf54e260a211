// The mutation primitives of Transaction.
#include <array>
#include <limits>

#include "base/check.h"
#include "base/injection.h"
#include "base/threshold.h"
#include "store/database_state.h"
#include "store/transaction.h"
#include "store/value_stream.h"

namespace keelkv::store {
namespace {

// write_string_range() copies a string up to this size, and changes a longer one in place.
constexpr std::size_t kMaxCopiedStringBytes = 256;
constexpr Threshold kCopiedStringBytes{"copied_string_bytes", kMaxCopiedStringBytes, 0, 16};

template <typename AnyChange>
constexpr bool kIsRemoval = std::is_same_v<AnyChange, effect::DeleteField> ||
                            std::is_same_v<AnyChange, effect::RemoveMember> ||
                            std::is_same_v<AnyChange, effect::RemoveScore> ||
                            std::is_same_v<AnyChange, effect::RemoveRanks> ||
                            std::is_same_v<AnyChange, effect::RemoveElements>;

// A stream shares the primitives of a sorted set.
bool accepts_changes_of(ValueType type, ValueType change_type) {
  return type == change_type ||
         (type == ValueType::kStream && change_type == ValueType::kSortedSet);
}

void check_range(const Entry* entry, std::size_t first, std::size_t count) {
  const std::size_t size =
      entry == nullptr || entry->is_inline() ? 0 : entry->get_value()->get_size();
  KEELKV_CHECK(first <= size && count <= size - first, "first {}, count {}, size {}", first, count,
               size);
}

// Builds a sorted set, and also writes its members to `stream` unless that is null.
std::unique_ptr<Value> collect_members(std::size_t count, MemberProducer produce,
                                       ValueStream* stream) {
  auto value = std::make_unique<Value>(ValueType::kSortedSet, count);
  boost::container::static_vector<ScoredMember, 256> batch;
  const auto flush_batch = [&] {
    const bool are_distinct = value->add_new_members({batch.data(), batch.size()});
    KEELKV_CHECK(are_distinct, "the producer of a sorted set has repeated a member");
    batch.clear();
  };
  produce([&](const ScoredMember& entry) {
    // Adding 0 turns -0 into 0, as set_score() does.
    const double score = entry.score + 0.0;
    if (stream != nullptr) stream->write_element(effect::SetScore{entry.member, score});
    batch.push_back({score, entry.member});
    if (batch.size() == batch.capacity()) flush_batch();
    return true;
  });
  flush_batch();
  return value;
}

}  // namespace

void Transaction::prepare_write(Key& key) {
  if (options_.mode != TransactionMode::kLatest) [[unlikely]] {
    KEELKV_CHECK(!is_read_only(), "write of {:?} on a replica", key.get_name());
    switch_to_latest();
  }
  if (key.version_ != state_.keyspace.get_version()) {
    key.entry_ = state_.keyspace.find(key.location_);
    key.version_ = state_.keyspace.get_version();
  }
}

// Also redirects the views in `effect` to the log record, so that they survive the mutation.
template <typename AnyEffect>
void Transaction::log_effect(const Key& key, AnyEffect& effect) {
  if (!is_replaying_)
    state_.effects.write_and_redirect(key.location_.table, key.get_name(), effect);
}

void Transaction::notify_change(const Key& key) const {
  if (state_.observer != nullptr && key.location_.table < kSlotCount) {
    state_.observer->on_key_changed(key.get_name());
  }
}

void Transaction::replace_entry(Key& key, Entry* new_entry) {
  Entry* old_entry = std::exchange(key.entry_, new_entry);
  state_.replace_entry(key.location_, old_entry, new_entry);
  key.version_ = state_.keyspace.get_version();
  notify_change(key);
  if (!is_replaying_) {
    if (state_.observer != nullptr && old_entry == nullptr && key.location_.table < kSlotCount) {
      state_.observer->on_key_created(key.get_name());
    }
    UndoRecord& record = state_.undo_log.push(UndoRecord::Kind::kReplaceEntry, options_.lsn,
                                              key.location_, new_entry);
    record.old_entry = old_entry;
    if (old_entry != nullptr && new_entry != nullptr)
      record.recycled_size = Allocator::get_recycled_size(*old_entry);
  } else if (old_entry != nullptr) {
    state_.allocator.release(old_entry);
  }
}

template <typename AnyChange>
auto Transaction::change_value(Key& key, ValueType type, AnyChange change) {
  prepare_write(key);
  if (!key.exists()) {
    if constexpr (kIsRemoval<AnyChange>) return Value::Outcome{.is_changed = false};
    Value& value = state_.allocator.adopt(std::make_unique<Value>(type, 0));
    replace_entry(key, state_.allocator.create_entry(key.get_name(), value, kNoDeadline));
  }
  KEELKV_CHECK(accepts_changes_of(key.get_type(), type), "key {:?} has type {}, expected {}",
               key.get_name(), static_cast<int>(key.get_type()), static_cast<int>(type));

  const std::size_t effects_bytes = get_effects_bytes();
  log_effect(key, change);
  EffectWriter* inverse = is_replaying_ ? nullptr : &state_.undo_log.get_inverse_writer();
  const Value::Outcome outcome = state_.change_value(key.location_, *key.entry_, change, inverse);
  if (!outcome.is_changed) {
    state_.effects.truncate(effects_bytes);
    return outcome;
  }
  if (!is_replaying_) {
    UndoRecord& record = state_.undo_log.push(UndoRecord::Kind::kChangeValue, options_.lsn,
                                              key.location_, key.entry_);
    record.new_score = std::numeric_limits<double>::quiet_NaN();
    if constexpr (std::is_same_v<AnyChange, effect::SetScore>) record.new_score = change.score;
  }
  if (kIsRemoval<AnyChange> && key.get_type() != ValueType::kStream &&
      key.entry_->get_value()->get_size() == 0) {
    replace_entry(key, nullptr);
  } else {
    notify_change(key);
  }
  return outcome;
}

bool Transaction::delete_key(Key& key) {
  prepare_write(key);
  if (!key.exists()) return false;
  effect::DeleteKey deletion;
  log_effect(key, deletion);
  replace_entry(key, nullptr);
  return true;
}

void Transaction::set_deadline(Key& key, UnixMilliseconds deadline) {
  KEELKV_CHECK(deadline >= 0, "deadline is {}", deadline);
  prepare_write(key);
  if (!key.exists() || (deadline == kNoDeadline && !key.entry_->has_deadline())) return;
  if (has_provisional_lifetime_) track_deadline(key, std::nullopt, deadline);
  effect::SetDeadline update{deadline};
  log_effect(key, update);
  if (deadline == kNoDeadline || !key.entry_->has_deadline()) {
    replace_entry(key, state_.allocator.share_entry(key.get_name(), *key.entry_, deadline));
    return;
  }
  if (!is_replaying_) {
    UndoRecord& record = state_.undo_log.push(UndoRecord::Kind::kSetDeadline, options_.lsn,
                                              key.location_, key.entry_);
    record.old_deadline = key.get_deadline();
  }
  state_.set_deadline(key.location_, *key.entry_, deadline);
  notify_change(key);
}

void Transaction::rename_key(Key& source, Key& destination) {
  prepare_write(source);
  KEELKV_CHECK(source.exists() && source.get_name() != destination.get_name());
  effect::RenameFrom rename{source.get_name()};
  log_effect(destination, rename);
  Entry* entry =
      state_.allocator.share_entry(destination.get_name(), *source.entry_, source.get_deadline());
  replace_entry(source, nullptr);
  prepare_write(destination);
  replace_entry(destination, entry);
  track_inherited_deadline(destination);
}

void Transaction::copy_key(const Key& source, Key& destination) {
  prepare_write(destination);
  const Entry* original = state_.keyspace.find(source.location_);
  KEELKV_CHECK(original != nullptr && source.get_name() != destination.get_name());
  effect::CopyFrom copy{source.get_name()};
  log_effect(destination, copy);
  replace_entry(destination, state_.allocator.copy_entry(destination.get_name(), *original,
                                                         Value::SharingPurpose::kCopy));
  // The copy starts with the unmerged changes of its source, and may never be written.
  if (!original->is_inline() && !reach_injection_point("bug_skip_merge_of_copy"))
    state_.layer_merger.add_value(*destination.entry_->get_value());
  track_inherited_deadline(destination);
}

// Replaces the key with another reference to the value of `entry`, or deletes it. Logs no effect.
void Transaction::install_entry(const KeyLocation& location, const Entry* entry) {
  Key key = find(location);
  if (entry != nullptr) {
    replace_entry(key, state_.allocator.share_entry(location.name, *entry, entry->get_deadline()));
  } else if (key.exists()) {
    replace_entry(key, nullptr);
  } else {
    return;
  }
  if (!is_replaying_ && !reach_injection_point("bug_read_version_before_group"))
    state_.undo_log.get_newest().is_old_version_stale = true;
}

void Transaction::clear_tables(TableId first, TableId last) {
  KEELKV_CHECK(!is_read_only());
  depend_on_all_writes();
  switch_to_latest();
  wait_for_locks(first, last + 1U);
  // Even a deletion that is undone would abort the running snapshot and every WATCH.
  if (must_wait() && !is_replaying_) return;
  DetachedTables tables = state_.detach_tables(first, last);
  if (tables.empty()) return;
  if (is_replaying_) {
    state_.allocator.release(std::move(tables));
  } else {
    state_.effects.write_without_key(effect::ClearTables{first, last});
    UndoRecord& record =
        state_.undo_log.push(UndoRecord::Kind::kClearTables, options_.lsn, {}, nullptr);
    record.tables = new DetachedTables(std::move(tables));
  }
  if (state_.observer != nullptr && first < kSlotCount) state_.observer->on_all_keys_changed();
}

void Transaction::delete_all_keys() {
  for (const SlotRange& range : make_slot_ranges(state_.keyspace.get_served_slots())) {
    clear_tables(range.first, range.last);
  }
}

void Transaction::delete_all_tokens() {
  for (const SlotRange& range : make_slot_ranges(state_.keyspace.get_served_slots())) {
    clear_tables(kFirstTokenTable + range.first, kFirstTokenTable + range.last);
  }
}

void Transaction::delete_slots(SlotRange slots) {
  KEELKV_CHECK(slots.last < kSlotCount, "last slot is {}", slots.last);
  clear_tables(slots.first, slots.last);
  clear_tables(kFirstTokenTable + slots.first, kFirstTokenTable + slots.last);
}

void Transaction::create_value(Key& key, ValueType type, std::size_t expected_size) {
  prepare_write(key);
  effect::CreateValue creation{type, expected_size};
  log_effect(key, creation);
  Value& value = state_.allocator.adopt(std::make_unique<Value>(type, expected_size));
  replace_entry(key, state_.allocator.create_entry(key.get_name(), value, kNoDeadline));
}

void Transaction::create_stream(Key& key) { create_value(key, ValueType::kStream, 0); }

void Transaction::put_value(Key& key, std::unique_ptr<Value> value, UnixMilliseconds deadline) {
  KEELKV_CHECK(deadline >= 0, "deadline is {}", deadline);
  if (value->get_size() == 0 && value->get_type() != ValueType::kStream) {
    delete_key(key);
    return;
  }
  prepare_write(key);
  const auto log = [&](auto effect) { log_effect(key, effect); };
  log(effect::CreateValue{value->get_type(), value->get_size()});
  if (state_.is_fork) {
    state_.deferred_values.push_back({get_effects_bytes(),
                                      {key.location_.table, std::string(key.get_name())},
                                      value->share(Value::SharingPurpose::kFrozenView)});
  } else {
    value->visit_as_changes(log);
  }
  if (deadline != kNoDeadline) log(effect::SetDeadline{deadline});
  Value& adopted = state_.allocator.adopt(std::move(value));
  replace_entry(key, state_.allocator.create_entry(key.get_name(), adopted, deadline));
}

void Transaction::put_hash(Key& key, Hash&& hash, UnixMilliseconds deadline) {
  put_value(key, std::make_unique<Value>(ValueType::kHash, std::move(hash)), deadline);
}

void Transaction::put_list(Key& key, List&& list, UnixMilliseconds deadline) {
  put_value(key, std::make_unique<Value>(ValueType::kList, std::move(list)), deadline);
}

void Transaction::put_set(Key& key, Set&& set, UnixMilliseconds deadline) {
  put_value(key, std::make_unique<Value>(ValueType::kSet, std::move(set)), deadline);
}

void Transaction::put_sorted_set(Key& key, SortedSet&& sorted_set, UnixMilliseconds deadline) {
  put_value(key, std::make_unique<Value>(ValueType::kSortedSet, std::move(sorted_set)), deadline);
}

void Transaction::put_stream(Key& key, SortedSet&& records, UnixMilliseconds deadline) {
  put_value(key, std::make_unique<Value>(ValueType::kStream, std::move(records)), deadline);
}

void Transaction::build_sorted_set(Key& key, std::size_t count, MemberProducer produce) {
  if (count == 0) return put_sorted_set(key, {});
  ValueStream* const stream = state_.value_stream;
  if (stream != nullptr) stream->begin_value(ValueType::kSortedSet, count);
  std::unique_ptr<Value> value = collect_members(count, produce, stream);
  if (stream == nullptr) return put_value(key, std::move(value), kNoDeadline);
  prepare_write(key);
  effect::RenameFrom rename{stream->finish_value(value->get_memory_bytes())};
  log_effect(key, rename);
  Value& adopted = state_.allocator.adopt(std::move(value));
  replace_entry(key, state_.allocator.create_entry(key.get_name(), adopted, kNoDeadline));
}

void Transaction::set_string(Key& key, std::string_view bytes, UnixMilliseconds deadline) {
  KEELKV_CHECK(deadline >= 0, "deadline is {}", deadline);
  if (bytes.size() > Allocator::kMaxInlineStringBytes && state_.is_fork) [[unlikely]] {
    return put_value(key, std::make_unique<Value>(bytes), deadline);
  }
  prepare_write(key);
  if (has_provisional_lifetime_) track_deadline(key, std::nullopt, deadline);
  effect::SetString update{bytes, deadline};
  log_effect(key, update);
  replace_entry(key, state_.allocator.create_entry(key.get_name(), bytes, deadline));
}

void Transaction::write_string_range(Key& key, std::size_t offset, std::string_view bytes) {
  prepare_write(key);
  KEELKV_CHECK(!key.has_other_type(ValueType::kString), "{:?} is not a string", key.get_name());
  effect::WriteRange change{offset, bytes};
  if (key.exists() && bytes.empty() && offset <= key.get_string().size()) return;
  if (!key.exists() || key.entry_->is_inline()) {
    Allocator& allocator = state_.allocator;
    const std::size_t size = std::max(key.get_string().size(), offset + bytes.size());
    if (size <= kCopiedStringBytes.get()) {
      std::array<char, kMaxCopiedStringBytes> copy;
      std::fill(store_bytes(copy.data(), key.get_string()), copy.data() + size, '\0');
      store_bytes(copy.data() + offset, bytes);
      log_effect(key, change);
      replace_entry(
          key, allocator.create_entry(key.get_name(), {copy.data(), size}, key.get_deadline()));
      return;
    }
    Value& value = allocator.adopt(std::make_unique<Value>(key.get_string()));
    replace_entry(key, allocator.create_entry(key.get_name(), value, key.get_deadline()));
  }
  change_value(key, ValueType::kString, change);
}

bool Transaction::set_field(Key& key, std::string_view field, std::string_view value,
                            UnixMilliseconds deadline) {
  KEELKV_CHECK(deadline >= 0, "deadline is {}", deadline);
  if (has_provisional_lifetime_) track_deadline(key, field, deadline);
  const bool was_absent = key.hidden_before_ms_ != 0 && !key.get_live_fields().find_field(field);
  return !change_value(key, ValueType::kHash, effect::SetField{field, value, deadline}).existed ||
         was_absent;
}

bool Transaction::set_field_deadline(Key& key, std::string_view field, UnixMilliseconds deadline) {
  prepare_write(key);
  const std::optional<HashField> found = key.get_live_fields().find_field(field);
  if (found && found->deadline_ms != deadline) set_field(key, field, found->value, deadline);
  return found.has_value();
}

bool Transaction::delete_field(Key& key, std::string_view field) {
  if (key.hidden_before_ms_ != 0) [[unlikely]] {
    const LiveFields fields = key.get_live_fields();
    if (!fields.find_field(field)) return false;
    if (fields.get_size() == 1) return delete_key(key);
  }
  return change_value(key, ValueType::kHash, effect::DeleteField{field}).is_changed;
}

bool Transaction::add_member(Key& key, std::string_view member) {
  return change_value(key, ValueType::kSet, effect::AddMember{member}).is_changed;
}

bool Transaction::remove_member(Key& key, std::string_view member) {
  return change_value(key, ValueType::kSet, effect::RemoveMember{member}).is_changed;
}

std::optional<double> Transaction::set_score(Key& key, std::string_view member, double score) {
  KEELKV_CHECK(!std::isnan(score));
  const auto outcome =
      change_value(key, ValueType::kSortedSet, effect::SetScore{member, score + 0.0});
  return outcome.existed ? std::optional(outcome.old_score) : std::nullopt;
}

bool Transaction::remove_score(Key& key, std::string_view member) {
  return change_value(key, ValueType::kSortedSet, effect::RemoveScore{member}).is_changed;
}

void Transaction::remove_ranks(Key& key, std::size_t first_rank, std::size_t count) {
  if (count == 0) return;
  prepare_write(key);
  check_range(key.entry_, first_rank, count);
  effect::RemoveRanks removal{first_rank, count};
  const SortedSet* sorted_set = key.get_sorted_set();
  if (sorted_set == nullptr || sorted_set->is_packed() || count < sorted_set->size() - count) {
    change_value(key, ValueType::kSortedSet, removal);
    return;
  }
  // The cost follows the members that stay. The old set is the undo record, and is freed in steps.
  log_effect(key, removal);
  if (count == sorted_set->size()) return replace_entry(key, nullptr);
  Value& remainder = state_.allocator.adopt(std::make_unique<Value>(
      ValueType::kSortedSet, sorted_set->copy_without_ranks(first_rank, count)));
  replace_entry(key, state_.allocator.create_entry(key.get_name(), remainder, key.get_deadline()));
}

void Transaction::push_element(Key& key, ListEnd end, std::string_view element) {
  prepare_write(key);
  const List* list = key.get_list();
  const std::size_t index = end == ListEnd::kFront || list == nullptr ? 0 : list->size();
  change_value(key, ValueType::kList, effect::InsertElement{index, element});
}

void Transaction::insert_element(Key& key, std::size_t index, std::string_view element) {
  prepare_write(key);
  check_range(key.entry_, index, 0);
  change_value(key, ValueType::kList, effect::InsertElement{index, element});
}

void Transaction::set_element(Key& key, std::size_t index, std::string_view element) {
  prepare_write(key);
  check_range(key.entry_, index, 1);
  change_value(key, ValueType::kList, effect::SetElement{index, element});
}

void Transaction::remove_elements(Key& key, std::size_t first_index, std::size_t count) {
  if (count == 0) return;
  prepare_write(key);
  check_range(key.entry_, first_index, count);
  change_value(key, ValueType::kList, effect::RemoveElements{first_index, count});
}

}  // namespace keelkv::store
