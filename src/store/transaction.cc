// Lookups, dependencies and the life cycle of a transaction.
#include "store/transaction.h"

#include <bit>

#include "store/database_state.h"
#include "store/digest.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kMaxRetainedEffectsBytes = 1 * kMiB;
constexpr std::size_t kMaxReservedScanCount = 1024;

// A scan cursor is a slot and the leading bits of a position in its table.
constexpr int kCursorPositionBits = kScanCursorBits - std::countr_zero(kSlotCount);
constexpr int kUnusedPositionBits = 64 - kCursorPositionBits;

std::uint64_t make_cursor(std::size_t slot, std::uint64_t position) {
  return slot << kCursorPositionBits | position >> kUnusedPositionBits;
}

// Like KeyTable::scan(), but does not stop between two keys that have the same cursor.
std::optional<std::uint64_t> scan_table(const KeyTable& keys, std::uint64_t position,
                                        std::size_t count, std::vector<Entry*>& entries) {
  std::optional<std::uint64_t> next = keys.scan(position, count, entries);
  if (!next || *next << kCursorPositionBits == 0) return next;
  const std::uint64_t partial_cursor = make_cursor(0, *next);
  while (next && make_cursor(0, *next) == partial_cursor) next = keys.scan(*next, 1, entries);
  return next;
}

}  // namespace

void Transaction::reset_progress() {
  const UndoLog& undo_log = state_.undo_log;
  dependency_lsn_ = 0;
  previous_lsn_ = undo_log.is_empty() ? Lsn() : undo_log.get_newest().lsn;
  first_undo_sequence_ = undo_log.get_end_sequence();
  is_replaying_ = false;
  has_read_old_version_ = false;
  must_retry_ = false;
  state_.effects.clear(kMaxRetainedEffectsBytes);
}

TransactionResult Transaction::finish() {
  if (must_retry_ || must_wait()) [[unlikely]] {
    roll_back();
    return {.must_retry = must_retry_, .wait_reason = wait_reason_};
  }
  const std::string_view effects = state_.effects.get_bytes();
  if (effects.empty()) return {.dependency_lsn = dependency_lsn_};
  for (MutationListener* listener : state_.listeners) listener->after_transaction(effects);
  return {.effects = effects, .dependency_lsn = options_.lsn};
}

bool Transaction::has_served_slots() const { return state_.keyspace.get_served_slots().any(); }

std::string_view Transaction::get_effects() const { return state_.effects.get_bytes(); }

std::size_t Transaction::get_effects_bytes() const { return state_.effects.get_size(); }

Transaction::Savepoint Transaction::get_savepoint() const {
  return {get_effects_bytes(), state_.undo_log.get_end_sequence()};
}

void Transaction::roll_back(const Savepoint& savepoint) {
  while (state_.undo_log.get_end_sequence() > savepoint.undo_sequence) state_.undo_newest();
  state_.effects.truncate(savepoint.effects_bytes);
  std::erase_if(state_.deferred_values, [&](const DeferredValue& deferred) {
    return deferred.effects_offset > savepoint.effects_bytes;
  });
}

void Transaction::roll_back() { roll_back({.undo_sequence = first_undo_sequence_}); }

void Transaction::switch_to_latest() {
  if (options_.mode != TransactionMode::kCommitted) return;
  options_.mode = TransactionMode::kLatest;
  must_retry_ = has_read_old_version_;
}

// The transaction's own LSN is left to finish(), because its writes may still be rolled back.
void Transaction::add_dependency(Lsn lsn) {
  if (lsn == 0 || lsn > previous_lsn_) return;
  switch_to_latest();
  dependency_lsn_ = std::max(dependency_lsn_, lsn);
}

void Transaction::depend_on_all_writes() { add_dependency(previous_lsn_); }

void Transaction::wait_for_locks(std::size_t first_table, std::size_t end_table) {
  if (state_.key_locks.has_lock_in(first_table, end_table)) wait_reason_ = WaitReason::kLock;
}

Key Transaction::find(const KeyLocation& location) const {
  Key key;
  key.location_ = location;
  key.entry_ = state_.keyspace.find(location);
  key.version_ = state_.keyspace.get_version();
  return key;
}

Key Transaction::open(const KeyLocation& location) {
  Key key = find(location);
  if (state_.key_locks.is_locked(location)) [[unlikely]] {
    wait_reason_ = WaitReason::kLock;
    return key;
  }
  if (previous_lsn_ != 0) {
    if (const UndoRecord* record = state_.undo_log.find_newest(location))
      add_dependency(record->lsn);
    add_dependency(state_.undo_log.get_clear_lsn());
  }
  if (key.exists() && get_earliest_deadline(*key.entry_) < time_.future_from_ms) [[unlikely]] {
    apply_deadlines(key);
  }
  return key;
}

Key Transaction::open(std::string_view name) {
  return is_located(name) ? open(*options_.located_key) : open(locate_key(name));
}

Key Transaction::open_token(Slot slot, std::string_view name) {
  return open(locate_key(kFirstTokenTable + slot, name));
}

