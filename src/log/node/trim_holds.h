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

  void release_archive(std::uint64_t archive_id);
  // Releases the holds that name another cluster than `cluster_id`.
  void release_other_clusters(std::string_view cluster_id);

  // Holds every data shard for the readers whose holds a restart has lost.
  void record_restart(MonotonicTime now) { restart_deadline_ = now + kRestartTrimDelay; }

  // Returns whether a reader has yet to read `lsn` of `shard`.
  bool is_held(ShardId shard, Lsn lsn, MonotonicTime now) const;

  // Returns the highest of the readers' HoldTrimming::required_snapshot_lsns.
  std::map<ShardId, Lsn> list_required_snapshots(MonotonicTime now) const;

 private:
  struct Hold {
    HoldTrimming request;
    MonotonicTime deadline;
  };

  std::map<std::uint64_t, Hold> holds_by_reader_;
  MonotonicTime restart_deadline_ = MonotonicTime::min();
};

}  // namespace keelkv::log
