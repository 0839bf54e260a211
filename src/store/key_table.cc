#include "store/key_table.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "store/heap.h"
#include "store/types/key_hash.h"
#include "store/types/relocator.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kMinCellCount = 8;
constexpr std::size_t kSplitSize = 1024;
// find_first() reads three cells beyond a home.
constexpr std::size_t kMinTailCellCount = 3;
constexpr std::size_t kMaxTailCellCount = 16;

// A segment grows above a load of 13/16, by one allocator size class (14% to 25%).
bool is_overloaded(std::size_t size, std::size_t home_count) { return size * 16 > home_count * 13; }

// The cells after the homes take the overflow of the last probe sequence.
std::size_t get_home_count(std::size_t cell_count) {
  return cell_count - std::clamp(cell_count / 32, kMinTailCellCount, kMaxTailCellCount);
}

// Rounds up to a size class: there are four for each power of two.
std::size_t round_cell_count(std::size_t cell_count) {
  cell_count = std::max(cell_count, kMinCellCount);
  const std::size_t step = std::bit_floor(cell_count) / 4;
  return (cell_count + step - 1) / step * step;
}

}  // namespace

KeyTable::KeyTable(KeyTable&& other) noexcept { *this = std::move(other); }

KeyTable& KeyTable::operator=(KeyTable&& other) noexcept {
  clear();
  root_ = std::exchange(other.root_, {});
  directory_ = std::exchange(other.directory_, nullptr);
  size_ = std::exchange(other.size_, 0);
  memory_bytes_ = other.memory_bytes_;
  depth_ = other.depth_;
  other.memory_bytes_ = 0;
  other.depth_ = 0;
  return *this;
}

KeyTable::~KeyTable() { clear(); }

KeyTable::Cell KeyTable::make_cell(std::uint64_t tag, const Entry* entry, bool has_deadline) {
  return (tag << kTagShift) | (has_deadline ? kDeadlineBit : 0) |
         (reinterpret_cast<std::uintptr_t>(entry) >> kAlignmentBits);
}

KeyTable::Cell* KeyTable::find_cell(const Segment& segment, std::uint64_t hash,
                                    const Entry* entry) {
  Cell* cell = segment.find_first(segment.get_tag(hash));
  for (; get_entry(*cell) != entry; ++cell) KEELKV_CHECK(*cell != kEmptyCell);
  return cell;
}

std::optional<std::uint64_t> KeyTable::get_segment_end(std::uint64_t position, int depth) {
  const std::uint64_t end = (position | (~std::uint64_t{0} >> depth)) + 1;
  return end == 0 ? std::nullopt : std::optional(end);
}

KeyTable::Segment& KeyTable::get_first_alias(std::uint64_t hash) {
  if (depth_ == 0) return root_;
  const std::size_t index = hash >> (64 - depth_);
  const int alias_bits = static_cast<int>(depth_) - directory_[index].depth;
  return directory_[index >> alias_bits << alias_bits];
}

void KeyTable::update_aliases(Segment& first_alias) const {
  const std::size_t alias_count = std::size_t{1} << (depth_ - first_alias.depth);
  std::fill_n(&first_alias + 1, alias_count - 1, first_alias);
}

// Fails if the probe sequence would reach the segment's last cell.
bool KeyTable::try_insert(Segment& segment, Cell new_cell) {
  Cell* target = segment.find_first(new_cell >> kTagShift);
  Cell* empty = target;
  while (*empty != kEmptyCell) ++empty;
  if (empty + 1 >= segment.cells + segment.cell_count) return false;
  std::move_backward(target, empty, empty + 1);
  *target = new_cell;
  return true;
}

void KeyTable::insert(std::uint64_t hash, Entry* entry, UnixMilliseconds deadline) {
  while (true) {
    Segment& segment = get_first_alias(hash);
    if (!is_overloaded(segment.size + 1, segment.home_count) &&
        try_insert(segment, make_cell(segment.get_tag(hash), entry, deadline != kNeverMs))) {
      ++segment.size;
      ++size_;
      segment.earliest_deadline = std::min(segment.earliest_deadline, deadline);
      return;
    }
    if (segment.size >= kSplitSize && segment.depth < kMaxDepth) {
      split(hash);
    } else {
      resize(segment);
    }
  }
}

void KeyTable::replace(std::uint64_t hash, const Entry* old_entry, Entry* new_entry,
                       UnixMilliseconds deadline) {
  Segment& segment = get_first_alias(hash);
  *find_cell(segment, hash, old_entry) =
      make_cell(segment.get_tag(hash), new_entry, deadline != kNeverMs);
  if (deadline < segment.earliest_deadline) segment.earliest_deadline = deadline;
}

