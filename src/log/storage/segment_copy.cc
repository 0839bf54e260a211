#include "log/storage/segment_copy.h"

#include <algorithm>

#include "base/injection.h"

namespace keelkv::log {

Result<std::vector<SegmentRange>> list_segment_ranges(LogService& service, DiskStorage& storage,
                                                      ShardId shard, const ReadRequest& request,
                                                      std::size_t max_count) {
  const std::optional<Lsn> last_lsn = service.admit_catch_up_read(shard, request);
  if (!last_lsn) {
    return make_error(ErrorCode::kNotFound, "shard {} has no entry after lsn {} for epoch {} here",
                      shard, request.previous.lsn, request.epoch);
  }
  const LogManifest& log = storage.find_log(shard)->get_contents().get_manifest();
  std::vector<SegmentRange> ranges;
  Position previous = request.previous;
  for (auto segment =
           std::ranges::upper_bound(log.segments, previous.lsn, {}, &SegmentDescriptor::last_lsn);
       segment != log.segments.end() && segment->last_lsn < *last_lsn && ranges.size() < max_count;
       ++segment) {
    const Position end{log.get_epoch_at(segment->last_lsn), segment->last_lsn};
    ranges.push_back({request.epoch, std::exchange(previous, end), end});
  }
  return ranges;
}

Result<SegmentFileWriter> SegmentFileWriter::create(FileSystem& file_system, ShardId shard,
                                                    std::uint64_t file_id,
                                                    const SegmentRange& range) {
  KEELKV_ASSIGN_OR_RETURN(
      DirectFileWriter file,
      DirectFileWriter::create(file_system, get_segment_file_name(shard, file_id)));
  return SegmentFileWriter(std::move(file), file_id, range);
}

SegmentFileWriter::SegmentFileWriter(DirectFileWriter file, std::uint64_t file_id,
                                     const SegmentRange& range)
    : file_(std::move(file)), segment_{.range = range}, end_(range.previous) {
  segment_.contents.segment = {
      .file_id = file_id, .first_lsn = range.previous.lsn + 1, .last_lsn = range.end.lsn};
}

Status SegmentFileWriter::add_entries(std::string_view entries) {
  const Position range_end = segment_.range.end;
  std::string_view remaining = entries;
  do {
    const std::optional<EntryView> entry = take_verified_entry(remaining);
    if (!entry || entry->header.first_lsn != end_.lsn + 1 || entry->header.epoch < end_.epoch ||
        (entry->get_last_lsn() >= range_end.lsn && entry->get_end() != range_end)) {
      return make_error(ErrorCode::kCorruption, "received no valid entry for lsn {}", end_.lsn + 1);
    }
    if (entry->header.epoch != end_.epoch) {
      segment_.contents.epoch_starts.push_back({entry->header.epoch, entry->header.first_lsn});
    }
    end_ = entry->get_end();
  } while (!remaining.empty());
  segment_.contents.segment.size_bytes += entries.size();
  return file_.append(entries);
}

Result<CopiedSegment> SegmentFileWriter::finish() {
  KEELKV_RETURN_IF_ERROR(file_.finish());
  reach_injection_point("copied_segment_synced");
  return segment_;
}

Status adopt_segment(LogService& service, DiskStorage& storage, ShardId shard,
                     const CopiedSegment& segment) {
  const std::optional<ReadRequest> request = service.make_catch_up_request(shard);
  if (!request || request->epoch != segment.range.leader_epoch ||
      request->previous != segment.range.previous || request->last_lsn < segment.range.end.lsn) {
    return make_error(ErrorCode::kCancelled, "the log changed during the copy");
  }
  if (!storage.can_append(/*byte_count=*/0)) {
    return make_error(ErrorCode::kNoSpace, "the disk or the journal is full");
  }
  storage.find_log(shard)->append_segment(segment.contents);
  service.handle_segment_appended(shard, segment.contents.segment.size_bytes);
  reach_injection_point("copied_segment_adopted");
  return {};
}

}  // namespace keelkv::log
