// A hash table of pointers that grows and shrinks in steps of at most 1,024 entries, so it never
// stalls and needs no background rehash. It costs about 10 bytes per entry.
#pragma once

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <string_view>

#include "store/types/cell_table.h"
#include "store/types/key_hash.h"
#include "store/types/relocator.h"

namespace keelkv::store {

// Entry needs `std::string_view get_key() const`. The table does not own its entries. Every `hash`
// parameter is compute_key_hash() of the key. No visitor may modify the table.
template <typename Entry>
class IncrementalTable {
  using Cells = CellTable<16>;

 public:
  // Refers to one entry's cell until the next insert() or erase().
  class Position {
   public:
    explicit operator bool() const { return cell_ != nullptr; }
    Entry* get_entry() const { return to_entry(*cell_); }
    // `entry` must have the same key.
    void replace_entry(Entry* entry) const { Cells::set_payload(cell_, to_payload(entry)); }

   private:
    friend IncrementalTable;
    explicit Position(Cells::Cell* cell) : cell_(cell) {}
    Cells::Cell* cell_;
  };

  std::size_t size() const { return cells_.size(); }
  bool empty() const { return size() == 0; }
  // Excludes the entries and sizeof(*this).
  std::size_t get_memory_bytes() const { return cells_.get_memory_bytes(); }

  Position locate(std::string_view key, std::uint64_t hash) const {
    return Position(cells_.find(
        hash, [key](std::uint64_t payload) { return to_entry(payload)->get_key() == key; }));
  }

  // Finds the cell of `entry` without reading any entry.
  Position locate_entry(const Entry* entry, std::uint64_t hash) const {
    return Position(
        cells_.find(hash, [entry](std::uint64_t payload) { return to_entry(payload) == entry; }));
  }

  Entry* find(std::string_view key, std::uint64_t hash) const {
    const Position position = locate(key, hash);
    return position ? position.get_entry() : nullptr;
  }

  // Precondition: no entry has the same key.
  void insert(Entry* entry, std::uint64_t hash) {
    cells_.insert(hash, to_payload(entry), compute_hashes);
  }

  void erase(Position position, std::uint64_t hash) { cells_.erase(hash, position.cell_); }

  // Sizes an empty table. Call it before inserting many entries in scan order, which would
  // otherwise form long probe sequences.
  void reserve(std::size_t entry_count) { cells_.reserve(entry_count); }

  // A batched lookup calls prefetch_cell() for all keys, then prefetches what find_candidate()
  // returns (null, or almost always the key's entry) for all keys.
  void prefetch_cell(std::uint64_t hash) const { cells_.prefetch(hash); }
  Entry* find_candidate(std::uint64_t hash) const {
    const Cells::Cell* cell = cells_.find(hash, [](std::uint64_t) { return true; });
    return cell != nullptr ? to_entry(*cell) : nullptr;
  }

  // Visits about `entry_count` entries, exactly those whose hash is in [cursor, result). A result
  // of 0 means the end. So a scan from 0 visits each surviving entry once, whatever changes between
  // calls, and `hash < cursor` tells whether it has passed a key.
  template <std::invocable<Entry*> Visitor>
  std::uint64_t scan(std::uint64_t cursor, std::size_t entry_count, Visitor&& visit) const {
    std::size_t visited_count = 0;
    do {
      const Cells::Run run = cells_.get_run(cursor, entry_count - visited_count);
      visit_cells(run.begin, run.first_certain, [&](Entry* entry) {
        if (compute_key_hash(entry->get_key()) >= cursor) visit(entry);
      });
      visited_count += 1 + visit_cells(run.first_certain, run.end, visit);
      cursor = run.next_cursor;
    } while (cursor != 0 && visited_count < entry_count);
    return cursor;
  }

  template <std::invocable<Entry*> Visitor>
  void for_each(Visitor&& visit) const {
    scan(0, SIZE_MAX, visit);
  }

  // Returns an entry selected by `random`, approximately uniformly. Precondition: !empty().
  Entry* select_entry(std::uint64_t random) const {
    return to_entry(cells_.select_payload(random));
  }

  // Works like a container's relocate(). `relocate_entry` returns the new address of an entry.
  template <std::invocable<Entry*> Function>
  bool relocate(RelocationCursor& cursor, Relocator& relocator, Function&& relocate_entry) {
    constexpr std::size_t kBatchSize = 8;
    do {
      cells_.relocate_segment(cursor.hash, relocator);
      const Cells::Run run = cells_.get_run(cursor.hash, kBatchSize);
      for (Cells::Cell* cell = run.begin; cell < run.end; ++cell) {
        if (*cell != Cells::kEmptyCell)
          Position(cell).replace_entry(relocate_entry(to_entry(*cell)));
      }
      cursor.hash = run.next_cursor;
    } while (cursor.hash != 0 && relocator.has_budget());
    return cursor.hash == 0;
  }

  // Removes about `budget` entries, in steps of up to 1,024, passes them to `destroy` and subtracts
  // their number from `budget`. Returns whether the table is empty. Until then only this function,
  // size() and the destructor may be called.
  template <std::invocable<Entry*> Destroyer>
  bool release_entries(std::size_t& budget, Destroyer&& destroy) {
    while (!empty() && budget > 0) {
      cells_.release_segment([&](const Cells::Cell* begin, const Cells::Cell* end) {
        budget -= std::min(budget, 1 + visit_cells(begin, end, destroy));
      });
    }
    return empty();
  }

 private:
  static constexpr std::ptrdiff_t kPrefetchDistance = 16;

  static Entry* to_entry(Cells::Cell cell) {
    return reinterpret_cast<Entry*>(cell & Cells::kPayloadMask);
  }
  // Linux returns addresses above 2^47 only to a process that asks for them.
  static std::uint64_t to_payload(Entry* entry) { return reinterpret_cast<std::uint64_t>(entry); }

  // Returns the number of entries visited.
  template <typename Visitor>
  static std::size_t visit_cells(const Cells::Cell* begin, const Cells::Cell* end,
                                 Visitor&& visit) {
    std::size_t count = 0;
    const Cells::Cell* ahead = begin;
    for (const Cells::Cell* cell = begin; cell < end; ++cell) {
      for (; ahead < end && ahead - cell < kPrefetchDistance; ++ahead) {
        if (*ahead != Cells::kEmptyCell) prefetch_line(to_entry(*ahead));
      }
      if (*cell == Cells::kEmptyCell) continue;
      visit(to_entry(*cell));
      ++count;
    }
    return count;
  }

  static void compute_hashes(const Cells::Cell* cells, std::size_t count, std::uint64_t* hashes) {
    visit_cells(cells, cells + count,
                [&](const Entry* entry) { *hashes++ = compute_key_hash(entry->get_key()); });
  }

  Cells cells_;
};

}  // namespace keelkv::store
