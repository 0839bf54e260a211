// This file defines the hash table of one slot. See journal/keyspace-table.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "store/entry.h"
#include "store/types/cell_table.h"

namespace keelkv::store {

inline constexpr UnixMilliseconds kNeverMs = std::numeric_limits<UnixMilliseconds>::max();

// Returns kNeverMs if no field has a deadline. Precondition: `entry` is a hash.
UnixMilliseconds get_earliest_field_deadline(const Entry& entry);

// Returns the earliest deadline of the key or of its hash fields, or kNeverMs.
inline UnixMilliseconds get_earliest_deadline(const Entry& entry) {
  const UnixMilliseconds deadline = entry.has_deadline() ? entry.get_deadline() : kNeverMs;
  if (entry.get_type() != ValueType::kHash) return deadline;
  return std::min(deadline, get_earliest_field_deadline(entry));
}

// The table is in hash order, so a hash is an exact scan position that growth cannot invalidate.
// The payload of a cell is one bit for "may have a deadline", and the pointer.
//
// Every `hash` is compute_key_hash() of the name. The table does not own its entries.
class KeyTable {
  static constexpr int kTagBits = 18;
  using Cells = CellTable<kTagBits, KeyTablePolicy>;

 public:
  // This many bits of a scan position, from the top, can be nonzero.
  static constexpr int kPositionBits = Cells::kMaxDepth + kTagBits;

  struct SweepResult {
    // This is absent after the last segment.
    std::optional<std::uint64_t> next_position;
    std::size_t examined_count = 0;
    // This is a lower bound for the entries of the segment that were not reported.
    UnixMilliseconds earliest_deadline = kNeverMs;
  };

  std::size_t get_size() const { return cells_.size(); }
  std::size_t get_memory_bytes() const { return cells_.get_memory_bytes(); }

  Entry* find(std::uint64_t hash, std::string_view name) const {
    Entry* entry = nullptr;
    const auto has_name = [&](Cell payload) {
      entry = get_entry(payload);
      return entry->get_name() == name;
    };
    return cells_.find(hash, has_name) != nullptr ? entry : nullptr;
  }

  // These are the stages of a batched lookup. Each reads what the one before it prefetched.
  void prefetch_segment(std::uint64_t hash) const { cells_.prefetch_segment(hash); }
  void prefetch_cell(std::uint64_t hash) const { cells_.prefetch(hash); }
  // Returns the first entry with a matching tag without reading it, or null.
  const Entry* find_candidate(std::uint64_t hash) const {
    const Cell* cell = cells_.find(hash, [](Cell) { return true; });
    return cell != nullptr ? get_entry(*cell) : nullptr;
  }

  // `deadline` is get_earliest_deadline(*entry). No entry with that name is in the table.
  void insert(std::uint64_t hash, Entry* entry, UnixMilliseconds deadline);
  // Puts `new_entry` in the cell of `old_entry`, which may be the same entry.
  void replace(std::uint64_t hash, const Entry* old_entry, Entry* new_entry,
               UnixMilliseconds deadline);
  void erase(std::uint64_t hash, const Entry* entry);

  // Sizes an empty table for `count` entries. Without it, inserting in hash order is slow.
  void reserve(std::size_t count) { cells_.reserve(count); }

  // Appends about `count` entries whose hash is at least `position`, and prefetches them. Returns
  // the position from which to continue, or nothing at the end of the table.
  std::optional<std::uint64_t> scan(std::uint64_t position, std::size_t count,
                                    std::vector<Entry*>& entries) const;

  // Appends the entries of the segment at `position` that have a deadline before `now_ms`. The
  // caller must erase or replace each, because the segment forgets their deadlines.
  SweepResult sweep(std::uint64_t position, UnixMilliseconds now_ms, std::vector<Entry*>& entries);
  // Works like sweep(), but replaces the contents of `entries`, and the caller need not change
  // them.
  SweepResult list_due_entries(std::uint64_t position, UnixMilliseconds now_ms,
                               std::vector<Entry*>& entries);

  // Returns the number of cells in the segments for which sweep() would examine entries.
  std::size_t count_due_cells(UnixMilliseconds now_ms) const;

  // Relocates the cells of the segments that begin in the range of one scan().
  void relocate_cells(std::uint64_t first_position, std::optional<std::uint64_t> end_position,
                      Relocator& relocator);

  // Frees the cells of one segment and appends its entries. Until the table is empty, it then
  // supports only further calls of this method and destruction.
  void release_segment(std::vector<Entry*>& entries);

 private:
  using Cell = Cells::Cell;

  static constexpr Cell kDeadlineBit = (Cells::kPayloadMask + 1) / 2;
  static constexpr int kAlignmentBits = 3;

  static Entry* get_entry(Cell cell) {
    return reinterpret_cast<Entry*>((cell & (kDeadlineBit - 1)) << kAlignmentBits);
  }
  static void compute_hashes(const Cell* cells, std::size_t count, std::uint64_t* hashes);

  // This also lowers the deadline of the segment.
  Cell make_payload(std::uint64_t hash, const Entry* entry, UnixMilliseconds deadline);
  Cell* find_cell(std::uint64_t hash, const Entry* entry) const;

  Cells cells_;
};

}  // namespace keelkv::store
