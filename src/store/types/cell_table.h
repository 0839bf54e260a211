// The untyped core of the hash tables: extendible hashing over small, sorted segments.
//
// The leading `depth` bits of a hash select a segment. The next kTagBits bits are the tag. A cell
// is one word, the tag followed by a payload. A segment keeps its cells in tag order, each at or
// after the index that its tag interpolates (ordered linear probing). So the whole table is in hash
// order, and no operation touches more than two segments and the directory.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>

#include "store/heap.h"
#include "store/types/memory.h"

namespace keelkv::store {

// This is the number of low bits that are zero in every cursor of a scan that started at 0.
inline constexpr int kCursorZeroBitCount = 22;

// The tables inside containers favor memory.
struct ContainerTablePolicy {
  struct SegmentData {
    void merge(SegmentData /*other*/) {}
  };

  static constexpr std::size_t kMaxLoadSixteenths = 14;
  // A segment shrinks when it has more cells than this for each entry.
  static constexpr int kMaxCellsPerEntry = 3;
  static constexpr bool kReadsFourCells = false;
  // These cells follow the last home index, for displaced entries and for the final empty cell.
  static constexpr std::size_t get_overflow_cell_count(std::size_t capacity) {
    return std::min<std::size_t>(1 + (capacity / 8), 12);
  }
  static std::uint64_t* allocate_cells(std::size_t count) {
    return reinterpret_cast<std::uint64_t*>(allocate_bytes(count * sizeof(std::uint64_t)));
  }
  static void free_cells(std::uint64_t* cells) { free_bytes(cells); }
};

// The tables of keys favor the time of a lookup.
struct KeyTablePolicy {
  struct SegmentData {
    void merge(SegmentData other) {
      earliest_deadline = std::min(earliest_deadline, other.earliest_deadline);
    }

    // This is a lower bound of the deadlines in the segment.
    std::int64_t earliest_deadline = std::numeric_limits<std::int64_t>::max();
  };

  static constexpr std::size_t kMaxLoadSixteenths = 13;
  static constexpr int kMaxCellsPerEntry = 4;
  static constexpr bool kReadsFourCells = true;
  static constexpr std::size_t get_overflow_cell_count(std::size_t capacity) {
    return std::clamp<std::size_t>(capacity / 32, 3, 16);
  }
  static std::uint64_t* allocate_cells(std::size_t count) { return allocate_cell_array(count); }
  static void free_cells(std::uint64_t* cells) { free_cell_array(cells); }
};

// With 32 tag bits the low 32 bits of every hash must be zero, and the tags suffice. With fewer,
// the payload can hold a pointer, and a segment split asks the caller for hashes.
template <int kTagBits, typename Policy = ContainerTablePolicy>
class CellTable {
 public:
  using Cell = std::uint64_t;
  using SegmentData = typename Policy::SegmentData;
  // Stores the hash of the payload of each of `count` cells in `hashes`.
  using HashFunction = void (*)(const Cell* cells, std::size_t count, std::uint64_t* hashes);

  static constexpr Cell kEmptyCell = ~Cell{0};
  static constexpr Cell kPayloadMask = kEmptyCell >> kTagBits;
  static constexpr std::size_t kMaxSegmentEntries = 1024;
  static constexpr int kMaxDepth = 64 - 16 - kCursorZeroBitCount;

  CellTable() = default;
  CellTable(CellTable&& other) noexcept { swap(other); }
  CellTable& operator=(CellTable&& other) noexcept {
    swap(other);
    return *this;
  }
  ~CellTable() { clear(); }

  std::size_t size() const { return size_; }
  std::size_t get_memory_bytes() const { return memory_bytes_; }

  // Returns the first cell with the tag of `hash` whose payload satisfies `matches`, or null. The
  // pointer is valid until the next insertion or removal.
  template <typename Predicate>
  Cell* find(std::uint64_t hash, Predicate&& matches) const {
    const Segment& segment = get_segment(hash);
    const Cell tag = segment.get_tag(hash);
    for (Cell* cell = segment.find_lower_bound(tag); (*cell ^ tag) < kPayloadMask; ++cell) {
      if (matches(*cell & kPayloadMask)) return cell;
    }
    return nullptr;
  }

  static void set_payload(Cell* cell, std::uint64_t payload) {
    *cell = (*cell & ~kPayloadMask) | payload;
  }

  // Precondition: `payload` < kPayloadMask.
  void insert(std::uint64_t hash, std::uint64_t payload, HashFunction compute_hashes);
  // `cell` is the result of find(`hash`).
  [[gnu::always_inline]] void erase(std::uint64_t hash, Cell* cell) {
    Segment& segment = directory_[get_first_index(hash)];
    for (; cell[1] != kEmptyCell && segment.cells + segment.get_home(cell[1]) <= cell; ++cell) {
      cell[0] = cell[1];
    }
    *cell = kEmptyCell;
    --segment.entry_count;
    --size_;
    if (size_ == 0 || segment.is_sparse() || segment.should_try_merge()) shrink_segment(hash);
  }
  // Sizes an empty table for `entry_count` insertions. Does nothing to a table with entries.
  void reserve(std::size_t entry_count);
  void clear();

  // Returns the data of the segment of `hash`. A split gives it to both halves.
  SegmentData& get_segment_data(std::uint64_t hash) {
    return directory_[get_first_index(hash)].data;
  }
  const SegmentData& get_segment_data(std::uint64_t hash) const {
    return directory_[get_first_index(hash)].data;
  }

