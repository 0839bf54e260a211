// A log that is far behind copies whole segments from a peer. They bypass the journal, so each
// entry is written once. These are the steps of such a copy, without the network.
#pragma once

#include "log/protocol/log_service.h"
#include "log/snapshot/bulk_messages.h"
#include "log/storage/direct_file_writer.h"
#include "log/storage/disk_storage.h"

namespace keelkv::log {

struct CopiedSegment {
  SegmentRange range;
  AppendSegment contents;
};

// Runs on the peer, and divides the start of what `request` asks for into up to `max_count` ranges
// that end with its segments. Leaves out the last segment, which may still grow.
Result<std::vector<SegmentRange>> list_segment_ranges(LogService& service, DiskStorage& storage,
                                                      ShardId shard, const ReadRequest& request,
                                                      std::size_t max_count);

// Verifies the entries of one range and writes them to a segment file. Blocks.
class SegmentFileWriter {
 public:
  static Result<SegmentFileWriter> create(FileSystem& file_system, ShardId shard,
                                          std::uint64_t file_id, const SegmentRange& range);

  Position get_end() const { return end_; }
  bool is_complete() const { return end_ == segment_.range.end; }

  // `entries` must come from a log that contains get_end().
  Status add_entries(std::string_view entries);

  // Makes the file durable. Precondition: is_complete().
  Result<CopiedSegment> finish();

 private:
  SegmentFileWriter(DirectFileWriter file, std::uint64_t file_id, const SegmentRange& range);

  DirectFileWriter file_;
  CopiedSegment segment_;
  Position end_;
};

// Appends `segment` to the log. Fails, and leaves the file to the caller, if the disk is full or if
// the log's end or leader has changed.
Status adopt_segment(LogService& service, DiskStorage& storage, ShardId shard,
                     const CopiedSegment& segment);

}  // namespace keelkv::log
