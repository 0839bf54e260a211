#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "log/storage/manifest.h"
#include "log/storage/tail_cache.h"

namespace keelkv::log {

struct SegmentWrite {
  std::string file_name;
  std::uint64_t file_offset = 0;
  std::string_view bytes;
  std::shared_ptr<Chunk> chunk;  // Owns `bytes`. Only the event loop accesses its fields.
};

// Precondition: `chunk` is not open.
SegmentWrite make_segment_write(ShardId shard, const std::shared_ptr<Chunk>& chunk);

struct WritebackJob {
  std::vector<SegmentWrite> writes;
  std::optional<Manifest> manifest;  // It is set for a checkpoint.
  std::uint64_t headroom_bytes = 0;  // This is the free space that the reserve file must leave.
};

struct WritebackOutcome {
  // It is false if the disk is full: the writes and manifest must be retried.
  bool is_written = false;
  bool has_reserve = false;
  DiskSpace space;
};

// Represents the blocking half of writeback: segment writes and checkpoints.
//
// A reserve file holds as much space as the journal can make it write. It is deleted when the disk
// fills, so that the journal can still be recycled for promises and trimmed files can be deleted.
class WritebackWorker {
 public:
  WritebackWorker(FileSystem& file_system, ManifestFiles manifest_files,
                  std::uint64_t reserve_bytes, std::size_t max_thread_count)
      : file_system_(file_system),
        manifest_files_(std::move(manifest_files)),
        reserve_bytes_(reserve_bytes),
        max_thread_count_(max_thread_count) {}

  // Any error is fatal.
  Result<WritebackOutcome> run_job(const WritebackJob& job);
  // Replaces the manifest with one that refers only to synced data.
  Status store_manifest(const Manifest& manifest) { return manifest_files_.store(manifest); }
  // Thread-safe. Returns false before the space of the reserve file becomes free.
  bool has_reserve() const { return has_reserve_; }

 private:
  Status write_job(const WritebackJob& job);
  Status write_segments(const std::vector<SegmentWrite>& writes, bool is_behind);
  Status write_checkpoint(const Manifest& manifest, bool is_behind);
  Status run_calls(std::size_t count, bool is_behind,
                   const std::function<Status(std::size_t)>& call) const;
  Status create_reserve(std::uint64_t headroom_bytes);

  FileSystem& file_system_;
  ManifestFiles manifest_files_;
  std::uint64_t reserve_bytes_;
  std::size_t max_thread_count_;
  std::atomic<bool> has_reserve_ = false;
  // These stay open until they are synced, because Linux may forget the error of a closed file.
  std::map<std::string, std::unique_ptr<File>> unsynced_files_;
};

}  // namespace keelkv::log
