#include "log/storage/journal_file.h"

#include <optional>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/types.h"

namespace keelkv::log {
namespace {

constexpr std::uint64_t kTransferBytes = kMiB;

std::uint64_t compute_header_checksum(const FrameHeader& header, std::uint64_t salt) {
  const std::string_view bytes(reinterpret_cast<const char*>(&header), sizeof(header));
  return compute_checksum(bytes.substr(sizeof(header.header_checksum)), salt);
}

std::optional<FrameHeader> parse_header(std::string_view block, const JournalLayout& layout) {
  const auto header = load_unaligned<FrameHeader>(block.data());
  if (header.header_checksum != compute_header_checksum(header, layout.salt)) return std::nullopt;
  return header;
}

Status write_zeros(File& file, std::uint64_t begin_offset, std::uint64_t end_offset) {
  AlignedBuffer zeros;
  zeros.append_zeros(std::min(kTransferBytes, end_offset));
  for (std::uint64_t offset = begin_offset; offset < end_offset; offset += kTransferBytes) {
    KEELKV_RETURN_IF_ERROR(file.write(offset, zeros.get_view().substr(0, end_offset - offset)));
  }
  return {};
}

// Reads the ring forward through a buffer, because most frames are one block long.
class RingReader {
 public:
  RingReader(File& file, std::uint64_t ring_bytes) : file_(file), ring_bytes_(ring_bytes) {}

  // `offset` never decreases between calls. The result is valid until the next call.
  Result<std::string_view> read(std::uint64_t offset, std::uint64_t size) {
    if (offset + size > buffer_offset_ + buffer_.get_size()) {
      // An unreadable sector in the read-ahead must not hide the frames before it.
      if (!fill_buffer(offset, std::max(size, kTransferBytes)))
        KEELKV_RETURN_IF_ERROR(fill_buffer(offset, size));
    }
    return buffer_.get_view().substr(offset - buffer_offset_, size);
  }

 private:
  Status fill_buffer(std::uint64_t offset, std::uint64_t min_size) {
    buffer_.resize(0);
    buffer_.resize(std::min(round_up_to_block(min_size), ring_bytes_));
    buffer_offset_ = offset;
    for (std::span<char> output = buffer_.get_span(); !output.empty();) {
      const std::uint64_t file_offset = offset % ring_bytes_;
      const std::uint64_t size = std::min<std::uint64_t>(output.size(), ring_bytes_ - file_offset);
      KEELKV_RETURN_IF_ERROR(file_.read(file_offset, output.first(size)));
      output = output.subspan(size);
      offset += size;
    }
    return {};
  }

  File& file_;
  std::uint64_t ring_bytes_;
  AlignedBuffer buffer_;
  std::uint64_t buffer_offset_ = 0;
};

}  // namespace

Result<std::shared_ptr<JournalFile>> JournalFile::open(FileSystem& file_system) {
  KEELKV_ASSIGN_OR_RETURN(auto file,
                          file_system.open_file(kName, {.create = true, .direct = true}));
  return std::make_shared<JournalFile>(std::move(file));
}

Status JournalFile::extend(std::uint64_t size_bytes) {
  KEELKV_ASSIGN_OR_RETURN(const std::uint64_t old_size, file_->get_size());
  KEELKV_RETURN_IF_ERROR(write_zeros(*file_, old_size - old_size % kBlockBytes, size_bytes));
  return file_->sync();
}

Status JournalFile::erase_frames(const JournalLayout& layout, std::uint64_t begin_offset,
                                 std::uint64_t end_offset) {
  const std::uint64_t file_offset = begin_offset % layout.size_bytes;
  const std::uint64_t file_end = file_offset + (end_offset - begin_offset);
  const std::uint64_t wrap_offset = std::min(file_end, layout.size_bytes);
  KEELKV_RETURN_IF_ERROR(write_zeros(*file_, file_offset, wrap_offset));
  KEELKV_RETURN_IF_ERROR(write_zeros(*file_, 0, file_end - wrap_offset));
  return file_->sync();
}

Status JournalFile::shrink(std::uint64_t size_bytes) {
  KEELKV_ASSIGN_OR_RETURN(const std::uint64_t old_size, file_->get_size());
  return old_size > size_bytes ? file_->truncate(size_bytes) : Status();
}

void JournalFile::seal_frame(const JournalLayout& layout, AlignedBuffer& frame) {
  auto header = load_unaligned<FrameHeader>(frame.get_view().data());
  header.payload_checksum = compute_checksum(frame.get_view().substr(sizeof(header)));
  header.header_checksum = compute_header_checksum(header, layout.salt);
  store_unaligned(frame.get_span().data(), header);
  frame.pad_to_block();
}

Status JournalFile::write_frame(const JournalLayout& layout, AlignedBuffer& frame) {
  seal_frame(layout, frame);
  const auto header = load_unaligned<FrameHeader>(frame.get_view().data());
  const std::uint64_t file_offset = header.offset % layout.size_bytes;
  const std::string_view before_wrap = frame.get_view().substr(0, layout.size_bytes - file_offset);
  KEELKV_RETURN_IF_ERROR(file_->write(file_offset, before_wrap));
  if (before_wrap.size() < frame.get_size()) {
    KEELKV_RETURN_IF_ERROR(file_->write(0, frame.get_view().substr(before_wrap.size())));
  }
  return file_->sync();
}

Result<std::uint64_t> JournalFile::replay(const JournalLayout& layout, std::uint64_t offset,
                                          const FrameVisitor& visitor) {
  KEELKV_ASSIGN_OR_RETURN(const std::uint64_t file_bytes, file_->get_size());
  if (file_bytes < layout.size_bytes) {
    return make_error(ErrorCode::kCorruption, "the journal has {} bytes, expected {}", file_bytes,
                      layout.size_bytes);
  }
  RingReader reader(*file_, layout.size_bytes);
  while (true) {
    KEELKV_ASSIGN_OR_RETURN(const std::string_view block, reader.read(offset, kBlockBytes));
    const std::optional<FrameHeader> header = parse_header(block, layout);
    if (!header || header->offset != offset) return offset;
    KEELKV_ASSIGN_OR_RETURN(const std::string_view frame,
                            reader.read(offset, sizeof(FrameHeader) + header->payload_bytes));
    const std::string_view payload = frame.substr(sizeof(FrameHeader));
    if (compute_checksum(payload) != header->payload_checksum) return offset;
    KEELKV_RETURN_IF_ERROR(visitor(header->first_sequence, payload));
    offset += round_up_to_block(frame.size());
  }
}

Result<bool> JournalFile::find_sync_evidence(const JournalLayout& layout, std::uint64_t offset) {
  RingReader reader(*file_, layout.size_bytes);
  for (std::uint64_t file_offset = 0; file_offset < layout.size_bytes; file_offset += kBlockBytes) {
    KEELKV_ASSIGN_OR_RETURN(const std::string_view block, reader.read(file_offset, kBlockBytes));
    const std::optional<FrameHeader> header = parse_header(block, layout);
    if (header && header->synced_offset > offset) return true;
  }
  return false;
}

}  // namespace keelkv::log
