#include "control/copy_fit_monitor.h"

#include <algorithm>
#include <ranges>

namespace keelkv::control {
namespace {

// A serving replica is behind if its size and its primary's differ by this part of its share of
// memory.
constexpr double kMaxCurrentGapRatio = 0.05;
constexpr double kMinUnloadRatio = 1.02;
constexpr double kMaxReloadRatio = 0.95;

struct Candidate {
  bool is_loading = false;
  std::uint64_t size_bytes = 0;
  ShardId shard_id = 0;

  auto operator<=>(const Candidate&) const = default;
};

// Reads expand values only on the primary, so the copies' memory does not show a lag.
std::uint64_t compute_size_gap(const CopyStatus& copy, const CopyStatus& primary) {
  const auto [min_bytes, max_bytes] =
      std::minmax({copy.get_uncompressed_bytes(), primary.get_uncompressed_bytes()});
  return max_bytes - min_bytes;
}

}  // namespace

std::vector<ShardId> CopyFitMonitor::check_copies(const std::string& node_name,
                                                  const ClusterView& view) {
  const NodeView& node = view.get_node(node_name);
  std::erase_if(unloaded_shards_,
                [&](const auto& item) { return !node.copies.contains(item.first); });
  std::uint64_t total_bytes = 0;
  std::vector<Candidate> candidates;
  for (const auto& [id, copy] : node.copies) {
    if (id == kSystemShardId || unloaded_shards_.contains(id)) continue;
    // Only a copy whose shard has a primary elsewhere can be spared. A status of the primary
    // that is older than the copy's says nothing about its future size.
    const std::optional<LocatedCopy> primary = view.find_primary(id);
    const bool is_spare =
        primary && primary->node != node_name && primary->status->commit_lsn > copy.applied_lsn;
    const bool is_loading = copy.role == CopyRole::kLoading;
    std::uint64_t size_bytes = copy.memory_bytes;
    if (is_spare &&
        (is_loading || compute_size_gap(copy, *primary->status) >
                           kMaxCurrentGapRatio * node.capacity_bytes / node.copies.size())) {
      size_bytes = std::max(size_bytes, view.estimate_copy_bytes(*primary->status));
      candidates.push_back({is_loading, size_bytes, id});
    }
    total_bytes += size_bytes;
  }
  std::ranges::sort(candidates, std::greater());
  for (const Candidate& candidate : candidates) {
    if (total_bytes <= kMinUnloadRatio * node.capacity_bytes) break;
    total_bytes -= candidate.size_bytes;
    unloaded_shards_[candidate.shard_id];
  }

  std::vector<ShardId> shards_without_snapshot;
  for (const ShardId id : list_unloaded_shards()) {
    auto& [fitting_lsn, min_snapshot_lsn] = unloaded_shards_.at(id);
    const std::optional<LocatedCopy> newest = view.find_newest_copy(id);
    const std::uint64_t size_bytes = newest ? view.estimate_copy_bytes(*newest->status) : 0;
    if (!newest || newest->status->role == CopyRole::kLoading ||
        total_bytes + size_bytes > kMaxReloadRatio * node.capacity_bytes) {
      fitting_lsn.reset();
    } else {
      total_bytes += size_bytes;
      if (!fitting_lsn)
        fitting_lsn = std::min(newest->status->last_change_lsn, newest->status->commit_lsn);
      if (newest->status->snapshot_lsn >= std::max(*fitting_lsn, min_snapshot_lsn)) {
        unloaded_shards_.erase(id);
      } else {
        shards_without_snapshot.push_back(id);
      }
    }
  }
  return shards_without_snapshot;
}

std::set<ShardId> CopyFitMonitor::list_unloaded_shards() const {
  const auto ids = std::views::keys(unloaded_shards_);
  return {ids.begin(), ids.end()};
}

}  // namespace keelkv::control
