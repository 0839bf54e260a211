// Lookups, dependencies and the life cycle of a transaction.
#include "store/transaction.h"

#include "base/threshold.h"
#include "store/database_state.h"
#include "store/key_expirer.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kMaxRetainedEffectsBytes = 1 * kMiB;
constexpr Threshold kMaxExpandedKeyCount{"expanded_keys", 64, 0, 2};

}  // namespace

void Transaction::reset_progress() {
  const UndoLog& undo_log = state_.undo_log;
  dependency_lsn_ = 0;
  previous_lsn_ = undo_log.is_empty() ? Lsn() : undo_log.get_newest().lsn;
  first_undo_sequence_ = undo_log.get_end_sequence();
  is_replaying_ = false;
  has_read_old_version_ = false;
  must_retry_ = false;
  // A replayed record, or a transaction that was not finished, has left these.
  if (state_.key_expander.has_expansions()) [[unlikely]] {
    state_.key_expander.keep_expansions();
  }
  state_.effects.clear(kMaxRetainedEffectsBytes);
}

TransactionResult Transaction::finish() {
  if (must_retry_ || must_wait()) [[unlikely]] {
    roll_back();
    state_.key_expander.restore_unwritten_keys();
    return {.must_retry = must_retry_, .wait_reason = wait_reason_};
  }
  if (state_.key_expander.has_expansions()) [[unlikely]] {
    state_.key_expander.restore_unwritten_keys();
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

void Transaction::mark_incidental(const Savepoint& savepoint) {
  UndoLog& undo_log = state_.undo_log;
  for (auto sequence = savepoint.undo_sequence; sequence < undo_log.get_end_sequence(); ++sequence)
    undo_log.get(sequence).is_incidental = true;
}

bool Transaction::has_requested_write(const Savepoint& savepoint) const {
  const UndoLog& undo_log = state_.undo_log;
  for (auto sequence = savepoint.undo_sequence; sequence < undo_log.get_end_sequence();
       ++sequence) {
    if (!undo_log.get(sequence).is_incidental) return true;
  }
  return false;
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

void Transaction::limit_expanded_keys() {
  if (state_.key_expander.count_expansions() > kMaxExpandedKeyCount.get())
    state_.key_expander.restore_unwritten_keys();
}

Key Transaction::find(const KeyLocation& location) const {
  Key key = find_without_value(location);
  if (key.exists() && key.entry_->is_idle()) [[unlikely]] {
    key.entry_ = state_.key_expander.activate_entry(location, *key.entry_, expansion_meter_);
    key.version_ = state_.keyspace.get_version();
  }
  return key;
}

Key Transaction::find_without_value(const KeyLocation& location) const {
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
    KeyExpirer(*this).apply_deadlines(key);
  }
  return key;
}

Key Transaction::open(std::string_view name) {
  Key key = is_located(name) ? open(*options_.located_key) : open(locate_key(name));
  ++lookup_count_;
  if (!key.exists()) ++miss_count_;
  return key;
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

}  // namespace keelkv::store
