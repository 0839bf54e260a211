#include "backup/shard_archiver.h"

#include <mutex>

#include "backup/migration_loads.h"
#include "backup/replay_plan.h"
#include "base/check.h"
#include "base/injection.h"
#include "base/logging.h"
#include "shard/snapshot_format.h"

namespace keelkv::backup {
namespace {

constexpr std::size_t kTargetObjectBytes = 16 * kMiB;
// It covers a reboot. A gap is permanent, whereas the hold keeps the later entries during the wait.
constexpr Duration kHolderTimeout = 5min;

// Returns whether a replay of intact objects reaches `lsn`.
bool can_replay_to(const ShardArchive& state, Lsn lsn) {
  return std::ranges::any_of(list_replay_bases(state), [lsn](const ReplayBase& base) {
    return base.get_lsn() <= lsn && lsn <= base.last_lsn;
  });
}

// The voting members in `extents` have trimmed the next entry. Fails for up to kHolderTimeout while
// the remaining member may have it.
Status check_no_absent_holder(const LogExtents& extents, UnixMilliseconds now,
                              ShardArchive& state) {
  const LogSpan& span = state.spans.back();
  const bool is_new_archive = span.complete_until == 0 && state.creation_time == 0;
  if (is_new_archive || extents.is_absent_from_every_site(span.end.lsn + 1)) return {};
  // The timeout does not run while the shard's archive could not advance anyway.
  if (!extents.find_acknowledged_bound()) {
    state.holder_wait_start.reset();
    return make_error(ErrorCode::kUnavailable, "fewer than two sites answer");
  }
  state.holder_wait_start = std::min(state.holder_wait_start.value_or(now), now);
  const Duration remaining_time = kHolderTimeout - 1ms * (now - *state.holder_wait_start);
  if (remaining_time <= 0s) return {};
  return make_error(ErrorCode::kUnavailable,
                    "only a log member that is down or does not vote can have lsn {}; unless it "
                    "returns within {:.0f} s, the archive continues after a gap",
                    span.end.lsn + 1, to_seconds(remaining_time));
}

}  // namespace

void ShardArchiver::collect_background_results() {
  if (auto snapshot = snapshot_copy_.take_result()) copied_snapshot_ = snapshot;
  deleted_lsn_ = pruning_.take_result().value_or(deleted_lsn_);
}

Status ShardArchiver::run_round(const ClusterExtents& cluster, MonotonicTime deadline,
                                bool has_hold, ShardArchive& state) {
  const std::optional<SnapshotCopy> copy = std::exchange(copied_snapshot_, std::nullopt);
  if (!last_readable_time_) last_readable_time_ = cluster.start_time;
  is_log_readable_ = false;
  if (state.spans.empty()) return {};
  if (copy) {
    add_snapshot(copy->snapshot, cluster.end_time, state);
    if (copy->loading_slots.any()) track_loads_from_snapshot(*copy, cluster.end_time, state);
  }

  const auto log = cluster.logs.find(shard_);
  LogExtents extents = log != cluster.logs.end() ? log->second : LogExtents();
  // No leader will report the last commits of a removed shard. It had committed the departure of
  // its last slots before `removal_time`, so the uncommitted entries after that change no key.
  if (state.removal_time && *state.removal_time <= cluster.start_time &&
      !reach_injection_point("bug_wait_for_commits_of_removed_shard")) {
    adopt_nonvoting_members(extents);
    adopt_latest_log(extents);
  }
  if (extents.members.empty()) return make_error(ErrorCode::kUnavailable, "no member answers");
  const Lsn archived_lsn = state.spans.back().end.lsn;
  if (!extents.may_contain(state.spans.back().end)) {
    return make_error(ErrorCode::kCorruption,
                      "the log lacks archived lsn {}; after a forced recovery, start a new archive",
                      archived_lsn);
  }
  is_log_readable_ = extents.find_acknowledged_bound().has_value();
  if (is_log_readable_) last_readable_time_ = cluster.start_time;
  if (extents.is_trimmed(archived_lsn + 1)) {
    if (has_hold)
      KEELKV_RETURN_IF_ERROR(check_no_absent_holder(extents, cluster.start_time, state));
    skip_trimmed_entries(extents, state);
  }
  state.holder_wait_start.reset();
  LogSpan& span = state.spans.back();
  // No round may have run between the last primary of release 0.4 and the finalization.
  if (cluster.may_run_previous_release || (cluster.was_upgraded && !state.has_observed_upgrade)) {
    state.last_unmarked_lsn = std::max(state.last_unmarked_lsn, extents.get_commit_lsn());
    state.has_observed_upgrade = cluster.was_upgraded && is_log_readable_;
  }
  KEELKV_RETURN_IF_ERROR(archive_entries(extents, cluster.end_time, deadline, state));
  KEELKV_RETURN_IF_ERROR(
      watermark_.advance_time(extents, cluster.start_time, span.end.lsn, span.complete_until));
  if (!needs_snapshot(extents, cluster.start_time, state)) return {};
  if (!snapshot_copy_.is_running())
    start_snapshot_copy(extents, /*reads_loading_slots=*/!can_replay_to(state, span.end.lsn));
  return snapshot_copy_.get_status();
}

Status ShardArchiver::prune_objects(Lsn pruned_lsn) {
  if (!pruning_.is_running() && deleted_lsn_ < pruned_lsn) {
    pruning_.start_on(dependencies_.background_threads, [this, pruned_lsn]() -> Result<Lsn> {
      KEELKV_RETURN_IF_ERROR(dependencies_.archive.delete_objects_before(shard_, pruned_lsn));
      return pruned_lsn;
    });
  }
  return pruning_.get_status();
}

bool ShardArchiver::has_background_work() const {
  return snapshot_copy_.is_running() || copied_snapshot_ || pruning_.is_running();
}

void ShardArchiver::wait_for_background_work() const {
  snapshot_copy_.wait_until_finished();
  pruning_.wait_until_finished();
}

void ShardArchiver::add_snapshot(ArchivedSnapshot snapshot, UnixMilliseconds now,
                                 ShardArchive& state) const {
  snapshot.restorable_since = snapshot.archive_time = now + 1;
  // The snapshot's own timestamp is used only for the first base of a span, where it cannot change
  // the result for a time that an older base has covered.
  if (state.damage.is_empty() &&
      !can_replay_to(state, std::min(snapshot.lsn, state.spans.back().end.lsn))) {
    UnixMilliseconds time = snapshot.timestamp;
    for (const LogSpan& span : state.spans) {
      if (span.end.lsn < snapshot.lsn && time < span.complete_until) time = now;
    }
    snapshot.restorable_since = std::min(time, now) + 1;
  }
  auto position =
      std::ranges::lower_bound(state.snapshots, snapshot.lsn, {}, &ArchivedSnapshot::lsn);
  if (position != state.snapshots.end() && position->lsn == snapshot.lsn) {
    // The copy replaces a damaged one.
    snapshot.restorable_since = position->restorable_since;
    position = state.snapshots.erase(position);
    state.damage.snapshot_lsns.erase(snapshot.lsn);
  }
  state.snapshots.insert(position, snapshot);
  log_info("shard {}: archived the snapshot at lsn {}", shard_, snapshot.lsn);
}

// The entries after the snapshot were tracked without its slots, so they are read again.
void ShardArchiver::track_loads_from_snapshot(const SnapshotCopy& copy, UnixMilliseconds now,
                                              ShardArchive& state) const {
  Archive& archive = dependencies_.archive;
  ShardArchive updated_state = state;
  set_loading_slots({}, now, updated_state);
  set_loading_slots(copy.loading_slots, std::min(copy.snapshot.timestamp, now), updated_state);
  const auto track_later_entries = [&]() -> Status {
    const Lsn last_lsn = state.spans.back().end.lsn;
    if (last_lsn <= copy.snapshot.lsn) return {};
    KEELKV_ASSIGN_OR_RETURN(const auto objects, archive.list_log_objects(shard_));
    return visit_entries(archive, shard_, objects, copy.snapshot.lsn, last_lsn,
                         [&](const log::EntryView& entry, const LogObject& /*object*/) {
                           track_migration_loads(entry.bytes, {0, now}, updated_state);
                           return Status();
                         });
  };
  if (const Status status = track_later_entries()) {
    state = std::move(updated_state);
  } else {
    log_warning("shard {}: the end of a migration's load after lsn {} is unknown: {}", shard_,
                copy.snapshot.lsn, status.error().message);
  }
}

void ShardArchiver::skip_trimmed_entries(const LogExtents& extents, ShardArchive& state) const {
  const LogSpan previous = state.spans.back();
  const log::Position position = extents.get_snapshot_position();
  KEELKV_CHECK(position.lsn > previous.end.lsn, "a log is trimmed beyond its snapshot");
  if (previous.complete_until != 0) {
    log_warning("shard {}: lsn {} to {} were trimmed before they were archived", shard_,
                previous.end.lsn + 1, position.lsn);
  }
  if (previous.complete_until == 0 || reach_injection_point("bug_forget_span_before_gap")) {
    state.spans.pop_back();
  }
  // The next snapshot shows whether a load has continued.
  set_loading_slots({}, previous.complete_until, state);
  state.spans.push_back({position.lsn, position, previous.complete_until});
}

Status ShardArchiver::archive_entries(const LogExtents& extents, UnixMilliseconds now,
                                      MonotonicTime deadline, ShardArchive& state) const {
  LogSpan& span = state.spans.back();
  CommittedReader reader(dependencies_.log_nodes, shard_, extents, span.end);
  while (!reader.is_at_end()) {
    std::string entries;
    while (!reader.is_at_end() && entries.size() < kTargetObjectBytes) {
      KEELKV_ASSIGN_OR_RETURN(const std::string more_entries, reader.read_entries());
      entries += more_entries;
    }
    const TimeRange window{span.complete_until, now};
    const LogObject object{span.end.lsn + 1, reader.get_position().lsn, window};
    KEELKV_RETURN_IF_ERROR(dependencies_.archive.write_entries(shard_, object, entries));
    if (!std::exchange(state.lists_late_entries, true) && span.end.lsn > 0) {
      state.late_entries = {{1, span.end.lsn, now}};
      state.last_unmarked_lsn = std::max(state.last_unmarked_lsn, span.end.lsn);
    }
    collect_late_entries(extents, span.end.lsn, reader.get_position(), now, state.late_entries);
    span.end = reader.get_position();
    track_migration_loads(entries, window, state);
    if (MonotonicClock::now() > deadline) break;
  }
  return {};
}

bool ShardArchiver::needs_snapshot(const LogExtents& extents, UnixMilliseconds now,
                                   const ShardArchive& state) const {
  ArchivedSnapshot newest;
  for (const ArchivedSnapshot& snapshot : state.snapshots) {
    if (!state.damage.snapshot_lsns.contains(snapshot.lsn)) newest = snapshot;
  }
  if (extents.get_snapshot_position().lsn <= newest.lsn) return false;
  return !can_replay_to(state, state.spans.back().end.lsn) ||
         1ms * (now - newest.archive_time) >= dependencies_.snapshot_interval;
}

void ShardArchiver::start_snapshot_copy(const LogExtents& extents, bool reads_loading_slots) {
  snapshot_copy_.start_on(
      dependencies_.background_threads,
      [this, extents, reads_loading_slots]() -> Result<SnapshotCopy> {
        KEELKV_ASSIGN_OR_RETURN(const auto download, dependencies_.log_nodes.open_snapshot(
                                                         extents.list_nodes(), shard_,
                                                         extents.get_snapshot_position().lsn));
        SnapshotCopy copy;
        std::mutex mutex;
        const auto visit_section = [&](std::string_view section) {
          std::string effects;
          if (!reads_loading_slots || !shard::decompress_section(section, effects)) return;
          SlotSet slots;
          if (!update_loading_slots(effects, slots)) return;
          const std::lock_guard lock(mutex);
          copy.loading_slots |= slots;
        };
        KEELKV_ASSIGN_OR_RETURN(copy.snapshot,
                                dependencies_.archive.write_snapshot(
                                    shard_, *download, dependencies_.stop_token, visit_section));
        return copy;
      });
}

}  // namespace keelkv::backup