Key Transaction::open_metadata(std::string_view name) {
  return open(locate_key(kMetadataTable, name));
}

Result<ValuePage> Transaction::open_value_cursor(const Key& key, std::uint64_t random) {
  if (must_retry_ || must_wait()) return ValuePage();
  return state_.value_cursors.open_cursor(key.location_, *key.entry_, key.hidden_before_ms_,
                                          random);
}

Result<ValuePage> Transaction::read_value_page(std::string_view name, std::uint64_t cursor) {
  return state_.value_cursors.read_next_page(name, cursor);
}

std::uint64_t Transaction::count_keys() {
  wait_for_locks(0, kSlotCount);
  ++state_.keyspace_read_count;
  depend_on_all_writes();
  return state_.keyspace.get_counts().key_count;
}

std::uint64_t Transaction::count_keys_in_slot(Slot slot) {
  wait_for_locks(slot, slot + 1U);
  depend_on_all_writes();
  const Table* table = state_.keyspace.find_table(slot);
  return table == nullptr || !state_.keyspace.get_served_slots()[slot] ? 0 : table->keys.get_size();
}

std::uint64_t Transaction::scan_keys(std::uint64_t cursor, std::size_t count,
                                     std::vector<ScannedKey>& keys, std::optional<Slot> slot) {
  depend_on_all_writes();
  ++state_.keyspace_read_count;
  const std::size_t end_slot = slot ? *slot + 1U : kSlotCount;
  cursor = std::max(cursor, make_cursor(slot.value_or(0), 0));
  const std::size_t first_slot = cursor >> kCursorPositionBits;
  std::vector<Entry*> entries;
  entries.reserve(std::min(count, kMaxReservedScanCount));
  do {
    const std::size_t cursor_slot = cursor >> kCursorPositionBits;
    const std::size_t id = state_.keyspace.find_served_slot(cursor_slot, end_slot);
    if (id == end_slot) {
      cursor = 0;
      break;
    }
    const std::uint64_t position = id == cursor_slot ? cursor << kUnusedPositionBits : 0;
    const auto next =
        scan_table(state_.keyspace.find_table(id)->keys, position, count - entries.size(), entries);
    cursor = next ? make_cursor(id, *next)
                  : make_cursor(state_.keyspace.find_served_slot(id + 1, end_slot), 0);
    if (cursor == make_cursor(end_slot, 0)) cursor = 0;
  } while (cursor != 0 && entries.size() < count);

  wait_for_locks(first_slot, cursor == 0 ? end_slot : (cursor >> kCursorPositionBits) + 1);
  append_live_keys(entries, keys);
  return must_wait() ? 0 : cursor;
}

std::uint64_t Transaction::scan_tokens(Slot slot, std::uint64_t cursor, std::size_t count,
                                       std::vector<Entry*>& tokens) {
  depend_on_all_writes();
  const std::size_t table_id = kFirstTokenTable + slot;
  wait_for_locks(table_id, table_id + 1);
  const Table* table = state_.keyspace.find_table(table_id);
  if (table == nullptr) return 0;
  return make_cursor(
      0, scan_table(table->keys, cursor << kUnusedPositionBits, count, tokens).value_or(0));
}

std::optional<std::string_view> Transaction::find_random_key() {
  // Sampling a run of keys evens out the gaps between their hashes.
  constexpr std::size_t kSampleSize = 16;
  constexpr int kMaxAttemptCount = 64;
  const auto generate_random = [this] {
    return combine_digest(key_hash_seed, ++state_.random_state);
  };
  std::vector<ScannedKey> keys;
  keys.reserve(kSampleSize);
  if (count_keys() <= kSampleSize) scan_keys(0, kSampleSize, keys);
  for (int attempt_count = 0; keys.empty() && count_keys() > 0 && !must_retry_ && !must_wait();
       ++attempt_count) {
    if (attempt_count == kMaxAttemptCount) {
      find_keys_among_expired(keys);
      break;
    }
    std::size_t slot = state_.keyspace.find_served_slot(generate_random() % kSlotCount, kSlotCount);
    if (slot == kSlotCount) slot = 0;
    const std::uint64_t cursor = scan_keys(make_cursor(slot, generate_random()), kSampleSize, keys);
    if (cursor == 0 && keys.size() < kSampleSize) scan_keys(0, kSampleSize - keys.size(), keys);
  }
  if (keys.empty()) return std::nullopt;
  return keys[generate_random() % keys.size()].name;
}

std::vector<std::string_view> Transaction::list_metadata_names(std::string_view prefix) {
  depend_on_all_writes();
  std::vector<Entry*> entries;
  if (const Table* table = state_.keyspace.find_table(kMetadataTable)) {
    table->keys.scan(0, SIZE_MAX, entries);
  }
  std::vector<std::string_view> names;
  for (const Entry* entry : entries) {
    if (entry->get_name().starts_with(prefix)) names.push_back(entry->get_name());
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace keelkv::store
