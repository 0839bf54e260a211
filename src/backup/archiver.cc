#include "backup/archiver.h"

#include <algorithm>

#include "backup/cut_finder.h"
#include "backup/shard_list.h"
#include "base/logging.h"
#include "base/parallel.h"
#include "base/random.h"
#include "control/map_snapshots.h"

namespace keelkv::backup {
namespace {

constexpr std::size_t kConcurrentShardCount = 16;
constexpr std::size_t kBackgroundThreadCount = 2;

// A round ends after about this long, so that the catalog and the trim hold are renewed.
constexpr Duration kMaxRoundDuration = log::kTrimHoldDuration / 3;

// An archiver of format version 1 recorded the times of its own clock, which may have been ahead.
void limit_version1_times(Catalog& catalog, UnixMilliseconds now) {
  const auto limit_time = [now](UnixMilliseconds& time) {
    if (time > now + kClockToleranceMs) time = now;
  };
  limit_time(catalog.complete_until);
  limit_time(catalog.version1_end_time);
  for (auto& [id, shard] : catalog.shards) {
    for (LogSpan& span : shard.spans) limit_time(span.complete_until);
    for (ArchivedSnapshot& snapshot : shard.snapshots) {
      limit_time(snapshot.restorable_since);
      limit_time(snapshot.archive_time);
    }
    if (shard.removal_time) limit_time(*shard.removal_time);
  }
}

// A removed shard's log may never have two voting members again, so the wait for it is limited.
bool is_log_needed(const ShardArchive& shard, UnixMilliseconds now) {
  if (shard.spans.empty()) return false;
  return !shard.removal_time || (shard.spans.back().complete_until < *shard.removal_time - 1 &&
                                 1ms * (now - *shard.removal_time) < log::kTrimHoldDuration);
}

}  // namespace

Archiver::Archiver(Archive& archive, LogNodes& log_nodes, ArchiverOptions options)
    : archive_(archive),
      log_nodes_(log_nodes),
      options_(std::move(options)),
      id_(generate_random_integer()),
      verifier_(archive),
      background_threads_("archive", kBackgroundThreadCount),
      verification_thread_("verify", 1) {}

Archiver::~Archiver() {
  stop_source_.request_stop();
  if (!trim_hold_) return;
  send_trim_hold(log_nodes_, list_log_nodes(), {.reader_id = id_, .is_released = true});
}

void Archiver::renew_trim_hold() {
  std::unique_lock lock(hold_mutex_);
  if (!trim_hold_) return;
  const log::HoldTrimming hold = *trim_hold_;
  const std::set<io::PeerAddress> nodes = holding_nodes_;
  lock.unlock();
  send_trim_hold(log_nodes_, nodes, hold);
}

Status Archiver::run_round() {
  KEELKV_RETURN_IF_ERROR(check_stored_catalog());
  collect_background_results();
  const Status cluster_status = archive_cluster();
  KEELKV_RETURN_IF_ERROR(is_cluster_identified_ ? write_catalog() : cluster_status);
  // Verification continues while the cluster is unavailable, which is when the archive matters.
  const Status background_status = start_background_work();
  KEELKV_RETURN_IF_ERROR(cluster_status);
  KEELKV_RETURN_IF_ERROR(background_status);
  return check_no_damage(catalog_, DamageScope::kAfterNewestSnapshot);
}

Status Archiver::archive_cluster() {
  const std::optional<log::HoldTrimming> hold = make_trim_hold();
  if (hold) {
    const std::lock_guard lock(hold_mutex_);
    trim_hold_ = hold;
    holding_nodes_ = list_log_nodes();
  }
  KEELKV_ASSIGN_OR_RETURN(ClusterExtents cluster,
                          query_extents(log_nodes_, list_log_nodes(), hold));
  round_time_ = cluster.start_time;
  if (catalog_.writer_id == 0) limit_version1_times(catalog_, cluster.start_time);
  KEELKV_RETURN_IF_ERROR(follow_cluster_map(cluster));
  Status status = archive_shards(cluster);
  apply_retention(cluster.confirmed_time);
  return status;
}

bool Archiver::has_background_work() const {
  return std::ranges::any_of(shard_archivers_,
                             [](const auto& item) { return item.second.has_background_work(); });
}

void Archiver::wait_for_background_work() const {
  for (const auto& [id, archiver] : shard_archivers_) archiver.wait_for_background_work();
  verification_.wait_until_finished();
}

// Writing to an archive that was moved or replaced would claim objects that it does not have.
Status Archiver::check_stored_catalog() {
  const bool is_first_read = expected_writer_ids_.empty();
  const Result<Catalog> stored =
      is_first_read ? read_verified_catalog(archive_) : archive_.read_catalog();
  if (!stored && stored.error().code == ErrorCode::kCorruption && durable_catalog_.writer_id != 0) {
    log_warning("{}; it will be rewritten", stored.error().message);
    return {};
  }
  if (!stored && stored.error().code != ErrorCode::kNotFound) {
    return std::unexpected(stored.error());
  }
  const auto writer_id = stored ? std::optional(stored->writer_id) : std::nullopt;
  if (is_first_read) {
    expected_writer_ids_ = {writer_id};
    is_archive_writable_ = stored.has_value();
    catalog_ = durable_catalog_ = stored.value_or(Catalog());
  }
  if (expected_writer_ids_.contains(writer_id)) return {};
  if (!stored) {
    return make_error(ErrorCode::kNotFound,
                      "the archive's catalog has disappeared; move the archive back, or restart "
                      "the backup to begin a new one");
  }
  return make_error(ErrorCode::kCorruption,
                    "another process has replaced the archive's catalog; an archive takes one "
                    "backup at a time");
}

Status Archiver::write_catalog() {
  catalog_.writer_id = id_;
  expected_writer_ids_.insert(catalog_.writer_id);
  is_archive_writable_ = false;
  KEELKV_RETURN_IF_ERROR(archive_.write_catalog(catalog_));
  is_archive_writable_ = true;
  expected_writer_ids_ = {catalog_.writer_id};
  durable_catalog_ = catalog_;
  return {};
}

void Archiver::collect_background_results() {
  for (auto& [id, archiver] : shard_archivers_) archiver.collect_background_results();
  if (auto report = verification_.take_result().value_or(std::nullopt)) {
    ShardArchive& shard = catalog_.shards.at(report->shard);
    shard.damage = std::move(report->damage);
    shard.damage.erase_expired(shard.pruned_lsn);
  }
}

std::set<io::PeerAddress> Archiver::list_log_nodes() const {
  if (!map_.is_initialized()) return options_.log_nodes;
  std::set<io::PeerAddress> nodes;
  for (const auto& [name, node] : map_.nodes) {
    if (node.role != config::NodeRole::kLog) continue;
    nodes.insert(log::get_peer_address(control::make_node_address(node)));
  }
  return nodes;
}

std::optional<log::HoldTrimming> Archiver::make_trim_hold() const {
  if (!is_archive_writable_) return std::nullopt;
  log::HoldTrimming hold{.reader_id = id_};
  for (const auto& [id, shard] : durable_catalog_.shards) {
    hold.archived_lsns[id] = is_log_needed(shard, durable_catalog_.complete_until)
                                 ? shard.spans.back().end.lsn
                                 : log::HoldTrimming::kWholeLog;
  }
  return hold;
}

Status Archiver::follow_system_log(const LogExtents& extents) {
  if (extents.is_trimmed(map_position_.lsn + 1)) {
    KEELKV_ASSIGN_OR_RETURN(const auto download,
                            log_nodes_.open_snapshot(extents.list_nodes(), kSystemShardId,
                                                     extents.get_snapshot_position().lsn));
    KEELKV_ASSIGN_OR_RETURN(control::MapSnapshot snapshot, control::read_map_snapshot(*download));
    map_ = std::move(snapshot.map);
    map_position_ = snapshot.position;
  }
  for (CommittedReader reader(log_nodes_, kSystemShardId, extents, map_position_);
       !reader.is_at_end();) {
    KEELKV_ASSIGN_OR_RETURN(const std::string entries, reader.read_entries());
    for (std::string_view rest = entries; const auto entry = log::take_verified_entry(rest);) {
      if (!map_.is_initialized()) creation_time_ = entry->header.timestamp;
      KEELKV_RETURN_IF_ERROR(apply_system_entry(*entry, map_));
      map_position_ = entry->get_end();
    }
  }
  if (map_.is_initialized()) return {};
  return make_error(ErrorCode::kUnavailable, "no log node has an initialized cluster");
}

Status Archiver::follow_cluster_map(ClusterExtents& cluster) {
  const LogExtents& extents = cluster.logs[kSystemShardId];
  Status log_status = follow_system_log(extents);
  if (!map_.is_initialized()) return log_status;
  if (catalog_.cluster_id.empty()) {
    catalog_.cluster_id = map_.cluster.id;
    catalog_.creation_time = creation_time_ <= cluster.end_time ? creation_time_ : 0;
  }
  if (catalog_.cluster_id != map_.cluster.id) {
    return make_error(ErrorCode::kAlreadyExists, "the archive is of cluster {:?}, not of {:?}",
                      catalog_.cluster_id, map_.cluster.id);
  }
  is_cluster_identified_ = true;
  KEELKV_RETURN_IF_ERROR(log_status);
  update_shard_list(catalog_, map_, {catalog_.complete_until, cluster.end_time + 1});
  return map_watermark_.advance_time(extents, cluster.start_time, map_position_.lsn,
                                     catalog_.complete_until);
}

Status Archiver::archive_shards(const ClusterExtents& cluster) {
  const MonotonicTime deadline = MonotonicClock::now() + kMaxRoundDuration;
  const ShardArchiver::Dependencies dependencies{archive_, log_nodes_, background_threads_,
                                                 stop_source_.get_token(),
                                                 options_.snapshot_interval};
  std::vector<std::pair<ShardId, Status>> results;
  for (const auto& [id, shard] : catalog_.shards) {
    shard_archivers_.try_emplace(id, dependencies, id);
    results.emplace_back(id, Status());
  }
  // One failing shard must not stop the others.
  KEELKV_RETURN_IF_ERROR(
      run_in_parallel(results.size(), kConcurrentShardCount, [&](std::size_t index) {
        auto& [id, status] = results[index];
        status = shard_archivers_.at(id).run_round(cluster, deadline, catalog_.shards.at(id));
        return Status();
      }));
  for (const auto& [id, status] : results) {
    if (status || catalog_.shards.at(id).removal_time) continue;
    return make_error(status.error().code, "shard {}: {}", id, status.error().message);
  }
  return {};
}

// Retention counts back from the latest restorable time, so an outage does not expire everything.
void Archiver::apply_retention(UnixMilliseconds now) {
  if (options_.retention == Duration::zero()) return;
  const std::vector<TimeRange> ranges = list_restorable_ranges(catalog_);
  if (ranges.empty()) return;
  expire_before(catalog_, std::min(now, ranges.back().latest) - options_.retention / 1ms);
}

Status Archiver::start_background_work() {
  if (!verification_.is_running() && !durable_catalog_.shards.empty()) {
    verification_.start_on(verification_thread_, [this, catalog = durable_catalog_] {
      return verifier_.run_step(catalog);
    });
  }
  Status status = verification_.get_status();
  for (auto& [id, archiver] : shard_archivers_) {
    const Status pruning_status = archiver.prune_objects(durable_catalog_.shards.at(id).pruned_lsn);
    if (status) status = pruning_status;
  }
  return status;
}

}  // namespace keelkv::backup
