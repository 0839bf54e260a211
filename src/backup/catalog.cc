#include "backup/catalog.h"

#include <algorithm>
#include <boost/icl/closed_interval.hpp>
#include <boost/icl/interval_set.hpp>
#include <limits>

#include "base/injection.h"

namespace keelkv::backup {
namespace {

using TimeInterval = boost::icl::closed_interval<UnixMilliseconds>;
using TimeSet = boost::icl::interval_set<UnixMilliseconds, std::less, TimeInterval>;

std::vector<TimeRange> make_time_ranges(const TimeSet& times) {
  std::vector<TimeRange> ranges;
  for (const TimeInterval& interval : times) ranges.push_back({interval.lower(), interval.upper()});
  return ranges;
}

ReplayBase make_base(const ShardArchive& shard, const LogSpan& span,
                     const std::optional<ArchivedSnapshot>& snapshot) {
  ReplayBase base{
      snapshot, span.end.lsn, {snapshot ? snapshot->restorable_since : 0, span.complete_until}};
  for (const LostEntries& lost : shard.damage.entries) {
    if (lost.last_lsn <= base.get_lsn() || lost.first_lsn > span.end.lsn) continue;
    base.last_lsn = std::clamp(lost.first_lsn - 1, base.get_lsn(), base.last_lsn);
    base.times.latest = std::min(base.times.latest, lost.not_before);
  }
  return base;
}

void prune_shard(ShardArchive& shard, Lsn lsn) {
  shard.pruned_lsn = lsn;
  std::erase_if(shard.snapshots, [lsn](const auto& snapshot) { return snapshot.lsn < lsn; });
  std::erase_if(shard.spans, [lsn](const LogSpan& span) { return span.end.lsn < lsn; });
  if (!shard.spans.empty()) shard.spans.front().base_lsn = lsn;
  shard.damage.erase_expired(lsn);
  std::erase_if(shard.late_entries, [lsn](const auto& range) { return range.last_lsn <= lsn; });
}

}  // namespace

void ShardDamage::erase_expired(Lsn pruned_lsn) {
  std::erase_if(entries, [&](const LostEntries& lost) { return lost.last_lsn <= pruned_lsn; });
  std::erase_if(snapshot_lsns, [&](Lsn lsn) { return lsn < pruned_lsn; });
}

std::vector<ReplayBase> list_replay_bases(const ShardArchive& shard) {
  std::vector<ReplayBase> bases;
  for (const LogSpan& span : shard.spans) {
    if (span.base_lsn == 0) bases.push_back(make_base(shard, span, std::nullopt));
    for (auto snapshot =
             std::ranges::lower_bound(shard.snapshots, span.base_lsn, {}, &ArchivedSnapshot::lsn);
         snapshot != shard.snapshots.end() && snapshot->lsn <= span.end.lsn; ++snapshot) {
      if (shard.damage.snapshot_lsns.contains(snapshot->lsn)) continue;
      bases.push_back(make_base(shard, span, *snapshot));
    }
  }
  return bases;
}

std::vector<TimeRange> list_restorable_ranges(const Catalog& catalog) {
  if (catalog.shards.empty()) return {};
  TimeSet times(TimeInterval(std::max(catalog.creation_time + 1, catalog.expired_before),
                             catalog.complete_until));
  for (const auto& [id, shard] : catalog.shards) {
    TimeSet shard_times(TimeInterval(0, shard.creation_time));
    if (shard.removal_time)
      shard_times += TimeInterval(*shard.removal_time, catalog.complete_until);
    for (const ReplayBase& base : list_replay_bases(shard)) {
      shard_times += TimeInterval(base.times.earliest, base.times.latest);
    }
    times &= shard_times;
  }
  return make_time_ranges(times);
}

std::vector<TimeRange> list_ranges_without_loads(const Catalog& catalog) {
  TimeSet times;
  for (const TimeRange& range : list_restorable_ranges(catalog))
    times += TimeInterval(range.earliest, range.latest);
  for (const auto& [id, shard] : catalog.shards) {
    const UnixMilliseconds last_time = shard.removal_time.value_or(catalog.complete_until + 1) - 1;
    for (const TimeRange& period : shard.load_periods)
      times -= TimeInterval(period.earliest, std::min(period.latest, last_time));
  }
  return make_time_ranges(times);
}

void expire_before(Catalog& catalog, UnixMilliseconds cutoff) {
  for (auto& [id, shard] : catalog.shards) {
    std::erase_if(shard.load_periods,
                  [&](const TimeRange& period) { return period.latest < catalog.expired_before; });
    Lsn lsn = 0;
    UnixMilliseconds time = 0;
    // The newest expired snapshot is the base of the earliest time that is retained.
    for (const ReplayBase& base : list_replay_bases(shard)) {
      if (!base.snapshot) continue;
      const UnixMilliseconds snapshot_time =
          reach_injection_point("bug_expire_by_snapshot_timestamp") ? base.snapshot->timestamp
                                                                    : base.snapshot->archive_time;
      if (snapshot_time > cutoff) continue;
      lsn = base.snapshot->lsn;
      time = snapshot_time;
    }
    if (shard.removal_time && *shard.removal_time <= cutoff) {
      lsn = std::numeric_limits<Lsn>::max();
      time = *shard.removal_time;
    }
    const bool has_older_span = !shard.spans.empty() && shard.spans.front().base_lsn < lsn;
    if (!has_older_span) continue;
    prune_shard(shard, lsn);
    catalog.expired_before = std::max(catalog.expired_before, time);
  }
}

Status check_no_damage(const Catalog& catalog, DamageScope scope) {
  std::vector<std::string> descriptions;
  for (const auto& [id, shard] : catalog.shards) {
    Lsn base_lsn = 0;
    if (scope == DamageScope::kAfterNewestSnapshot) {
      if (shard.removal_time) continue;
      for (const ReplayBase& base : list_replay_bases(shard)) base_lsn = base.get_lsn();
    }
    for (const LostEntries& lost : shard.damage.entries) {
      if (lost.last_lsn <= base_lsn) continue;
      descriptions.push_back(
          fmt::format("lsn {} to {} of shard {}", lost.first_lsn, lost.last_lsn, id));
    }
    for (const Lsn lsn : shard.damage.snapshot_lsns) {
      if (lsn <= base_lsn) continue;
      descriptions.push_back(fmt::format("the snapshot at lsn {} of shard {}", lsn, id));
    }
  }
  if (descriptions.empty()) return {};
  return make_error(ErrorCode::kCorruption, "the archive has missing or corrupt objects: {}",
                    fmt::join(descriptions, ", "));
}

}  // namespace keelkv::backup
