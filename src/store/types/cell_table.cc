#include "store/types/cell_table.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/check.h"
#include "store/types/memory.h"
#include "store/types/relocator.h"

namespace keelkv::store {
namespace {

constexpr std::uint64_t kTopBit = std::uint64_t{1} << 63;
// A table that reserve() sized has segments of at most this many entries on average, so few split.
constexpr std::size_t kReservedSegmentEntries = 900;

// This uses insertion sort, because the cells are out of order only where their former tags were
// equal.
void sort_nearly_sorted(std::uint64_t* cells, std::size_t count) {
  for (std::size_t sorted_count = 1; sorted_count < count; ++sorted_count) {
    for (std::size_t index = sorted_count; index > 0 && cells[index] < cells[index - 1]; --index) {
      std::swap(cells[index], cells[index - 1]);
    }
  }
}

}  // namespace

template <int kTagBits, typename Policy>
void CellTable<kTagBits, Policy>::swap(CellTable& other) noexcept {
  std::swap(directory_, other.directory_);
  std::swap(root_, other.root_);
  const std::array<std::size_t, 4> counts{depth_, memory_bytes_, released_index_count_, size_};
  depth_ = other.depth_;
  memory_bytes_ = other.memory_bytes_;
  released_index_count_ = other.released_index_count_;
  size_ = other.size_;
  other.depth_ = counts[0];
  other.memory_bytes_ = counts[1];
  other.released_index_count_ = counts[2];
  other.size_ = counts[3];
  if (depth_ == 0) directory_ = &root_;
  if (other.depth_ == 0) other.directory_ = &other.root_;
}

// Installs a segment that holds the sorted `cells` and has room for `capacity` entries.
template <int kTagBits, typename Policy>
void CellTable<kTagBits, Policy>::build_segment(std::size_t first_index, int depth,
                                                SegmentData data, const Cell* cells,
                                                std::size_t count, std::size_t capacity) {
  Segment segment{.data = data,
                  .entry_count = static_cast<std::uint16_t>(count),
                  .depth = static_cast<std::uint8_t>(depth)};
  const std::size_t overflow_count = Policy::get_overflow_cell_count(capacity);
  std::size_t cell_count =
      get_size_class((capacity * 16 / Policy::kMaxLoadSixteenths + 1 + overflow_count) *
                     sizeof(Cell)) /
      sizeof(Cell);
  segment.home_count = cell_count - overflow_count;

  std::size_t end_index = 0;
  for (std::size_t index = 0; index < count; ++index) {
    end_index = std::max(end_index, segment.get_home(cells[index])) + 1;
  }
  // One insertion extends the last cluster by one cell at most, and the final cell stays empty.
  cell_count = get_size_class(std::max(cell_count, end_index + 2) * sizeof(Cell)) / sizeof(Cell);
  segment.cell_count = cell_count;
  segment.cells = Policy::allocate_cells(cell_count);
  memory_bytes_ += cell_count * sizeof(Cell);

  std::fill_n(segment.cells, cell_count, kEmptyCell);
  end_index = 0;
  for (std::size_t index = 0; index < count; ++index) {
    end_index = std::max(end_index, segment.get_home(cells[index]));
    segment.cells[end_index++] = cells[index];
  }
  std::fill_n(directory_ + first_index, get_span(depth), segment);
}

// Copies a segment's entries to `output`, which needs one spare cell, and frees the segment.
template <int kTagBits, typename Policy>
std::size_t CellTable<kTagBits, Policy>::drain_segment(std::size_t first_index, Cell* output) {
  const Segment& segment = directory_[first_index];
  if (segment.cell_count == 0) return 0;
  std::size_t count = 0;
  for (std::size_t index = 0; index < segment.cell_count; ++index) {
    output[count] = segment.cells[index];
    count += segment.cells[index] != kEmptyCell;
  }
  memory_bytes_ -= segment.cell_count * sizeof(Cell);
  Policy::free_cells(segment.cells);
  return count;
}

template <int kTagBits, typename Policy>
void CellTable<kTagBits, Policy>::resize_segment(std::size_t first_index) {
  std::array<Cell, kMaxSegmentEntries + 1> cells;
  const std::size_t count = drain_segment(first_index, cells.data());
  build_segment(first_index, directory_[first_index].depth, directory_[first_index].data,
                cells.data(), count, count + 1);
}

template <int kTagBits, typename Policy>
void CellTable<kTagBits, Policy>::resize_directory(int depth) {
  KEELKV_CHECK(depth <= kMaxDepth, "hash table depth {} exceeds {}", depth, kMaxDepth);
  const std::size_t old_count = std::size_t{1} << depth_;
  const std::size_t repeat_count = std::size_t{1} << (depth - depth_);
  const std::size_t bytes = old_count * repeat_count * sizeof(Segment);
  auto* directory = reinterpret_cast<Segment*>(allocate_bytes(bytes));
  for (std::size_t index = 0; index < old_count; ++index) {
    std::fill_n(directory + index * repeat_count, repeat_count, directory_[index]);
  }
  if (depth_ > 0) {
    free_bytes(directory_);
    memory_bytes_ -= old_count * sizeof(Segment);
  }
  memory_bytes_ += bytes;
  directory_ = directory;
  depth_ = depth;
}

template <int kTagBits, typename Policy>
void CellTable<kTagBits, Policy>::split_segment(std::size_t first_index,
                                                HashFunction compute_hashes) {
  const int depth = directory_[first_index].depth + 1;
  if (depth > depth_) {
    resize_directory(depth);
    first_index *= 2;
  }
  std::array<Cell, kMaxSegmentEntries + 1> cells;
  const std::size_t count = drain_segment(first_index, cells.data());
  const std::size_t low_count = std::partition_point(cells.data(), cells.data() + count,
                                                     [](Cell cell) { return cell < kTopBit; }) -
                                cells.data();
  if constexpr (kTagBits == 32) {
    for (std::size_t index = 0; index < count; ++index) {
      cells[index] = ((cells[index] & ~kPayloadMask) << 1) | (cells[index] & kPayloadMask);
    }
  } else {
    std::array<std::uint64_t, kMaxSegmentEntries> hashes;
    compute_hashes(cells.data(), count, hashes.data());
    for (std::size_t index = 0; index < count; ++index) {
      cells[index] = ((hashes[index] << depth) & ~kPayloadMask) | (cells[index] & kPayloadMask);
    }
    sort_nearly_sorted(cells.data(), low_count);
    sort_nearly_sorted(cells.data() + low_count, count - low_count);
  }
  const SegmentData data = directory_[first_index].data;
  build_segment(first_index, depth, data, cells.data(), low_count, low_count + 1);
  build_segment(first_index + get_span(depth), depth, data, cells.data() + low_count,
                count - low_count, count - low_count + 1);
}

// Merges a segment with its sibling if they have the same depth and few entries together.
template <int kTagBits, typename Policy>
bool CellTable<kTagBits, Policy>::merge_segment(std::size_t first_index) {
  const int depth = directory_[first_index].depth;
  if (depth == 0) return false;
  const std::size_t low_index = first_index & ~get_span(depth);
  const std::size_t high_index = first_index | get_span(depth);
  const Segment& low = directory_[low_index];
  const Segment& high = directory_[high_index];
  if (low.depth != high.depth || low.entry_count + high.entry_count > kMaxSegmentEntries / 4) {
    return false;
  }
  std::array<Cell, kMaxSegmentEntries> cells;
  const std::size_t low_count = drain_segment(low_index, cells.data());
  const std::size_t count = low_count + drain_segment(high_index, cells.data() + low_count);
  for (std::size_t index = 0; index < count; ++index) {
    cells[index] = (index < low_count ? 0 : kTopBit) | ((cells[index] >> 1) & ~kPayloadMask) |
                   (cells[index] & kPayloadMask);
  }
  SegmentData data = low.data;
  data.merge(high.data);
  build_segment(low_index, depth - 1, data, cells.data(), count, count + 1);
  return true;
}

template <int kTagBits, typename Policy>
void CellTable<kTagBits, Policy>::insert(std::uint64_t hash, std::uint64_t payload,
                                         HashFunction compute_hashes) {
  for (;;) {
    const std::size_t first_index = get_first_index(hash);
    Segment& segment = directory_[first_index];
    if (segment.entry_count == kMaxSegmentEntries) [[unlikely]] {
      split_segment(first_index, compute_hashes);
      continue;
    }
    if (segment.entry_count * 16U < segment.home_count * Policy::kMaxLoadSixteenths) [[likely]] {
      const Cell tag = segment.get_tag(hash);
      Cell* const target = segment.find_lower_bound(tag);
      Cell* empty = target;
      while (*empty != kEmptyCell) ++empty;
      if (empty != segment.cells + segment.cell_count - 1) [[likely]] {
        std::move_backward(target, empty, empty + 1);
        *target = tag | payload;
        ++segment.entry_count;
        ++size_;
        return;
      }
    }
    resize_segment(first_index);
  }
}

template <int kTagBits, typename Policy>
void CellTable<kTagBits, Policy>::shrink_segment(std::uint64_t hash) {
  if (size_ == 0) return clear();
  const std::size_t first_index = get_first_index(hash);
  if (directory_[first_index].should_try_merge() && merge_segment(first_index)) {
    while (merge_segment(get_first_index(hash))) {
    }
  } else if (directory_[first_index].is_sparse()) {
    resize_segment(first_index);
  }
}

template <int kTagBits, typename Policy>
void CellTable<kTagBits, Policy>::reserve(std::size_t entry_count) {
  if (size_ > 0 || entry_count == 0) return;
  clear();
  int depth = 0;
  while ((entry_count >> depth) > kReservedSegmentEntries) ++depth;
  if (depth > 0) resize_directory(depth);
  for (std::size_t index = 0; index < get_span(0); ++index) {
    build_segment(index, depth, {}, nullptr, 0, (entry_count >> depth) + 1);
  }
}

template <int kTagBits, typename Policy>
void CellTable<kTagBits, Policy>::clear() {
  const std::size_t end_index = get_span(0) - released_index_count_;
  for (std::size_t index = 0; index < end_index; index += get_span(directory_[index].depth)) {
    if (directory_[index].cell_count > 0) Policy::free_cells(directory_[index].cells);
  }
  if (depth_ > 0) free_bytes(directory_);
  directory_ = &root_;
  root_ = Segment();
  depth_ = 0;
  released_index_count_ = 0;
  size_ = 0;
  memory_bytes_ = 0;
}

template <int kTagBits, typename Policy>
auto CellTable<kTagBits, Policy>::get_run(std::uint64_t cursor, std::size_t max_entry_count) const
    -> Run {
  const Segment& segment = get_segment(cursor);
  const Cell first_tag = segment.get_tag(cursor);
  const std::uint64_t suffix_mask = kEmptyCell >> segment.depth;
  const Cell* const last_cell = segment.cells + std::max<int>(segment.cell_count - 1, 0);

  Run run{.begin = segment.find_lower_bound(first_tag),
          .next_cursor = (cursor | suffix_mask) + 1,
          .prefix = cursor & ~suffix_mask,
          .depth = segment.depth};
  run.first_certain = run.begin;
  if (((cursor << segment.depth) & kPayloadMask) != 0) {
    while ((*run.first_certain ^ first_tag) < kPayloadMask) ++run.first_certain;
  }
  std::size_t entry_count = 0;
  Cell previous = first_tag;
  for (run.end = run.begin; run.end < last_cell; ++run.end) {
    if (*run.end == kEmptyCell) continue;
    if (entry_count >= max_entry_count && (*run.end ^ previous) > kPayloadMask) {
      run.next_cursor = run.get_tagged_hash(*run.end);
      break;
    }
    previous = *run.end;
    ++entry_count;
  }
  return run;
}

template <int kTagBits, typename Policy>
std::uint64_t CellTable<kTagBits, Policy>::select_payload(std::uint64_t random) const {
  // This uses rejection sampling, driven by the SplitMix64 generator.
  for (;;) {
    std::uint64_t sample = random += 0x9E3779B97F4A7C15;
    sample = (sample ^ (sample >> 30)) * 0xBF58476D1CE4E5B9;
    sample = (sample ^ (sample >> 27)) * 0x94D049BB133111EB;
    sample ^= sample >> 31;
    const Segment& segment = get_segment(sample);
    const Cell cell = segment.cells[((sample & 0xFFFFFFFF) * segment.cell_count) >> 32];
    if (cell != kEmptyCell) return cell & kPayloadMask;
  }
}

template <int kTagBits, typename Policy>
auto CellTable<kTagBits, Policy>::get_last_unreleased_segment() const -> const Segment& {
  const std::size_t end_index = get_span(0) - released_index_count_;
  return directory_[end_index - get_span(directory_[end_index - 1].depth)];
}

template <int kTagBits, typename Policy>
void CellTable<kTagBits, Policy>::release_last_segment() {
  const Segment& segment = get_last_unreleased_segment();
  if (segment.cell_count > 0) Policy::free_cells(segment.cells);
  memory_bytes_ -= segment.cell_count * sizeof(Cell);
  size_ -= segment.entry_count;
  released_index_count_ += get_span(segment.depth);
  if (size_ == 0) clear();
}

template <int kTagBits, typename Policy>
std::uint64_t CellTable<kTagBits, Policy>::relocate_segment(std::uint64_t cursor,
                                                            Relocator& relocator) {
  if (cursor == 0 && depth_ > 0) directory_ = relocator.relocate(directory_);
  Segment* const segment = directory_ + get_first_index(cursor);
  if (cursor << segment->depth == 0 && segment->cell_count > 0) {
    segment->cells = relocator.relocate(segment->cells);
    std::fill_n(segment + 1, get_span(segment->depth) - 1, *segment);
  }
  return get_segment_end(cursor);
}

template class CellTable<16>;
template class CellTable<18, KeyTablePolicy>;
template class CellTable<32>;

}  // namespace keelkv::store
