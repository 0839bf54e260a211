#include "backup/archiver.h"

#include <algorithm>

#include "backup/cut_finder.h"
#include "backup/shard_list.h"
#include "base/logging.h"
#include "base/parallel.h"
#include "base/random.h"
#include "control/map_snapshots.h"
#include "log/protocol/entry_time.h"

namespace keelkv::backup {
namespace {

constexpr std::size_t kConcurrentShardCount = 16;
constexpr std::size_t kBackgroundThreadCount = 2;

// A round ends after about this long, so that the catalog and the trim hold are renewed.
constexpr Duration kMaxRoundDuration = log::kTrimHoldDuration / 3;

// Another process counts as stopped once its catalog has not changed for both of these.
constexpr int kOtherWriterRoundCount = 3;
constexpr Duration kOtherWriterTimeout = 7s;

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

bool is_log_needed(const ShardArchive& shard) {
  if (shard.spans.empty()) return false;
  return !shard.removal_time || shard.spans.back().complete_until < *shard.removal_time - 1;
}

// Returns the last lost entry that no archived snapshot contains, or 0.
Lsn find_required_snapshot_lsn(const ShardArchive& shard) {
  if (shard.damage.entries.empty() || shard.removal_time) return 0;
  const Lsn lsn = std::ranges::max(shard.damage.entries, {}, &LostEntries::last_lsn).last_lsn;
  const std::vector<ReplayBase> bases = list_replay_bases(shard);
  return bases.empty() || bases.back().get_lsn() < lsn ? lsn : Lsn();
}

std::set<io::PeerAddress> list_mapped_log_nodes(const control::ClusterMap& map) {
  std::set<io::PeerAddress> nodes;
  for (const auto& [name, node] : map.nodes) {
    if (node.role != config::NodeRole::kLog) continue;
    nodes.insert(log::get_peer_address(control::make_node_address(node)));
  }
  return nodes;
}

Result<control::MapSnapshot> download_map(LogNodes& nodes, const LogExtents& extents) {
  KEELKV_ASSIGN_OR_RETURN(const auto download,
                          nodes.open_snapshot(extents.list_nodes(), kSystemShardId,
                                              extents.get_snapshot_position().lsn));
  return control::read_map_snapshot(*download);
}

// Reads the ID from the beginning of the system log.
Result<std::string> read_cluster_id(LogNodes& nodes, const LogExtents& extents) {
  if (extents.is_trimmed(1)) {
    KEELKV_ASSIGN_OR_RETURN(const control::MapSnapshot snapshot, download_map(nodes, extents));
    return snapshot.map.cluster.id;
  }
  control::ClusterMap map;
  for (CommittedReader reader(nodes, kSystemShardId, extents, {}); !reader.is_at_end();) {
    KEELKV_ASSIGN_OR_RETURN(const std::string entries, reader.read_entries());
    for (std::string_view rest = entries; const auto entry = log::take_verified_entry(rest);) {
      KEELKV_RETURN_IF_ERROR(apply_system_entry(*entry, map));
      if (map.is_initialized()) return map.cluster.id;
    }
  }
  return make_error(ErrorCode::kUnavailable, "the system log has no committed cluster ID");
}

}  // namespace

Archiver::Archiver(Archive& archive, LogNodes& log_nodes, ArchiverOptions options)
    : archive_(archive),
      log_nodes_(log_nodes),
      options_(std::move(options)),
      id_(generate_random_integer()),
      verifier_(archive),
      background_threads_("archive", kBackgroundThreadCount),
      verification_thread_("verify", 1) {
  archive_.enable_repairs();
}

Archiver::~Archiver() {
  stop_source_.request_stop();
  if (!trim_hold_ || !options_.releases_trim_hold) return;
  log::HoldTrimming release = *trim_hold_;
  release.is_released = true;
  send_trim_hold(log_nodes_, list_log_nodes(), release);
}

void Archiver::renew_trim_hold() {
  std::unique_lock lock(hold_mutex_);
  if (!trim_hold_) return;
  const log::HoldTrimming hold = *trim_hold_;
  const std::string cluster_id = held_cluster_id_;
  std::set<io::PeerAddress> nodes = holding_nodes_;
  nodes.insert(discovered_nodes_.begin(), discovered_nodes_.end());
  lock.unlock();
  const Result<LogExtents> extents =
      query_system_log(log_nodes_, nodes, cluster_id, restrict_hold(hold));
  const bool is_same_cluster = extents && follow_system_log(*extents, renewal_map_) &&
                               renewal_map_.map.cluster.id == cluster_id;
  may_create_hold_ = is_same_cluster && !extents->members.empty();
  if (!is_same_cluster) return;
  std::set<io::PeerAddress> new_nodes = list_mapped_log_nodes(renewal_map_.map);
  lock.lock();
  discovered_nodes_ = new_nodes;
  lock.unlock();
  std::erase_if(new_nodes, [&](const io::PeerAddress& node) { return nodes.contains(node); });
  send_trim_hold(log_nodes_, new_nodes, hold);
}

std::optional<log::HoldTrimming> Archiver::update_trim_hold() {
  std::optional<log::HoldTrimming> hold = make_trim_hold(durable_catalog_);
  const std::lock_guard lock(hold_mutex_);
  holding_nodes_ = list_log_nodes();
  held_cluster_id_ = durable_catalog_.cluster_id;
  if (hold) trim_hold_ = hold;
  return hold;
}

// The log nodes of a new cluster accept any archive's hold until they have learned their cluster
// ID.
std::optional<log::HoldTrimming> Archiver::restrict_hold(
    std::optional<log::HoldTrimming> hold) const {
  if (hold && !may_create_hold_) hold->archive_location.clear();
  return hold;
}

Status Archiver::run_round() {
  KEELKV_RETURN_IF_ERROR(run_round_ignoring_damage());
  return check_no_damage(catalog_, DamageScope::kAfterNewestSnapshot);
}

Status Archiver::verify_shards() {
  verification_.wait_until_finished();
  collect_background_results();
  for (auto& [id, shard] : catalog_.shards) {
    KEELKV_ASSIGN_OR_RETURN(shard.damage, verifier_.verify_shard(catalog_, id));
  }
  // The unfinished turn would report older findings.
  verifier_.abandon_turn();
  return {};
}

Status Archiver::run_round_ignoring_damage() {
  if (Status status = check_stored_catalog(); !status) {
    follow_log_nodes();
    return status;
  }
  collect_background_results();
  const Status cluster_status = archive_cluster();
  KEELKV_RETURN_IF_ERROR(is_cluster_identified_ ? write_catalog() : cluster_status);
  update_trim_hold();
  // Verification continues while the cluster is unavailable, which is when the archive matters.
  const Status background_status = start_background_work();
  KEELKV_RETURN_IF_ERROR(cluster_status);
  return background_status;
}

Status Archiver::archive_cluster() {
  const std::optional<log::HoldTrimming> hold = update_trim_hold();
  std::set<io::PeerAddress> nodes = list_log_nodes();
  {
    const std::lock_guard lock(hold_mutex_);
    nodes.insert(discovered_nodes_.begin(), discovered_nodes_.end());
  }
  Result<ClusterExtents> extents =
      query_extents(log_nodes_, nodes, restrict_hold(hold), catalog_.cluster_id);
  if (!extents) {
    may_create_hold_ = false;
    follow_log_nodes(/*reloads_configuration=*/true);
    return std::unexpected(extents.error());
  }
  ClusterExtents& cluster = *extents;
  round_time_ = cluster.start_time;
  if (catalog_.writer_id == 0) limit_version1_times(catalog_, cluster.start_time);
  if (Status status = follow_cluster_map(cluster); !status) {
    may_create_hold_ = false;
    if (status.error().code == ErrorCode::kUnavailable)
      follow_log_nodes(/*reloads_configuration=*/true);
    return status;
  }
  may_create_hold_ = !cluster.logs[kSystemShardId].members.empty();
  Status status = archive_shards(cluster);
  apply_retention(cluster.start_time);
  return status;
}

// The log nodes can be replaced while the rounds fail. The round reports its own error instead.
void Archiver::follow_log_nodes(bool reloads_configuration) {
  // The first round must correct the times in a catalog of format version 1 before it is written.
  if (!is_cluster_identified_ && catalog_.writer_id == 0) return;
  std::set<io::PeerAddress> nodes = list_log_nodes();
  if (reloads_configuration && options_.reload_log_nodes) nodes.merge(options_.reload_log_nodes());
  const Result<LogExtents> extents = query_system_log(log_nodes_, nodes, catalog_.cluster_id);
  if (!extents || !follow_system_log(*extents, round_map_) ||
      map_.cluster.id != catalog_.cluster_id)
    return;
  const std::lock_guard lock(hold_mutex_);
  holding_nodes_ = list_log_nodes();
  // Verification can then run, although the clocks disagree. A process that reaches only one site
  // must not take the archive from a working one.
  if (extents->find_acknowledged_bound()) is_cluster_identified_ = true;
}

bool Archiver::has_background_work() const {
  return std::ranges::any_of(shard_archivers_,
                             [](const auto& item) { return item.second.has_background_work(); });
}

void Archiver::wait_for_background_work() const {
  for (const auto& [id, archiver] : shard_archivers_) archiver.wait_for_background_work();
  verification_.wait_until_finished();
}

void Archiver::send_initial_hold() {
  if (options_.releases_trim_hold || initial_hold_ != InitialHold::kUnsent) return;
  initial_hold_ = InitialHold::kSent;
  const log::HoldTrimming hold{.reader_id = id_};
  send_trim_hold(log_nodes_, options_.log_nodes, hold);
  const std::lock_guard lock(hold_mutex_);
  trim_hold_ = hold;
  holding_nodes_ = options_.log_nodes;
}

void Archiver::end_initial_hold(bool has_catalog) {
  if (std::exchange(initial_hold_, InitialHold::kEnded) != InitialHold::kSent || has_catalog)
    return;
  {
    const std::lock_guard lock(hold_mutex_);
    trim_hold_.reset();
  }
  send_trim_hold(log_nodes_, options_.log_nodes, {.reader_id = id_, .is_released = true});
}

// Writing to an archive that was moved or replaced would claim objects that it does not have.
Status Archiver::check_stored_catalog() {
  send_initial_hold();
  // A location that was empty may be a file system that is mounted later.
  const bool is_first_read = durable_catalog_.cluster_id.empty();
  const Result<Catalog> stored =
      is_first_read ? read_verified_catalog(archive_) : archive_.read_catalog();
  if (stored || stored.error().code != ErrorCode::kUnavailable)
    end_initial_hold(stored.has_value());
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
                      "the archive's catalog has disappeared; move the archive back, or begin a "
                      "new one in an empty location");
  }
  return report_other_writer(*stored);
}

