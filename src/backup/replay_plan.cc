#include "backup/replay_plan.h"

#include "backup/timestamps.h"
#include "base/parallel.h"

namespace keelkv::backup {
namespace {

// Most log objects are small, so a replay is bound by the store's latency.
constexpr std::size_t kObjectsInFlight = 16;

Lsn get_base_lsn(const ReplayPlan& plan) { return plan.snapshot ? plan.snapshot->lsn : 0; }

// Returns true if `object` has an entry that was sealed at or after `time`.
Result<bool> reaches_time(Archive& archive, ShardId shard, LogObject object,
                          UnixMilliseconds time) {
  KEELKV_ASSIGN_OR_RETURN(const std::string entries, archive.read_entries(shard, object));
  for (std::string_view rest = entries; const auto entry = log::take_verified_entry(rest);) {
    if (entry->header.timestamp >= time) return true;
  }
  return false;
}

}  // namespace

Result<ReplayPlan> plan_replay(Archive& archive, const Catalog& catalog, ShardId shard,
                               UnixMilliseconds time) {
  const auto found = catalog.shards.find(shard);
  const ShardArchive state = found != catalog.shards.end() ? found->second : ShardArchive();
  if (time > state.complete_until) {
    return make_error(ErrorCode::kNotFound, "shard {} is archived only until {}", shard,
                      format_timestamp(state.complete_until));
  }
  ReplayPlan plan{.shard = shard, .time = time};
  for (const ArchivedSnapshot& snapshot : state.snapshots) {
    if (snapshot.timestamp < time) plan.snapshot = snapshot;
  }

  Lsn last_lsn = get_base_lsn(plan);
  KEELKV_ASSIGN_OR_RETURN(const std::vector<LogObject> objects, archive.list_log_objects(shard));
  for (const LogObject& object : objects) {
    if (object.first_lsn > last_lsn + 1 || object.last_lsn <= last_lsn) continue;
    plan.objects.push_back(object);
    last_lsn = object.last_lsn;
  }
  if (last_lsn >= state.end.lsn) return plan;

  // A gap does no harm if it begins after `time`.
  if (!plan.objects.empty()) {
    KEELKV_ASSIGN_OR_RETURN(const bool is_covered,
                            reaches_time(archive, shard, plan.objects.back(), time));
    if (is_covered) return plan;
  }
  return make_error(ErrorCode::kNotFound,
                    "shard {} needs the entries after lsn {}, which have expired, were never "
                    "archived, or were deleted",
                    shard, last_lsn);
}

Status replay_entries(Archive& archive, const ReplayPlan& plan,
                      const std::function<Status(const log::EntryView&)>& visit) {
  Lsn last_lsn = get_base_lsn(plan);
  ReadAhead reads(plan.objects.size(), kObjectsInFlight, [&](std::size_t index) {
    return archive.read_entries(plan.shard, plan.objects[index]);
  });
  for (const LogObject& object : plan.objects) {
    KEELKV_ASSIGN_OR_RETURN(const std::string entries, reads.take_next());
    for (std::string_view rest = entries; const auto entry = log::take_verified_entry(rest);) {
      if (entry->get_last_lsn() <= last_lsn) continue;
      if (entry->header.first_lsn != last_lsn + 1) break;
      if (entry->header.timestamp >= plan.time) return {};
      KEELKV_RETURN_IF_ERROR(visit(*entry));
      last_lsn = entry->get_last_lsn();
    }
    if (last_lsn != object.last_lsn) {
      return make_error(ErrorCode::kCorruption, "shard {} has no valid entry after lsn {}",
                        plan.shard, last_lsn);
    }
  }
  return {};
}

}  // namespace keelkv::backup
