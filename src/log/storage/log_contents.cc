#include "log/storage/log_contents.h"

#include <algorithm>

#include "base/check.h"

namespace keelkv::log {

LogContents::LogContents(LogContext& context, LogManifest manifest)
    : context_(context), manifest_(std::move(manifest)), tail_(context.options.chunk_bytes) {
  if (manifest_.snapshot) snapshot_ = std::make_shared<SnapshotDescriptor>(*manifest_.snapshot);
  for (const SegmentDescriptor& segment : manifest_.segments) size_bytes_ += segment.size_bytes;
  // The last segment may end with truncated entries, which appended ones must not follow.
  is_last_segment_sealed_ = true;
}

bool LogContents::contains(Position position) const {
  return position.lsn >= manifest_.start.lsn && position.lsn <= manifest_.end.lsn &&
         get_epoch_at(position.lsn) == position.epoch;
}

std::uint64_t LogContents::estimate_bytes_after_snapshot() const {
  const Lsn snapshot_lsn = snapshot_ ? snapshot_->position.lsn : Lsn();
  std::uint64_t byte_count = size_bytes_;
  for (const SegmentDescriptor& segment : manifest_.segments) {
    if (segment.first_lsn > snapshot_lsn) break;
    byte_count -= segment.last_lsn <= snapshot_lsn ? segment.size_bytes
                                                   : find_cursor(segment, snapshot_lsn + 1).offset;
  }
  return byte_count;
}

SegmentCursor LogContents::find_cursor(const SegmentDescriptor& segment, Lsn lsn) const {
  if (const auto found = cursors_.find(segment.file_id); found != cursors_.end()) {
    const auto next = std::ranges::upper_bound(found->second, lsn, {}, &SegmentCursor::lsn);
    if (next != found->second.begin()) return next[-1];
  }
  return {segment.first_lsn, 0};
}

SegmentLocation LogContents::locate_entry(Lsn lsn) const {
  const SegmentDescriptor& segment =
      *std::ranges::lower_bound(manifest_.segments, lsn, {}, &SegmentDescriptor::last_lsn);
  const Lsn first_cached_lsn = tail_.find_first_lsn_after(lsn).value_or(manifest_.end.lsn + 1);
  return {.file_id = segment.file_id,
          .cursor = find_cursor(segment, lsn),
          .last_lsn = std::min(segment.last_lsn, first_cached_lsn - 1)};
}

void LogContents::add_cursor(std::uint64_t file_id, SegmentCursor cursor) {
  const auto& segments = manifest_.segments;
  const auto segment =
      std::ranges::lower_bound(segments, cursor.lsn, {}, &SegmentDescriptor::last_lsn);
  if (segment == segments.end() || segment->file_id != file_id) return;
  std::vector<SegmentCursor>& cursors = cursors_[file_id];
  const auto next = std::ranges::upper_bound(cursors, cursor.lsn, {}, &SegmentCursor::lsn);
  const std::uint64_t previous_offset = next == cursors.begin() ? 0 : next[-1].offset;
  if (cursor.offset - previous_offset >= context_.options.chunk_bytes) cursors.insert(next, cursor);
}

void LogContents::raise_commit_hint(Lsn lsn) {
  manifest_.commit_hint = std::max(manifest_.commit_hint, lsn);
}

// A batch of small records can be larger than one large record, but many clients wait for it.
bool LogContents::is_large_entry(const EntryView& entry) const {
  const StorageOptions& options = context_.options;
  return entry.bytes.size() >= std::min(options.large_entry_bytes,
                                        options.large_record_bytes * entry.header.record_count);
}

void LogContents::append(const EntryView& entry) {
  const EntryHeader& header = entry.header;
  KEELKV_CHECK(header.first_lsn == manifest_.end.lsn + 1, "entry at lsn {} follows lsn {}",
               header.first_lsn, manifest_.end.lsn);
  if (header.epoch != manifest_.end.epoch) {
    manifest_.epoch_starts.push_back({header.epoch, header.first_lsn});
  }
  if (std::exchange(is_last_segment_sealed_, false)) {
    manifest_.segments.push_back({.file_id = context_.random(), .first_lsn = header.first_lsn});
  }
  SegmentDescriptor& segment = manifest_.segments.back();
  // A large entry has blocks of its own, so that it can be written before its predecessors.
  const bool is_large = is_large_entry(entry);
  if (is_large || !tail_.has_space(entry.bytes.size())) [[unlikely]] {
    pad_last_segment();
    tail_.open_chunk(entry.bytes.size(), segment.file_id, segment.size_bytes);
    segment.last_lsn = entry.get_last_lsn();
    add_cursor(segment.file_id, {header.first_lsn, segment.size_bytes});
  }
  tail_.append(entry);
  manifest_.end = entry.get_end();
  segment.last_lsn = manifest_.end.lsn;
  segment.size_bytes += entry.bytes.size();
  size_bytes_ += entry.bytes.size();
  if (is_large) tail_.seal_chunk();
  if (segment.size_bytes >= context_.options.segment_bytes) seal_last_segment();
}

void LogContents::append_segment(const AppendSegment& change) {
  const SegmentDescriptor& segment = change.segment;
  KEELKV_CHECK(segment.first_lsn == manifest_.end.lsn + 1, "segment at lsn {} follows lsn {}",
               segment.first_lsn, manifest_.end.lsn);
  std::ranges::copy(change.epoch_starts, std::back_inserter(manifest_.epoch_starts));
  if (!change.epoch_starts.empty()) manifest_.end.epoch = change.epoch_starts.back().epoch;
  manifest_.end.lsn = segment.last_lsn;
  manifest_.segments.push_back(segment);
  size_bytes_ += segment.size_bytes;
  seal_last_segment();
}

void LogContents::pad_last_segment() {
  if (is_last_segment_sealed_) return;
  tail_.seal_chunk();
  std::uint64_t& segment_bytes = manifest_.segments.back().size_bytes;
  size_bytes_ += round_up_to_block(segment_bytes) - segment_bytes;
  segment_bytes = round_up_to_block(segment_bytes);
}

void LogContents::seal_last_segment() {
  tail_.seal_chunk();
  is_last_segment_sealed_ = true;
}

void LogContents::truncate_after(Lsn lsn) {
  manifest_.end = {get_epoch_at(lsn), lsn};
  std::erase_if(manifest_.epoch_starts,
                [lsn](const EpochStart& start) { return start.first_lsn > lsn; });
  std::vector<SegmentDescriptor>& segments = manifest_.segments;
  while (!segments.empty() && segments.back().first_lsn > lsn) {
    retire_segment(segments.back());
    segments.pop_back();
  }
  if (!segments.empty()) segments.back().last_lsn = lsn;
  tail_.truncate_after(lsn);
  seal_last_segment();
}

void LogContents::trim(Position start) {
  manifest_.start = start;
  raise_commit_hint(start.lsn);
  std::vector<EpochStart>& epochs = manifest_.epoch_starts;
  const auto untrimmed = std::ranges::upper_bound(epochs, start.lsn, {}, &EpochStart::first_lsn);
  const auto recent = std::ranges::prev(epochs.end(), kMaxHistoryEpochCount, epochs.begin());
  epochs.erase(epochs.begin(), std::min(untrimmed, recent));
  remove_segments_through(start.lsn);
  // Lets the next trim delete the segment that this one trims in part.
  seal_last_segment();
}

void LogContents::reset(Position start) {
  remove_segments_through(manifest_.end.lsn);
  manifest_.epoch_starts.clear();
  manifest_.start = start;
  manifest_.end = start;
  manifest_.commit_hint = start.lsn;
  seal_last_segment();
}

void LogContents::discard_through(Lsn lsn) {
  // The snapshot is the only copy of the records that were trimmed or never stored.
  if (lsn < manifest_.start.lsn) return;
  if (snapshot_ && contains(snapshot_->position)) replace_snapshot(std::nullopt);
  trim({get_epoch_at(lsn), lsn});
}

void LogContents::discard_all() {
  reset({});
  replace_snapshot(std::nullopt);
}

void LogContents::replace_snapshot(const std::optional<SnapshotDescriptor>& snapshot) {
  if (snapshot_) {
    context_.obsolete_files.push_back(
        {get_snapshot_file_name(manifest_.shard, snapshot_->file_id), snapshot_});
  }
  manifest_.snapshot = snapshot;
  snapshot_ = snapshot ? std::make_shared<SnapshotDescriptor>(*snapshot) : nullptr;
}

bool LogContents::replace_segment(std::uint64_t file_id, const SegmentDescriptor& replacement) {
  const auto segment = std::ranges::find(manifest_.segments, file_id, &SegmentDescriptor::file_id);
  if (segment == manifest_.segments.end() || segment->last_lsn != replacement.last_lsn ||
      replacement.first_lsn > std::max(segment->first_lsn, manifest_.start.lsn + 1)) {
    return false;
  }
  retire_segment(*segment);
  *segment = replacement;
  size_bytes_ += replacement.size_bytes;
  seal_last_segment();
  return true;
}

void LogContents::retire_segment(const SegmentDescriptor& segment) {
  size_bytes_ -= segment.size_bytes;
  cursors_.erase(segment.file_id);
  context_.obsolete_files.push_back({get_segment_file_name(manifest_.shard, segment.file_id)});
}

void LogContents::remove_segments_through(Lsn lsn) {
  std::vector<SegmentDescriptor>& segments = manifest_.segments;
  const auto end = std::ranges::upper_bound(segments, lsn, {}, &SegmentDescriptor::last_lsn);
  if (end == segments.begin()) return;
  // A segment that stays keeps its trimmed entries: readers scan it from its first byte.
  tail_.remove_through(end[-1].last_lsn, context_.obsolete_chunks);
  std::for_each(segments.begin(), end, [this](const auto& segment) { retire_segment(segment); });
  segments.erase(segments.begin(), end);
}

}  // namespace keelkv::log