  // These are two stages of a batched lookup. The second reads what the first has loaded.
  void prefetch_segment(std::uint64_t hash) const { prefetch_line(&get_segment(hash)); }
  void prefetch(std::uint64_t hash) const {
    const Segment& segment = get_segment(hash);
    const Cell* home = segment.cells + segment.get_home(segment.get_tag(hash));
    prefetch_line(home);
    prefetch_line(home + 4);
  }

  // Represents consecutive cells of one segment, some of them empty, that cover a range of hashes.
  struct Run {
    Cell* begin;
    Cell* end;
    // This is the first hash after the range, or 0 at the end of the table.
    std::uint64_t next_cursor;
    // Cells before this one share the cursor's tag, but may have a hash below the cursor.
    const Cell* first_certain;
    std::uint64_t prefix;  // These are the leading `depth` bits of all hashes in the segment.
    int depth;

    // Returns the hash bits that the segment and the tag of `cell` determine; the others are zero.
    std::uint64_t get_tagged_hash(Cell cell) const {
      return prefix | ((cell & ~kPayloadMask) >> depth);
    }
  };
  // Returns the run that starts at hash `cursor` and has about `max_entry_count` entries at most.
  Run get_run(std::uint64_t cursor, std::size_t max_entry_count) const;
  // Returns all cells of the segment of `hash`, including the empty ones.
  std::span<const Cell> get_segment_cells(std::uint64_t hash) const {
    return {get_segment(hash).cells, get_segment(hash).cell_count};
  }
  // Returns the first hash of the segment after that of `hash`, or 0 if there is none.
  std::uint64_t get_segment_end(std::uint64_t hash) const {
    return (hash | (kEmptyCell >> get_segment(hash).depth)) + 1;
  }

  // Relocates the segment that begins at hash `cursor`, if one does, and at 0 also the directory.
  // Returns the first hash of the next segment, or 0 after the last.
  std::uint64_t relocate_segment(std::uint64_t cursor, Relocator& relocator);

  // Returns a payload selected by `random`, approximately uniformly. Precondition: size() > 0.
  std::uint64_t select_payload(std::uint64_t random) const;

  // Frees the segment at the highest hashes that is not freed yet, after passing its cells to
  // `visit`. Afterwards only size(), this function and clear() may be called until size() is 0.
  template <typename Visitor>
  void release_segment(Visitor&& visit) {
    const Segment& segment = get_last_unreleased_segment();
    visit(segment.cells, segment.cells + segment.cell_count);
    release_last_segment();
  }

 private:
  static constexpr std::array kNoCells{kEmptyCell, kEmptyCell, kEmptyCell, kEmptyCell};

  // A segment of depth d occupies 2^(depth_ - d) consecutive directory entries.
  struct Segment {
    Cell* cells = const_cast<Cell*>(kNoCells.data());
    // This and `entry_count` are current only in the segment's first directory entry.
    [[no_unique_address]] SegmentData data = {};
    std::uint16_t home_count = 0;  // Tags interpolate into [0, home_count).
    std::uint16_t cell_count = 0;  // The last cell is always empty.
    std::uint16_t entry_count = 0;
    std::uint8_t depth = 0;

    bool is_sparse() const { return (entry_count + 5) * Policy::kMaxCellsPerEntry <= home_count; }
    bool should_try_merge() const { return depth > 0 && entry_count <= kMaxSegmentEntries / 8; }
    Cell get_tag(std::uint64_t hash) const { return (hash << depth) & ~kPayloadMask; }
    std::size_t get_home(Cell cell) const { return ((cell >> 48) * home_count) >> 16; }
    Cell* find_lower_bound(Cell tag) const {
      Cell* cell = cells + get_home(tag);
      if constexpr (Policy::kReadsFourCells) {
        // The smaller cells come first, so counting them avoids an unpredictable branch.
        cell += int{cell[0] < tag} + int{cell[1] < tag} + int{cell[2] < tag} + int{cell[3] < tag};
      }
      while (*cell < tag) ++cell;
      return cell;
    }
  };

  std::size_t get_directory_index(std::uint64_t hash) const { return (hash >> 1) >> (63 - depth_); }
  const Segment& get_segment(std::uint64_t hash) const {
    return directory_[get_directory_index(hash)];
  }
  std::size_t get_span(int segment_depth) const {
    return std::size_t{1} << (depth_ - segment_depth);
  }
  std::size_t get_first_index(std::uint64_t hash) const {
    const std::size_t index = get_directory_index(hash);
    return index & ~(get_span(directory_[index].depth) - 1);
  }

  void swap(CellTable& other) noexcept;
  void build_segment(std::size_t first_index, int depth, SegmentData data, const Cell* cells,
                     std::size_t count, std::size_t capacity);
  std::size_t drain_segment(std::size_t first_index, Cell* output);
  void resize_segment(std::size_t first_index);
  void split_segment(std::size_t first_index, HashFunction compute_hashes);
  void shrink_segment(std::uint64_t hash);
  bool merge_segment(std::size_t first_index);
  void resize_directory(int depth);
  const Segment& get_last_unreleased_segment() const;
  void release_last_segment();

  Segment* directory_ = &root_;
  Segment root_;  // This is the directory at depth 0.
  // The counts share two words, so that the table of a cell fits in one cache line with its totals.
  std::size_t depth_ : 8 = 0;
  std::size_t memory_bytes_ : 56 = 0;
  std::size_t released_index_count_ : kMaxDepth = 0;
  std::size_t size_ : 64 - kMaxDepth = 0;
};

extern template class CellTable<16>;
extern template class CellTable<18, KeyTablePolicy>;
extern template class CellTable<32>;

}  // namespace keelkv::store
