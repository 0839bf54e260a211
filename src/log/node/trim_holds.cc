#include "log/node/trim_holds.h"

#include <algorithm>

#include "base/injection.h"
#include "log/protocol/membership.h"

namespace keelkv::log {

Status TrimHolds::update_hold(const HoldTrimming& request, MonotonicTime now) {
  std::erase_if(holds_by_reader_, [&](const auto& item) {
    return item.first == request.reader_id || item.second.deadline <= now ||
           reach_injection_point("bug_share_one_trim_hold");
  });
  if (request.is_released) return {};
  if (holds_by_reader_.size() >= kMaxReaderCount) {
    return make_error(ErrorCode::kUnavailable, "{} backups already hold the trimming",
                      kMaxReaderCount);
  }
  holds_by_reader_[request.reader_id] = {request, now + kTrimHoldDuration};
  return {};
}

void TrimHolds::release_archive(std::uint64_t archive_id) {
  std::erase_if(holds_by_reader_,
                [&](const auto& item) { return item.second.request.archive_id == archive_id; });
}

void TrimHolds::release_other_clusters(std::string_view cluster_id) {
  std::erase_if(holds_by_reader_, [&](const auto& item) {
    return are_different_clusters(item.second.request.cluster_id, cluster_id);
  });
}

std::map<ShardId, Lsn> TrimHolds::list_required_snapshots(MonotonicTime now) const {
  std::map<ShardId, Lsn> lsns;
  for (const auto& [id, hold] : holds_by_reader_) {
    if (hold.deadline <= now) continue;
    for (const auto& [shard, lsn] : hold.request.required_snapshot_lsns)
      lsns[shard] = std::max(lsns[shard], lsn);
  }
  return lsns;
}

bool TrimHolds::is_held(ShardId shard, Lsn lsn, MonotonicTime now) const {
  if (shard == kSystemShardId) return false;
  return now < restart_deadline_ ||
         std::ranges::any_of(
             holds_by_reader_,
             [&](const auto& item) {
               const Hold& hold = item.second;
               const auto archived = hold.request.archived_lsns.find(shard);
               return now < hold.deadline &&
                      (archived == hold.request.archived_lsns.end() || archived->second < lsn);
             });
}

}  // namespace keelkv::log
