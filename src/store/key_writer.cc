#include "store/key_writer.h"

#include "base/injection.h"
#include "store/key_writer_inline.h"
#include "store/value_stream.h"

namespace keelkv::store {
namespace {

// A key takes about this much of its table.
constexpr std::size_t kTableBytesPerKey = 12;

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

void KeyWriter::measure_replacement(TableId table, const Entry* old_entry, const Entry* new_entry) {
  const auto get_size_bytes = [](const Entry* entry) -> std::int64_t {
    return entry == nullptr ? 0 : kTableBytesPerKey + get_entry_memory_bytes(*entry);
  };
  const std::int64_t growth_bytes = get_size_bytes(new_entry) - get_size_bytes(old_entry);
  size_change_.growth_bytes += growth_bytes;
  if (is_token_table(table)) size_change_.token_bytes += growth_bytes;
  if (growth_bytes < 0) size_change_.removed_bytes += -growth_bytes;
}

void KeyWriter::replace_entry(Key& key, Entry* new_entry) {
  Entry* old_entry = std::exchange(key.entry_, new_entry);
  if (is_measuring_size_) [[unlikely]] {
    measure_replacement(key.location_.table, old_entry, new_entry);
  }
  state_.replace_entry(key.location_, old_entry, new_entry);
  key.version_ = state_.keyspace.get_version();
  notify_change(key);
  if (!is_replaying_) {
    if (state_.observer != nullptr && old_entry == nullptr && key.location_.table < kSlotCount) {
      state_.observer->on_key_created(key.get_name());
    }
    UndoRecord& record =
        state_.undo_log.push(UndoRecord::Kind::kReplaceEntry, lsn_, key.location_, new_entry);
    record.old_entry = old_entry;
    if (old_entry != nullptr && new_entry != nullptr)
      record.recycled_size = Allocator::get_recycled_size(*old_entry);
    if (new_entry != nullptr && new_entry->is_compressed()) [[unlikely]] {
      state_.key_expander.add_to_backlog(*new_entry);
    }
  } else if (old_entry != nullptr) {
    state_.allocator.release(old_entry);
  }
}

void KeyWriter::track_deadline(const Key& key, std::optional<std::string_view> field,
                               UnixMilliseconds deadline) {
  if (deadline == kNoDeadline) return;
  // The owner of an imported key would never learn that this time was too early.
  if (state_.has_imported_keys && key.location_.table < kSlotCount &&
      state_.is_foreign(key.location_.table)) {
    wait_reason_ = WaitReason::kTime;
  }
  state_.provisional_deadlines.add_deadline(key.location_, field, deadline, time_.clock_offset_ms);
}

void KeyWriter::track_inherited_deadline(const Key& key) {
  if (is_replaying_ || key.get_deadline() == kNoDeadline) return;
  state_.provisional_deadlines.add_deadline(key.location_, std::nullopt, key.get_deadline(),
                                            ProvisionalDeadlines::kInherited);
}

// An imported value needs its digest only if it can pass to a key that outlives the transaction.
void KeyWriter::complete_imported_digest(const KeyLocation& location, const Entry& entry) {
  if (!state_.has_imported_keys || entry.is_inline() || entry.is_compressed()) return;
  Value& value = *entry.get_value();
  const std::uint64_t old_digest = value.get_digest();
  value.complete_digest();
  state_.keyspace.update_value_digest(location, entry, old_digest);
}

bool KeyWriter::delete_key(Key& key) {
  prepare_write(key);
  if (!key.exists()) return false;
  effect::DeleteKey deletion;
  log_effect(key, deletion);
  replace_entry(key, nullptr);
  return true;
}

void KeyWriter::set_deadline(Key& key, UnixMilliseconds deadline) {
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
    UndoRecord& record =
        state_.undo_log.push(UndoRecord::Kind::kSetDeadline, lsn_, key.location_, key.entry_);
    record.old_deadline = key.get_deadline();
    if (key.entry_->is_compressed()) [[unlikely]] {
      state_.key_expander.add_to_backlog(*key.entry_);
    }
  }
  state_.set_deadline(key.location_, *key.entry_, deadline);
  notify_change(key);
}

void KeyWriter::rename_key(Key& source, Key& destination) {
  prepare_write(source);
  KEELKV_CHECK(source.exists() && source.get_name() != destination.get_name());
  complete_imported_digest(source.location_, *source.entry_);
  effect::RenameFrom rename{source.get_name()};
  log_effect(destination, rename);
  Entry* entry =
      state_.allocator.share_entry(destination.get_name(), *source.entry_, source.get_deadline());
  replace_entry(source, nullptr);
  prepare_write(destination);
  replace_entry(destination, entry);
  track_inherited_deadline(destination);
}

void KeyWriter::copy_key(const Key& source, Key& destination) {
  prepare_write(destination);
  const Entry* original = state_.keyspace.find(source.location_);
  KEELKV_CHECK(original != nullptr && source.get_name() != destination.get_name());
  complete_imported_digest(source.location_, *original);
  effect::CopyFrom copy{source.get_name()};
  log_effect(destination, copy);
  replace_entry(destination, state_.allocator.copy_entry(destination.get_name(), *original,
                                                         Value::SharingPurpose::kCopy));
  // The copy starts with the unmerged changes of its source, and may never be written.
  if (!original->is_inline() && !reach_injection_point("bug_skip_merge_of_copy"))
    state_.layer_merger.add_value(*destination.entry_->get_value());
  track_inherited_deadline(destination);
}

LockConflict& KeyWriter::prepare_lock_conflict() {
  LockConflict& conflict = state_.key_locks.get_conflict();
  if (wait_reason_ != WaitReason::kLock && conflict.oldest_age) conflict = {};
  return conflict;
}

void KeyWriter::wait_for_locks(std::size_t first_table, std::size_t end_table, bool is_write) {
  if (state_.key_locks.is_empty() || is_replaying_) return;
  prepare_lock_conflict();
  const Lsn horizon = is_write ? Lsn() : lock_horizon_;
  if (state_.key_locks.add_table_conflict(first_table, end_table, is_write, horizon))
    wait_reason_ = WaitReason::kLock;
}

bool KeyWriter::wait_for_key_lock(const KeyLocation& location, bool is_write) {
  prepare_lock_conflict();
  // A replica cannot refuse new locks, which would starve its reads. Those may be stale anyway.
  const Lsn horizon = is_read_only() ? lock_horizon_ : Lsn();
  if (!state_.key_locks.add_key_conflict(location, is_write, horizon)) return false;
  wait_reason_ = WaitReason::kLock;
  return true;
}

void KeyWriter::clear_tables(TableId first, TableId last) {
  KEELKV_CHECK(!is_read_only());
  depend_on_all_writes();
  switch_to_latest();
  wait_for_locks(first, last + 1U, /*is_write=*/true);
  // Even a deletion that is undone would abort the running snapshot and every WATCH.
  if (must_wait() && !is_replaying_) return;
  DetachedTables tables = state_.detach_tables(first, last);
  if (tables.empty()) return;
  if (is_measuring_size_) {
    // This is a lower bound, because visiting the entries would take too long.
    for (const auto& [id, table] : tables) {
      size_change_.growth_bytes -= static_cast<std::int64_t>(table.keys.get_memory_bytes());
      size_change_.removed_bytes += table.keys.get_memory_bytes();
    }
  }
  if (is_replaying_) {
    state_.allocator.release(std::move(tables));
  } else {
    state_.effects.write_without_key(effect::ClearTables{first, last});
    UndoRecord& record = state_.undo_log.push(UndoRecord::Kind::kClearTables, lsn_, {}, nullptr);
    record.tables = new DetachedTables(std::move(tables));
  }
  if (state_.observer != nullptr && first < kSlotCount) state_.observer->on_all_keys_changed();
}

void KeyWriter::delete_all_keys() {
  for (const SlotRange& range : make_slot_ranges(state_.keyspace.get_served_slots())) {
    delete_keys(range);
  }
}

void KeyWriter::delete_slots(SlotRange slots) {
  KEELKV_CHECK(slots.last < kSlotCount, "last slot is {}", slots.last);
  delete_keys(slots);
  delete_tokens(slots);
}

void KeyWriter::create_value(Key& key, ValueType type, std::size_t expected_size) {
  prepare_write(key);
  effect::CreateValue creation{type, expected_size};
  log_effect(key, creation);
  Value& value = state_.allocator.adopt(std::make_unique<Value>(type, expected_size));
  replace_entry(key, state_.allocator.create_entry(key.get_name(), value, kNoDeadline));
}

void KeyWriter::create_stream(Key& key) { create_value(key, ValueType::kStream, 0); }

void KeyWriter::put_value(Key& key, std::unique_ptr<Value> value, UnixMilliseconds deadline) {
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

void KeyWriter::put_hash(Key& key, Hash&& hash, UnixMilliseconds deadline) {
  put_value(key, std::make_unique<Value>(ValueType::kHash, std::move(hash)), deadline);
}

void KeyWriter::put_list(Key& key, List&& list, UnixMilliseconds deadline) {
  put_value(key, std::make_unique<Value>(ValueType::kList, std::move(list)), deadline);
}

void KeyWriter::put_set(Key& key, Set&& set, UnixMilliseconds deadline) {
  put_value(key, std::make_unique<Value>(ValueType::kSet, std::move(set)), deadline);
}

void KeyWriter::put_sorted_set(Key& key, SortedSet&& sorted_set, UnixMilliseconds deadline) {
  put_value(key, std::make_unique<Value>(ValueType::kSortedSet, std::move(sorted_set)), deadline);
}

void KeyWriter::put_stream(Key& key, SortedSet&& records, UnixMilliseconds deadline) {
  put_value(key, std::make_unique<Value>(ValueType::kStream, std::move(records)), deadline);
}

void KeyWriter::build_sorted_set(Key& key, std::size_t count, MemberProducer produce) {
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

void KeyWriter::set_string(Key& key, std::string_view bytes, UnixMilliseconds deadline) {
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

std::string_view KeyWriter::get_effects() const { return state_.effects.get_bytes(); }

std::size_t KeyWriter::get_effects_bytes() const { return state_.effects.get_size(); }

KeyWriter::Savepoint KeyWriter::get_savepoint() const {
  return {get_effects_bytes(), state_.undo_log.get_end_sequence(), size_change_};
}

void KeyWriter::mark_incidental(const Savepoint& savepoint) {
  UndoLog& undo_log = state_.undo_log;
  for (auto sequence = savepoint.undo_sequence; sequence < undo_log.get_end_sequence(); ++sequence)
    undo_log.get(sequence).is_incidental = true;
}

bool KeyWriter::has_requested_write(const Savepoint& savepoint) const {
  const UndoLog& undo_log = state_.undo_log;
  for (auto sequence = savepoint.undo_sequence; sequence < undo_log.get_end_sequence();
       ++sequence) {
    if (!undo_log.get(sequence).is_incidental) return true;
  }
  return false;
}

void KeyWriter::roll_back(const Savepoint& savepoint) {
  while (state_.undo_log.get_end_sequence() > savepoint.undo_sequence) state_.undo_newest();
  state_.effects.truncate(savepoint.effects_bytes);
  size_change_ = savepoint.size_change;
  std::erase_if(state_.deferred_values, [&](const DeferredValue& deferred) {
    return deferred.effects_offset > savepoint.effects_bytes;
  });
}

void KeyWriter::roll_back() { roll_back({.undo_sequence = first_undo_sequence_}); }

}  // namespace keelkv::store
