#include "store/transaction.h"

#include "base/injection.h"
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
  dependency_lsn_ = lock_horizon_ = 0;
  previous_lsn_ = undo_log.is_empty() ? Lsn() : undo_log.get_newest().lsn;
  first_undo_sequence_ = undo_log.get_end_sequence();
  state_.record_digest_before_transaction();
  is_replaying_ = false;
  is_measuring_size_ = false;
  size_change_ = {};
  has_read_old_version_ = false;
  must_retry_ = false;
  has_refused_write_ = false;
  inline_deletion_count_ = inline_deletion_bytes_ = 0;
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
  return {.effects = effects, .dependency_lsn = lsn_};
}

bool Transaction::has_served_slots() const { return state_.keyspace.get_served_slots().any(); }

void Transaction::limit_expanded_keys() {
  if (state_.key_expander.count_expansions() > kMaxExpandedKeyCount.get())
    state_.key_expander.restore_unwritten_keys();
}

Key Transaction::find(const KeyLocation& location) const {
  Key key = find_without_value(location);
  expand_value(key);
  return key;
}

void Transaction::expand_value(Key& key) const {
  if (key.exists() && key.entry_->is_idle()) [[unlikely]] {
    key.entry_ = state_.key_expander.activate_entry(key.location_, *key.entry_, expansion_meter_);
    key.version_ = state_.keyspace.get_version();
  }
}

void Transaction::mark_used_without_value(const Key& key) const {
  if (!key.exists() || !key.entry_->is_idle()) [[likely]] {
    return;
  }
  if (!key.entry_->is_compressed()) {
    key.entry_->set_age(0);
  } else if (expansion_meter_ != nullptr) {
    expansion_meter_->record_unexpanded_block(key.entry_->get_size_bytes());
  }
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
  observe_key(key);
  return key;
}

bool Transaction::observe_locks(const Key& key) {
  if (!state_.key_locks.is_locked(key.location_)) return false;
  if (mode_ != TransactionMode::kLatest && reach_injection_point("bug_read_locked_key"))
    return false;
  // Expiry is a write, and a replica must not hide a key that its release may still extend.
  const bool may_expire = key.exists() && get_earliest_deadline(*key.entry_) < time_.future_from_ms;
  if (wait_for_key_lock(key.location_, /*is_write=*/may_expire)) return true;
  switch_to_latest();
  if (!is_read_only() && !reach_injection_point("bug_write_key_with_shared_lock"))
    mode_ = TransactionMode::kGuarded;
  return false;
}

void Transaction::observe_key(Key& key) {
  const KeyLocation& location = key.location_;
  if (!state_.key_locks.is_empty() && observe_locks(key)) [[unlikely]] {
    return;
  }
  if (previous_lsn_ != 0) {
    if (const UndoRecord* record = state_.undo_log.find_newest(location))
      add_dependency(record->lsn);
    add_dependency(state_.undo_log.get_clear_lsn());
  }
  if (key.exists() && get_earliest_deadline(*key.entry_) < time_.future_from_ms) [[unlikely]] {
    KeyExpirer(*this).apply_deadlines(key);
  }
}

Key Transaction::open(std::string_view name) {
  Key key = is_located(name) ? open(*located_key_) : open(locate_key(name));
  count_lookup(key.exists());
  return key;
}

Key Transaction::open_without_value(std::string_view name) {
  Key key =
      is_located(name) ? find_without_value(*located_key_) : find_without_value(locate_key(name));
  mark_used_without_value(key);
  observe_key(key);
  count_lookup(key.exists());
  return key;
}

Lsn Transaction::record_optimistic_read() {
  const Lsn lsn = get_effects_bytes() > 0 ? lsn_ : Lsn(lsn_ - 1);
  state_.recent_changes.record_read(lsn);
  return lsn;
}

bool Transaction::may_have_changed(std::span<const KeyLocation> keys, Lsn lsn) {
  bool has_hidden_data = false;
  for (const KeyLocation& location : keys) {
    Key key = find_without_value(location);
    observe_key(key);
    has_hidden_data |= key.has_hidden_data();
  }
  return has_hidden_data || state_.recent_changes.may_have_changed(state_.undo_log, keys, lsn);
}

bool Transaction::is_fork() const { return state_.is_fork; }

Key Transaction::open_token(Slot slot, std::string_view name) {
  return open(locate_key(kFirstTokenTable + slot, name));
}

void Transaction::write_token(Slot slot, std::string_view name, std::string_view bytes,
                              UnixMilliseconds deadline) {
  const TableId table = kFirstTokenTable + slot;
  if (state_.has_imported_keys && state_.is_foreign(table))
    return state_.effects.write(table, name, effect::SetString{bytes, deadline});
  Key key = open_token(slot, name);
  set_string(key, bytes, deadline);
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

void Transaction::count_expirations(std::size_t key_count, std::size_t field_count) {
  state_.expired_key_count += key_count;
  state_.expired_field_count += field_count;
}

// Replaces the key with another reference to the value of `entry`, or deletes it. Logs no effect.
void Transaction::install_entry(const KeyLocation& location, const Entry* entry) {
  Key key = find_without_value(location);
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

}  // namespace keelkv::store
