#include "rdb/file_writer.h"

#include <algorithm>

#include "base/types.h"
#include "rdb/mapped_file.h"
#include "rdb/stream_codec.h"

namespace keelkv::rdb {
namespace {

constexpr std::size_t kBufferBytes = 1 * kMiB;

std::string make_header(int version) {
  return version == kValkeyVersion ? fmt::format("VALKEY{:03}", version)
                                   : fmt::format("REDIS{:04}", version);
}

}  // namespace

FileWriter::FileWriter(io::OutputFile file, Dialect dialect)
    : file_(std::move(file)), dialect_(dialect), buffer_(make_header(kCommonVersion)) {
  Encoder encoder(buffer_);
  encoder.write_opcode(Opcode::kSelectDatabase);
  encoder.write_length(0);
}

Result<std::unique_ptr<FileWriter>> FileWriter::create(const std::filesystem::path& path,
                                                       Dialect dialect) {
  KEELKV_ASSIGN_OR_RETURN(io::OutputFile file, io::OutputFile::create(path));
  return std::unique_ptr<FileWriter>(new FileWriter(std::move(file), dialect));
}

Status FileWriter::flush_buffer() {
  KEELKV_RETURN_IF_ERROR(file_.append(buffer_));
  flushed_crc_ = compute_crc64(buffer_, flushed_crc_);
  buffer_.clear();
  return {};
}

void FileWriter::add_function_library(std::string_view source) {
  Encoder encoder(buffer_);
  encoder.write_opcode(Opcode::kFunctionLibrary);
  encoder.write_string(source);
}

void FileWriter::begin_key(std::string_view name, Type type,
                           std::optional<UnixMilliseconds> deadline) {
  Encoder encoder(buffer_);
  if (deadline) {
    encoder.write_opcode(Opcode::kDeadlineMilliseconds);
    encoder.write_fixed(*deadline);
  }
  encoder.write_type(type);
  encoder.write_string(name);
}

void FileWriter::begin_collection(std::string_view name, Type type, std::uint64_t element_count,
                                  std::optional<UnixMilliseconds> deadline) {
  begin_key(name, type, deadline);
  Encoder(buffer_).write_length(element_count);
}

Status FileWriter::add_elements(std::string_view encoded) {
  buffer_ += encoded;
  return buffer_.size() >= kBufferBytes ? flush_buffer() : Status();
}

Status FileWriter::add_key(std::string_view name, std::string_view payload,
                           std::optional<UnixMilliseconds> deadline) try {
  KEELKV_ASSIGN_OR_RETURN(PayloadContents contents, open_payload(payload));
  std::string converted;
  const bool needs_conversion =
      contents.data.empty() ||
      (contents.version > kCommonVersion &&
       (dialect_ == Dialect::kRedis || contents.version != kValkeyVersion));
  if (needs_conversion || static_cast<Type>(contents.data.front()) == Type::kStream3) {
    KEELKV_ASSIGN_OR_RETURN(Value value, restore_value(contents, SIZE_MAX));
    auto* const stream = std::get_if<StreamRecords>(&value);
    if ((stream != nullptr && clamp_stream_counters(stream->records)) || needs_conversion) {
      Encoder encoder(converted);
      contents.version = write_value(encoder, make_view(value), dialect_);
      contents.data = converted;
    }
  }
  version_ = std::max(version_, contents.version);
  begin_key(name, static_cast<Type>(contents.data.front()), deadline);
  return add_elements(contents.data.substr(1));
} catch (const FormatError& error) {
  return make_error(ErrorCode::kInvalidArgument, "key {:?}: {}", name.substr(0, 200), error.what());
}

Status FileWriter::finish() {
  Encoder encoder(buffer_);
  encoder.write_opcode(Opcode::kEnd);
  KEELKV_RETURN_IF_ERROR(flush_buffer());
  // The version is known only now, and the checksum covers it.
  if (version_ != kCommonVersion) {
    KEELKV_RETURN_IF_ERROR(file_.write_at(0, make_header(version_)));
    KEELKV_ASSIGN_OR_RETURN(const MappedFile written, MappedFile::open(file_.get_temporary_path()));
    flushed_crc_ = compute_crc64(written.get_contents());
  }
  encoder.write_fixed(flushed_crc_);
  KEELKV_RETURN_IF_ERROR(flush_buffer());
  return file_.publish();
}

}  // namespace keelkv::rdb
