#pragma once

#include <map>
#include <memory>
#include <random>
#include <vector>

#include "log/storage/manifest.h"
#include "log/storage/mutation.h"
#include "log/storage/segment_reader.h"
#include "log/storage/storage_options.h"
#include "log/storage/tail_cache.h"

namespace keelkv::log {

// The snapshot's file is not deleted while a handle exists.
using SnapshotHandle = std::shared_ptr<const SnapshotDescriptor>;

// Represents a file that no log refers to any more. The last checkpoint may still do so.
struct ObsoleteFile {
  std::string name;
  std::weak_ptr<const SnapshotDescriptor> snapshot;
};

// Holds what the logs of one node share.
struct LogContext {
  const StorageOptions& options;
  std::mt19937_64 random;
  // These files became obsolete after the last checkpoint began.
  std::vector<ObsoleteFile> obsolete_files;
  // The writeback thread frees these: a full tail cache would take the event loop 30 ms.
  std::vector<std::shared_ptr<Chunk>> obsolete_chunks;
};

// Describes where to start reading the segment that holds an LSN.
struct SegmentLocation {
  std::uint64_t file_id = 0;
  SegmentCursor cursor;
  Lsn last_lsn = 0;  // This is the segment's last entry that is not cached.
};

// Represents the in-memory state of one log. Live mutations and journal replay both go through it.
// Performs no I/O.
//
// A block that a checkpoint refers to is never written again, because a power loss could tear it:
// after a checkpoint, appends go to a new block, and after a truncation, to a new segment.
class LogContents {
 public:
  LogContents(LogContext& context, LogManifest manifest);

  const LogManifest& get_manifest() const { return manifest_; }
  const SnapshotHandle& get_snapshot() const { return snapshot_; }
  std::uint64_t get_size_bytes() const { return size_bytes_; }
  // Estimates the part of get_size_bytes() that the snapshot does not cover.
  std::uint64_t estimate_bytes_after_snapshot() const;
  TailCache& get_tail() { return tail_; }
  const TailCache& get_tail() const { return tail_; }

  Epoch get_epoch_at(Lsn lsn) const { return manifest_.get_epoch_at(lsn); }
  bool contains(Position position) const;

  // Precondition: `lsn` is stored and not cached.
  SegmentLocation locate_entry(Lsn lsn) const;
  void add_cursor(std::uint64_t file_id, SegmentCursor cursor);

  void set_state(std::string_view state) { manifest_.state = state; }
  void raise_commit_hint(Lsn lsn);
  bool is_large_entry(const EntryView& entry) const;
  void append(const EntryView& entry);
  void append_segment(const AppendSegment& change);
  void truncate_after(Lsn lsn);
  void trim(Position start);
  void reset(Position start);
  // Discards the entries up to `lsn`, and the snapshot unless it holds later records alone.
  void discard_through(Lsn lsn);
  void discard_all();
  void replace_snapshot(const std::optional<SnapshotDescriptor>& snapshot);

  // Makes later appends go to a new block.
  void pad_last_segment();

  // Makes later appends go to a new segment.
  void seal_last_segment();
  bool is_last_segment_sealed() const { return is_last_segment_sealed_; }

  // Returns false unless segment `file_id` exists and `replacement` has all its untrimmed entries.
  bool replace_segment(std::uint64_t file_id, const SegmentDescriptor& replacement);

 private:
  // Returns the last known cursor of `segment` at or before `lsn`.
  SegmentCursor find_cursor(const SegmentDescriptor& segment, Lsn lsn) const;
  void retire_segment(const SegmentDescriptor& segment);
  void remove_segments_through(Lsn lsn);

  LogContext& context_;
  LogManifest manifest_;
  SnapshotHandle snapshot_;
  TailCache tail_;
  // This is a sparse index for each segment's file_id. It is not stored: appends and reads fill it.
  std::map<std::uint64_t, std::vector<SegmentCursor>> cursors_;
  std::uint64_t size_bytes_ = 0;
  bool is_last_segment_sealed_ = false;
};

}  // namespace keelkv::log
