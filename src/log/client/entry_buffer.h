// A leader's recent entries, encoded back to back, so that any range is sent without assembly.
#pragma once

#include <deque>
#include <string>

#include "log/protocol/entry.h"

namespace keelkv::log {

// LSN arguments are ends of sealed entries, between get_base() and get_sealed_end().
class EntryBuffer {
 public:
  explicit EntryBuffer(Position base) { boundaries_.push_back({base, 0}); }

  // Returns the position before the first entry.
  Position get_base() const { return boundaries_.front().position; }
  Position get_sealed_end() const { return boundaries_.back().position; }
  Lsn get_last_lsn() const { return get_sealed_end().lsn + open_record_count_; }
  Position get_position(Lsn lsn) const { return find_boundary(lsn)->position; }

  // Returns the last end of an entry up to `lsn`, which may be any value from get_base() on.
  Lsn round_down_to_entry_end(Lsn lsn) const;

  // Returns whether `position`, which may be any value, is the base or the end of a sealed entry.
  bool contains(Position position) const;

  std::size_t get_open_entry_bytes() const { return get_end_offset() - boundaries_.back().offset; }
  // Both include the open entry.
  std::uint64_t get_size_bytes() const { return get_end_offset() - boundaries_.front().offset; }
  std::uint64_t get_bytes_after(Lsn lsn) const {
    return get_end_offset() - find_boundary(lsn)->offset;
  }

  void append_record(std::string_view record, std::string_view prefix = {});
  // Precondition: get_open_entry_bytes() > 0.
  void seal_entry(Epoch epoch, UnixMilliseconds timestamp);
  // Precondition: no entry is open, and `entry` starts at get_last_lsn() + 1.
  void append_entry(const EntryView& entry);

  struct Range {
    Position previous;
    Lsn last_lsn = 0;
    std::string_view bytes;  // The view is valid until the buffer changes.
  };
  // Returns the sealed entries after `lsn`, and no further one once `max_bytes` is reached.
  Range read_after(Lsn lsn, std::size_t max_bytes) const;

  // Drops the entries up to `needed_lsn`, and later ones up to `max_lsn` until those before
  // `max_lsn` take at most `max_retained_bytes`. `needed_lsn` may be any value.
  void drop_entries(Lsn needed_lsn, Lsn max_lsn, std::uint64_t max_retained_bytes);

  // Frees the memory that the time since the previous call has not needed.
  void release_unused_capacity();

 private:
  struct Boundary {
    Position position;
    std::uint64_t offset = 0;  // Counts all bytes ever appended.
  };

  std::uint64_t get_end_offset() const { return start_offset_ + bytes_.size(); }
  std::deque<Boundary>::const_iterator find_boundary(Lsn lsn) const;

  std::deque<Boundary> boundaries_;
  std::string bytes_;
  std::uint64_t start_offset_ = 0;  // This is the offset of bytes_[0].
  std::size_t peak_bytes_ = 0;
  std::uint32_t open_record_count_ = 0;
};

}  // namespace keelkv::log
