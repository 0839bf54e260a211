#include "rdb/file_writer.h"

#include <fcntl.h>

#include <algorithm>
#include <cstdio>

#include "base/random.h"
#include "base/types.h"
#include "rdb/mapped_file.h"

namespace keelkv::rdb {
namespace {

constexpr std::size_t kBufferBytes = 1 * kMiB;

std::string make_header(int version) {
  return version == kValkeyVersion ? fmt::format("VALKEY{:03}", version)
                                   : fmt::format("REDIS{:04}", version);
}

}  // namespace

FileWriter::FileWriter(std::filesystem::path path, Dialect dialect)
    : path_(std::move(path)),
      temporary_path_(fmt::format("{}.{}.partial", path_.string(), generate_random_hex(8))),
      dialect_(dialect),
      buffer_(make_header(kCommonVersion)) {
  Encoder encoder(buffer_);
  encoder.write_opcode(Opcode::kSelectDatabase);
  encoder.write_length(0);
}

Result<std::unique_ptr<FileWriter>> FileWriter::create(const std::filesystem::path& path,
                                                       Dialect dialect) {
  if (std::error_code error; std::filesystem::exists(path, error)) {
    return make_error(ErrorCode::kAlreadyExists, "{} exists already", path.string());
  }
  std::unique_ptr<FileWriter> writer(new FileWriter(path, dialect));
  writer->file_ = io::FileDescriptor(
      open(writer->temporary_path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!writer->file_.is_valid()) return make_system_error(errno, "create " + path.string());
  return writer;
}

FileWriter::~FileWriter() {
  if (file_.is_valid()) unlink(temporary_path_.c_str());
}

Status FileWriter::flush_buffer() {
  for (std::string_view remaining = buffer_; !remaining.empty();) {
    const ssize_t written_bytes = write(file_.get(), remaining.data(), remaining.size());
    if (written_bytes < 0) return make_system_error(errno, "write " + temporary_path_.string());
    remaining.remove_prefix(written_bytes);
  }
  buffer_.clear();
  return {};
}

void FileWriter::add_function_library(std::string_view source) {
  Encoder encoder(buffer_);
  encoder.write_opcode(Opcode::kFunctionLibrary);
  encoder.write_string(source);
}

Status FileWriter::add_key(std::string_view name, std::string_view payload,
                           std::optional<UnixMilliseconds> deadline) {
  KEELKV_ASSIGN_OR_RETURN(PayloadContents contents, open_payload(payload));
  std::string converted;
  if (contents.data.empty() ||
      (contents.version > kCommonVersion &&
       (dialect_ == Dialect::kRedis || contents.version != kValkeyVersion))) {
    KEELKV_ASSIGN_OR_RETURN(const Value value, restore_value(contents, SIZE_MAX));
    Encoder encoder(converted);
    contents.version = write_value(encoder, make_view(value), dialect_);
    contents.data = converted;
  }
  version_ = std::max(version_, contents.version);

  Encoder encoder(buffer_);
  if (deadline) {
    encoder.write_opcode(Opcode::kDeadlineMilliseconds);
    encoder.write_fixed(*deadline);
  }
  // In a file, the name comes between the type and the value.
  encoder.write_bytes(contents.data.substr(0, 1));
  encoder.write_string(name);
  encoder.write_bytes(contents.data.substr(1));
  return buffer_.size() >= kBufferBytes ? flush_buffer() : Status();
}

Status FileWriter::finish() {
  Encoder encoder(buffer_);
  encoder.write_opcode(Opcode::kEnd);
  KEELKV_RETURN_IF_ERROR(flush_buffer());
  // The version is known only now, and the checksum covers it.
  const std::string header = make_header(version_);
  if (pwrite(file_.get(), header.data(), header.size(), 0) != std::ssize(header)) {
    return make_system_error(errno, "write " + temporary_path_.string());
  }
  KEELKV_ASSIGN_OR_RETURN(const MappedFile written, MappedFile::open(temporary_path_));
  encoder.write_fixed(compute_crc64(written.get_contents()));
  KEELKV_RETURN_IF_ERROR(flush_buffer());

  const io::FileDescriptor directory(
      open(std::filesystem::absolute(path_).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (fsync(file_.get()) != 0 || rename(temporary_path_.c_str(), path_.c_str()) != 0 ||
      fsync(directory.get()) != 0) {
    return make_system_error(errno, "save " + path_.string());
  }
  return {};
}

}  // namespace keelkv::rdb
