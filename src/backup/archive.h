// The layout of a backup archive on an object store. See docs/formats/backup-archive.md.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <stop_token>

#include "backup/object_store.h"
#include "log/protocol/entry.h"
#include "log/snapshot/snapshot_client.h"

namespace keelkv::backup {

inline constexpr std::uint32_t kArchiveFormatVersion = 1;

struct ArchivedSnapshot {
  Lsn lsn = 0;
  UnixMilliseconds timestamp = 0;
  std::uint64_t index_checksum = 0;  // Two snapshots at one LSN differ in their bytes.
};

struct ShardArchive {
  // The entries in (gapless_after_lsn, end.lsn] are all archived.
  Lsn gapless_after_lsn = 0;
  log::Position end;
  Lsn pruned_lsn = 0;  // Older objects have expired.
  // Every write that was acknowledged before this time is at or below end.lsn.
  UnixMilliseconds complete_until = 0;
  std::vector<ArchivedSnapshot> snapshots;  // Oldest first.
  bool is_removed = false;                  // The cluster no longer has the shard.

  // Returns the time after which there is no gap, or nothing while a snapshot is needed for that.
  std::optional<UnixMilliseconds> find_gapless_since() const;
};

// Lists what is complete. Other objects are ignored.
struct Catalog {
  std::string cluster_id;
  UnixMilliseconds creation_time = 0;  // Of the cluster, or 0 if that record was trimmed.
  std::map<ShardId, ShardArchive> shards;
};

struct TimeRange {
  UnixMilliseconds earliest = 0;
  UnixMilliseconds latest = 0;
};

// Returns the latest range of times to which all shards can be restored.
std::optional<TimeRange> find_restorable_range(const Catalog& catalog);

struct LogObject {
  Lsn first_lsn = 0;
  Lsn last_lsn = 0;
};

// All calls block and are thread-safe. A damaged object is reported as kCorruption.
class Archive {
 public:
  explicit Archive(std::unique_ptr<ObjectStore> store) : store_(std::move(store)) {}

  // Fails with kNotFound if the archive is empty.
  Result<Catalog> read_catalog();
  Status write_catalog(const Catalog& catalog);

  // Objects can overlap after an interrupted round.
  Result<std::vector<LogObject>> list_log_objects(ShardId shard);
  Result<std::string> read_entries(ShardId shard, LogObject object);
  Status write_entries(ShardId shard, LogObject object, std::string_view entries);

  Result<ArchivedSnapshot> write_snapshot(ShardId shard, log::SnapshotDownload& source,
                                          const std::stop_token& stop_token);

  // The archive must outlive the result.
  Result<std::unique_ptr<log::SnapshotDownload>> open_snapshot(ShardId shard,
                                                               const ArchivedSnapshot& snapshot);

  // Deletes the entries at or below `lsn`, and the snapshots below it.
  Status delete_objects_before(ShardId shard, Lsn lsn);

 private:
  std::unique_ptr<ObjectStore> store_;
};

}  // namespace keelkv::backup
