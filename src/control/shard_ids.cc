#include "control/shard_ids.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "control/planning/slot_repair.h"
#include "log/client/election.h"

namespace keelkv::control {
namespace {

constexpr std::string_view kRecoveryKey = "map-recovery";
constexpr std::uint64_t kRandomIdRange = 1'000'000;

SharedEntry make_recovery_entry(const RecoveryRecord& record) {
  return {SharedTableId::kSettings, std::string(kRecoveryKey), encode(record)};
}

}  // namespace

bool RecoveryRecord::is_skipped(ShardId id) const {
  const auto next_range = skipped_ranges.upper_bound(id);
  return next_range != skipped_ranges.begin() && id < std::prev(next_range)->second;
}

RecoveryRecord read_recovery_record(const ClusterMap& map) {
  const auto entry = map.settings.find(kRecoveryKey);
  if (entry == map.settings.end()) return {};
  return decode<RecoveryRecord>(entry->second).value();
}

std::vector<MapChange> plan_recovery_record(const ClusterMap& map, Epoch epoch) {
  const std::uint64_t recovery_count = log::get_recovery_count(epoch);
  if (recovery_count == 0 || !map.is_initialized()) return {};
  RecoveryRecord record = read_recovery_record(map);
  // A repeated recovery keeps the count, but skips epochs.
  if (epoch < record.epoch + log::kMinEpochGap) return {};
  std::vector<MapChange> changes;
  if (recovery_count > log::get_recovery_count(record.epoch))
    changes.emplace_back(make_unverified_slots_entry());
  record.epoch = epoch;
  record.must_skip_ids = true;
  changes.emplace_back(make_recovery_entry(record));
  return changes;
}

void skip_shard_ids(MapEditor& editor, ShardId next_id) {
  RecoveryRecord record = read_recovery_record(editor.get_map());
  ClusterRecord cluster = editor.get_map().cluster;
  record.skipped_ranges[std::exchange(cluster.next_shard_id, next_id)] = next_id;
  editor.apply_change(cluster);
  editor.apply_change(make_recovery_entry(record));
}

Status skip_lost_shard_ids(MapEditor& editor) {
  const ClusterMap& map = editor.get_map();
  RecoveryRecord record = read_recovery_record(map);
  if (!record.must_skip_ids) return {};
  // The epoch contains the time, so a recovery that has lost an earlier range chooses another one.
  const std::uint64_t next_id = std::uint64_t{map.cluster.next_shard_id} + kMinSkippedIdCount +
                                (compute_checksum(map.cluster.id, record.epoch) % kRandomIdRange);
  if (next_id + kRandomIdRange >= kSystemShardId)
    return make_error(ErrorCode::kNoSpace, "shard ID {} is too large", next_id);
  record.must_skip_ids = false;
  editor.apply_change(make_recovery_entry(record));
  skip_shard_ids(editor, static_cast<ShardId>(next_id));
  return {};
}

}  // namespace keelkv::control
