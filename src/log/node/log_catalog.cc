#include "log/node/log_catalog.h"

#include "base/logging.h"

namespace keelkv::log {
namespace {

constexpr Duration kSyncTimeout = 10s;
// This is long enough to load the largest shard.
constexpr Duration kMaxTrimDelay = 2min;
// Covers the moment between a reader's download and the start of its feed.
constexpr Duration kReaderGracePeriod = 1500ms;
constexpr std::size_t kMaxReadBytes = kMiB;

LogDescription describe(const DiskLog& log) {
  const LogContents& contents = log.get_contents();
  const Lsn first_unwritten_lsn =
      contents.get_tail().get_first_unwritten_lsn().value_or(log.get_end().lsn + 1);
  return {contents.get_manifest(), first_unwritten_lsn - 1, contents.is_last_segment_sealed()};
}

}  // namespace

LogCatalog::LogCatalog(io::EventLoop& loop, DiskStorage& storage, LogService& service,
                       FileSystem& file_system, std::string site,
                       std::function<void()> request_poll)
    : loop_(loop),
      storage_(storage),
      service_(service),
      site_(std::move(site)),
      request_poll_(std::move(request_poll)),
      archive_holds_(file_system) {
  archive_holds_.load(MonotonicClock::now());
  has_awaited_holds_ = !service_.list_logs().empty();
  if (has_awaited_holds_) trim_holds_.record_restart(MonotonicClock::now());
}

template <typename Function>
std::invoke_result_t<Function> LogCatalog::run_on_loop(Function function) {
  std::packaged_task<std::invoke_result_t<Function>()> task(std::move(function));
  auto result = task.get_future();
  loop_.post([this, task = std::move(task)]() mutable {
    task();
    request_poll_();
  });
  return result.get();
}

template <typename Function>
std::invoke_result_t<Function, DiskLog&> LogCatalog::run_on_log(ShardId shard, Function function) {
  return run_on_loop([&]() -> std::invoke_result_t<Function, DiskLog&> {
    if (!service_.has_log(shard)) {
      return make_error(ErrorCode::kNotFound, "shard {} has no log here", shard);
    }
    return function(*storage_.find_log(shard));
  });
}

LogExtent LogCatalog::get_extent(ShardId shard) const {
  const DiskLog& log = *storage_.find_log(shard);
  return {.shard = shard,
          .trim_lsn = log.get_start().lsn,
          .snapshot = log.get_snapshot_position(),
          .is_snapshot_intact = log.has_intact_snapshot(),
          .commit_lsn = log.get_commit_hint(),
          .last_lsn = log.get_end().lsn,
          .is_voting = service_.is_voting(shard),
          .last_epoch = log.get_end().epoch,
          .cluster_id = storage_.get_cluster_id(),
          .reports_late_entries = true,
          .late_entries = log.list_late_entries()};
}

LogOverview LogCatalog::make_overview(ShardId shard) const {
  LogOverview log{.extent = get_extent(shard)};
  const LogStatus status = service_.get_status(shard).value();
  for (const Member& member : status.state.membership) {
    if (member.node.site == site_) {
      log.local_member = get_peer_address(member.node);
    } else {
      log.peers.push_back(get_peer_address(member.node));
    }
  }
  return log;
}

bool LogCatalog::has_moved_here(ShardId shard) const {
  const LogStatus status = service_.get_status(shard).value();
  return std::ranges::any_of(status.state.membership, [this](const Member& member) {
    return member.node.site == site_ && member.move_epoch != 0;
  });
}

// These holds can last for days, so they leave a quarter of the logs' room to the next writes.
bool LogCatalog::has_room_for_archive_holds() const {
  std::uint64_t log_bytes = 0;
  for (const ShardId shard : service_.list_logs())
    log_bytes += storage_.find_log(shard)->get_size_bytes();
  const StorageStatistics statistics = storage_.get_statistics();
  return !statistics.is_disk_full &&
         statistics.space.free_bytes >= (2 * statistics.headroom_bytes) + (log_bytes / 3);
}

bool LogCatalog::is_held_by_archive(ShardId shard, Lsn lsn) const {
  return archive_holds_.find_archived_lsn(shard).value_or(lsn) < lsn;
}

void LogCatalog::describe_holds(LogNodeStatus& status) const {
  const MonotonicTime now = MonotonicClock::now();
  status.archive_holds = archive_holds_.list_holds(now, /*includes_lsns=*/true);
  for (ArchiveHold& hold : status.archive_holds) {
    std::map<ShardId, Lsn> archived_lsns = std::exchange(hold.archived_lsns, {});
    for (const ShardId shard : service_.list_logs()) {
      if (!hold.is_retired && shard != kSystemShardId &&
          archived_lsns[shard] < storage_.find_log(shard)->get_start().lsn) {
        hold.archived_lsns[shard] = archived_lsns[shard];
      }
    }
  }
  status.required_snapshot_lsns = trim_holds_.list_required_snapshots(now);
  if (storage_.get_statistics().is_space_low()) return;
  const bool has_room = has_room_for_archive_holds();
  for (const ShardId shard : service_.list_logs()) {
    if (trim_holds_.is_held(shard, HoldTrimming::kWholeLog, now) ||
        (has_room && is_held_by_archive(shard, HoldTrimming::kWholeLog))) {
      status.held_shards.push_back(shard);
    }
    const DiskLog& log = *storage_.find_log(shard);
    // After a restart, the stored LSN can be below the trim point although no entry is missing.
    const Lsn lsn =
        std::max(archive_holds_.find_archived_lsn(shard).value_or(HoldTrimming::kWholeLog),
                 log.get_start().lsn);
    if (has_room && lsn < log.get_snapshot_position().lsn) status.unarchived_lsns[shard] = lsn + 1;
  }
}

// A reader that a trim overtakes loads the whole snapshot, and that load makes other readers lag.
bool LogCatalog::should_delay_trim(ShardId shard, Lsn lsn) {
  if (storage_.get_statistics().is_space_low()) return false;
  const MonotonicTime now = MonotonicClock::now();
  // A hold can arrive before this node has learned its cluster ID.
  trim_holds_.release_other_clusters(storage_.get_cluster_id());
  // A running backup may not know yet that this node has been added.
  if (!has_awaited_holds_ && has_moved_here(shard)) {
    has_awaited_holds_ = true;
    trim_holds_.record_restart(now);
  }
  if (trim_holds_.is_held(shard, lsn, now)) return true;
  if (is_held_by_archive(shard, lsn) && has_room_for_archive_holds()) return true;
  if (service_.has_reader_before(shard, lsn) || !storage_.list_open_snapshots(shard).empty()) {
    trim_delays_.try_emplace(shard, TrimDelay{.start_time = now}).first->second.last_reader_time =
        now;
  }
  const auto delay = trim_delays_.find(shard);
  return delay != trim_delays_.end() && now < delay->second.start_time + kMaxTrimDelay &&
         now < delay->second.last_reader_time + kReaderGracePeriod;
}

void LogCatalog::handle_sync() {
  while (!sync_waiters_.empty() && sync_waiters_.begin()->first <= storage_.get_synced_sequence()) {
    sync_waiters_.extract(sync_waiters_.begin()).mapped().set_value();
  }
}

Status LogCatalog::wait_until_synced() {
  const std::future<void> synced = run_on_loop([this] {
    auto waiter = sync_waiters_.emplace(storage_.get_write_sequence(), std::promise<void>());
    std::future<void> future = waiter->second.get_future();
    handle_sync();
    return future;
  });
  if (synced.wait_for(kSyncTimeout) == std::future_status::ready) return {};
  return make_error(ErrorCode::kTimeout, "no journal sync in {:g} s", to_seconds(kSyncTimeout));
}

Result<std::vector<LogExtent>> LogCatalog::list_durable_extents() {
  std::vector<LogExtent> extents;
  run_on_loop([&] {
    for (const ShardId shard : service_.list_logs()) {
      extents.push_back(get_extent(shard));
    }
  });
  KEELKV_RETURN_IF_ERROR(wait_until_synced());
  return extents;
}

bool LogCatalog::is_space_low() {
  return run_on_loop([this] { return storage_.get_statistics().is_space_low(); });
}

std::vector<LogOverview> LogCatalog::list_logs() {
  return run_on_loop([this] {
    std::vector<LogOverview> logs;
    for (const ShardId shard : service_.list_logs()) logs.push_back(make_overview(shard));
    return logs;
  });
}

Result<LogOverview> LogCatalog::get_overview(ShardId shard) {
  return run_on_log(shard, [&](DiskLog&) -> Result<LogOverview> { return make_overview(shard); });
}

Result<LogDescription> LogCatalog::describe_log(ShardId shard) {
  return run_on_log(shard, [](DiskLog& log) -> Result<LogDescription> { return describe(log); });
}

bool LogCatalog::contains(ShardId shard, Position position) {
  const auto test = [&](DiskLog& log) -> Result<bool> {
    return log.get_contents().contains(position);
  };
  return run_on_log(shard, test).value_or(false);
}

Result<std::string> LogCatalog::read_entries(const ReadEntries& request) {
  const auto entries = std::make_shared<std::promise<Result<std::string>>>();
  std::future<Result<std::string>> result = entries->get_future();
  KEELKV_RETURN_IF_ERROR(run_on_log(request.shard, [&](DiskLog& log) -> Status {
    const Lsn first_lsn = request.previous.lsn + 1;
    const Lsn end_lsn = std::min(request.last_lsn, log.get_end().lsn);
    if (first_lsn <= log.get_start().lsn || first_lsn > end_lsn) {
      return make_error(ErrorCode::kNotFound, "lsn {} of shard {} is not in ({}, {}]", first_lsn,
                        request.shard, log.get_start().lsn, end_lsn);
    }
    if (!log.get_contents().contains(request.previous)) {
      return make_error(ErrorCode::kInvalidArgument, "lsn {} of shard {} has epoch {}, not {}",
                        request.previous.lsn, request.shard, log.get_epoch_at(request.previous.lsn),
                        request.previous.epoch);
    }
    log.read(first_lsn, end_lsn, kMaxReadBytes,
             [entries](Result<std::string> bytes) { entries->set_value(std::move(bytes)); });
    return {};
  }));
  return result.get();
}

std::optional<ReadRequest> LogCatalog::make_catch_up_request(ShardId shard) {
  return run_on_loop([&] { return service_.make_catch_up_request(shard); });
}

Result<std::vector<SegmentRange>> LogCatalog::list_segments(const ListSegments& request) {
  return run_on_loop([&] {
    return list_segment_ranges(service_, storage_, request.shard, request.read, request.max_count);
  });
}

Status LogCatalog::adopt_segment(ShardId shard, const CopiedSegment& segment) {
  return run_on_loop([&] { return log::adopt_segment(service_, storage_, shard, segment); });
}

void LogCatalog::finish_segment_copy(ShardId shard, bool has_failed) {
  run_on_loop([&] { service_.finish_segment_copy(shard, has_failed); });
}

Result<SnapshotHandle> LogCatalog::open_snapshot(ShardId shard,
                                                 std::optional<std::uint64_t> index_checksum) {
  return run_on_log(shard, [&](DiskLog& log) -> Result<SnapshotHandle> {
    // A corrupt snapshot is served too: its other sections may be the only intact ones.
    const SnapshotHandle& current = log.get_contents().get_snapshot();
    if (current && index_checksum.value_or(current->index_checksum) == current->index_checksum) {
      return current;
    }
    for (const SnapshotHandle& snapshot : storage_.list_open_snapshots(shard)) {
      if (snapshot->index_checksum == index_checksum) return snapshot;
    }
    return make_error(ErrorCode::kNotFound, "shard {} has no such snapshot here", shard);
  });
}

Status LogCatalog::store_snapshot(ShardId shard, const SnapshotDescriptor& snapshot,
                                  bool must_be_in_log) {
  return run_on_log(shard, [&](DiskLog& log) -> Status {
    if (must_be_in_log && !log.get_contents().contains(snapshot.position)) {
      return make_error(ErrorCode::kCancelled, "the log does not contain lsn {} of epoch {}",
                        snapshot.position.lsn, snapshot.position.epoch);
    }
    KEELKV_RETURN_IF_ERROR(log.store_snapshot(snapshot));
    service_.handle_snapshot_stored(shard);
    return {};
  });
}

Status LogCatalog::trim_log(ShardId shard, Lsn attested_lsn) {
  return run_on_log(shard, [&](DiskLog& log) -> Status {
    const Lsn lsn = log.get_snapshot_position().lsn;
    if (lsn <= attested_lsn && !should_delay_trim(shard, lsn) && log.trim_to_snapshot()) {
      trim_delays_.erase(shard);
      service_.handle_snapshot_stored(shard);
    }
    return {};
  });
}

Status LogCatalog::hold_trimming(const HoldTrimming& request) {
  KEELKV_RETURN_IF_ERROR(run_on_loop([&]() -> Status {
    KEELKV_RETURN_IF_ERROR(trim_holds_.update_hold(request, MonotonicClock::now()));
    if (request.archive_id == 0 ||
        are_different_clusters(request.cluster_id, storage_.get_cluster_id())) {
      return {};
    }
    return archive_holds_.renew_hold(request, MonotonicClock::now());
  }));
  // The backup must go on while the disk is full. The SnapshotSynchronizer reports the error.
  std::ignore = archive_holds_.save_changes(MonotonicClock::now());
  return {};
}

std::optional<ExchangeArchiveHolds> LogCatalog::make_hold_exchange() {
  return run_on_loop([this]() -> std::optional<ExchangeArchiveHolds> {
    if (storage_.get_cluster_version() < ClusterVersion::k4) return std::nullopt;
    return ExchangeArchiveHolds{
        storage_.get_cluster_id(),
        archive_holds_.list_holds(MonotonicClock::now(), /*includes_lsns=*/true)};
  });
}

Result<std::vector<ArchiveHold>> LogCatalog::exchange_holds(const ExchangeArchiveHolds& request) {
  KEELKV_RETURN_IF_ERROR(run_on_loop([&]() -> Status {
    if (are_different_clusters(request.cluster_id, storage_.get_cluster_id())) {
      return make_error(ErrorCode::kInvalidArgument, "the node is of cluster {:?}, not of {:?}",
                        storage_.get_cluster_id(), request.cluster_id);
    }
    const MonotonicTime now = MonotonicClock::now();
    const auto previous_holds = archive_holds_.list_holds(now, /*includes_lsns=*/false);
    archive_holds_.merge_holds(request.holds, now);
    // A stopped backup's own hold would last for another minute.
    for (const ArchiveHold& hold : find_active_holds(previous_holds)) {
      if (std::ranges::any_of(request.holds, [&](const ArchiveHold& other) {
            return other.archive_id == hold.archive_id && other.is_retired &&
                   other.generation >= hold.generation;
          })) {
        trim_holds_.release_archive(hold.archive_id);
      }
    }
    return {};
  }));
  KEELKV_RETURN_IF_ERROR(archive_holds_.save_changes(MonotonicClock::now()));
  return archive_holds_.list_holds(MonotonicClock::now(), /*includes_lsns=*/true);
}

void LogCatalog::report_corrupt_snapshot(ShardId shard, std::uint64_t file_id, const Error& error) {
  run_on_loop([&] {
    DiskLog* log = storage_.find_log(shard);
    if (log == nullptr || !log->has_intact_snapshot()) return;
    if (log->get_contents().get_snapshot()->file_id != file_id) return;
    log_warning("shard {}: the snapshot is damaged: {}", shard, error.message);
    log->mark_snapshot_corrupt(file_id);
    service_.handle_snapshot_stored(shard);
  });
}

Status LogCatalog::seal_last_segment(ShardId shard) {
  return run_on_log(shard, [](DiskLog& log) -> Status {
    log.seal_last_segment();
    return {};
  });
}

bool LogCatalog::discard_unreadable_entries(ShardId shard, Lsn first_lsn, Position end) {
  const auto discard = [&](DiskLog& log) -> Result<bool> {
    return log.get_end() == end && service_.discard_unreadable_entries(shard, first_lsn);
  };
  return run_on_log(shard, discard).value_or(false);
}

Status LogCatalog::replace_segment(ShardId shard, std::uint64_t file_id,
                                   const SegmentDescriptor& replacement) {
  return run_on_log(shard, [&](DiskLog& log) -> Status {
    if (log.replace_segment(file_id, replacement)) return {};
    return make_error(ErrorCode::kCancelled, "the segment changed during its repair");
  });
}

std::vector<QuarantineExtent> LogCatalog::list_quarantined_logs() {
  return run_on_loop([this] {
    std::vector<QuarantineExtent> extents;
    for (const auto& [id, contents] : storage_.get_quarantined_logs()) {
      const LogManifest& log = contents->get_manifest();
      extents.push_back({.id = id,
                         .shard = log.shard,
                         .snapshot_lsn = log.snapshot ? log.snapshot->position.lsn : Lsn(),
                         .first_lsn = log.start.lsn + 1,
                         .last_lsn = log.end.lsn,
                         .commit_lsn = log.commit_hint});
    }
    return extents;
  });
}

Result<LogManifest> LogCatalog::get_quarantined_log(QuarantineId id) {
  return run_on_loop([&]() -> Result<LogManifest> {
    const auto log = storage_.get_quarantined_logs().find(id);
    if (log == storage_.get_quarantined_logs().end()) {
      return make_error(ErrorCode::kNotFound, "there is no quarantined log {}", id);
    }
    if (log->second->get_tail().get_first_unwritten_lsn()) {
      return make_error(ErrorCode::kUnavailable,
                        "quarantined log {} is still being written; try again", id);
    }
    return log->second->get_manifest();
  });
}

void LogCatalog::discard_quarantined_log(QuarantineId id) {
  run_on_loop([&] { storage_.discard_quarantined_log(id); });
}

void LogCatalog::discard_file(std::string name) {
  loop_.post([this, name = std::move(name)]() mutable { storage_.discard_file(std::move(name)); });
}

}  // namespace keelkv::log