void KeyTable::erase(std::uint64_t hash, const Entry* entry) {
  Segment& segment = get_first_alias(hash);
  std::size_t index = find_cell(segment, hash, entry) - segment.cells;
  for (; segment.cells[index + 1] != kEmptyCell &&
         segment.get_home(segment.cells[index + 1] >> kTagShift) <= index;
       ++index) {
    segment.cells[index] = segment.cells[index + 1];
  }
  segment.cells[index] = kEmptyCell;
  --segment.size;
  if (--size_ == 0) {
    clear();
  } else if (segment.cell_count > 2 * kMinCellCount && segment.size < segment.home_count / 4) {
    resize(segment);
  }
}

std::vector<KeyTable::Cell>& KeyTable::collect_cells(const Segment& segment) {
  thread_local std::vector<Cell> cells;
  cells.resize(segment.size + 1);
  std::size_t count = 0;
  for (std::size_t index = 0; index < segment.cell_count; ++index) {
    cells[count] = segment.cells[index];
    count += cells[count] != kEmptyCell ? 1 : 0;
  }
  cells.resize(count);
  return cells;
}

// Leaves room for at least one more insertion, even if the cells cluster at the end.
void KeyTable::allocate_cells(Segment& segment, const std::vector<Cell>& sorted_cells,
                              std::size_t expected_size) {
  std::size_t cell_count = round_cell_count(expected_size * 16 / 13);
  while (is_overloaded(expected_size, get_home_count(cell_count))) {
    cell_count = round_cell_count(cell_count + 1);
  }
  segment.home_count = get_home_count(cell_count);
  std::size_t end = 0;
  for (const Cell cell : sorted_cells) end = std::max(end, segment.get_home(cell >> kTagShift)) + 1;
  cell_count = round_cell_count(std::max(cell_count, end + 2));
  KEELKV_CHECK(cell_count <= UINT16_MAX, "{} keys share a hash prefix", sorted_cells.size());
  segment.cell_count = cell_count;
  segment.size = sorted_cells.size();
  segment.cells = allocate_cell_array(segment.cell_count);
  memory_bytes_ += segment.cell_count * sizeof(Cell);

  std::fill_n(segment.cells, segment.cell_count, kEmptyCell);
  std::size_t index = 0;
  for (const Cell cell : sorted_cells) {
    index = std::max(index, segment.get_home(cell >> kTagShift));
    segment.cells[index++] = cell;
  }
  update_aliases(segment);
}

void KeyTable::free_cells(Segment& segment) {
  if (segment.cell_count == 0) return;
  memory_bytes_ -= segment.cell_count * sizeof(Cell);
  free_cell_array(segment.cells);
  segment = Segment{.earliest_deadline = segment.earliest_deadline, .depth = segment.depth};
}

void KeyTable::resize(Segment& segment) {
  const std::vector<Cell>& cells = collect_cells(segment);
  free_cells(segment);
  allocate_cells(segment, cells, cells.size() + cells.size() / 16 + 1);
}

void KeyTable::set_directory(Segment* directory, int depth) {
  if (depth_ > 0) memory_bytes_ -= sizeof(Segment) << depth_;
  if (depth > 0) memory_bytes_ += sizeof(Segment) << depth;
  delete[] directory_;
  directory_ = directory;
  depth_ = depth;
  root_ = {};
}

void KeyTable::split(std::uint64_t hash) {
  if (get_segment(hash).depth == depth_) {
    const std::size_t count = std::size_t{2} << depth_;
    auto* directory = new Segment[count];
    for (std::size_t index = 0; index < count; ++index) {
      directory[index] = depth_ == 0 ? root_ : directory_[index / 2];
    }
    set_directory(directory, static_cast<int>(depth_) + 1);
  }
  Segment& low = get_first_alias(hash);
  std::vector<Cell>& cells = collect_cells(low);
  free_cells(low);
  ++low.depth;
  Segment& high = *(&low + (std::size_t{1} << (depth_ - low.depth)));
  high = low;

  // The first bit of the old tag selects the half. The new tag needs one more bit of the hash.
  const auto low_count = std::ranges::count_if(cells, [](Cell cell) { return cell >> 63 == 0; });
  for (const Cell cell : cells) prefetch_line(get_entry(cell));
  for (Cell& cell : cells) {
    const Entry* entry = get_entry(cell);
    cell = make_cell(low.get_tag(compute_key_hash(entry->get_name())), entry,
                     (cell & kDeadlineBit) != 0);
  }
  std::vector<Cell> high_cells(cells.begin() + low_count, cells.end());
  cells.resize(low_count);
  std::ranges::sort(cells);
  std::ranges::sort(high_cells);
  allocate_cells(low, cells, cells.size() + cells.size() / 16 + 1);
  allocate_cells(high, high_cells, high_cells.size() + high_cells.size() / 16 + 1);
}

