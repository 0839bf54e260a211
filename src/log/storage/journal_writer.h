#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "log/storage/disk_executor.h"
#include "log/storage/journal_file.h"
#include "log/storage/mutation.h"

namespace keelkv::log {

// Groups records into frames and writes them through DiskQueue::kJournal. Records have consecutive
// sequence numbers and become durable in that order. Runs on the event loop and never blocks.
//
// Records that do not fit into the free part of the ring wait for a checkpoint, which makes them
// durable by itself. The ring's size therefore does not limit the size of a record.
class JournalWriter {
 public:
  struct Options {
    JournalLayout layout;
    std::uint64_t last_sequence = 0;
    std::size_t max_concurrent_syncs = 1;
    // An earlier run has written the frames between these offsets, and no checkpoint covers them.
    std::uint64_t begin_offset = 0;
    std::uint64_t end_offset = 0;
  };

  // The records that a checkpoint covers.
  struct Position {
    std::uint64_t sequence = 0;
    std::uint64_t offset = 0;         // This locates the first frame that can hold a later record.
    std::uint64_t pending_bytes = 0;  // This is the covered prefix of that frame.
  };

  // Receives the result of each frame write. After an error, no later record becomes durable.
  using WriteCallback = std::function<void(Status)>;

  JournalWriter(std::shared_ptr<JournalFile> file, DiskExecutor& executor, const Options& options,
                WriteCallback callback);

  // Adds the record of `mutation` and its `body` to the pending frame.
  void append_mutation(const Mutation& mutation, std::string_view body);

  // Submits the pending frame, unless it is empty or has to wait.
  void flush();

  // Frees the ring up to `position`, which a durable checkpoint covers.
  void release(const Position& position);

  Position get_position() const { return {last_sequence_, next_offset_, get_pending_bytes()}; }
  std::uint64_t get_last_sequence() const { return last_sequence_; }
  std::uint64_t get_synced_sequence() const { return synced_sequence_; }
  std::uint64_t get_pending_bytes() const { return pending_.get_size() - sizeof(FrameHeader); }
  std::uint64_t get_unsynced_bytes() const {
    return next_offset_ - synced_offset_ + get_pending_bytes();
  }
  std::uint64_t get_written_bytes() const { return synced_offset_; }

  // Returns the bytes of the ring in use, plus those of the pending frame.
  std::uint64_t get_used_bytes() const;

 private:
  struct SubmittedFrame {
    std::uint64_t end_offset = 0;
    std::uint64_t last_sequence = 0;
    bool is_synced = false;
  };

  void start_pending_frame();
  void submit_frame(AlignedBuffer frame);
  void complete_frame(std::uint64_t end_offset, AlignedBuffer buffer);

  std::shared_ptr<JournalFile> file_;
  DiskExecutor& executor_;
  Options options_;
  WriteCallback callback_;

  std::string encoded_mutation_;
  AlignedBuffer pending_;
  std::vector<AlignedBuffer> spare_buffers_;
  std::deque<SubmittedFrame> submitted_frames_;

  std::uint64_t last_sequence_;
  std::uint64_t pending_first_sequence_;
  std::uint64_t synced_sequence_;
  std::uint64_t next_offset_ = options_.end_offset;
  std::uint64_t synced_offset_ = options_.end_offset;
  std::uint64_t released_offset_ = options_.begin_offset;
};

}  // namespace keelkv::log
