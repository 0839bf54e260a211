#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <span>

#include "log/snapshot/bulk_messages.h"
#include "log/storage/file_system.h"

namespace keelkv::log {

// Holds a log node's ArchiveHold records. Merging is commutative and idempotent, and an outdated
// LSN only keeps more entries. Thread-safe; only load() and save_changes() wait for the disk.
class ArchiveHolds {
 public:
  static constexpr std::size_t kMaxArchiveCount = 256;

  explicit ArchiveHolds(FileSystem& file_system) : file_system_(file_system) {}

  // Ignores a damaged file, because the other file and the other nodes have the records too.
  void load(MonotonicTime now);
  // Stores a created or retired hold at once, and changed LSNs at intervals. A later call repeats
  // what has failed.
  Status save_changes(MonotonicTime now);

  // Fails if the hold is new and there are kMaxArchiveCount others that are not retired.
  Status renew_hold(const HoldTrimming& request, MonotonicTime now);
  void merge_holds(std::span<const ArchiveHold> holds, MonotonicTime now);

  std::vector<ArchiveHold> list_holds(MonotonicTime now, bool includes_lsns) const;
  // Returns the lowest archived LSN of `shard` among the active holds.
  std::optional<Lsn> find_archived_lsn(ShardId shard) const;

 private:
  struct Record {
    ArchiveHold hold;
    MonotonicTime renewal_time;
  };

  // Returns null if there is no room. The caller holds `mutex_`.
  Record* merge_hold(const ArchiveHold& hold, MonotonicTime now);

  FileSystem& file_system_;
  std::mutex file_mutex_;
  mutable std::mutex mutex_;
  std::map<std::uint64_t, Record> records_;
  MonotonicTime save_deadline_ = MonotonicTime::max();
};

}  // namespace keelkv::log
