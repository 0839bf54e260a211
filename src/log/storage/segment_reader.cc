#include "log/storage/segment_reader.h"

namespace keelkv::log {

Result<SegmentReader> SegmentReader::open(FileSystem& file_system, const std::string& name,
                                          SegmentCursor cursor, std::size_t read_ahead_bytes) {
  // Segments are written directly, and open(2) advises against mixing that with buffered reads.
  auto file = file_system.open_file(name, {.direct = true});
  if (!file) return std::unexpected(report_missing_file_as_corruption(std::move(file).error()));
  return SegmentReader(*std::move(file), name, cursor, read_ahead_bytes);
}

Result<EntryView> SegmentReader::read_entry() {
  KEELKV_RETURN_IF_ERROR(skip_padding());
  KEELKV_ASSIGN_OR_RETURN(std::string_view bytes, peek_bytes(kEntryHeaderBytes));
  if (bytes.size() == kEntryHeaderBytes) {
    const auto header = load_unaligned<EntryHeader>(bytes.data());
    KEELKV_ASSIGN_OR_RETURN(bytes, peek_bytes(header.size <= kMaxEntryBytes ? header.size : 0));
  }
  const std::optional<EntryView> entry = take_verified_entry(bytes);
  if (!entry || entry->header.first_lsn != cursor_.lsn) {
    return make_error(ErrorCode::kCorruption, "{} has no valid entry for lsn {} at offset {}",
                      name_, cursor_.lsn, cursor_.offset);
  }
  cursor_ = {entry->get_last_lsn() + 1, cursor_.offset + entry->bytes.size()};
  return *entry;
}

Result<EntryView> SegmentReader::seek_entry(Lsn lsn) {
  while (true) {
    Result<EntryView> entry = read_entry();
    if (entry && entry->get_last_lsn() >= lsn) return entry;
    if (entry) continue;
    KEELKV_ASSIGN_OR_RETURN(const std::string_view bytes, peek_bytes(kEntryHeaderBytes));
    if (bytes.size() < kEntryHeaderBytes) return entry;
    const auto header = load_unaligned<EntryHeader>(bytes.data());
    const Lsn next_lsn = cursor_.lsn + header.record_count;
    if (header.size < kEntryHeaderBytes || next_lsn > lsn) return entry;
    cursor_ = {next_lsn, cursor_.offset + header.size};
    if (entry = read_entry(); !entry || entry->get_last_lsn() >= lsn) return entry;
  }
}

Status SegmentReader::skip_padding() {
  const std::uint64_t padding_bytes = round_up_to_block(cursor_.offset) - cursor_.offset;
  KEELKV_ASSIGN_OR_RETURN(const std::string_view bytes,
                          peek_bytes(padding_bytes + kEntryHeaderBytes));
  // An entry can begin with zeros too, so the header after them decides.
  if (bytes.size() == padding_bytes + kEntryHeaderBytes &&
      bytes.find_first_not_of('\0') >= padding_bytes &&
      load_unaligned<EntryHeader>(bytes.data() + padding_bytes).first_lsn == cursor_.lsn) {
    cursor_.offset += padding_bytes;
  }
  return {};
}

Result<std::string_view> SegmentReader::peek_bytes(std::uint64_t size) {
  if (cursor_.offset + size > buffer_offset_ + buffer_.get_size()) {
    const std::uint64_t lead_bytes = cursor_.offset % kBlockBytes;
    buffer_offset_ = cursor_.offset - lead_bytes;
    buffer_.resize(0);
    buffer_.resize(round_up_to_block(std::max(lead_bytes + size, read_ahead_bytes_)));
    KEELKV_ASSIGN_OR_RETURN(const std::size_t read_bytes,
                            file_->read(buffer_offset_, buffer_.get_span()));
    buffer_.resize(read_bytes);
    if (read_bytes < lead_bytes) return std::string_view();
  }
  return buffer_.get_view().substr(cursor_.offset - buffer_offset_, size);
}

}  // namespace keelkv::log
