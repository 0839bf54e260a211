#pragma once

#include <algorithm>
#include <optional>

#include "backup/log_extents.h"
#include "base/injection.h"

namespace keelkv::backup {

// Determines until which time a reader of one log has every acknowledged write.
class Watermark {
 public:
  // Raises `complete_until` for a reader that has reached `read_lsn`. `extents` was queried after
  // `time`.
  Status advance_time(const LogExtents& extents, UnixMilliseconds time, Lsn read_lsn,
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

 private:
  // Once the reader reaches `lsn`, it is complete until `time`.
  struct Goal {
    UnixMilliseconds time = 0;
    Lsn lsn = 0;
  };

  std::optional<Goal> pending_;
};

}  // namespace keelkv::backup
