#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "store/key_lookup.h"
#include "store/key_table.h"

namespace keelkv::store {

// Represents one cache line.
struct alignas(64) Table {
  KeyTable keys;
  std::uint64_t digest = 0;
  // The keys that have a deadline, and the hashes that have a field with one.
  std::uint32_t deadline_count = 0;
  union {
    std::uint32_t field_deadline_count = 0;
    // A table of tokens has no hashes. This is the memory of its tokens, in kTokenUnitBytes.
    std::uint32_t token_unit_count;
  };

  static constexpr std::size_t kTokenUnitBytes = 16;
};

inline bool is_token_table(std::size_t table) { return table - kFirstTokenTable < kSlotCount; }

struct DetachedTable : Table {
  std::uint64_t order_digest = 0;
};

using DetachedTables = std::vector<std::pair<TableId, DetachedTable>>;

// The tables of all slots, with their totals and digests. Owns the cells but not the entries.
class Keyspace {
 public:
  struct KeyCounts {
    std::uint64_t key_count = 0;
    std::uint64_t deadline_count = 0;
    std::uint64_t field_deadline_count = 0;
  };

  struct TokenTotals {
    std::uint64_t count = 0;
    std::uint64_t memory_bytes = 0;  // This includes their cells.
  };

  struct ExpiredEntry {
    TableId table = 0;
    Entry* entry = nullptr;
  };

  // Returns null if the table, and its neighbors, never had a key.
  const Table* find_table(std::size_t table) const {
    const Group* group = groups_[table / kGroupSize].get();
    return group == nullptr ? nullptr : &(*group)[table % kGroupSize];
  }

  // Returns the first table in [first, end) that has a key, or `end`.
  std::size_t find_nonempty_table(std::size_t first, std::size_t end) const;

  Entry* find(const KeyLocation& location) const {
    const Table* table = find_table(location.table);
    return table == nullptr ? nullptr : table->keys.find(location.hash, location.name);
  }

  // Inserts, replaces or erases: either entry may be null.
  void exchange(const KeyLocation& location, Entry* old_entry, Entry* new_entry);
  // Precondition: both the old and the new deadline are real.
  void set_deadline(const KeyLocation& location, Entry& entry, UnixMilliseconds deadline);
  // Call this after a change inside the Value of `entry`.
  void update_value_digest(const KeyLocation& location, const Entry& entry,
                           std::uint64_t old_value_digest);
  // Call this after the order digest of the list at `location` has changed.
  void update_order_digest(const KeyLocation& location, std::uint32_t old_digest,
                           std::uint32_t new_digest);
  // Call this after a field of `entry` got a deadline, and for an entry that sweep() reported and
  // that still exists.
  void register_deadline(const KeyLocation& location, Entry& entry);

  // Call this when a hash gets its first field deadline (1) or loses its last (-1).
  void count_field_deadlines(TableId id, int difference);

  // Call this after an entry has moved. It does not read `old_entry`.
  void update_entry_address(TableId table, std::uint64_t hash, const Entry* old_entry,
                            Entry* new_entry);
  void relocate_cells(TableId table, std::uint64_t first_position,
                      std::optional<std::uint64_t> end_position, Relocator& relocator) {
    get_table(table).keys.relocate_cells(first_position, end_position, relocator);
  }

  void reserve(TableId table, std::size_t key_count);
  DetachedTables detach(TableId first, TableId last);
  // Precondition: the corresponding tables are empty.
  void attach(DetachedTables tables);

  // Continues a cyclic search for entries with a deadline before `now_ms`, for a bounded time.
  // Returns whether another call is worthwhile.
  bool sweep(UnixMilliseconds now_ms, std::vector<ExpiredEntry>& expired);
  KeyTable::SweepResult list_due_entries(TableId table, std::uint64_t position,
                                         UnixMilliseconds now_ms, std::vector<Entry*>& entries) {
    return get_table(table).keys.list_due_entries(position, now_ms, entries);
  }
  bool may_have_expired_keys(UnixMilliseconds now_ms) const { return earliest_deadline_ < now_ms; }
  // Returns an upper bound of the deadlines of the clients' keys.
  UnixMilliseconds get_latest_deadline() const { return latest_deadline_; }
  // See Database::set_served_slots().
  void set_served_slots(const SlotSet& slots);
  const SlotSet& get_served_slots() const { return served_slots_; }
  // Returns the first served slot in [first, end) that has a key, or `end`.
  std::size_t find_served_slot(std::size_t first, std::size_t end) const;

  // Changes whenever a name is bound to another Entry.
  std::uint64_t get_version() const { return version_; }
  std::uint64_t get_digest() const { return digest_; }
  std::uint64_t get_order_digest() const { return order_digest_; }
  std::uint64_t get_order_digest(const SlotSet& slots) const;
  // Counts the clients' keys in the served slots.
  KeyCounts get_counts() const { return counts_; }
  TokenTotals get_token_totals() const { return token_totals_; }
  // Follows a change of a token's value in place, with the memory of that value.
  void count_token_resize(TableId id, std::size_t old_bytes, std::size_t new_bytes);
  // The result excludes entries and values.
  std::size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  // Tables are allocated in groups, because a shard usually owns a small part of the slots.
  static constexpr std::size_t kGroupSize = 32;
  using Group = std::array<Table, kGroupSize>;

  Table& get_table(std::size_t table);
  bool is_served(std::size_t table) const { return table < kSlotCount && served_slots_[table]; }
  void set_nonempty(TableId id, bool is_nonempty);
  void add_digest(Table& table, std::uint64_t difference);
  void add_counts(const Table& table, std::int64_t sign);
  void add_totals(TableId id, const Table& table, std::int64_t sign);
  void add_token_totals(const Table& table, std::int64_t sign);
  void lower_earliest_deadline(UnixMilliseconds deadline);

  std::uint64_t version_ = 0;
  std::uint64_t digest_ = 0;
  std::uint64_t order_digest_ = 0;
  KeyCounts counts_;
  std::size_t memory_bytes_ = 0;

  // Lower bounds of all deadlines, and of those written or passed over since the sweep's cycle
  // began.
  UnixMilliseconds earliest_deadline_ = kNeverMs;
  UnixMilliseconds earliest_deadline_of_cycle_ = kNeverMs;
  UnixMilliseconds latest_deadline_ = 0;
  TokenTotals token_totals_;
  std::size_t sweep_table_ = 0;
  std::uint64_t sweep_position_ = 0;

  std::array<std::unique_ptr<Group>, kTableCount / kGroupSize + 1> groups_;
  // One bit per table that has a key, so that scans and sweeps skip the others unread.
  std::array<std::uint64_t, kTableCount / 64 + 1> nonempty_words_{};
  SlotSet served_slots_ = SlotSet().set();
  // The cache line of a Table has no room for these.
  absl::flat_hash_map<TableId, std::uint64_t> order_digests_by_table_;
};

}  // namespace keelkv::store