void KeyTable::reserve(std::size_t count) {
  if (size_ > 0 || count == 0) return;
  clear();
  const int depth = std::min<int>(std::bit_width(count / kSplitSize), kMaxDepth);
  if (depth == 0) {
    allocate_cells(root_, {}, count);
    return;
  }
  set_directory(new Segment[std::size_t{1} << depth], depth);
  const std::size_t mean_size = count >> depth;
  for (std::size_t index = 0; index < std::size_t{1} << depth; ++index) {
    directory_[index].depth = depth;
    allocate_cells(directory_[index], {}, mean_size + mean_size / 16);
  }
}

void KeyTable::clear() {
  for (std::optional<std::uint64_t> position = 0; position && memory_bytes_ > 0;) {
    Segment& segment = get_first_alias(*position);
    position = get_segment_end(*position, segment.depth);
    free_cells(segment);
  }
  set_directory(nullptr, 0);
  size_ = 0;
}

std::optional<std::uint64_t> KeyTable::scan(std::uint64_t position, std::size_t count,
                                            std::vector<Entry*>& entries) const {
  const std::size_t limit = entries.size() + std::max<std::size_t>(count, 1);
  while (true) {
    const Segment& segment = get_segment(position);
    const Cell* end = segment.cells + segment.cell_count;
    std::uint64_t previous_tag = ~std::uint64_t{0};
    for (const Cell* cell = segment.find_first(segment.get_tag(position)); cell < end; ++cell) {
      if (*cell == kEmptyCell) continue;
      const std::uint64_t tag = *cell >> kTagShift;
      if (entries.size() >= limit && tag != previous_tag) {
        const std::uint64_t prefix = position & ~(~std::uint64_t{0} >> segment.depth);
        return prefix | (tag << kTagShift >> segment.depth);
      }
      previous_tag = tag;
      entries.push_back(get_entry(*cell));
      prefetch_line(entries.back());
    }
    const std::optional<std::uint64_t> next = get_segment_end(position, segment.depth);
    if (!next) return std::nullopt;
    position = *next;
  }
}

KeyTable::SweepResult KeyTable::sweep(std::uint64_t position, UnixMilliseconds now_ms,
                                      std::vector<Entry*>& entries) {
  Segment& segment = get_first_alias(position);
  SweepResult result{.next_position = get_segment_end(position, segment.depth)};
  if (segment.earliest_deadline < now_ms) {
    std::vector<Cell>& cells = collect_cells(segment);
    std::erase_if(cells, [](Cell cell) { return (cell & kDeadlineBit) == 0; });
    for (const Cell cell : cells) prefetch_line(get_entry(cell));
    segment.earliest_deadline = kNeverMs;
    for (const Cell cell : cells) {
      const UnixMilliseconds deadline = get_earliest_deadline(*get_entry(cell));
      if (deadline < now_ms) {
        entries.push_back(get_entry(cell));
      } else {
        segment.earliest_deadline = std::min(segment.earliest_deadline, deadline);
      }
    }
    result.examined_count = cells.size();
  }
  result.earliest_deadline = segment.earliest_deadline;
  return result;
}

std::optional<std::uint64_t> KeyTable::release_segment(std::uint64_t position,
                                                       std::vector<Entry*>& entries) {
  Segment& segment = get_first_alias(position);
  for (const Cell cell : collect_cells(segment)) {
    entries.push_back(get_entry(cell));
    prefetch_line(entries.back());
  }
  size_ -= segment.size;
  free_cells(segment);
  return get_segment_end(position, segment.depth);
}

void KeyTable::relocate_cells(std::uint64_t first_position,
                              std::optional<std::uint64_t> end_position, Relocator& relocator) {
  std::optional<std::uint64_t> position = first_position;
  while (position && (!end_position || *position < *end_position)) {
    Segment& segment = get_first_alias(*position);
    if (*position << segment.depth == 0 && segment.cell_count > 0) {
      segment.cells = relocator.relocate(segment.cells);
      update_aliases(segment);
    }
    position = get_segment_end(*position, segment.depth);
  }
}

}  // namespace keelkv::store
