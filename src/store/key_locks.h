#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <utility>
#include <vector>

#include "store/key_name.h"
#include "store/lock_conflict.h"

namespace keelkv::store {

class Keyspace;

// Indexes the locked keys of a database, which are of two kinds.
//
// A record group locks the keys that it will replace. Its write is ordered before everything that
// executes while it runs, so no transaction may observe their old state.
//
// A LockRecord has the keys of a prepared part. The index follows those metadata entries through
// writes, undo, replay and loading.
class KeyLocks {
 public:
  // The key is the name of the metadata entry. The records lack their effects and events.
  using Parts = std::map<std::string, LockRecord, std::less<>>;

  bool is_empty() const { return is_empty_; }
  const Parts& get_parts() const { return parts_; }
  std::size_t get_reserved_bytes() const { return reserved_bytes_; }

  void set_group_keys(std::vector<KeyName> keys);
  // `entry` is the new metadata entry `name`, or null.
  void update_part(std::string_view name, const Entry* entry);
  void load_parts(const Keyspace& keyspace);

  // Returns whether the key has a lock of any kind.
  bool is_locked(const KeyLocation& location) const;
  // Returns whether a part has a key or its address in `slots`.
  bool has_part_in(const SlotSet& slots) const;
  static bool is_part_in(const LockRecord& part, const SlotSet& slots);

  // These return whether a lock excludes the access, and then add it to the conflict. They ignore
  // the parts above `horizon`, unless that is 0.
  bool add_key_conflict(const KeyLocation& location, bool is_write, Lsn horizon);
  // The access covers the tables in [first, end).
  bool add_table_conflict(std::size_t first, std::size_t end, bool is_write, Lsn horizon);

  // Counts the attempts of transactions that have not waited, because a lock was older.
  void count_refusal() { ++refusal_count_; }
  std::uint64_t get_refusal_count() const { return refusal_count_; }

  LockConflict& get_conflict() { return conflict_; }
  // Returns the hashes of the keys that were in a conflict and have since lost a lock, followed by
  // 0 if any lock has ended since a conflict over tables.
  std::vector<std::uint64_t> take_released_hashes() { return std::exchange(released_hashes_, {}); }
  bool has_released_hashes() const { return !released_hashes_.empty(); }

 private:
  struct Holder {
    bool matches(const KeyLocation& location) const {
      return key->table == location.table && key->name == location.name;
    }

    const LockRecord* part = nullptr;
    const LockedKey* key = nullptr;
  };

  struct HashLocks {
    absl::InlinedVector<Holder, 1> holders;
    bool is_awaited = false;
  };

  bool is_locked_by_group(const KeyLocation& location) const;
  void remove_part(Parts::iterator part);
  // `part` is null for a record group.
  void record_holder(const LockRecord* part, TableId table, std::string_view name);

  bool is_empty_ = true;
  bool are_tables_awaited_ = false;
  std::size_t reserved_bytes_ = 0;
  std::uint64_t refusal_count_ = 0;
  std::vector<KeyName> group_keys_;  // These are sorted.
  Parts parts_;
  absl::flat_hash_map<std::uint64_t, HashLocks> locks_by_hash_;
  LockConflict conflict_;
  std::vector<std::uint64_t> released_hashes_;
};

}  // namespace keelkv::store
