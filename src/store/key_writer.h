#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string_view>

#include "store/dependency_tracker.h"
#include "store/key.h"
#include "store/size_change.h"
#include "store/transaction_clock.h"

namespace keelkv::store {

class Value;
struct LockConflict;
struct ScoredMember;

// Passes a sequence of members to a SortedSet::Visitor.
using MemberProducer = absl::FunctionRef<void(absl::FunctionRef<bool(const ScoredMember&)>)>;

// Replaces and deletes whole keys for a Transaction, and undoes its writes. Each primitive changes
// memory, encodes its effect and keeps an undo record. A primitive that changes nothing logs
// nothing. Arguments may point into stored values.
class KeyWriter : public TransactionClock, public DependencyTracker {
 public:
  struct Savepoint {
    std::size_t effects_bytes = 0;
    std::uint64_t undo_sequence = 0;
    SizeChange size_change = {};
  };

  // Returns whether the key existed.
  bool delete_key(Key& key);
  // kNoDeadline makes the key persistent. Does nothing for a missing key.
  void set_deadline(Key& key, UnixMilliseconds deadline);
  // Both replace `destination` and carry the deadline over. `source` exists and has another name.
  // A large copy shares its memory with the source until one of them is written.
  void rename_key(Key& source, Key& destination);
  void copy_key(const Key& source, Key& destination);
  // Memory is freed in the background.
  void delete_all_keys();
  void delete_keys(SlotRange slots) { clear_tables(slots.first, slots.last); }
  void delete_tokens(SlotRange slots) {
    clear_tables(kFirstTokenTable + slots.first, kFirstTokenTable + slots.last);
  }
  // Deletes the keys and the tokens of `slots`.
  void delete_slots(SlotRange slots);

  // Each replaces a value of any type with a finished container. An empty one, except a stream,
  // deletes the key.
  void put_hash(Key& key, Hash&& hash, UnixMilliseconds deadline = kNoDeadline);
  void put_list(Key& key, List&& list, UnixMilliseconds deadline = kNoDeadline);
  void put_set(Key& key, Set&& set, UnixMilliseconds deadline = kNoDeadline);
  void put_sorted_set(Key& key, SortedSet&& sorted_set, UnixMilliseconds deadline = kNoDeadline);
  void put_stream(Key& key, SortedSet&& records, UnixMilliseconds deadline = kNoDeadline);
  // Works like put_sorted_set(), with the `count` distinct members that `produce` passes to its
  // argument. Ascending order is fastest. `produce` may read `key`, and if it throws, nothing has
  // changed. The bytes of the members must stay valid until this returns.
  void build_sorted_set(Key& key, std::size_t count, MemberProducer produce);

  // Replaces a value of any type. Pass key.get_deadline() to keep the deadline.
  void set_string(Key& key, std::string_view bytes, UnixMilliseconds deadline = kNoDeadline);
  // Replaces a value of any type with a stream that has no records.
  void create_stream(Key& key);

  std::string_view get_effects() const;
  std::size_t get_effects_bytes() const;
  // Call this before the transaction's first write. Otherwise get_size_change() stays zero.
  void measure_size_change() { is_measuring_size_ = true; }
  const SizeChange& get_size_change() const { return size_change_; }
  // Counts writes that a later transaction will make without a check of its limits.
  void add_size_change(const SizeChange& change) {
    size_change_.growth_bytes += change.growth_bytes;
    size_change_.removed_bytes += change.removed_bytes;
    size_change_.token_bytes += change.token_bytes;
  }
  Savepoint get_savepoint() const;
  // The writes since `savepoint` were not asked for, like the deletion of an expired key.
  void mark_incidental(const Savepoint& savepoint);
  // Returns whether any other write has followed `savepoint`.
  bool has_requested_write(const Savepoint& savepoint) const;
  bool has_requested_write() const {
    return has_requested_write({.undo_sequence = first_undo_sequence_});
  }
  // Undoes the writes since `savepoint` and invalidates every Key. Dependencies remain.
  void roll_back(const Savepoint& savepoint);
  // Undoes all writes of this transaction.
  void roll_back();

 protected:
  explicit KeyWriter(DatabaseState& state) : state_(state) {}

  // key_writer_inline.h defines these three.
  void prepare_write(Key& key);
  template <typename AnyEffect>
  void log_effect(const Key& key, AnyEffect& effect);
  void notify_change(const Key& key) const;

  void replace_entry(Key& key, Entry* new_entry);
  void create_value(Key& key, ValueType type, std::size_t expected_size);
  void clear_tables(TableId first, TableId last);
  // These two make the transaction wait if a lock excludes the access. The second returns that.
  void wait_for_locks(std::size_t first_table, std::size_t end_table, bool is_write = false);
  [[gnu::cold]] bool wait_for_key_lock(const KeyLocation& location, bool is_write);
  // Returns the conflict of this transaction, which is empty unless it waits for a lock.
  LockConflict& prepare_lock_conflict();
  void track_deadline(const Key& key, std::optional<std::string_view> field,
                      UnixMilliseconds deadline);

  DatabaseState& state_;
  Lsn lsn_ = 0;
  Lsn lock_horizon_ = 0;                   // See Transaction::set_lock_horizon().
  std::uint64_t first_undo_sequence_ = 0;  // The undo log ended here when the transaction began.
  bool is_replaying_ = false;  // Committed records need neither effects nor undo records.
  bool is_measuring_size_ = false;
  SizeChange size_change_;

 private:
  [[gnu::cold]] void measure_replacement(TableId table, const Entry* old_entry,
                                         const Entry* new_entry);
  void put_value(Key& key, std::unique_ptr<Value> value, UnixMilliseconds deadline);
  void complete_imported_digest(const KeyLocation& location, const Entry& entry);
  void track_inherited_deadline(const Key& key);
};

}  // namespace keelkv::store
