// A transaction is the only way to read or change a Database.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "store/element_writer.h"
#include "store/value_page.h"
#include "store/views.h"

namespace keelkv::store {

struct TransactionOptions {
  TransactionMode mode = TransactionMode::kLatest;
  UnixMilliseconds now_ms = 0;
  // The LSN that the record will have if the transaction writes. It is above all earlier ones.
  Lsn lsn = 0;
  // This is null, or locate_key() of a name that will probably be opened, which is then not hashed
  // again. It and the bytes of the name must stay unchanged until the transaction finishes.
  const KeyLocation* located_key = nullptr;
  // It is null if `now_ms` is exact.
  const TimeBounds* time_bounds = nullptr;
};

struct TransactionResult {
  // This is the record to append at TransactionOptions::lsn, or empty. It is valid until the next
  // transaction.
  std::string_view effects;
  // The reply must wait until this LSN commits. 0 if nothing uncommitted was read or written.
  Lsn dependency_lsn = 0;
  // Only in kCommitted: the command mixed committed and uncommitted versions. Nothing was written.
  // Discard the reply and execute the command again in kLatest.
  bool must_retry = false;
  // Unless this is kNone, nothing was written. Discard the reply and execute the command later.
  WaitReason wait_reason = WaitReason::kNone;
};

// Executes one command, MULTI/EXEC block or script. This class looks keys up, and begins and ends
// the transaction. Its bases write, and track time and dependencies.
//
// KeyspaceReader, KeyExpirer and EffectApplier work inside a transaction too.
class Transaction : public ElementWriter {
 public:
  explicit Transaction(DatabaseState& state) : ElementWriter(state) {}
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;

  bool has_served_slots() const;
  bool is_fork() const;

  // Looks `name` up. An expired key or hash field is deleted or hidden.
  Key open(std::string_view name);
  // Works like open(), but leaves a compressed value as it is. The result gives only the key's type
  // and deadline, and suits only the primitives that set the deadline or take the whole value.
  Key open_without_value(std::string_view name);
  // These open the hidden keyspaces. Tokens move with their slot. delete_all_keys() affects
  // neither.
  Key open_token(Slot slot, std::string_view name);
  Key open_metadata(std::string_view name);
  // Sets a token that this transaction does not read. For a foreign slot of ImportedKeys, this only
  // logs the effect.
  void write_token(Slot slot, std::string_view name, std::string_view bytes,
                   UnixMilliseconds deadline);

  // Returns the previous meter. Either may be null.
  ExpansionMeter* exchange_expansion_meter(ExpansionMeter* meter) {
    return std::exchange(expansion_meter_, meter);
  }
  // Bounds the memory of a transaction that reads many compressed keys. It may invalidate every Key
  // and view of a client's key.
  void limit_expanded_keys();

  // These count the lookups of clients' keys in all transactions of the database.
  std::uint64_t get_lookup_count() const { return lookup_count_; }
  std::uint64_t get_miss_count() const { return miss_count_; }

  // Prefer these in read-only commands: they do not wait for uncommitted writes.
  bool has_key(std::string_view name);
  StringView open_string(std::string_view name);
  HashView open_hash(std::string_view name);
  SortedSetView open_sorted_set(std::string_view name);

  // These read the existing `key` in pages, all of which show its state at the first call. They
  // cannot be undone. The cursors derive from `random`, which must be unpredictable.
  Result<ValuePage> open_value_cursor(const Key& key, std::uint64_t random);
  Result<ValuePage> read_value_page(std::string_view name, std::uint64_t cursor);

  // Counts the keys or fields that a command deleted because their new deadline had passed.
  void count_expirations(std::size_t key_count, std::size_t field_count);

  // Records that a limit of memory or disk space has refused a write, even if a script catches the
  // error. A rollback keeps the mark.
  void mark_refused_write() { has_refused_write_ = true; }
  bool has_refused_write() const { return has_refused_write_; }

  // Returns the LSN that the record will have if the transaction writes.
  Lsn get_lsn() const { return lsn_; }
  // Counts and scans then ignore the locks of parts that were prepared after `lsn`.
  void set_lock_horizon(Lsn lsn) { lock_horizon_ = lsn; }

  // Returns the LSN of the state that the transaction has seen and written. For some time, a later
  // transaction of the same primary can pass it to may_have_changed().
  Lsn record_optimistic_read();
  // Opens `keys`, and returns false only if they are as they were at `lsn`.
  bool may_have_changed(std::span<const KeyLocation> keys, Lsn lsn);

  // Ends the transaction.
  [[nodiscard]] TransactionResult finish();

 private:
  friend class Database;
  friend class DryRun;
  friend class EffectApplier;
  friend class Fork;
  friend class ImportedKeys;
  friend class KeyExpirer;
  friend class KeyspaceReader;
  friend class PartLocks;
  friend class StagedChanges;

  // This is inline and assigns by field, because a copy of the whole would stall on the caller's
  // narrower stores.
  void reset(const TransactionOptions& options) {
    mode_ = options.mode;
    lsn_ = options.lsn;
    located_key_ = options.located_key;
    reset_time(state_, is_read_only(), options.now_ms, options.time_bounds);
    reset_progress();
  }
  void reset_progress();

  bool is_located(std::string_view name) const {
    const KeyLocation* location = located_key_;
    return location != nullptr && location->name.data() == name.data() &&
           location->name.size() == name.size();
  }

  Key find(const KeyLocation& location) const;
  // The value may be compressed, as with open_without_value().
  Key find_without_value(const KeyLocation& location) const;
  Key open(const KeyLocation& location);
  // Each resets the key's age, which delays its compression.
  void expand_value(Key& key) const;
  void mark_used_without_value(const Key& key) const;
  // Applies the locks, the uncommitted writes and the deadlines of a key that was just found.
  void observe_key(Key& key);
  // Returns whether the transaction must wait.
  bool observe_locks(const Key& key);
  void count_lookup(bool is_hit) {
    ++lookup_count_;
    if (!is_hit) ++miss_count_;
  }
  const Entry* open_view(std::string_view name, ValueType type, ViewBase& view);
  const Entry* open_view(const KeyLocation& location, ValueType type, ViewBase& view);
  void install_entry(const KeyLocation& location, const Entry* entry);

  const KeyLocation* located_key_ = nullptr;
  bool has_refused_write_ = false;
  std::size_t inline_deletion_count_ = 0;
  std::size_t inline_deletion_bytes_ = 0;
  std::uint64_t lookup_count_ = 0;
  std::uint64_t miss_count_ = 0;
  std::size_t replay_work_ = 0;  // The EffectApplier carries this from one record to the next.
};

}  // namespace keelkv::store
