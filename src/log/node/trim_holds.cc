#include "log/node/trim_holds.h"

#include <algorithm>

#include "base/injection.h"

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
  holds_by_reader_[request.reader_id] = {request.archived_lsns, now + kTrimHoldDuration};
  return {};
}

bool TrimHolds::is_held(ShardId shard, Lsn lsn, MonotonicTime now) const {
  if (shard == kSystemShardId) return false;
  return now < restart_deadline_ ||
         std::ranges::any_of(
             holds_by_reader_,
             [&](const auto& item) {
               const Hold& hold = item.second;
               const auto archived = hold.archived_lsns.find(shard);
               return now < hold.deadline &&
                      (archived == hold.archived_lsns.end() || archived->second < lsn);
             });
}

}  // namespace keelkv::log