// Exiting while the other process runs would make two supervised backups take turns.
Status Archiver::report_other_writer(const Catalog& stored) {
  const MonotonicTime now = MonotonicClock::now();
  if (other_catalog_.complete_until != stored.complete_until) {
    other_catalog_ = {stored.complete_until, now};
    // Only the entries that the stored catalog lacks need to stay.
    if (stored.cluster_id == catalog_.cluster_id) {
      const std::lock_guard lock(hold_mutex_);
      trim_hold_ = make_trim_hold(stored);
    }
  }
  const bool has_stopped = ++other_catalog_.read_count >= kOtherWriterRoundCount &&
                           now - other_catalog_.first_read_time > kOtherWriterTimeout;
  return make_error(has_stopped ? ErrorCode::kAlreadyExists : ErrorCode::kCorruption,
                    "another process has replaced the archive's catalog; an archive takes one "
                    "backup at a time");
}

// An object does not name its cluster, so the catalog precedes all others and is never replaced.
Status Archiver::begin_archive(UnixMilliseconds now) {
  KEELKV_ASSIGN_OR_RETURN(const bool has_objects, archive_.has_shard_objects());
  if (has_objects) {
    return make_error(
        ErrorCode::kAlreadyExists,
        "the archive has objects but no catalog; put the catalog back, or begin a new "
        "archive in an empty location");
  }
  catalog_.cluster_id = map_.cluster.id;
  catalog_.creation_time = round_map_.creation_time <= now ? round_map_.creation_time : 0;
  KEELKV_RETURN_IF_ERROR(write_catalog());
  if (const auto hold = update_trim_hold()) send_trim_hold(log_nodes_, list_log_nodes(), *hold);
  return {};
}

