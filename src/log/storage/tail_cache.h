#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "log/protocol/entry.h"
#include "log/storage/file_system.h"

namespace keelkv::log {

enum class ChunkState : std::uint8_t {
  kOpen,     // Entries are still appended.
  kSealed,   // It waits for writeback.
  kClaimed,  // The LargeEntryWriter writes it.
  kWritten,  // It is in its segment file, and the next checkpoint syncs it.
  kSynced,   // The LargeEntryWriter has made it durable.
};

// Consecutive entries that are also consecutive in one segment file. A chunk starts at a block, in
// memory and in the file, and is padded with zeros to a whole one. It is written once, directly.
struct Chunk {
  struct EntryStart {
    Lsn first_lsn = 0;
    std::uint64_t offset = 0;
  };

  std::uint64_t file_id = 0;
  std::uint64_t file_offset = 0;
  std::shared_ptr<char[]> data;  // Several chunks of a log can share one allocation.
  std::size_t capacity = 0;
  std::size_t size = 0;
  std::vector<EntryStart> entry_starts;
  Lsn last_lsn = 0;
  ChunkState state = ChunkState::kOpen;

  bool is_written() const { return state >= ChunkState::kWritten; }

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
  explicit TailCache(std::size_t chunk_bytes) : chunk_bytes_(round_up_to_block(chunk_bytes)) {}

  // Returns true if the last chunk is open and has room for `byte_count` more bytes.
  bool has_space(std::size_t byte_count) const {
    return open_chunk_ != nullptr && open_chunk_->size + byte_count <= open_chunk_->capacity;
  }

  // Starts a chunk with room for `min_bytes`, which belongs at `file_offset` of segment `file_id`.
  // Preconditions: no chunk is open, and `file_offset` is a multiple of kBlockBytes.
  void open_chunk(std::size_t min_bytes, std::uint64_t file_id, std::uint64_t file_offset);

  // Precondition: has_space(entry.bytes.size()).
  void append(const EntryView& entry);

  // Does nothing if no chunk is open.
  void seal_chunk();

  // Precondition: the cache is not empty.
  const std::shared_ptr<Chunk>& get_last_chunk() const { return chunks_.back(); }

  // Truncation also seals the last chunk.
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
  std::vector<std::shared_ptr<Chunk>> list_sealed_chunks() const;
  std::uint64_t get_memory_bytes() const { return memory_bytes_; }

 private:
  std::size_t count_written_chunks() const;

  std::size_t chunk_bytes_;
  std::deque<std::shared_ptr<Chunk>> chunks_;
  Chunk* open_chunk_ = nullptr;
  // This is the unused end of an allocation. Without it, a quiet log would allocate at every
  // checkpoint.
  std::shared_ptr<char[]> spare_data_;
  std::size_t spare_bytes_ = 0;
  mutable std::size_t written_chunk_count_ = 0;  // At least this many leading chunks are written.
  std::uint64_t memory_bytes_ = 0;
};

}  // namespace keelkv::log
