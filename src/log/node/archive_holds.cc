#include "log/node/archive_holds.h"

#include <array>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/logging.h"

namespace keelkv::log {
namespace {

// Both get the same contents, one after the other, so a crash tears at most one.
constexpr std::array kFileNames{"archive-holds-0", "archive-holds-1"};
// Each sync can delay the journal's.
constexpr Duration kLsnSaveDelay = 10s;
constexpr std::size_t kMaxLocationBytes = kKiB;

Result<std::vector<ArchiveHold>> read_holds(FileSystem& file_system, const std::string& name) {
  KEELKV_ASSIGN_OR_RETURN(const auto file, file_system.open_file(name, {.read_only = true}));
  KEELKV_ASSIGN_OR_RETURN(const std::uint64_t size, file->get_size());
  KEELKV_ASSIGN_OR_RETURN(const std::string bytes, read_range(*file, 0, size));
  ByteReader reader(bytes);
  const auto checksum = reader.read_fixed<std::uint64_t>();
  const std::string_view payload = reader.read_string();
  if (reader.has_failed() || checksum != compute_checksum(payload))
    return make_error(ErrorCode::kCorruption, "checksum mismatch");
  return decode<std::vector<ArchiveHold>>(payload);
}

Status write_holds(FileSystem& file_system, const std::vector<ArchiveHold>& holds) {
  const std::string payload = encode(holds);
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_fixed(compute_checksum(payload));
  writer.write_string(payload);
  for (const char* name : kFileNames) {
    KEELKV_ASSIGN_OR_RETURN(const auto file, file_system.open_file(name, {.create = true}));
    KEELKV_RETURN_IF_ERROR(file->write(0, bytes));
    KEELKV_RETURN_IF_ERROR(file->sync());
  }
  return file_system.sync_directory();
}

}  // namespace

void ArchiveHolds::load(MonotonicTime now) {
  for (const char* name : kFileNames) {
    if (const auto holds = read_holds(file_system_, name)) {
      merge_holds(*holds, now);
    } else if (holds.error().code != ErrorCode::kNotFound) {
      log_warning("ignoring the file {}: {}", name, holds.error().message);
    }
  }
}

Status ArchiveHolds::save_changes(MonotonicTime now) {
  const std::lock_guard file_lock(file_mutex_);
  std::unique_lock lock(mutex_);
  if (now < save_deadline_) return {};
  save_deadline_ = MonotonicTime::max();
  lock.unlock();
  Status status = write_holds(file_system_, list_holds(now, /*includes_lsns=*/true));
  lock.lock();
  if (!status) save_deadline_ = MonotonicTime::min();
  return status;
}

ArchiveHolds::Record* ArchiveHolds::merge_hold(const ArchiveHold& hold, MonotonicTime now) {
  if (records_.size() >= kMaxArchiveCount && !records_.contains(hold.archive_id)) {
    const auto retired = std::ranges::find_if(
        records_, [](const auto& item) { return item.second.hold.is_retired; });
    if (hold.is_retired || retired == records_.end()) return nullptr;
    records_.erase(retired);
  }
  const auto [item, is_new] = records_.try_emplace(hold.archive_id);
  Record& record = item->second;
  if (is_new || hold.get_version() > record.hold.get_version()) {
    record = {hold, now};
    save_deadline_ = MonotonicTime::min();
  } else if (hold.get_version() == record.hold.get_version()) {
    for (const auto& [shard, lsn] : hold.archived_lsns) {
      Lsn& archived_lsn = record.hold.archived_lsns[shard];
      if (lsn > archived_lsn) save_deadline_ = std::min(save_deadline_, now + kLsnSaveDelay);
      archived_lsn = std::max(archived_lsn, lsn);
    }
  }
  return &record;
}

Status ArchiveHolds::renew_hold(const HoldTrimming& request, MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  ArchiveHold hold{.archive_id = request.archive_id,
                   .location = request.archive_location.substr(0, kMaxLocationBytes),
                   .archived_lsns = request.archived_lsns};
  const auto item = records_.find(request.archive_id);
  const bool is_active = item != records_.end() && !item->second.hold.is_retired;
  if (!is_active && hold.location.empty()) return {};
  if (item != records_.end()) hold.generation = item->second.hold.generation + (is_active ? 0 : 1);
  Record* const record = merge_hold(hold, now);
  if (record == nullptr) {
    return make_error(ErrorCode::kUnavailable,
                      "{} archives have a hold; run `keelkv backup retire` for an unused one",
                      kMaxArchiveCount);
  }
  record->renewal_time = now;
  if (!hold.location.empty()) record->hold.location = hold.location;
  return {};
}

void ArchiveHolds::merge_holds(std::span<const ArchiveHold> holds, MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  for (const ArchiveHold& hold : holds) merge_hold(hold, now);
}

std::vector<ArchiveHold> ArchiveHolds::list_holds(MonotonicTime now, bool includes_lsns) const {
  const std::lock_guard lock(mutex_);
  std::vector<ArchiveHold> holds;
  for (const auto& [id, record] : records_) {
    const ArchiveHold& hold = record.hold;
    holds.push_back({id, hold.generation, hold.is_retired, hold.location});
    if (includes_lsns) holds.back().archived_lsns = hold.archived_lsns;
    holds.back().idle_ms = (std::max(now, record.renewal_time) - record.renewal_time) / 1ms;
  }
  return holds;
}

std::optional<Lsn> ArchiveHolds::find_archived_lsn(ShardId shard) const {
  if (shard == kSystemShardId) return std::nullopt;
  const std::lock_guard lock(mutex_);
  std::optional<Lsn> lowest_lsn;
  for (const auto& [id, record] : records_) {
    const auto archived = record.hold.archived_lsns.find(shard);
    const Lsn lsn = archived != record.hold.archived_lsns.end() ? archived->second : Lsn();
    if (!record.hold.is_retired) lowest_lsn = std::min(lsn, lowest_lsn.value_or(lsn));
  }
  return lowest_lsn;
}

}  // namespace keelkv::log
