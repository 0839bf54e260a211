#pragma once

#include <future>
#include <map>

#include "backup/archive.h"
#include "backup/log_survey.h"
#include "control/cluster_map.h"
#include "io/thread_pool.h"

namespace keelkv::backup {

struct ArchiverOptions {
  io::PeerContext context;
  std::set<io::PeerAddress> log_nodes;  // The cluster map adds the others.
  // A newer snapshot is archived only this long after the previous one, unless a gap needs it.
  Duration snapshot_interval{};
  Duration retention{};  // Zero keeps everything.
};

// Copies a cluster's committed entries and its snapshots to an archive. It reads only from the log
// nodes, and no write waits for it. An archive has one archiver at a time. Not thread-safe.
class Archiver {
 public:
  Archiver(Archive& archive, ArchiverOptions options);

  // Lets the log nodes trim again, and abandons the snapshot copies.
  ~Archiver();

  // Archives what is committed now, and updates the catalog. Snapshots are copied in the background
  // and enter the catalog in a later round. After an error, the next round makes up for it.
  Status run_round();

  // The catalog as it was last written.
  const Catalog& get_catalog() const { return durable_catalog_; }
  bool has_background_work() const;

 private:
  // Once the archive reaches `lsn`, it is complete until `time`.
  struct Watermark {
    UnixMilliseconds time = 0;
    Lsn lsn = 0;
  };

  struct ShardProgress {
    std::optional<Watermark> pending_watermark;
    std::future<Result<ArchivedSnapshot>> snapshot_copy;
    std::future<Result<Lsn>> pruning;
    Lsn deleted_lsn = 0;  // Follows ShardArchive::pruned_lsn.
  };

  using Surveys = std::map<ShardId, LogSurvey>;

  Status load_catalog();
  std::set<io::PeerAddress> list_log_nodes() const;
  std::optional<log::HoldTrimming> make_trim_hold() const;
  Status follow_system_log(const LogSurvey& survey);
  Status update_shard_list(UnixMilliseconds now);
  Status archive_shards(Surveys& surveys, UnixMilliseconds now);
  Status archive_shard(ShardId shard, const LogSurvey& survey, UnixMilliseconds now);
  Status archive_entries(ShardId shard, const LogSurvey& survey, UnixMilliseconds now);
  Status skip_to_snapshot(ShardId shard, const LogSurvey& survey);
  Status advance_watermark(ShardId shard, const LogSurvey& survey, UnixMilliseconds now);
  Status collect_snapshot_copy(ShardId shard);
  bool needs_snapshot(ShardId shard, const LogSurvey& survey, UnixMilliseconds now) const;
  void start_snapshot_copy(ShardId shard, const LogSurvey& survey);
  void apply_retention(ShardArchive& shard, UnixMilliseconds now) const;
  Status prune_objects();

  Archive& archive_;
  const ArchiverOptions options_;
  std::optional<Catalog> catalog_;
  Catalog durable_catalog_;
  bool was_archive_reachable_ = false;
  bool has_held_trimming_ = false;
  control::ClusterMap map_;
  log::Position map_position_;
  UnixMilliseconds creation_time_ = 0;
  std::map<ShardId, ShardProgress> progress_;
  std::stop_source stop_source_;
  io::ThreadPool background_threads_;
};

}  // namespace keelkv::backup
