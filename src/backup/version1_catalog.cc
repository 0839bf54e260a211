#include "backup/version1_catalog.h"

#include <algorithm>

#include "backup/cut_finder.h"
#include "backup/replay_plan.h"
#include "backup/shard_list.h"
#include "base/codec.h"
#include "control/map_snapshots.h"

namespace keelkv::backup {
namespace {

struct Version1Snapshot {
  Lsn lsn = 0;
  UnixMilliseconds timestamp = 0;
  std::uint64_t index_checksum = 0;
};

struct Version1Shard {
  Lsn gapless_after_lsn = 0;
  log::Position end;
  Lsn pruned_lsn = 0;
  UnixMilliseconds complete_until = 0;
  std::vector<Version1Snapshot> snapshots;
  bool is_removed = false;
};

struct Version1Catalog {
  std::string cluster_id;
  UnixMilliseconds creation_time = 0;
  std::map<ShardId, Version1Shard> shards;
};

class CatalogConverter {
 public:
  CatalogConverter(Archive& archive, Version1Catalog source)
      : archive_(archive), source_(std::move(source)) {
    for (const auto& [id, shard] : source_.shards) {
      catalog_.version1_end_time = std::max(catalog_.version1_end_time, shard.complete_until);
      if (!shard.is_removed) latest_time_ = std::min(latest_time_, shard.complete_until);
    }
  }

  Result<Catalog> convert_catalog() {
    catalog_.cluster_id = source_.cluster_id;
    catalog_.creation_time = is_in_future(source_.creation_time) ? 0 : source_.creation_time;
    catalog_.complete_until = source_.shards[kSystemShardId].complete_until;
    KEELKV_RETURN_IF_ERROR(replay_system_log(source_.shards[kSystemShardId]));
    for (const auto& [id, shard] : source_.shards) {
      if (id != kSystemShardId) KEELKV_RETURN_IF_ERROR(convert_shard(id, shard));
    }
    return std::move(catalog_);
  }

 private:
  // Returns whether `timestamp` is later than the archive's last round, and therefore wrong.
  bool is_in_future(UnixMilliseconds timestamp) const {
    return timestamp > catalog_.version1_end_time + kClockToleranceMs;
  }

  // Lists the shards of every archived state of the cluster map.
  Status replay_system_log(const Version1Shard& system) {
    KEELKV_ASSIGN_OR_RETURN(const auto objects, archive_.list_log_objects(kSystemShardId));
    KEELKV_RETURN_IF_ERROR(replay_system_entries(objects, system.end.lsn));
    for (const auto& [lsn, timestamp, index_checksum] : system.snapshots) {
      if (lsn <= map_.position.lsn) continue;
      KEELKV_ASSIGN_OR_RETURN(
          const auto download,
          archive_.open_snapshot(kSystemShardId, {lsn, timestamp, index_checksum}));
      KEELKV_ASSIGN_OR_RETURN(map_, control::read_map_snapshot(*download));
      const UnixMilliseconds previous_time = map_time_;
      const UnixMilliseconds latest = advance_map_time(timestamp);
      update_shard_list(catalog_, map_.map, {previous_time, latest});
      KEELKV_RETURN_IF_ERROR(replay_system_entries(objects, system.end.lsn));
    }
    if (map_.position.lsn < system.end.lsn) catalog_.complete_until = map_time_;
    return {};
  }

  // Applies the entries up to `last_lsn` or the next gap.
  Status replay_system_entries(std::span<const LogObject> objects, Lsn last_lsn) {
    const LogCoverage coverage = find_coverage(objects, map_.position.lsn, last_lsn);
    if (!coverage.lost_entries.empty()) last_lsn = coverage.lost_entries.front().first_lsn - 1;
    return visit_entries(archive_, kSystemShardId, objects, map_.position.lsn, last_lsn,
                         [this](const log::EntryView& entry, const LogObject&) -> Status {
                           KEELKV_RETURN_IF_ERROR(apply_system_entry(entry, map_.map));
                           map_.position = entry.get_end();
                           const UnixMilliseconds latest = advance_map_time(entry.header.timestamp);
                           update_shard_list(catalog_, map_.map, {map_time_, latest});
                           return {};
                         });
  }

