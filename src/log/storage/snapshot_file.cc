#include "log/storage/snapshot_file.h"

#include "base/checksum.h"
#include "base/codec.h"

namespace keelkv::log {
namespace {

constexpr std::uint64_t kWriteBytes = kMiB;

}  // namespace

Result<SnapshotFileWriter> SnapshotFileWriter::create(FileSystem& file_system, ShardId shard,
                                                      std::uint64_t file_id) {
  KEELKV_ASSIGN_OR_RETURN(auto file, file_system.open_file(get_snapshot_file_name(shard, file_id),
                                                           {.create = true, .direct = true}));
  return SnapshotFileWriter(file_system, std::move(file), file_id);
}

Status SnapshotFileWriter::add_section(std::uint64_t tag, std::uint64_t checksum,
                                       std::string_view bytes) {
  if (bytes.size() > kMaxSnapshotSectionBytes ||
      index_.sections.size() >= kMaxSnapshotSectionCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "section {} of {} bytes exceeds the limits of {} sections and {} bytes",
                      index_.sections.size(), bytes.size(), kMaxSnapshotSectionCount,
                      kMaxSnapshotSectionBytes);
  }
  if (compute_checksum(bytes) != checksum) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch in uploaded section {}",
                      index_.sections.size());
  }
  index_.sections.push_back({.tag = tag, .size_bytes = bytes.size(), .checksum = checksum});
  descriptor_.section_bytes += bytes.size();
  return append_bytes(bytes);
}

Result<SnapshotDescriptor> SnapshotFileWriter::finish(const SnapshotDescription& description) {
  index_.description = description;
  const std::string encoded_index = encode(index_);
  descriptor_.position = {description.epoch, description.lsn};
  descriptor_.index_bytes = encoded_index.size();
  descriptor_.index_checksum = compute_checksum(encoded_index);
  KEELKV_RETURN_IF_ERROR(append_bytes(encoded_index));
  KEELKV_RETURN_IF_ERROR(write_buffer());
  KEELKV_RETURN_IF_ERROR(file_->sync());
  KEELKV_RETURN_IF_ERROR(file_system_->sync_directory());
  return descriptor_;
}

Status SnapshotFileWriter::append_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, kWriteBytes - buffer_.get_size());
    buffer_.append(part);
    bytes.remove_prefix(part.size());
    if (buffer_.get_size() == kWriteBytes) KEELKV_RETURN_IF_ERROR(write_buffer());
  }
  return {};
}

Status SnapshotFileWriter::write_buffer() {
  buffer_.pad_to_block();
  KEELKV_RETURN_IF_ERROR(file_->write(written_bytes_, buffer_.get_view()));
  written_bytes_ += buffer_.get_size();
  buffer_.resize(0);
  return {};
}

Result<SnapshotFileReader> SnapshotFileReader::open(FileSystem& file_system, ShardId shard,
                                                    const SnapshotDescriptor& descriptor) {
  std::string name = get_snapshot_file_name(shard, descriptor.file_id);
  auto file = file_system.open_file(name, {.direct = true});
  if (!file) return std::unexpected(report_missing_file_as_corruption(std::move(file).error()));

  SnapshotFileReader reader(*std::move(file), std::move(name));
  KEELKV_ASSIGN_OR_RETURN(const std::string_view encoded_index,
                          reader.read_verified(descriptor.section_bytes, descriptor.index_bytes,
                                               descriptor.index_checksum));
  KEELKV_ASSIGN_OR_RETURN(reader.index_, decode<SnapshotIndex>(encoded_index));
  std::uint64_t offset = 0;
  for (const SnapshotSection& section : reader.index_.sections) {
    reader.section_offsets_.push_back(std::exchange(offset, offset + section.size_bytes));
  }
  return reader;
}

Result<std::string_view> SnapshotFileReader::read_section(std::size_t section_index) {
  if (section_index >= index_.sections.size()) {
    return make_error(ErrorCode::kInvalidArgument, "section_index {} exceeds the section count {}",
                      section_index, index_.sections.size());
  }
  const SnapshotSection& section = index_.sections[section_index];
  return read_verified(section_offsets_[section_index], section.size_bytes, section.checksum);
}

Result<std::string_view> SnapshotFileReader::read_verified(std::uint64_t offset, std::uint64_t size,
                                                           std::uint64_t checksum) {
  const std::uint64_t lead_bytes = offset % kBlockBytes;
  buffer_.resize(0);
  buffer_.resize(round_up_to_block(lead_bytes + size));
  KEELKV_ASSIGN_OR_RETURN(const std::size_t read_bytes,
                          file_->read(offset - lead_bytes, buffer_.get_span()));
  const std::string_view bytes = buffer_.get_view().substr(lead_bytes, size);
  if (read_bytes < lead_bytes + size || compute_checksum(bytes) != checksum) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch in {} at offset {}", name_,
                      offset);
  }
  return bytes;
}

}  // namespace keelkv::log
