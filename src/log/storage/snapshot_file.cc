#include "log/storage/snapshot_file.h"

#include "base/checksum.h"
#include "base/codec.h"

namespace keelkv::log {

Result<SnapshotFileWriter> SnapshotFileWriter::create(FileSystem& file_system, ShardId shard,
                                                      std::uint64_t file_id) {
  KEELKV_ASSIGN_OR_RETURN(
      DirectFileWriter file,
      DirectFileWriter::create(file_system, get_snapshot_file_name(shard, file_id)));
  return SnapshotFileWriter(std::move(file), file_id);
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
  return file_.append(bytes);
}

Result<SnapshotDescriptor> SnapshotFileWriter::finish(const SnapshotDescription& description) {
  index_.description = description;
  const std::string encoded_index = encode(index_);
  descriptor_.position = {description.epoch, description.lsn};
  descriptor_.index_bytes = encoded_index.size();
  descriptor_.index_checksum = compute_checksum(encoded_index);
  KEELKV_RETURN_IF_ERROR(file_.append(encoded_index));
  KEELKV_RETURN_IF_ERROR(file_.finish());
  return descriptor_;
}

Result<SnapshotFileReader> SnapshotFileReader::open(FileSystem& file_system, ShardId shard,
                                                    const SnapshotDescriptor& descriptor) {
  std::string name = get_snapshot_file_name(shard, descriptor.file_id);
  auto file = file_system.open_file(name, {.direct = true});
  if (!file) return std::unexpected(report_missing_file_as_corruption(std::move(file).error()));

  SnapshotFileReader reader(*std::move(file), std::move(name));
  const SnapshotSection index{.size_bytes = descriptor.index_bytes,
                              .checksum = descriptor.index_checksum};
  KEELKV_ASSIGN_OR_RETURN(
      const std::string_view encoded_index,
      reader.read_verified(descriptor.section_bytes, index.size_bytes, {&index, 1}));
  KEELKV_ASSIGN_OR_RETURN(reader.index_, decode<SnapshotIndex>(encoded_index));
  std::uint64_t offset = 0;
  for (const SnapshotSection& section : reader.index_.sections) {
    reader.section_offsets_.push_back(std::exchange(offset, offset + section.size_bytes));
  }
  reader.section_offsets_.push_back(offset);
  return reader;
}

Status SnapshotFileReader::reopen_file(FileSystem& file_system) {
  KEELKV_ASSIGN_OR_RETURN(file_, file_system.open_file(name_, {.direct = true}));
  return {};
}

Result<std::string_view> SnapshotFileReader::read_sections(std::size_t first_index,
                                                           std::size_t count) {
  const std::size_t section_count = index_.sections.size();
  if (first_index > section_count || count > section_count - first_index) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} sections from index {} exceed the section count {}", count, first_index,
                      section_count);
  }
  const std::uint64_t size = section_offsets_[first_index + count] - section_offsets_[first_index];
  if (size > kMaxSnapshotSectionBytes) {
    return make_error(ErrorCode::kInvalidArgument, "a read of {} bytes exceeds the limit of {}",
                      size, kMaxSnapshotSectionBytes);
  }
  return read_verified(section_offsets_[first_index], size,
                       std::span(index_.sections).subspan(first_index, count));
}

Result<std::string_view> SnapshotFileReader::read_verified(
    std::uint64_t offset, std::uint64_t size, std::span<const SnapshotSection> sections) {
  const std::uint64_t lead_bytes = offset % kBlockBytes;
  buffer_.resize(0);
  buffer_.resize(round_up_to_block(lead_bytes + size));
  KEELKV_ASSIGN_OR_RETURN(const std::size_t read_bytes,
                          file_->read(offset - lead_bytes, buffer_.get_span()));
  const std::string_view bytes = buffer_.get_view().substr(lead_bytes, size);
  if (read_bytes < lead_bytes + size || !has_valid_checksums(bytes, sections)) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch in {} at offset {}", name_,
                      offset);
  }
  return bytes;
}

}  // namespace keelkv::log
