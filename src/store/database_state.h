// This file defines the parts of a Database, and the mutations that transactions, replay and undo
// share. It is internal to this directory.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "store/allocator.h"
#include "store/compression/key_compressor.h"
#include "store/compression/key_expander.h"
#include "store/database.h"
#include "store/effects.h"
#include "store/key_locks.h"
#include "store/keyspace.h"
#include "store/layer_merger.h"
#include "store/migrating_slots.h"
#include "store/provisional_deadlines.h"
#include "store/recent_changes.h"
#include "store/undo_log.h"
#include "store/value.h"
#include "store/value_cursors.h"

namespace keelkv::store {

class ValueStream;

// Sees each mutation before it happens, in order to keep a snapshot at one point in time.
class MutationListener {
 public:
  virtual ~MutationListener() = default;

  // `entry` is the key's current entry, or null.
  virtual void before_key_change(const KeyLocation& /*location*/, const Entry* /*entry*/) {}
  // Follows before_key_change(), and only for values that are captured.
  virtual void before_value_change(const Value& /*value*/, const Effect& /*change*/) {}
  virtual void before_tables_change(const DetachedTables& /*tables*/) {}
  // This is called only for a transaction that has written, and not during replay.
  virtual void after_transaction(std::string_view /*effects*/) {}
  virtual void before_undo(std::uint64_t undo_sequence) = 0;
  // This is the last call. The listener must not use the database afterwards.
  virtual void detach() = 0;
};

// Represents a new value whose elements belong at `effects_offset` in the effects of a fork's
// transaction.
struct DeferredValue {
  std::size_t effects_offset = 0;
  KeyName key;
  std::unique_ptr<Value> value;
};

struct DatabaseState {
  DatabaseState() = default;
  DatabaseState(const DatabaseState&) = delete;
  DatabaseState& operator=(const DatabaseState&) = delete;
  ~DatabaseState();

  void announce_key_change(const KeyLocation& location, const Entry* entry) const {
    for (MutationListener* listener : listeners) listener->before_key_change(location, entry);
  }

  // The caller takes over `old_entry`.
  void replace_entry(const KeyLocation& location, Entry* old_entry, Entry* new_entry) {
    announce_key_change(location, old_entry);
    keyspace.exchange(location, old_entry, new_entry);
    if (location.table >= kFirstTokenTable) [[unlikely]] {
      handle_hidden_key_change(location, new_entry);
    }
  }

  void set_deadline(const KeyLocation& location, Entry& entry, UnixMilliseconds deadline) {
    announce_key_change(location, &entry);
    keyspace.set_deadline(location, entry, deadline);
  }

  template <Change AnyChange>
  Value::Outcome change_value(const KeyLocation& location, Entry& entry, const AnyChange& change,
                              EffectWriter* inverse);

  // Returns whether `table` has the keys or the tokens of a slot that is not served.
  bool is_foreign(TableId table) const {
    return table != kMetadataTable && !keyspace.get_served_slots()[table % kSlotCount];
  }

  DetachedTables detach_tables(TableId first, TableId last);
  void attach_tables(DetachedTables tables);

  void detach_listeners();
  void load_expiry_watermark();
  void handle_hidden_key_change(const KeyLocation& location, const Entry* entry);
  void load_migrating_slots(std::span<const TableId> token_tables);

  // Completes the compressed lists of a snapshot of version 1, once its dictionaries are defined.
  Status add_order_digests();

  void record_digest_before_transaction();
  void commit_oldest();
  void undo_newest();

  Keyspace keyspace;
  Allocator allocator;
  UndoLog undo_log;
  // This has the ordered digest before each uncommitted transaction, by its first undo sequence.
  std::deque<std::pair<std::uint64_t, std::uint64_t>> earlier_digests;
  // These are the effects of the current transaction.
  EffectWriter effects;
  std::vector<MutationListener*> listeners;
  KeyObserver* observer = nullptr;
  KeyLocks key_locks;
  RecentChanges recent_changes;
  KeyExpander key_expander{*this};

  // The views of the current transaction point into these.
  std::vector<const UndoRecord*> value_changes;
  std::vector<FieldChange> field_changes;
  std::vector<ScoreChange> score_changes;

  // This caches the metadata key kExpiryWatermarkName.
  UnixMilliseconds expiry_watermark = 0;
  // The sweep does not pause while a key may have an earlier deadline, because a count waits for
  // it.
  UnixMilliseconds awaited_sweep_ms = 0;
  MigratingSlots migrating_slots;
  ProvisionalDeadlines provisional_deadlines;
  // The background deletion has yet to finish these hashes.
  std::vector<std::string> partly_expired_hash_names;

  std::uint64_t random_state = 0;
  std::uint64_t scanned_key_count = 0;
  std::uint64_t keyspace_read_count = 0;
  std::uint64_t expired_key_count = 0;
  std::uint64_t expired_field_count = 0;

  LayerMerger layer_merger{allocator};
  ValueCursors value_cursors{allocator};
  KeyCompressor key_compressor{*this};
  // The snapshot that is being loaded has used or defined these.
  std::map<std::uint64_t, DictionaryPointer> loaded_dictionaries_by_id;
  bool has_loaded_version_1_list = false;
  // See ImportedKeys for these two.
  bool has_imported_keys = false;
  UnixMilliseconds earliest_imported_deadline = kNeverMs;
  std::size_t fork_bytes = 0;
  // A Fork deletes expired data only in the keys that it has written. Its effects omit the elements
  // of new values, which it either streams or encodes later.
  bool is_fork = false;
  ValueStream* value_stream = nullptr;
  std::vector<DeferredValue> deferred_values;
};

template <Change AnyChange>
Value::Outcome DatabaseState::change_value(const KeyLocation& location, Entry& entry,
                                           const AnyChange& change, EffectWriter* inverse) {
  Value& value = *entry.get_value();
  announce_key_change(location, &entry);
  if constexpr (std::is_constructible_v<Effect, AnyChange>) {
    if (value.is_captured()) [[unlikely]] {
      for (MutationListener* listener : listeners) listener->before_value_change(value, change);
    }
  }
  const std::uint64_t old_digest = value.get_digest();
  const std::uint32_t old_order_digest = value.get_order_digest();
  const std::size_t old_bytes = value.get_memory_bytes();
  const bool had_field_deadlines = value.has_field_deadlines();
  const Value::Outcome outcome = value.apply(change, inverse);
  if (value.is_layered()) [[unlikely]] {
    layer_merger.handle_change(value);
  }
  allocator.count_resize(old_bytes, value.get_memory_bytes());
  // A token is a string.
  if constexpr (std::is_same_v<AnyChange, effect::WriteRange> ||
                std::is_same_v<AnyChange, effect::TruncateString> ||
                std::is_same_v<AnyChange, SnapshotRun>) {
    if (is_token_table(location.table) && value.get_type() == ValueType::kString) [[unlikely]] {
      keyspace.count_token_resize(location.table, old_bytes, value.get_memory_bytes());
    }
  }
  keyspace.update_value_digest(location, entry, old_digest);
  if (value.get_order_digest() != old_order_digest)
    keyspace.update_order_digest(location, old_order_digest, value.get_order_digest());
  if (value.has_field_deadlines()) [[unlikely]] {
    keyspace.register_deadline(location, entry);
    if (!had_field_deadlines) keyspace.count_field_deadlines(location.table, 1);
  } else if (had_field_deadlines) [[unlikely]] {
    keyspace.count_field_deadlines(location.table, -1);
  }
  return outcome;
}

}  // namespace keelkv::store
