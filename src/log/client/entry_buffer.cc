#include "log/client/entry_buffer.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace keelkv::log {
namespace {

constexpr std::size_t kMaxIdleCapacityBytes = 1 * kMiB;

}  // namespace

bool EntryBuffer::contains(Position position) const {
  return std::ranges::binary_search(boundaries_, position, {}, &Boundary::position);
}

void EntryBuffer::append_record(std::string_view record, std::string_view prefix) {
  if (open_record_count_++ == 0) bytes_.append(kEntryHeaderBytes, '\0');
  ByteWriter(bytes_).write_varint(prefix.size() + record.size());
  bytes_.append(prefix).append(record);
}

void EntryBuffer::seal_entry(Epoch epoch, UnixMilliseconds timestamp) {
  write_entry_header(std::span(bytes_).last(get_open_entry_bytes()),
                     {.record_count = open_record_count_,
                      .epoch = epoch,
                      .first_lsn = get_sealed_end().lsn + 1,
                      .timestamp = timestamp});
  boundaries_.push_back({{epoch, get_last_lsn()}, get_end_offset()});
  open_record_count_ = 0;
}

void EntryBuffer::append_entry(const EntryView& entry) {
  bytes_.append(entry.bytes);
  boundaries_.push_back({entry.get_end(), get_end_offset()});
}

EntryBuffer::Range EntryBuffer::read_after(Lsn lsn, std::size_t max_bytes) const {
  const auto first = find_boundary(lsn);
  auto last = first;
  while (std::next(last) != boundaries_.end() && last->offset - first->offset < max_bytes) ++last;
  return {
      first->position, last->position.lsn,
      std::string_view(bytes_).substr(first->offset - start_offset_, last->offset - first->offset)};
}

void EntryBuffer::drop_entries(Lsn needed_lsn, Lsn max_lsn, std::uint64_t max_retained_bytes) {
  const std::uint64_t max_offset = find_boundary(max_lsn)->offset;
  while (get_base().lsn < max_lsn &&
         (boundaries_[1].position.lsn <= needed_lsn ||
          max_offset - boundaries_.front().offset > max_retained_bytes)) {
    boundaries_.pop_front();
  }
  // Moving the rest only when it is the smaller part copies each byte less than once on average.
  const std::size_t dropped_bytes = boundaries_.front().offset - start_offset_;
  if (dropped_bytes == 0 || dropped_bytes < bytes_.size() - dropped_bytes) return;
  peak_bytes_ = std::max(peak_bytes_, bytes_.size());
  bytes_.erase(0, dropped_bytes);
  start_offset_ += dropped_bytes;
}

void EntryBuffer::release_unused_capacity() {
  const std::size_t used_bytes = std::max(std::exchange(peak_bytes_, 0), bytes_.size());
  if (bytes_.capacity() > std::max(kMaxIdleCapacityBytes, 4 * used_bytes)) bytes_.shrink_to_fit();
}

Lsn EntryBuffer::round_down_to_entry_end(Lsn lsn) const {
  const auto next_boundary = std::ranges::upper_bound(
      boundaries_, lsn, {}, [](const Boundary& other) { return other.position.lsn; });
  return std::prev(next_boundary)->position.lsn;
}

std::deque<EntryBuffer::Boundary>::const_iterator EntryBuffer::find_boundary(Lsn lsn) const {
  const auto boundary = std::ranges::lower_bound(
      boundaries_, lsn, {}, [](const Boundary& other) { return other.position.lsn; });
  KEELKV_CHECK(boundary != boundaries_.end() && boundary->position.lsn == lsn,
               "lsn {} is not an entry boundary between {} and {}", lsn, get_base().lsn,
               get_sealed_end().lsn);
  return boundary;
}

}  // namespace keelkv::log
