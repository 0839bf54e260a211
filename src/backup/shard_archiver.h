#pragma once

#include "backup/archive.h"
#include "backup/background_task.h"
#include "backup/watermark.h"

namespace keelkv::backup {

// Copies one shard's entries and snapshots to the archive, and deletes its expired objects. Each
// `state` argument is the shard's entry in the catalog. Not thread-safe.
class ShardArchiver {
 public:
  struct Dependencies {
    Archive& archive;
    LogNodes& log_nodes;
    io::ThreadPool& background_threads;
    std::stop_token stop_token;
    Duration snapshot_interval{};
  };

  ShardArchiver(Dependencies dependencies, ShardId shard)
      : dependencies_(std::move(dependencies)), shard_(shard) {}

  // Call it before querying the extents, whose end_time then follows every collected snapshot.
  void collect_background_results();

  // Archives the committed entries until `deadline`, and starts a snapshot copy if one is due.
  // With `has_hold`, it fails for a limited time instead of skipping entries that a member may
  // have.
  Status run_round(const ClusterExtents& cluster, MonotonicTime deadline, bool has_hold,
                   ShardArchive& state);

  // Starts to delete what is below `pruned_lsn`, which must come from a durable catalog.
  Status prune_objects(Lsn pruned_lsn);

  bool has_background_work() const;
  void wait_for_background_work() const;

  // Returns whether two sites offered the log in the last round.
  bool is_log_readable() const { return is_log_readable_; }
  // Returns the time of the last such round, or else that of the first round.
  std::optional<UnixMilliseconds> get_last_readable_time() const { return last_readable_time_; }

 private:
  struct SnapshotCopy {
    ArchivedSnapshot snapshot;
    SlotSet loading_slots;  // They are read only if the archived entries do not show them.
  };

  void track_loads_from_snapshot(const SnapshotCopy& copy, UnixMilliseconds now,
                                 ShardArchive& state) const;
  void add_snapshot(ArchivedSnapshot snapshot, UnixMilliseconds now, ShardArchive& state) const;
  void skip_trimmed_entries(const LogExtents& extents, ShardArchive& state) const;
  Status archive_entries(const LogExtents& extents, UnixMilliseconds now, MonotonicTime deadline,
                         ShardArchive& state) const;
  bool needs_snapshot(const LogExtents& extents, UnixMilliseconds now,
                      const ShardArchive& state) const;
  void start_snapshot_copy(const LogExtents& extents, bool reads_loading_slots);

  const Dependencies dependencies_;
  const ShardId shard_;
  Watermark watermark_;
  BackgroundTask<SnapshotCopy> snapshot_copy_;
  std::optional<SnapshotCopy> copied_snapshot_;  // It is not in the catalog yet.
  BackgroundTask<Lsn> pruning_;
  Lsn deleted_lsn_ = 0;  // It follows ShardArchive::pruned_lsn.
  bool is_log_readable_ = false;
  std::optional<UnixMilliseconds> last_readable_time_;
};

}  // namespace keelkv::backup
