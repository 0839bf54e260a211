// This file defines the journal's file format: checksummed, block-aligned frames in a pre-zeroed
// ring. See docs/contributors/formats/log-node.md. All calls block.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "log/storage/aligned_buffer.h"
#include "log/storage/file_system.h"

namespace keelkv::log {

// Offsets are logical: they grow without bound, and the file offset is their remainder by the
// size of the ring.
struct FrameHeader {
  std::uint64_t header_checksum = 0;
  std::uint64_t payload_checksum = 0;
  std::uint64_t offset = 0;
  std::uint64_t synced_offset = 0;  // All frames below were durable before this one was written.
  std::uint64_t first_sequence = 0;
  std::uint64_t payload_bytes = 0;
};

// Identifies the frames of one run of the process.
struct JournalLayout {
  std::uint64_t size_bytes = 0;
  std::uint64_t salt = 0;  // Seeds the checksums, so frames of other runs are invalid.
};

class JournalFile {
 public:
  static constexpr const char* kName = "journal";

  // Receives the sequence number of a frame's first record and the frame's payload.
  using FrameVisitor = std::function<Status(std::uint64_t first_sequence, std::string_view)>;

  // Creates an empty file if there is none.
  static Result<std::shared_ptr<JournalFile>> open(FileSystem& file_system);

  explicit JournalFile(std::unique_ptr<File> file) : file_(std::move(file)) {}

  // Appends zeros up to `size_bytes`. Overwriting allocated blocks needs no metadata sync.
  Status extend(std::uint64_t size_bytes);
  Status shrink(std::uint64_t size_bytes);

  // Overwrites at most one lap of the ring with zeros, and syncs. This needs no free space.
  Status erase_frames(const JournalLayout& layout, std::uint64_t begin_offset,
                      std::uint64_t end_offset);

  File& get_file() { return *file_; }

  // Fills in the checksums of `frame`, which starts with a FrameHeader, and pads it to a block.
  static void seal_frame(const JournalLayout& layout, AlignedBuffer& frame);

  // Seals `frame` and writes it durably. Thread-safe.
  Status write_frame(const JournalLayout& layout, AlignedBuffer& frame);

  // Visits the consecutive valid frames from `offset` and returns the offset after the last one.
  // Fails with kCorruption if the file is shorter than layout.size_bytes.
  Result<std::uint64_t> replay(const JournalLayout& layout, std::uint64_t offset,
                               const FrameVisitor& visitor);

  // Returns true if some frame attests that the frame at `offset` was durable. An invalid frame
  // there is then corrupt, not torn. Reads the whole file.
  Result<bool> find_sync_evidence(const JournalLayout& layout, std::uint64_t offset);

 private:
  std::unique_ptr<File> file_;
};

}  // namespace keelkv::log
