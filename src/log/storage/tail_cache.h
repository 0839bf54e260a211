#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "log/protocol/entry.h"

namespace keelkv::log {

// Consecutive entries that are also consecutive in one segment file. Bytes never change once
// appended, so the writeback thread reads them while the event loop appends more.
struct Chunk {
  struct EntryStart {
    Lsn first_lsn = 0;
    std::uint64_t offset = 0;
  };

  std::uint64_t file_id = 0;
  std::uint64_t file_offset = 0;
  std::shared_ptr<char[]> data;  // Consecutive chunks can share one allocation.
  std::size_t capacity = 0;
  std::size_t size = 0;
  std::vector<EntryStart> entry_starts;
  Lsn last_lsn = 0;
  std::size_t written_bytes = 0;  // The prefix that is in the segment file.
  bool is_sealed = false;         // No entry will be appended.

  // Returns the index of the entry that holds `lsn`.
  std::size_t find_entry(Lsn lsn) const;
  std::size_t get_entry_offset(std::size_t index) const {
    return index < entry_starts.size() ? entry_starts[index].offset : size;
  }
};

// The newest entries of one log: all that are not in a segment file yet, and as many older ones as
// the memory limit allows. A segment that was copied from a peer leaves a gap.
class TailCache {
 public:
  explicit TailCache(std::size_t chunk_bytes) : chunk_bytes_(chunk_bytes) {}

  // Adds `entry`, which belongs at `file_offset` of segment `file_id`.
  void append(const EntryView& entry, std::uint64_t file_id, std::uint64_t file_offset);

  // Also seals the last chunk.
  void truncate_after(Lsn lsn);

  // Removes the chunks that end at or below `lsn`, written or not, and appends them to
  // `removed_chunks`.
  void remove_through(Lsn lsn, std::vector<std::shared_ptr<Chunk>>& removed_chunks);

  bool can_evict() const;
  void evict_oldest_chunk();

  // See StoredLog::read_cached.
  std::string_view read(Lsn first_lsn, Lsn last_lsn, std::size_t max_bytes) const;

  // Precondition: `lsn` is not cached.
  std::optional<Lsn> find_first_lsn_after(Lsn lsn) const;
  std::optional<Lsn> get_first_unwritten_lsn() const;
  std::vector<std::shared_ptr<Chunk>> list_unwritten_chunks() const;
  std::uint64_t get_memory_bytes() const { return memory_bytes_; }

 private:
  void add_chunk(std::size_t min_bytes, std::uint64_t file_id, std::uint64_t file_offset);

  std::size_t chunk_bytes_;
  std::deque<std::shared_ptr<Chunk>> chunks_;
  std::uint64_t memory_bytes_ = 0;
};

}  // namespace keelkv::log
