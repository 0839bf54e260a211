// The hash table of one slot. See journal/keyspace-table.md.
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
#include "store/types/memory.h"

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

// Extendible hashing over segments of at most about 1,000 entries, so no operation moves more than
// one segment. A segment uses linear probing and keeps its cells sorted by hash. The whole table is
// therefore in hash order, and a hash is an exact scan position that growth cannot invalidate.
//
// A cell is 8 bytes: 18 bits of the hash (those after the segment's prefix), one bit for "may have
// a deadline", and the pointer. Resizing a segment reads no entry; only a split does.
//
// Every `hash` is compute_key_hash() of the name. The table does not own its entries.
class KeyTable {
 public:
  // The bits of a scan position, from the top, that can be nonzero.
  static constexpr int kPositionBits = 39;

  struct SweepResult {
    // Absent after the last segment.
    std::optional<std::uint64_t> next_position;
    std::size_t examined_count = 0;
    // A lower bound for the entries of the segment that were not reported.
    UnixMilliseconds earliest_deadline = kNeverMs;
  };

  KeyTable() = default;
  KeyTable(KeyTable&& other) noexcept;
  KeyTable& operator=(KeyTable&& other) noexcept;
  ~KeyTable();

  std::size_t get_size() const { return size_; }
  std::size_t get_memory_bytes() const { return memory_bytes_; }

  Entry* find(std::uint64_t hash, std::string_view name) const {
    const Segment& segment = get_segment(hash);
    const std::uint64_t tag = segment.get_tag(hash);
    for (const Cell* cell = segment.find_first(tag); matches(*cell, tag); ++cell) {
      Entry* entry = get_entry(*cell);
      if (entry->get_name() == name) [[likely]] {
        return entry;
      }
    }
    return nullptr;
  }

  // The stages of a batched lookup. Each reads what the one before it prefetched.
  void prefetch_segment(std::uint64_t hash) const { prefetch_line(&get_segment(hash)); }

  void prefetch_cell(std::uint64_t hash) const {
    const Segment& segment = get_segment(hash);
    const Cell* home = segment.cells + segment.get_home(segment.get_tag(hash));
    prefetch_line(home);
    prefetch_line(home + 4);
  }

  // Returns the first entry with a matching tag without reading it, or null.
  const Entry* find_candidate(std::uint64_t hash) const {
    const Segment& segment = get_segment(hash);
    const std::uint64_t tag = segment.get_tag(hash);
    const Cell cell = *segment.find_first(tag);
    return matches(cell, tag) ? get_entry(cell) : nullptr;
  }

  // `deadline` is get_earliest_deadline(*entry). No entry with that name is in the table.
  void insert(std::uint64_t hash, Entry* entry, UnixMilliseconds deadline);
  // Puts `new_entry` in the cell of `old_entry`, which may be the same entry.
  void replace(std::uint64_t hash, const Entry* old_entry, Entry* new_entry,
               UnixMilliseconds deadline);
  void erase(std::uint64_t hash, const Entry* entry);

  // Sizes an empty table for `count` entries. Without it, inserting in hash order is slow.
  void reserve(std::size_t count);

  // Appends about `count` entries whose hash is at least `position`, and prefetches them. Returns
  // the position from which to continue, or nothing at the end of the table.
  std::optional<std::uint64_t> scan(std::uint64_t position, std::size_t count,
                                    std::vector<Entry*>& entries) const;

  // Appends the entries of the segment at `position` that have a deadline before `now_ms`. The
  // caller must erase or replace each, because the segment forgets their deadlines.
  SweepResult sweep(std::uint64_t position, UnixMilliseconds now_ms, std::vector<Entry*>& entries);

  // Relocates the cells of the segments that begin in the range of one scan().
  void relocate_cells(std::uint64_t first_position, std::optional<std::uint64_t> end_position,
                      Relocator& relocator);

  // Frees the cells of the segment at `position` and appends its entries. Afterwards the table
  // supports only further calls of this method and destruction.
  std::optional<std::uint64_t> release_segment(std::uint64_t position,
                                               std::vector<Entry*>& entries);

 private:
  using Cell = std::uint64_t;

  static constexpr int kTagBits = 18;
  static constexpr int kTagShift = 64 - kTagBits;
  static constexpr int kMaxDepth = kPositionBits - kTagBits;
  static constexpr Cell kDeadlineBit = Cell{1} << (kTagShift - 1);
  static constexpr int kAlignmentBits = 3;
  // Sorts after every occupied cell. The last cell of a segment is always empty.
  static constexpr Cell kEmptyCell = ~Cell{0};

  // Shared by all segments that have no allocation. Never written.
  static inline Cell empty_cells_[4] = {kEmptyCell, kEmptyCell, kEmptyCell, kEmptyCell};

  // A segment with a shorter prefix than the directory's has several equal directory entries, of
  // which only the first has a current `size` and `earliest_deadline`.
  struct Segment {
    Cell* cells = empty_cells_;
    // A lower bound of the deadlines in the segment.
    UnixMilliseconds earliest_deadline = kNeverMs;
    // Probes start in the first `home_count` cells and never wrap around.
    std::uint16_t home_count = 0;
    std::uint16_t cell_count = 0;
    std::uint16_t size = 0;
    std::uint8_t depth = 0;

    std::uint64_t get_tag(std::uint64_t hash) const { return (hash << depth) >> kTagShift; }
    std::size_t get_home(std::uint64_t tag) const { return (tag * home_count) >> kTagBits; }

    // Returns the first cell from the home of `tag` that is empty or has at least that tag.
    Cell* find_first(std::uint64_t tag) const {
      const Cell bound = tag << kTagShift;
      Cell* cell = cells + get_home(tag);
      // The smaller cells come first, so counting them avoids an unpredictable branch.
      cell +=
          int{cell[0] < bound} + int{cell[1] < bound} + int{cell[2] < bound} + int{cell[3] < bound};
      while (*cell < bound) ++cell;
      return cell;
    }
  };

  static bool matches(Cell cell, std::uint64_t tag) {
    return (cell >> kTagShift) == tag && cell != kEmptyCell;
  }

  static Entry* get_entry(Cell cell) {
    return reinterpret_cast<Entry*>((cell & (kDeadlineBit - 1)) << kAlignmentBits);
  }

  static Cell make_cell(std::uint64_t tag, const Entry* entry, bool has_deadline);
  static Cell* find_cell(const Segment& segment, std::uint64_t hash, const Entry* entry);
  static bool try_insert(Segment& segment, Cell new_cell);
  static std::vector<Cell>& collect_cells(const Segment& segment);
  static std::optional<std::uint64_t> get_segment_end(std::uint64_t position, int depth);

  const Segment& get_segment(std::uint64_t hash) const {
    return depth_ == 0 ? root_ : directory_[hash >> (64 - depth_)];
  }

  Segment& get_first_alias(std::uint64_t hash);
  void update_aliases(Segment& first_alias) const;
  void allocate_cells(Segment& segment, const std::vector<Cell>& sorted_cells,
                      std::size_t expected_size);
  void free_cells(Segment& segment);
  void resize(Segment& segment);
  void split(std::uint64_t hash);
  void set_directory(Segment* directory, int depth);
  void clear();

  Segment root_;
  // 2^depth_ entries, or null while depth_ is 0.
  Segment* directory_ = nullptr;
  std::size_t size_ = 0;
  std::size_t memory_bytes_ : 56 = 0;
  std::size_t depth_ : 8 = 0;
};

}  // namespace keelkv::store
