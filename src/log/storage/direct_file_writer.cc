#include "log/storage/direct_file_writer.h"

#include "base/thread_start.h"
#include "base/types.h"

namespace keelkv::log {
namespace {

constexpr std::size_t kBufferBytes = 4 * kMiB;

}  // namespace

Result<DirectFileWriter> DirectFileWriter::create(FileSystem& file_system,
                                                  const std::string& name) {
  KEELKV_ASSIGN_OR_RETURN(auto file, file_system.open_file(name, {.create = true, .direct = true}));
  return DirectFileWriter(file_system, std::move(file));
}

Status DirectFileWriter::append(std::string_view bytes) {
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, kBufferBytes - buffer_.get_size());
    buffer_.append(part);
    bytes.remove_prefix(part.size());
    if (buffer_.get_size() == kBufferBytes) KEELKV_RETURN_IF_ERROR(start_write());
  }
  return {};
}

Status DirectFileWriter::finish() {
  KEELKV_RETURN_IF_ERROR(wait_for_write());
  buffer_.pad_to_block();
  KEELKV_RETURN_IF_ERROR(file_->write(buffer_offset_, buffer_.get_view()));
  KEELKV_RETURN_IF_ERROR(file_->sync());
  return file_system_->sync_directory();
}

Status DirectFileWriter::start_write() {
  KEELKV_ASSIGN_OR_RETURN(AlignedBuffer next_buffer, wait_for_write());
  next_buffer.resize(0);
  write_ = start_async([file = file_, offset = buffer_offset_,
                        buffer = std::move(buffer_)]() mutable -> Result<AlignedBuffer> {
    KEELKV_RETURN_IF_ERROR(file->write(offset, buffer.get_view()));
    return std::move(buffer);
  });
  buffer_ = std::move(next_buffer);
  buffer_offset_ += kBufferBytes;
  return {};
}

Result<AlignedBuffer> DirectFileWriter::wait_for_write() {
  return write_.valid() ? write_.get() : AlignedBuffer();
}

}  // namespace keelkv::log