Status Archiver::write_catalog() {
  catalog_.writer_id = id_;
  if (catalog_.archive_id == 0) catalog_.archive_id = generate_random_integer() | 1;
  catalog_.has_had_hold |= requests_archive_hold(catalog_);
  catalog_.has_cluster_version_5 |= map_.get_required_version() >= ClusterVersion::k5;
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
  return map_.is_initialized() ? list_mapped_log_nodes(map_) : options_.log_nodes;
}

// A backup of release 0.4 could take over, and would never advance the archive's hold.
bool Archiver::requests_archive_hold(const Catalog& catalog) const {
  return !options_.hold_location.empty() && map_.cluster.id == catalog.cluster_id &&
         map_.get_version() >= ClusterVersion::k4;
}

std::optional<log::HoldTrimming> Archiver::make_trim_hold(const Catalog& catalog) const {
  if (!is_archive_writable_) return std::nullopt;
  log::HoldTrimming hold{
      .reader_id = id_, .archive_id = catalog.archive_id, .cluster_id = catalog.cluster_id};
  if (requests_archive_hold(catalog)) hold.archive_location = options_.hold_location;
  for (const auto& [id, shard] : catalog.shards) {
    if (const Lsn lsn = find_required_snapshot_lsn(shard); lsn != 0)
      hold.required_snapshot_lsns[id] = lsn;
    // A removed shard's log may never have two voting members again, so that wait is limited.
    const std::optional<UnixMilliseconds> readable_time =
        shard_archivers_.contains(id) ? shard_archivers_.at(id).get_last_readable_time()
                                      : std::nullopt;
    const bool has_timed_out =
        shard.removal_time && readable_time &&
        1ms * (catalog.complete_until - std::max(*shard.removal_time, *readable_time)) >=
            log::kTrimHoldDuration;
    hold.archived_lsns[id] = is_log_needed(shard) && !has_timed_out ? shard.spans.back().end.lsn
                                                                    : log::HoldTrimming::kWholeLog;
  }
  return hold;
}

