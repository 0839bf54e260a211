// This file implements snapshot files. All calls block and use direct I/O.
#pragma once

#include <memory>

#include "log/snapshot/snapshot_index.h"
#include "log/storage/direct_file_writer.h"
#include "log/storage/manifest.h"

namespace keelkv::log {

class SnapshotFileWriter {
 public:
  static Result<SnapshotFileWriter> create(FileSystem& file_system, ShardId shard,
                                           std::uint64_t file_id);

  // Fails with kCorruption unless `checksum` is that of `bytes`.
  Status add_section(std::uint64_t tag, std::uint64_t checksum, std::string_view bytes);

  // Writes the index, and makes the file and its directory entry durable.
  Result<SnapshotDescriptor> finish(const SnapshotDescription& description);

 private:
  SnapshotFileWriter(DirectFileWriter file, std::uint64_t file_id)
      : file_(std::move(file)), descriptor_{.file_id = file_id} {}

  DirectFileWriter file_;
  SnapshotDescriptor descriptor_;
  SnapshotIndex index_;
};

// Reports a missing, short or damaged file as kCorruption.
class SnapshotFileReader {
 public:
  static Result<SnapshotFileReader> open(FileSystem& file_system, ShardId shard,
                                         const SnapshotDescriptor& descriptor);

  const SnapshotIndex& get_index() const { return index_; }
  // Later reads use `file_system`.
  Status reopen_file(FileSystem& file_system);

  // The results are valid until the next call.
  Result<std::string_view> read_section(std::size_t section_index) {
    return read_sections(section_index, /*count=*/1);
  }
  // Returns the concatenation, which may not exceed kMaxSnapshotSectionBytes.
  Result<std::string_view> read_sections(std::size_t first_index, std::size_t count);

 private:
  SnapshotFileReader(std::unique_ptr<File> file, std::string name)
      : file_(std::move(file)), name_(std::move(name)) {}

  Result<std::string_view> read_verified(std::uint64_t offset, std::uint64_t size,
                                         std::span<const SnapshotSection> sections);

  std::unique_ptr<File> file_;
  std::string name_;
  SnapshotIndex index_;
  std::vector<std::uint64_t> section_offsets_;  // Ends with the offset after the last section.
  AlignedBuffer buffer_;
};

}  // namespace keelkv::log
