#pragma once

#include <map>

#include "log/snapshot/bulk_messages.h"

namespace keelkv::log {

// The HoldTrimming requests that are in force, one for each reader.
class TrimHolds {
 public:
  static constexpr std::size_t kMaxReaderCount = 256;

  // Fails if there are kMaxReaderCount other readers.
  Status update_hold(const HoldTrimming& request, MonotonicTime now);

  // Holds every data shard for the readers whose holds a restart has lost.
  void record_restart(MonotonicTime now) { restart_deadline_ = now + kRestartTrimDelay; }

  // Returns whether a reader has yet to read `lsn` of `shard`.
  bool is_held(ShardId shard, Lsn lsn, MonotonicTime now) const;

 private:
  struct Hold {
    std::map<ShardId, Lsn> archived_lsns;
    MonotonicTime deadline;
  };

  std::map<std::uint64_t, Hold> holds_by_reader_;
  MonotonicTime restart_deadline_ = MonotonicTime::min();
};

}  // namespace keelkv::log
