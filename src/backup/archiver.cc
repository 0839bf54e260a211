#include "backup/archiver.h"

#include <algorithm>

#include "backup/system_log_replay.h"
#include "base/logging.h"
#include "base/parallel.h"
#include "control/map_snapshots.h"

namespace keelkv::backup {
namespace {

constexpr std::size_t kConcurrentShardCount = 16;
constexpr std::size_t kBackgroundThreadCount = 2;
constexpr std::size_t kTargetObjectBytes = 16 * kMiB;

// A round ends after about this long, so that the catalog and the trim hold are renewed.
constexpr Duration kMaxRoundDuration = log::kTrimHoldDuration / 3;

template <typename T>
bool is_ready(const std::future<T>& future) {
  return future.valid() && future.wait_for(0s) == std::future_status::ready;
}

template <typename Function>
auto submit_task(io::ThreadPool& pool, Function function) {
  std::packaged_task<std::invoke_result_t<Function>()> task(std::move(function));
  auto future = task.get_future();
  pool.submit(std::move(task));
  return future;
}

}  // namespace

Archiver::Archiver(Archive& archive, ArchiverOptions options)
    : archive_(archive),
      options_(std::move(options)),
      background_threads_("archive", kBackgroundThreadCount) {}

Archiver::~Archiver() {
  stop_source_.request_stop();
  if (has_held_trimming_) survey_logs(options_.context, list_log_nodes(), log::HoldTrimming{});
}

Status Archiver::run_round() {
  KEELKV_RETURN_IF_ERROR(load_catalog());
  const UnixMilliseconds now = get_unix_milliseconds();
  has_held_trimming_ |= was_archive_reachable_;
  Surveys surveys = survey_logs(options_.context, list_log_nodes(), make_trim_hold());
  KEELKV_RETURN_IF_ERROR(follow_system_log(surveys[kSystemShardId]));
  KEELKV_RETURN_IF_ERROR(update_shard_list(now));
  const Status shard_status = archive_shards(surveys, now);

  was_archive_reachable_ = false;
  KEELKV_RETURN_IF_ERROR(archive_.write_catalog(*catalog_));
  was_archive_reachable_ = true;
  durable_catalog_ = *catalog_;
  KEELKV_RETURN_IF_ERROR(prune_objects());
  return shard_status;
}

bool Archiver::has_background_work() const {
  return std::ranges::any_of(progress_, [](const auto& item) {
    return item.second.snapshot_copy.valid() || item.second.pruning.valid();
  });
}

Status Archiver::load_catalog() {
  if (catalog_) return {};
  Result<Catalog> catalog = archive_.read_catalog();
  if (!catalog && catalog.error().code != ErrorCode::kNotFound) {
    return std::unexpected(catalog.error());
  }
  catalog_ = durable_catalog_ = std::move(catalog).value_or(Catalog());
  return {};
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
  if (!was_archive_reachable_) return std::nullopt;
  log::HoldTrimming hold;
  for (const auto& [id, shard] : durable_catalog_.shards) hold.archived_lsns[id] = shard.end.lsn;
  return hold;
}

Status Archiver::follow_system_log(const LogSurvey& survey) {
  if (survey.is_trimmed(map_position_.lsn + 1)) {
    KEELKV_ASSIGN_OR_RETURN(control::MapSnapshot snapshot,
                            control::download_map_snapshot(options_.context, survey.list_nodes(),
                                                           survey.get_snapshot_lsn()));
    map_ = std::move(snapshot.map);
    map_position_ = snapshot.position;
  }
  for (CommittedReader reader(options_.context, kSystemShardId, survey, map_position_);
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

Status Archiver::update_shard_list(UnixMilliseconds now) {
  if (!catalog_->cluster_id.empty() && catalog_->cluster_id != map_.cluster.id) {
    return make_error(ErrorCode::kAlreadyExists, "the archive is of cluster {:?}, not of {:?}",
                      catalog_->cluster_id, map_.cluster.id);
  }
  catalog_->cluster_id = map_.cluster.id;
  catalog_->creation_time = std::max(catalog_->creation_time, creation_time_);
  catalog_->shards.try_emplace(kSystemShardId);
  for (const auto& [id, shard] : map_.shards) {
    if (shard.state == control::ShardState::kActive) catalog_->shards.try_emplace(id);
  }
  for (auto& [id, shard] : catalog_->shards) {
    progress_.try_emplace(id);
    const auto record = map_.shards.find(id);
    const bool is_active =
        record != map_.shards.end() && record->second.state == control::ShardState::kActive;
    shard.is_removed = id != kSystemShardId && !is_active;
    apply_retention(shard, now);
  }
  return {};
}

Status Archiver::archive_shards(Surveys& surveys, UnixMilliseconds now) {
  std::vector<std::pair<ShardId, Status>> results;
  for (const auto& [id, shard] : catalog_->shards) {
    if (!shard.is_removed || surveys.contains(id)) results.emplace_back(id, Status());
    surveys.try_emplace(id);
  }
  // One failing shard must not stop the others.
  KEELKV_RETURN_IF_ERROR(
      run_in_parallel(results.size(), kConcurrentShardCount, [&](std::size_t index) {
        auto& [id, status] = results[index];
        status = archive_shard(id, surveys.at(id), now);
        return Status();
      }));
  for (const auto& [id, status] : results) {
    if (status || catalog_->shards.at(id).is_removed) continue;
    return make_error(status.error().code, "shard {}: {}", id, status.error().message);
  }
  return {};
}

Status Archiver::archive_shard(ShardId shard, const LogSurvey& survey, UnixMilliseconds now) {
  const Status copy_status = collect_snapshot_copy(shard);
  KEELKV_RETURN_IF_ERROR(archive_entries(shard, survey, now));
  KEELKV_RETURN_IF_ERROR(advance_watermark(shard, survey, now));
  if (needs_snapshot(shard, survey, now)) start_snapshot_copy(shard, survey);
  return copy_status;
}

Status Archiver::archive_entries(ShardId shard, const LogSurvey& survey, UnixMilliseconds now) {
  ShardArchive& state = catalog_->shards.at(shard);
  if (survey.find_acknowledged_bound().value_or(state.end.lsn) < state.end.lsn) {
    return make_error(ErrorCode::kCorruption,
                      "the log ends before archived lsn {}; after a forced recovery, start a new "
                      "archive",
                      state.end.lsn);
  }
  if (survey.is_trimmed(state.end.lsn + 1)) KEELKV_RETURN_IF_ERROR(skip_to_snapshot(shard, survey));
  CommittedReader reader(options_.context, shard, survey, state.end);
  while (!reader.is_at_end()) {
    std::string entries;
    while (!reader.is_at_end() && entries.size() < kTargetObjectBytes) {
      KEELKV_ASSIGN_OR_RETURN(const std::string more_entries, reader.read_entries());
      entries += more_entries;
    }
    const LogObject object{state.end.lsn + 1, reader.get_position().lsn};
    KEELKV_RETURN_IF_ERROR(archive_.write_entries(shard, object, entries));
    state.end = reader.get_position();
    if (1ms * (get_unix_milliseconds() - now) > kMaxRoundDuration) break;
  }
  return {};
}

Status Archiver::skip_to_snapshot(ShardId shard, const LogSurvey& survey) {
  KEELKV_ASSIGN_OR_RETURN(const auto download,
                          log::SnapshotDownload::open(options_.context, survey.list_nodes(), shard,
                                                      survey.get_snapshot_lsn()));
  const log::SnapshotDescription& description = download->get_index().description;
  ShardArchive& state = catalog_->shards.at(shard);
  if (state.complete_until != 0) {
    log_warning("shard {}: lsn {} to {} were trimmed before they were archived", shard,
                state.end.lsn + 1, description.lsn);
  }
  state.gapless_after_lsn = description.lsn;
  state.end = {description.epoch, description.lsn};
  return {};
}

Status Archiver::advance_watermark(ShardId shard, const LogSurvey& survey, UnixMilliseconds now) {
  ShardArchive& state = catalog_->shards.at(shard);
  std::optional<Watermark>& pending = progress_.at(shard).pending_watermark;
  if (pending && pending->lsn <= state.end.lsn) {
    state.complete_until = std::exchange(pending, std::nullopt)->time;
  }
  const std::optional<Lsn> bound = survey.find_acknowledged_bound();
  if (!bound) return make_error(ErrorCode::kUnavailable, "fewer than two sites answer");
  if (*bound <= state.end.lsn) {
    state.complete_until = now;
    pending.reset();
  } else if (!pending || *bound <= pending->lsn) {
    pending = Watermark{now, *bound};
  }
  return {};
}

Status Archiver::collect_snapshot_copy(ShardId shard) {
  std::future<Result<ArchivedSnapshot>>& copy = progress_.at(shard).snapshot_copy;
  if (!is_ready(copy)) return {};
  KEELKV_ASSIGN_OR_RETURN(const ArchivedSnapshot snapshot, copy.get());
  catalog_->shards.at(shard).snapshots.push_back(snapshot);
  log_info("shard {}: archived the snapshot at lsn {}", shard, snapshot.lsn);
  return {};
}

bool Archiver::needs_snapshot(ShardId shard, const LogSurvey& survey, UnixMilliseconds now) const {
  const ShardArchive& state = catalog_->shards.at(shard);
  const ArchivedSnapshot newest =
      state.snapshots.empty() ? ArchivedSnapshot() : state.snapshots.back();
  if (progress_.at(shard).snapshot_copy.valid() || survey.get_snapshot_lsn() <= newest.lsn) {
    return false;
  }
  return !state.find_gapless_since() ||
         1ms * (now - newest.timestamp) >= options_.snapshot_interval;
}

void Archiver::start_snapshot_copy(ShardId shard, const LogSurvey& survey) {
  progress_.at(shard).snapshot_copy =
      submit_task(background_threads_, [this, shard, survey]() -> Result<ArchivedSnapshot> {
        KEELKV_ASSIGN_OR_RETURN(const auto download,
                                log::SnapshotDownload::open(options_.context, survey.list_nodes(),
                                                            shard, survey.get_snapshot_lsn()));
        return archive_.write_snapshot(shard, *download, stop_source_.get_token());
      });
}

void Archiver::apply_retention(ShardArchive& shard, UnixMilliseconds now) const {
  if (options_.retention == Duration::zero()) return;
  // The newest expired snapshot is the base of the earliest time that is retained.
  const auto first_retained = std::ranges::find_if(shard.snapshots, [&](const auto& snapshot) {
    return 1ms * (now - snapshot.timestamp) <= options_.retention || snapshot.lsn > shard.end.lsn;
  });
  if (first_retained == shard.snapshots.begin()) return;
  shard.snapshots.erase(shard.snapshots.begin(), first_retained - 1);
  shard.pruned_lsn = shard.snapshots.front().lsn;
  shard.gapless_after_lsn = std::max(shard.gapless_after_lsn, shard.pruned_lsn);
}

Status Archiver::prune_objects() {
  for (const auto& [id, shard] : durable_catalog_.shards) {
    ShardProgress& progress = progress_.at(id);
    if (is_ready(progress.pruning)) {
      KEELKV_ASSIGN_OR_RETURN(progress.deleted_lsn, progress.pruning.get());
    }
    if (progress.pruning.valid() || progress.deleted_lsn >= shard.pruned_lsn) continue;
    progress.pruning =
        submit_task(background_threads_, [this, id = id, lsn = shard.pruned_lsn]() -> Result<Lsn> {
          KEELKV_RETURN_IF_ERROR(archive_.delete_objects_before(id, lsn));
          return lsn;
        });
  }
  return {};
}

}  // namespace keelkv::backup
