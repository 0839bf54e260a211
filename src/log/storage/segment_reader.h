#pragma once

#include <memory>

#include "log/protocol/entry.h"
#include "log/storage/aligned_buffer.h"

namespace keelkv::log {

// Describes where an entry, or the padding before it, starts in a segment file.
struct SegmentCursor {
  Lsn lsn = 0;
  std::uint64_t offset = 0;
};

// Reads a segment's entries in order and verifies them. Blocks. Reports a missing, short or damaged
// file as kCorruption.
class SegmentReader {
 public:
  static constexpr std::size_t kDefaultReadAheadBytes = 256 * kKiB;

  static Result<SegmentReader> open(FileSystem& file_system, const std::string& name,
                                    SegmentCursor cursor,
                                    std::size_t read_ahead_bytes = kDefaultReadAheadBytes);

  SegmentCursor get_cursor() const { return cursor_; }

  // Returns the entry at the cursor, valid until the next call, and advances the cursor.
  Result<EntryView> read_entry();

  // Reads up to the entry that holds `lsn`, and returns it. Steps over an earlier entry that is
  // damaged if its size is still right.
  Result<EntryView> seek_entry(Lsn lsn);

 private:
  SegmentReader(std::unique_ptr<File> file, std::string name, SegmentCursor cursor,
                std::size_t read_ahead_bytes)
      : file_(std::move(file)),
        name_(std::move(name)),
        cursor_(cursor),
        read_ahead_bytes_(read_ahead_bytes) {}

  Status skip_padding();

  // Returns the next `size` bytes, or fewer at the end of the file.
  Result<std::string_view> peek_bytes(std::uint64_t size);

  std::unique_ptr<File> file_;
  std::string name_;
  SegmentCursor cursor_;
  std::uint64_t read_ahead_bytes_;
  AlignedBuffer buffer_;
  std::uint64_t buffer_offset_ = 0;
};

}  // namespace keelkv::log
