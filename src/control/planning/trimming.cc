#include "control/planning/trimming.h"

#include <algorithm>
#include <set>

namespace keelkv::control {
namespace {

// A smaller log is not worth a snapshot: the disk is then full of something else.
constexpr std::uint64_t kMinLogBytes = 1 * kMiB;
constexpr std::uint64_t kMaxDataBytesPerLogByte = 8;
constexpr Duration kRotationInterval = 2s;

bool is_worth_trimming(const CopyStatus& copy) {
  return copy.commit_lsn > copy.snapshot_lsn && copy.trim_lsn >= copy.snapshot_lsn &&
         copy.log_bytes >= std::max(kMinLogBytes, copy.memory_bytes / kMaxDataBytesPerLogByte);
}

std::optional<ShardId> find_log_to_trim(const ClusterView& view, const NodeView& node) {
  std::uint64_t log_bytes = 0;
  std::uint64_t snapshot_reserve_bytes = 0;
  const CopyStatus* largest = nullptr;
  for (const ShardId id : node.stored_logs) {
    const std::optional<LocatedCopy> copy = view.find_newest_copy(id);
    if (!copy || id == kSystemShardId) continue;
    const CopyStatus& status = *copy->status;
    log_bytes += status.log_bytes;
    snapshot_reserve_bytes = std::max(snapshot_reserve_bytes, status.memory_bytes);
    if (is_worth_trimming(status) &&
        (largest == nullptr || status.log_bytes > largest->log_bytes)) {
      largest = &status;
    }
  }
  const bool is_short_of_space =
      node.disk_used_bytes + snapshot_reserve_bytes + log_bytes > node.capacity_bytes;
  if (node.capacity_bytes == 0 || !is_short_of_space || largest == nullptr) return std::nullopt;
  return largest->shard_id;
}

// Deleting data logs little, and frees disk space only through the next snapshot. So on a full disk
// every changed shard gets one, as many at a time as fit.
std::vector<ShardId> list_outdated_snapshots(const PlanningInput& input, const NodeView& node) {
  std::vector<const CopyStatus*> changed_copies;
  for (const ShardId id : node.stored_logs) {
    const std::optional<LocatedCopy> newest = input.view.find_newest_copy(id);
    if (!newest || id == kSystemShardId) continue;
    for (const LocatedCopy& copy : input.view.list_copies(id)) {
      if (copy.status->is_taking_snapshot && !copy.status->is_stalled) return {};
    }
    const CopyStatus& status = *newest->status;
    // One record after a snapshot, such as its digest, keeps a whole segment on the disk.
    const bool can_free_log = status.commit_lsn > status.snapshot_lsn &&
                              status.trim_lsn >= status.snapshot_lsn &&
                              status.log_bytes >= kMinLogBytes;
    if (status.last_change_lsn > status.snapshot_lsn || can_free_log) {
      changed_copies.push_back(newest->status);
    }
  }
  // The first choice rotates, so that a snapshot that keeps failing does not block the others.
  const std::size_t first_index = input.now.time_since_epoch() / kRotationInterval;
  std::vector<ShardId> shard_ids;
  std::uint64_t used_bytes = node.disk_used_bytes;
  for (std::size_t index = 0; index < changed_copies.size(); ++index) {
    const CopyStatus& copy = *changed_copies[(first_index + index) % changed_copies.size()];
    if (index > 0 && used_bytes + copy.memory_bytes > node.capacity_bytes) continue;
    used_bytes += copy.memory_bytes;
    shard_ids.push_back(copy.shard_id);
  }
  return shard_ids;
}

}  // namespace

std::optional<CopyCommand> plan_snapshot(const ClusterView& view, ShardId shard_id) {
  std::vector<LocatedCopy> copies = view.list_copies(shard_id);
  std::erase_if(copies, [&view](const LocatedCopy& copy) {
    return copy.status->role == CopyRole::kLoading || copy.status->is_stalled ||
           view.is_digest_outvoted(*copy.status);
  });
  if (copies.empty()) return std::nullopt;
  const LocatedCopy chosen = std::ranges::max(copies, {}, [](const LocatedCopy& copy) {
    const CopyStatus& status = *copy.status;
    const bool is_connected = count_voting_members(status) >= log::kQuorumSize;
    return std::tuple(is_connected, status.is_taking_snapshot, status.role == CopyRole::kReplica,
                      status.applied_lsn);
  });
  return CopyCommand{chosen.node, shard_id, TakeSnapshot{}};
}

void plan_trimming(const ClusterMap& map, const PlanningInput& input,
                   std::vector<CopyCommand>& commands) {
  std::set<ShardId> shard_ids;
  for (const auto& [name, node] : map.nodes) {
    if (node.role != config::NodeRole::kLog || !input.view.is_available(name)) continue;
    const NodeView& log_node = input.view.get_node(name);
    for (const auto& [id, lsn] : log_node.required_snapshot_lsns) {
      const std::optional<LocatedCopy> copy = input.view.find_newest_copy(id);
      if (copy && copy->status->snapshot_lsn < lsn && lsn <= copy->status->commit_lsn)
        shard_ids.insert(id);
    }
    if (!input.settings.trim_when_disk_is_low) continue;
    if (log_node.is_disk_full) {
      for (const ShardId id : list_outdated_snapshots(input, log_node)) shard_ids.insert(id);
    } else if (const auto id = find_log_to_trim(input.view, log_node)) {
      shard_ids.insert(*id);
    }
  }
  for (const ShardId id : shard_ids) {
    if (auto command = plan_snapshot(input.view, id)) commands.push_back(std::move(*command));
  }
}

}  // namespace keelkv::control
