#pragma once

#include <algorithm>
#include <optional>

#include "backup/log_extents.h"

namespace keelkv::backup {

// Determines until which time a reader of one log has every acknowledged write.
class Watermark {
 public:
  // Raises `complete_until` for a reader that has reached `read_lsn`. `extents` was queried after
  // `time`.
  Status advance_time(const LogExtents& extents, UnixMilliseconds time, Lsn read_lsn,
                      UnixMilliseconds& complete_until);

 private:
  // Once the reader reaches `lsn`, it is complete until `time`.
  struct Goal {
    UnixMilliseconds time = 0;
    Lsn lsn = 0;
  };

  std::optional<Goal> pending_;
};

}  // namespace keelkv::backup
