#include "store/key_table.h"

#include "base/check.h"
#include "store/types/key_hash.h"

namespace keelkv::store {
namespace {

// A Table holds this and 16 further bytes in one cache line.
static_assert(sizeof(KeyTable) == 48);

std::optional<std::uint64_t> convert_cursor(std::uint64_t cursor) {
  return cursor == 0 ? std::nullopt : std::optional(cursor);
}

}  // namespace

void KeyTable::compute_hashes(const Cell* cells, std::size_t count, std::uint64_t* hashes) {
  for (const Cell cell : std::span(cells, count)) prefetch_line(get_entry(cell));
  for (const Cell cell : std::span(cells, count))
    *hashes++ = compute_key_hash(get_entry(cell)->get_name());
}

inline KeyTable::Cell KeyTable::make_payload(std::uint64_t hash, const Entry* entry,
                                             UnixMilliseconds deadline) {
  const Cell payload = reinterpret_cast<std::uintptr_t>(entry) >> kAlignmentBits;
  if (deadline == kNeverMs) return payload;
  UnixMilliseconds& earliest_deadline = cells_.get_segment_data(hash).earliest_deadline;
  earliest_deadline = std::min(earliest_deadline, deadline);
  return payload | kDeadlineBit;
}

inline KeyTable::Cell* KeyTable::find_cell(std::uint64_t hash, const Entry* entry) const {
  Cell* cell = cells_.find(hash, [entry](Cell payload) { return get_entry(payload) == entry; });
  KEELKV_CHECK(cell != nullptr);
  return cell;
}

void KeyTable::insert(std::uint64_t hash, Entry* entry, UnixMilliseconds deadline) {
  cells_.insert(hash, make_payload(hash, entry, deadline), compute_hashes);
}

void KeyTable::replace(std::uint64_t hash, const Entry* old_entry, Entry* new_entry,
                       UnixMilliseconds deadline) {
  Cells::set_payload(find_cell(hash, old_entry), make_payload(hash, new_entry, deadline));
}

void KeyTable::erase(std::uint64_t hash, const Entry* entry) {
  cells_.erase(hash, find_cell(hash, entry));
}

std::optional<std::uint64_t> KeyTable::scan(std::uint64_t position, std::size_t count,
                                            std::vector<Entry*>& entries) const {
  const std::size_t limit = entries.size() + std::max<std::size_t>(count, 1);
  do {
    // This run ends after the cells that have the tag of `position`.
    const Cells::Run run = cells_.get_run(position, 0);
    for (const Cell* cell = run.begin; cell < run.first_certain; ++cell) {
      if (compute_key_hash(get_entry(*cell)->get_name()) >= position)
        entries.push_back(get_entry(*cell));
    }
    const std::span<const Cell> cells = cells_.get_segment_cells(position);
    Cell previous = run.first_certain > run.begin ? *run.begin : 0;
    for (const Cell cell : cells.subspan(run.first_certain - cells.data())) {
      if (cell == Cells::kEmptyCell) continue;
      if (entries.size() >= limit && (cell ^ previous) > Cells::kPayloadMask)
        return run.get_tagged_hash(cell);
      previous = cell;
      entries.push_back(get_entry(cell));
      prefetch_line(get_entry(cell));
    }
    position = cells_.get_segment_end(position);
  } while (position != 0 && entries.size() < limit);
  return convert_cursor(position);
}

KeyTable::SweepResult KeyTable::sweep(std::uint64_t position, UnixMilliseconds now_ms,
                                      std::vector<Entry*>& entries) {
  SweepResult result{.next_position = convert_cursor(cells_.get_segment_end(position))};
  UnixMilliseconds& earliest_deadline = cells_.get_segment_data(position).earliest_deadline;
  if (earliest_deadline < now_ms) {
    std::array<Entry*, Cells::kMaxSegmentEntries + 1> candidates;
    std::size_t count = 0;
    for (const Cell cell : cells_.get_segment_cells(position)) {
      candidates[count] = get_entry(cell);
      count += cell != Cells::kEmptyCell && (cell & kDeadlineBit) != 0 ? 1 : 0;
    }
    for (const Entry* entry : std::span(candidates).first(count)) prefetch_line(entry);
    earliest_deadline = kNeverMs;
    for (Entry* entry : std::span(candidates).first(count)) {
      const UnixMilliseconds deadline = get_earliest_deadline(*entry);
      if (deadline < now_ms) {
        entries.push_back(entry);
      } else {
        earliest_deadline = std::min(earliest_deadline, deadline);
      }
    }
    result.examined_count = count;
  }
  result.earliest_deadline = earliest_deadline;
  return result;
}

KeyTable::SweepResult KeyTable::list_due_entries(std::uint64_t position, UnixMilliseconds now_ms,
                                                 std::vector<Entry*>& entries) {
  entries.clear();
  const SweepResult result = sweep(position, now_ms, entries);
  UnixMilliseconds& earliest_deadline = cells_.get_segment_data(position).earliest_deadline;
  for (const Entry* entry : entries)
    earliest_deadline = std::min(earliest_deadline, get_earliest_deadline(*entry));
  return result;
}

std::size_t KeyTable::count_due_cells(UnixMilliseconds now_ms) const {
  std::size_t cell_count = 0;
  std::uint64_t position = 0;
  do {
    if (cells_.get_segment_data(position).earliest_deadline < now_ms)
      cell_count += cells_.get_segment_cells(position).size();
    position = cells_.get_segment_end(position);
  } while (position != 0);
  return cell_count;
}

void KeyTable::release_segment(std::vector<Entry*>& entries) {
  cells_.release_segment([&](const Cell* begin, const Cell* end) {
    for (const Cell cell : std::span(begin, end)) {
      if (cell == Cells::kEmptyCell) continue;
      entries.push_back(get_entry(cell));
      prefetch_line(get_entry(cell));
    }
  });
}

void KeyTable::relocate_cells(std::uint64_t first_position,
                              std::optional<std::uint64_t> end_position, Relocator& relocator) {
  std::uint64_t position = first_position;
  do {
    position = cells_.relocate_segment(position, relocator);
  } while (position != 0 && (!end_position || position < *end_position));
}

}  // namespace keelkv::store
