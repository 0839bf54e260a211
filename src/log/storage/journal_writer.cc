#include "log/storage/journal_writer.h"

#include "base/bytes.h"
#include "base/codec.h"
#include "base/injection.h"
#include "base/types.h"

namespace keelkv::log {
namespace {

constexpr std::uint64_t kMaxSpareBufferBytes = 16 * kMiB;
// The event loop would spend more than 50 microseconds on the checksum of a larger frame.
constexpr std::uint64_t kMaxInlineFrameBytes = 512 * kKiB;

}  // namespace

JournalWriter::JournalWriter(std::shared_ptr<JournalFile> file, DiskExecutor& executor,
                             const Options& options, WriteCallback callback)
    : file_(std::move(file)),
      executor_(executor),
      options_(options),
      callback_(std::move(callback)),
      last_sequence_(options.last_sequence),
      pending_first_sequence_(options.last_sequence + 1),
      synced_sequence_(options.last_sequence) {
  start_pending_frame();
}

void JournalWriter::append_mutation(const Mutation& mutation, std::string_view body) {
  encoded_mutation_.clear();
  ByteWriter writer(encoded_mutation_);
  encode_value(writer, mutation);
  const std::string_view prefix = encoded_mutation_;
  const std::uint64_t record_bytes = prefix.size() + body.size();
  const std::size_t offset = pending_.get_size();
  pending_.resize(offset + get_varint_size(record_bytes) + record_bytes);
  char* output = store_varint(pending_.get_span().data() + offset, record_bytes);
  output += prefix.copy(output, prefix.size());
  body.copy(output, body.size());
  ++last_sequence_;
}

std::uint64_t JournalWriter::get_used_bytes() const {
  // A frame that is still being written must not be overtaken, even if a checkpoint covers it.
  const std::uint64_t start_offset = std::min(released_offset_, synced_offset_);
  const std::uint64_t frame_bytes = get_pending_bytes() == 0 ? 0 : pending_.get_size();
  return next_offset_ - start_offset + round_up_to_block(frame_bytes);
}

void JournalWriter::flush() {
  if (get_pending_bytes() == 0 || submitted_frames_.size() >= options_.max_concurrent_syncs) return;
  if (get_used_bytes() > options_.layout.size_bytes) {
    reach_injection_point("journal_full");
    return;
  }
  store_unaligned(pending_.get_span().data(), FrameHeader{.offset = next_offset_,
                                                          .synced_offset = synced_offset_,
                                                          .first_sequence = pending_first_sequence_,
                                                          .payload_bytes = get_pending_bytes()});
  submit_frame(std::move(pending_));
  pending_first_sequence_ = last_sequence_ + 1;
  start_pending_frame();
}

void JournalWriter::submit_frame(AlignedBuffer frame) {
  const JournalLayout layout = options_.layout;
  const std::uint64_t file_offset = next_offset_ % layout.size_bytes;
  const std::uint64_t frame_bytes = round_up_to_block(frame.get_size());
  next_offset_ += frame_bytes;
  submitted_frames_.push_back({.end_offset = next_offset_, .last_sequence = last_sequence_});
  auto handle_result = [this, end_offset = next_offset_](Status status, AlignedBuffer buffer) {
    if (status) complete_frame(end_offset, std::move(buffer));
    callback_(std::move(status));
  };

  if (frame_bytes > std::min(kMaxInlineFrameBytes, layout.size_bytes - file_offset)) {
    executor_.submit(DiskQueue::kJournal, [handle_result, file = file_, layout,
                                           frame = std::move(frame)]() mutable {
      Status status = file->write_frame(layout, frame);
      return [handle_result, status = std::move(status), frame = std::move(frame)]() mutable {
        handle_result(std::move(status), std::move(frame));
      };
    });
    return;
  }
  JournalFile::seal_frame(layout, frame);
  const std::string_view bytes = frame.get_view();
  executor_.submit_journal_write(
      file_->get_file(), file_offset, bytes,
      [handle_result, file = file_, frame = std::move(frame)](Status status) mutable {
        handle_result(std::move(status), std::move(frame));
      });
}

void JournalWriter::release(const Position& position) {
  released_offset_ = position.offset;
  synced_sequence_ = std::max(synced_sequence_, position.sequence);
  if (position.offset != next_offset_ || position.pending_bytes == 0) return;

  reach_injection_point("checkpoint_replaces_frame");
  const AlignedBuffer old_frame = std::move(pending_);
  start_pending_frame();
  pending_.append(old_frame.get_view().substr(sizeof(FrameHeader) + position.pending_bytes));
  pending_first_sequence_ = position.sequence + 1;
}

void JournalWriter::start_pending_frame() {
  pending_ = {};
  if (!spare_buffers_.empty()) {
    pending_ = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  pending_.resize(sizeof(FrameHeader));
}

void JournalWriter::complete_frame(std::uint64_t end_offset, AlignedBuffer buffer) {
  if (buffer.get_capacity() <= kMaxSpareBufferBytes) spare_buffers_.push_back(std::move(buffer));
  std::ranges::find(submitted_frames_, end_offset, &SubmittedFrame::end_offset)->is_synced = true;
  while (!submitted_frames_.empty() && submitted_frames_.front().is_synced) {
    synced_offset_ = submitted_frames_.front().end_offset;
    synced_sequence_ = std::max(synced_sequence_, submitted_frames_.front().last_sequence);
    submitted_frames_.pop_front();
  }
}

}  // namespace keelkv::log
