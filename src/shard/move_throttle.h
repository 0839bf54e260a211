#pragma once

#include <algorithm>
#include <cstddef>

#include "base/types.h"

namespace keelkv::shard {

// Makes a slot move converge however fast its slots are written: clients may write half as many
// bytes as the target commits. The backlog is the size of their writes that the target lacks.
class MoveThrottle {
 public:
  // A backlog of this size never pauses writes.
  static constexpr std::size_t kMinLimitBytes = 128 * kKiB;

  // The scan precedes the backlog in the stream, so the backlog may grow until the scan is
  // complete.
  void record_transfer(std::size_t size_bytes, bool is_scan_complete, std::size_t backlog_bytes) {
    if (!is_scan_complete) {
      extra_bytes_ += size_bytes / 2;
      return;
    }
    extra_bytes_ = std::min(extra_bytes_ - std::min(extra_bytes_, size_bytes / 2), backlog_bytes);
  }

  std::size_t get_limit_bytes() const { return kMinLimitBytes + extra_bytes_; }

 private:
  std::size_t extra_bytes_ = 16 * kMiB;
};

}  // namespace keelkv::shard
