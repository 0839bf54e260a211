#pragma once

#include <future>
#include <memory>

#include "log/storage/aligned_buffer.h"

namespace keelkv::log {

// Writes a new file from start to end. It uses direct I/O, because writeback of a large buffered
// file would stall the journal's syncs, and fills one buffer while a thread writes the previous
// one.
class DirectFileWriter {
 public:
  static Result<DirectFileWriter> create(FileSystem& file_system, const std::string& name);

  // May report the error of an earlier call.
  Status append(std::string_view bytes);

  // Pads the file to a block, and makes it and its directory entry durable.
  Status finish();

 private:
  DirectFileWriter(FileSystem& file_system, std::unique_ptr<File> file)
      : file_system_(&file_system), file_(std::move(file)) {}

  Status start_write();
  // Returns the buffer of the write, or a new one if none was running.
  Result<AlignedBuffer> wait_for_write();

  FileSystem* file_system_;
  std::shared_ptr<File> file_;
  AlignedBuffer buffer_;
  std::uint64_t buffer_offset_ = 0;
  std::future<Result<AlignedBuffer>> write_;
};

}  // namespace keelkv::log