Status Archiver::follow_system_log(const LogExtents& extents, FollowedMap& followed) const {
  // The log is that of a new cluster or of a forced recovery, so the map must identify it again.
  bool is_other_log = !extents.may_contain(followed.position);
  // A new cluster's log can have the same positions, and its nodes learn their ID only later.
  const auto lacks_id = [](const MemberExtent& member) { return member.extent.cluster_id.empty(); };
  if (!is_other_log && followed.map.is_initialized() &&
      std::ranges::any_of(extents.members, lacks_id)) {
    KEELKV_ASSIGN_OR_RETURN(const std::string cluster_id, read_cluster_id(log_nodes_, extents));
    is_other_log = cluster_id != followed.map.cluster.id;
  }
  if (is_other_log) followed = {};
  if (extents.is_trimmed(followed.position.lsn + 1)) {
    KEELKV_ASSIGN_OR_RETURN(control::MapSnapshot snapshot, download_map(log_nodes_, extents));
    followed.map = std::move(snapshot.map);
    followed.position = snapshot.position;
    if (&followed == &round_map_)
      followed.shared_state.add_snapshot(followed.map, followed.position.lsn);
  }
  for (CommittedReader reader(log_nodes_, kSystemShardId, extents, followed.position);
       !reader.is_at_end();) {
    KEELKV_ASSIGN_OR_RETURN(const std::string entries, reader.read_entries());
    for (std::string_view rest = entries; const auto entry = log::take_verified_entry(rest);) {
      if (!followed.map.is_initialized())
        followed.creation_time = log::get_entry_time(entry->header);
      KEELKV_RETURN_IF_ERROR(apply_system_entry(*entry, followed.map));
      if (&followed == &round_map_) KEELKV_RETURN_IF_ERROR(followed.shared_state.add_entry(*entry));
      followed.position = entry->get_end();
    }
  }
  if (followed.map.is_initialized()) return {};
  return make_error(ErrorCode::kUnavailable, "no log node has an initialized cluster");
}

Status Archiver::follow_cluster_map(ClusterExtents& cluster) {
  const LogExtents& extents = cluster.logs[kSystemShardId];
  const auto is_unfinalized = [this] {
    return map_.is_initialized() && map_.get_version() < ClusterVersion::k4;
  };
  const bool was_unfinalized = is_unfinalized();
  Status log_status = follow_system_log(extents, round_map_);
  cluster.may_run_previous_release = was_unfinalized || is_unfinalized();
  cluster.was_upgraded = map_.settings.contains(control::kPreviousVersionKey);
  if (!map_.is_initialized()) return log_status;
  if (catalog_.cluster_id.empty()) KEELKV_RETURN_IF_ERROR(begin_archive(cluster.end_time));
  if (catalog_.cluster_id != map_.cluster.id) {
    return make_error(ErrorCode::kAlreadyExists, "the archive is of cluster {:?}, not of {:?}",
                      catalog_.cluster_id, map_.cluster.id);
  }
  is_cluster_identified_ = true;
  KEELKV_RETURN_IF_ERROR(log_status);
  const TimeRange window{catalog_.complete_until, cluster.end_time + 1};
  update_shard_list(catalog_, map_, window);
  std::vector<log::LateEntries> late_entries;
  collect_late_entries(extents, catalog_.shared_state.lsn, round_map_.position, window.latest,
                       late_entries);
  round_map_.shared_state.update_history(map_, round_map_.position.lsn, window, cluster.start_time,
                                         late_entries, catalog_.shared_state);
  merge_changes_before(catalog_.shared_state, catalog_.expired_before);
  return round_map_.watermark.advance_time(extents, cluster.start_time, round_map_.position.lsn,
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
        status = shard_archivers_.at(id).run_round(cluster, deadline, catalog_.has_had_hold,
                                                   catalog_.shards.at(id));
        return Status();
      }));
  for (const auto& [id, status] : results) {
    const ShardArchive& shard = catalog_.shards.at(id);
    const bool is_pending = is_log_needed(shard) && shard_archivers_.at(id).is_log_readable();
    if (status || (shard.removal_time && !is_pending)) continue;
    return make_error(status.error().code, "shard {}: {}", id, status.error().message);
  }
  return {};
}

// Retention counts back from the latest restorable time, so an outage does not expire everything.
void Archiver::apply_retention(UnixMilliseconds now) {
  if (options_.retention == Duration::zero()) return;
  const std::vector<TimeRange> ranges = list_ranges_without_loads(catalog_);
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