  // Returns the time by which a change of the map with `timestamp` had happened.
  UnixMilliseconds advance_map_time(UnixMilliseconds timestamp) {
    if (is_in_future(timestamp)) return latest_time_;
    map_time_ = timestamp;
    return timestamp + 1;
  }

  Status convert_shard(ShardId id, const Version1Shard& source) {
    ShardArchive& shard = catalog_.shards[id];
    shard.pruned_lsn = source.pruned_lsn;
    KEELKV_ASSIGN_OR_RETURN(shard.spans, find_earlier_spans(id, source));
    shard.spans.push_back({source.gapless_after_lsn, source.end, source.complete_until});
    // The shard's own log is better evidence than the timestamps of the system log.
    if (shard.spans.front().base_lsn == 0 && source.end.lsn > 0) shard.creation_time = 0;
    if (shard.removal_time)
      shard.removal_time = std::max(*shard.removal_time, source.complete_until);

    for (const Version1Snapshot& source_snapshot : source.snapshots) {
      KEELKV_ASSIGN_OR_RETURN(ArchivedSnapshot snapshot, convert_snapshot(id, source_snapshot));
      const std::vector<ReplayBase> bases = list_replay_bases(shard);
      if (!bases.empty() && bases.back().last_lsn >= snapshot.lsn) {
        // An older base covers the earlier times without relying on this timestamp.
        snapshot.restorable_since = std::max(snapshot.restorable_since, latest_time_);
      }
      shard.snapshots.push_back(snapshot);
    }
    return {};
  }

  Result<ArchivedSnapshot> convert_snapshot(ShardId id, const Version1Snapshot& source) {
    ArchivedSnapshot snapshot{source.lsn, source.timestamp, source.index_checksum};
    snapshot.restorable_since =
        is_in_future(source.timestamp) ? latest_time_ : source.timestamp + 1;
    snapshot.archive_time = std::max(catalog_.version1_end_time, snapshot.restorable_since);
    // A verification reports a damaged index. It must not make the other snapshots unusable.
    const auto download = archive_.open_snapshot(id, snapshot);
    if (!download && !is_damage(download.error())) return std::unexpected(download.error());
    if (download) snapshot.object_count = (*download)->get_index().sections.size();
    return snapshot;
  }

  // Such a span is known to be complete only until its last entry.
  Result<std::vector<LogSpan>> find_earlier_spans(ShardId id, const Version1Shard& source) {
    std::vector<LogSpan> spans;
    if (source.gapless_after_lsn == source.pruned_lsn) return spans;
    KEELKV_ASSIGN_OR_RETURN(const auto objects, archive_.list_log_objects(id));
    for (const LogObject& object : objects) {
      if (object.last_lsn <= source.pruned_lsn || object.last_lsn > source.gapless_after_lsn)
        continue;
      if (spans.empty() || object.first_lsn > spans.back().end.lsn + 1) {
        spans.push_back({.base_lsn = std::max(object.first_lsn - 1, source.pruned_lsn)});
      }
      spans.back().end.lsn = std::max(spans.back().end.lsn, object.last_lsn);
    }
    for (LogSpan& span : spans) {
      const auto object = std::ranges::find(objects, span.end.lsn, &LogObject::last_lsn);
      const Result<std::string> entries = archive_.read_entries(id, *object);
      if (!entries && is_damage(entries.error())) continue;
      if (!entries) return std::unexpected(entries.error());
      for (std::string_view rest = *entries; const auto entry = log::take_verified_entry(rest);) {
        span.end = entry->get_end();
        if (!is_in_future(entry->header.timestamp))
          span.complete_until = entry->header.timestamp + 1;
      }
    }
    return spans;
  }

  Archive& archive_;
  Version1Catalog source_;
  Catalog catalog_;
  UnixMilliseconds latest_time_ = std::numeric_limits<UnixMilliseconds>::max();
  control::MapSnapshot map_;
  UnixMilliseconds map_time_ = 0;
};

}  // namespace

Result<Catalog> convert_version1_catalog(Archive& archive, std::string_view payload) {
  KEELKV_ASSIGN_OR_RETURN(Version1Catalog source, decode<Version1Catalog>(payload));
  return CatalogConverter(archive, std::move(source)).convert_catalog();
}

}  // namespace keelkv::backup
