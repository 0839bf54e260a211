#include "log/storage/disk_log.h"

#include "base/check.h"
#include "base/injection.h"
#include "log/protocol/entry_time.h"
#include "log/storage/disk_storage.h"

namespace keelkv::log {
namespace {

constexpr std::size_t kMaxLateRangeCount = 16;

}  // namespace

struct DiskLog::SegmentRead {
  std::string file_name;
  SegmentLocation location;  // Afterwards, its cursor follows the last entry read.
  Lsn first_lsn = 0;
  Lsn last_lsn = 0;
  std::size_t max_bytes = 0;

  Result<std::string> read_entries(FileSystem& file_system) {
    KEELKV_ASSIGN_OR_RETURN(SegmentReader reader,
                            SegmentReader::open(file_system, file_name, location.cursor,
                                                max_bytes + SegmentReader::kDefaultReadAheadBytes));
    KEELKV_ASSIGN_OR_RETURN(const EntryView first_entry, reader.seek_entry(first_lsn));
    std::string entries(first_entry.bytes);
    while (entries.size() < max_bytes && reader.get_cursor().lsn <= last_lsn) {
      const Result<EntryView> entry = reader.read_entry();
      if (!entry) break;  // The next read reports it.
      entries.append(entry->bytes);
    }
    location.cursor = reader.get_cursor();
    return entries;
  }
};

Position DiskLog::get_snapshot_position() const {
  return contents_.get_snapshot() ? contents_.get_snapshot()->position : Position();
}

EpochHistory DiskLog::get_epoch_history() const {
  EpochHistory history{contents_.get_manifest().epoch_starts};
  std::vector<EpochStart>& starts = history.starts;
  if (starts.empty() || starts.front().first_lsn > get_start().lsn) {
    starts.insert(starts.begin(), {get_start().epoch, get_start().lsn});
  }
  starts.erase(starts.begin(),
               std::ranges::prev(starts.end(), kMaxHistoryEpochCount, starts.begin()));
  return history;
}

Lsn DiskLog::get_sequenced_lsn() const {
  const ShardId shard = contents_.get_manifest().shard;
  return storage_.large_entries_.find_first_deferred_lsn(shard).value_or(get_end().lsn + 1) - 1;
}

void DiskLog::persist_idle_commit_hint() {
  if (get_sequenced_lsn() < get_end().lsn) return;
  if (std::exchange(has_appended_, false) || get_commit_hint() <= written_commit_hint_) return;
  written_commit_hint_ = get_commit_hint();
  write_mutation(RaiseCommitHint{written_commit_hint_});
}

void DiskLog::write_mutation(const decltype(Mutation::change)& change, std::string_view body) {
  storage_.write_mutation({contents_.get_manifest().shard, change}, body);
}

void DiskLog::write_state(std::string_view state) { write_mutation(WriteState{}, state); }

void DiskLog::record_arrival(const EntryView& entry) {
  const UnixMilliseconds now = get_unix_milliseconds();
  const Lsn next_lsn = std::exchange(last_arrived_lsn_, entry.get_last_lsn()) + 1;
  const Lsn first_lsn = entry.header.first_lsn;
  if (next_lsn < first_lsn)
    add_late_entries({next_lsn, first_lsn - 1, now}, kMaxLateRangeCount, late_entries_);
  if (now > get_entry_time(entry.header) + kMaxUndisputedOffsetMs) [[unlikely]]
    add_late_entries({first_lsn, last_arrived_lsn_, now}, kMaxLateRangeCount, late_entries_);
}

std::vector<LateEntries> DiskLog::list_late_entries() const {
  std::vector<LateEntries> ranges = late_entries_;
  if (last_arrived_lsn_ < get_end().lsn) {
    add_late_entries({last_arrived_lsn_ + 1, get_end().lsn, get_unix_milliseconds()},
                     kMaxLateRangeCount, ranges);
  }
  return ranges;
}

void DiskLog::append(const EntryView& entry) {
  record_arrival(entry);
  has_appended_ = true;
  written_commit_hint_ = get_commit_hint();
  storage_.append_entry(contents_, entry);
}

void DiskLog::truncate_after(Lsn lsn) {
  KEELKV_CHECK(lsn >= get_commit_hint(), "truncation at lsn {} would cut committed lsn {}", lsn,
               get_commit_hint());
  history_token_ = std::make_shared<std::monostate>();
  last_arrived_lsn_ = std::min(last_arrived_lsn_, lsn);
  write_mutation(TruncateEntries{lsn});
}

void DiskLog::reset(Position start) {
  last_arrived_lsn_ = std::min(last_arrived_lsn_, start.lsn);
  history_token_ = std::make_shared<std::monostate>();
  write_mutation(ResetEntries{start});
}

std::string_view DiskLog::read_cached(Lsn first_lsn, Lsn last_lsn, std::size_t max_bytes) {
  KEELKV_CHECK(get_start().lsn < first_lsn && first_lsn <= last_lsn && last_lsn <= get_end().lsn,
               "read of [{}, {}] from a log of ({}, {}]", first_lsn, last_lsn, get_start().lsn,
               get_end().lsn);
  return contents_.get_tail().read(first_lsn, last_lsn, max_bytes);
}

void DiskLog::read(Lsn first_lsn, Lsn last_lsn, std::size_t max_bytes, ReadCallback callback) {
  std::string cached(read_cached(first_lsn, last_lsn, max_bytes));
  SegmentRead request{.first_lsn = first_lsn, .max_bytes = max_bytes};
  if (cached.empty()) {
    reach_injection_point("segment_read");
    request.location = contents_.locate_entry(first_lsn);
    request.file_name =
        get_segment_file_name(contents_.get_manifest().shard, request.location.file_id);
    request.last_lsn = std::min(last_lsn, request.location.last_lsn);
  }
  storage_.executor_.submit(
      DiskQueue::kRead, [this, &file_system = storage_.file_system_,
                         token = std::weak_ptr(history_token_), request = std::move(request),
                         cached = std::move(cached), callback = std::move(callback)]() mutable {
        auto entries = cached.empty() ? request.read_entries(file_system) : std::move(cached);
        return [this, token, request = std::move(request), entries = std::move(entries),
                callback = std::move(callback)]() mutable {
          callback(token.expired() ? make_error(ErrorCode::kCancelled, "the log was truncated")
                                   : complete_read(request, std::move(entries)));
        };
      });
}

Result<std::string> DiskLog::complete_read(const SegmentRead& request,
                                           Result<std::string> entries) {
  if (entries) {
    contents_.add_cursor(request.location.file_id, request.location.cursor);
  } else if (request.first_lsn <= get_start().lsn) {
    return make_error(ErrorCode::kCancelled, "lsn {} was trimmed", request.first_lsn);
  } else {
    storage_.options_->handle_corruption(contents_.get_manifest().shard, request.location.file_id,
                                         entries.error());
  }
  return entries;
}

Status DiskLog::store_snapshot(const SnapshotDescriptor& snapshot) {
  const Lsn lsn = snapshot.position.lsn;
  if (lsn >= get_start().lsn && lsn <= std::min(get_commit_hint(), get_end().lsn) &&
      !contents_.contains(snapshot.position)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the snapshot has epoch {} at lsn {}, but the log has epoch {}",
                      snapshot.position.epoch, lsn, get_epoch_at(lsn));
  }
  if (const Position commit = get_commit_position();
      lsn > commit.lsn && snapshot.position.epoch < commit.epoch &&
      !reach_injection_point("bug_store_snapshot_of_discarded_history")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the snapshot has epoch {} at lsn {}, but lsn {} has committed in epoch {}",
                      snapshot.position.epoch, lsn, commit.lsn, commit.epoch);
  }
  // A longer snapshot of an earlier epoch belongs to a history that the log has discarded.
  if (snapshot.position < get_snapshot_position() || lsn < get_start().lsn) {
    return make_error(ErrorCode::kAlreadyExists, "the snapshot at lsn {} is newer than lsn {}",
                      get_snapshot_position().lsn, lsn);
  }
  write_mutation(ReplaceSnapshot{snapshot});
  return {};
}

bool DiskLog::trim_to_snapshot() {
  const Position position = get_snapshot_position();
  if (position.lsn <= get_start().lsn) return true;
  if (!has_intact_snapshot() || position.lsn > get_commit_hint() || !contents_.contains(position)) {
    return false;
  }
  write_mutation(TrimEntries{position});
  return true;
}

bool DiskLog::has_intact_snapshot() const {
  return contents_.get_snapshot() && contents_.get_snapshot()->file_id != corrupt_snapshot_file_id_;
}

bool DiskLog::replace_segment(std::uint64_t file_id, const SegmentDescriptor& replacement) {
  // No journal record is needed: the old file stays until a checkpoint lists the new one.
  return contents_.replace_segment(file_id, replacement);
}

}  // namespace keelkv::log
