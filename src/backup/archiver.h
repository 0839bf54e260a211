#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "backup/shard_archiver.h"
#include "backup/shared_state_follower.h"
#include "backup/verifier.h"
#include "control/cluster_map.h"

namespace keelkv::backup {

struct ArchiverOptions {
  std::set<io::PeerAddress> log_nodes;  // The cluster map adds the others.
  // A newer snapshot is archived only this long after the previous one, unless a gap needs it.
  Duration snapshot_interval{};
  Duration retention{};  // Zero keeps everything.
  // If false, the hold outlasts the archiver until it expires, so that a restart leaves no gap.
  bool releases_trim_hold = true;
  // Unless this is empty, the archive gets a log::ArchiveHold with this location. An existing one
  // advances in either case.
  std::string hold_location = {};
  // Returns the log nodes that are configured now. It is called when the known ones fail.
  std::function<std::set<io::PeerAddress>()> reload_log_nodes = {};
};

// Copies a cluster's committed entries and its snapshots to an archive. It reads only from the log
// nodes, and no write waits for it. An archive has one archiver at a time. Not thread-safe.
class Archiver {
 public:
  Archiver(Archive& archive, LogNodes& log_nodes, ArchiverOptions options);

  // Abandons the snapshot copies.
  ~Archiver();

  // Archives what is committed now, and updates the catalog. Snapshot copies and verification run
  // in the background and enter the catalog in a later round. A failed round can be repeated.
  Status run_round();
  // Works like run_round(), but does not fail for damage that the catalog records.
  Status run_round_ignoring_damage();

  // Verifies some objects of every shard. The next round records the damage.
  Status verify_shards();

  // Repeats the last trim hold, which rounds do not while the archive fails or hangs, and extends
  // it to added log nodes. One other thread may call it concurrently with the other methods.
  void renew_trim_hold();

  // Returns the catalog as it was last written.
  const Catalog& get_catalog() const { return durable_catalog_; }

  std::uint64_t get_repair_count() const { return archive_.get_repair_count(); }

  // Returns the cluster's time at the start of the last round that reached two sites, or 0.
  UnixMilliseconds get_round_time() const { return round_time_; }

  // Returns whether a snapshot copy or a deletion is unfinished. Verification never finishes.
  bool has_background_work() const;
  void wait_for_background_work() const;

 private:
  struct FollowedMap {
    control::ClusterMap map;
    log::Position position;
    Watermark watermark;
    SharedStateFollower shared_state;  // Only `round_map_` uses it.
    UnixMilliseconds creation_time = 0;
  };

  void send_initial_hold();
  void end_initial_hold(bool has_catalog);
  Status check_stored_catalog();
  Status report_other_writer(const Catalog& stored);
  Status begin_archive(UnixMilliseconds now);
  Status write_catalog();
  Status archive_cluster();
  void follow_log_nodes(bool reloads_configuration = false);
  std::optional<log::HoldTrimming> update_trim_hold();
  std::optional<log::HoldTrimming> restrict_hold(std::optional<log::HoldTrimming> hold) const;
  void collect_background_results();
  std::set<io::PeerAddress> list_log_nodes() const;
  bool requests_archive_hold(const Catalog& catalog) const;
  std::optional<log::HoldTrimming> make_trim_hold(const Catalog& catalog) const;
  Status follow_system_log(const LogExtents& extents, FollowedMap& followed) const;
  Status follow_cluster_map(ClusterExtents& cluster);
  Status archive_shards(const ClusterExtents& cluster);
  void apply_retention(UnixMilliseconds now);
  Status start_background_work();

  Archive& archive_;
  LogNodes& log_nodes_;
  const ArchiverOptions options_;
  const std::uint64_t id_;  // It is random, and identifies the trim hold and the catalog's writer.

  Catalog catalog_;
  Catalog durable_catalog_;
  // The writers that the stored catalog may have: a write that failed may still have happened.
  // std::nullopt stands for no catalog. The set is empty until the catalog is loaded.
  std::set<std::optional<std::uint64_t>> expected_writer_ids_;
  // Describes the catalog of another process, which has not changed since `first_read_time`.
  struct OtherCatalog {
    UnixMilliseconds complete_until = -1;
    MonotonicTime first_read_time;
    int read_count = 0;
  } other_catalog_;
  bool is_cluster_identified_ = false;  // The cluster is known to be the archive's.
  bool is_archive_writable_ = false;
  // Until the archive first answers, every log is held, because an earlier hold may expire.
  enum class InitialHold : std::uint8_t { kUnsent, kSent, kEnded } initial_hold_{};
  // The mutex guards the next four members: the last hold and its cluster, and the log nodes that
  // the last round and the last renewal have found.
  std::mutex hold_mutex_;
  std::optional<log::HoldTrimming> trim_hold_;
  std::string held_cluster_id_;
  std::set<io::PeerAddress> holding_nodes_;
  std::set<io::PeerAddress> discovered_nodes_;
  // This is false if the last query did not find the archive's cluster, which may have been erased.
  std::atomic<bool> may_create_hold_ = true;
  FollowedMap renewal_map_;  // Only renew_trim_hold() uses it.
  UnixMilliseconds round_time_ = 0;

  FollowedMap round_map_;
  const control::ClusterMap& map_ = round_map_.map;

  std::map<ShardId, ShardArchiver> shard_archivers_;
  Verifier verifier_;
  BackgroundTask<std::optional<Verifier::Report>> verification_;
  std::stop_source stop_source_;
  io::ThreadPool background_threads_;
  io::ThreadPool verification_thread_;
};

}  // namespace keelkv::backup
