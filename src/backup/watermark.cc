#include "backup/watermark.h"

#include <algorithm>

#include "base/injection.h"

namespace keelkv::backup {

Status Watermark::advance_time(const LogExtents& extents, UnixMilliseconds time, Lsn read_lsn,
                               UnixMilliseconds& complete_until) {
  if (pending_ && pending_->lsn <= read_lsn) {
    complete_until = std::max(complete_until, pending_->time);
    pending_.reset();
  }
  const std::optional<Lsn> bound = extents.find_acknowledged_bound();
  if (!bound) return make_error(ErrorCode::kUnavailable, "fewer than two sites answer");
  if (*bound <= read_lsn || reach_injection_point("bug_complete_at_commit_lsn")) {
    complete_until = std::max(complete_until, time);
    pending_.reset();
  } else if (!pending_ || *bound <= pending_->lsn) {
    pending_ = Goal{time, *bound};
  }
  return {};
}

}  // namespace keelkv::backup
