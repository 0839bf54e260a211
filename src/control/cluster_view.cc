#include "control/cluster_view.h"

#include <algorithm>

namespace keelkv::control {
namespace {

// Two reports can be 250 ms apart, so a current replica of a hot shard appears this far behind.
constexpr Lsn kMaxHandoverLagRecords = 100'000;
// A replica replays this much in less time than an election may take.
constexpr std::uint64_t kMaxHandoverLagBytes = 16 * kMiB;

// Large records lower the limit, to what the time between the two reports can explain.
std::uint64_t compute_max_handover_lag(const CopyStatus& primary) {
  constexpr double kReportSkewSeconds = 0.3;
  return std::min<std::uint64_t>(
      kMaxHandoverLagRecords,
      kMaxHandoverLagBytes / compute_mean_record_bytes(primary) +
          static_cast<std::uint64_t>(kReportSkewSeconds * primary.commands_per_second));
}

// Orders the positions of one shard's log. If one of `copies` reports no epochs, only LSNs count.
class PositionOrder {
 public:
  explicit PositionOrder(const std::vector<LocatedCopy>& copies)
      : uses_epochs_(std::ranges::all_of(copies, [](const LocatedCopy& copy) {
          return copy.status->commit_epoch != 0 || copy.status->commit_lsn == 0;
        })) {}

  log::Position make_key(log::Position position) const {
    return {uses_epochs_ ? position.epoch : Epoch(), position.lsn};
  }
  log::Position make_commit_key(const CopyStatus& copy) const {
    return make_key({copy.commit_epoch, copy.commit_lsn});
  }
  // Of equal copies, one without an epoch comes last: release 0.3 cannot save a replica of the
  // system shard. Precondition: `copies` is not empty.
  LocatedCopy select_newest(const std::vector<LocatedCopy>& copies) const {
    return std::ranges::max(copies, {}, [this](const LocatedCopy& copy) {
      return std::tuple(make_commit_key(*copy.status), !copy.status->is_stalled,
                        copy.status->commit_epoch != 0, count_voting_members(*copy.status));
    });
  }

 private:
  bool uses_epochs_;
};

}  // namespace

std::uint64_t NodeView::get_used_bytes() const {
  std::uint64_t used_bytes = disk_used_bytes;
  for (const auto& [id, copy] : copies) used_bytes += copy.memory_bytes;
  return used_bytes;
}

void NodeView::set_reachable(bool is_now_reachable, MonotonicTime now) {
  if (is_reachable == is_now_reachable) return;
  has_failed = has_failed || is_reachable;
  is_reachable = is_now_reachable;
  change_time = now;
}

const NodeView& ClusterView::get_node(std::string_view name) const {
  static const NodeView kUnknownNode;
  const auto node = nodes.find(name);
  return node == nodes.end() ? kUnknownNode : node->second;
}

bool ClusterView::is_available(std::string_view node) const {
  const NodeView& view = get_node(node);
  return view.is_reachable && !view.is_shutting_down;
}

const CopyStatus* ClusterView::find_copy(std::string_view node, ShardId shard_id) const {
  const NodeView& view = get_node(node);
  const auto copy = view.copies.find(shard_id);
  return view.is_reachable && copy != view.copies.end() ? &copy->second : nullptr;
}

std::vector<LocatedCopy> ClusterView::list_copies(ShardId shard_id) const {
  std::vector<LocatedCopy> copies;
  for (const auto& [name, node] : nodes) {
    const auto copy = node.copies.find(shard_id);
    if (node.is_reachable && copy != node.copies.end()) copies.push_back({name, &copy->second});
  }
  return copies;
}

std::uint64_t ClusterView::estimate_copy_bytes(const CopyStatus& source) const {
  const std::uint64_t source_bytes = source.get_uncompressed_bytes();
  std::uint64_t saved_bytes = source.saved_bytes;
  for (const LocatedCopy& copy : list_copies(source.shard_id)) {
    if (copy.status->saved_bytes == 0) continue;
    // A copy that is behind may still have data that `source` has deleted.
    const double remaining_fraction =
        std::min(1.0, static_cast<double>(source_bytes) / copy.status->get_uncompressed_bytes());
    saved_bytes =
        std::max<std::uint64_t>(saved_bytes, remaining_fraction * copy.status->saved_bytes);
  }
  return source_bytes - saved_bytes;
}

std::optional<LocatedCopy> ClusterView::find_primary(ShardId shard_id) const {
  const std::vector<LocatedCopy> copies = list_copies(shard_id);
  std::optional<LocatedCopy> primary;
  Epoch highest_epoch = 0;
  for (const LocatedCopy& copy : copies) {
    highest_epoch = std::max(highest_epoch, copy.status->epoch);
  }
  for (const LocatedCopy& copy : copies) {
    const CopyStatus& status = *copy.status;
    if (status.role == CopyRole::kPrimary && status.epoch == highest_epoch) primary = copy;
  }
  return primary;
}

std::map<ShardId, const CopyStatus*> ClusterView::find_primaries() const {
  std::map<ShardId, const CopyStatus*> primaries;
  for (const auto& [name, node] : nodes) {
    for (const auto& [id, copy] : node.copies) {
      if (copy.role != CopyRole::kPrimary) continue;
      if (const std::optional<LocatedCopy> primary = find_primary(id)) {
        primaries[id] = primary->status;
      }
    }
  }
  return primaries;
}

std::optional<LocatedCopy> ClusterView::find_newest_copy(ShardId shard_id) const {
  if (auto primary = find_primary(shard_id)) return primary;
  const std::vector<LocatedCopy> copies = list_copies(shard_id);
  if (copies.empty()) return std::nullopt;
  return PositionOrder(copies).select_newest(copies);
}

bool ClusterView::is_copy_outdated(std::string_view node, ShardId shard_id) const {
  const CopyStatus* const copy = find_copy(node, shard_id);
  const std::optional<LocatedCopy> newest = find_newest_copy(shard_id);
  if (copy == nullptr || !newest) return newest.has_value();
  const PositionOrder order(list_copies(shard_id));
  return order.make_commit_key(*copy) < order.make_commit_key(*newest->status);
}

std::optional<LocatedCopy> ClusterView::find_unsaved_replica(ShardId shard_id) const {
  std::vector<LocatedCopy> copies = list_copies(shard_id);
  const PositionOrder order(copies);
  log::Position stored_end;
  for (const auto& [node, copy] : copies) {
    if (copy->is_stalled) continue;
    for (const log::MemberStatus& member : copy->log_members) {
      if (!is_available(member.node.name)) continue;
      // The other members cannot copy a log beyond a corrupt entry.
      if (!get_node(member.node.name).has_damaged_files) {
        stored_end = std::max(stored_end, order.make_key(member.end));
      }
      if (member.snapshot_lsn != copy->snapshot_lsn || member.is_snapshot_corrupt) continue;
      stored_end = std::max(stored_end, order.make_key({copy->snapshot_epoch, copy->snapshot_lsn}));
    }
  }
  std::erase_if(copies, [&](const LocatedCopy& copy) {
    return copy.status->role == CopyRole::kLoading || is_digest_outvoted(*copy.status) ||
           order.make_commit_key(*copy.status) <= stored_end;
  });
  return copies.empty() ? std::nullopt : std::optional(order.select_newest(copies));
}

bool ClusterView::is_digest_outvoted(const CopyStatus& copy) const {
  if (copy.committed_digest == 0) return false;
  std::map<std::uint64_t, int> weights_by_digest;
  for (const auto& [node, other] : list_copies(copy.shard_id)) {
    if (other->committed_digest != 0 && other->commit_lsn == copy.commit_lsn &&
        other->commit_epoch == copy.commit_epoch) {
      weights_by_digest[other->committed_digest] += other->was_commit_primary ? 3 : 2;
    }
  }
  const int own_weight = weights_by_digest[copy.committed_digest];
  return std::ranges::any_of(weights_by_digest,
                             [&](const auto& entry) { return entry.second > own_weight; });
}

bool ClusterView::is_disk_slow(std::string_view node, const CopyStatus& copy) const {
  constexpr int kLatencyFactor = 5;
  constexpr Duration kLatencyMargin = 20ms;
  const Duration latency = get_node(node).sync_latency;
  return is_available(node) &&
         std::ranges::any_of(copy.log_members, [&](const log::MemberStatus& member) {
           const Duration other = get_node(member.node.name).sync_latency;
           return is_available(member.node.name) && other > Duration::zero() &&
                  latency >= std::max(kLatencyFactor * other, other + kLatencyMargin);
         });
}

bool ClusterView::can_take_over(std::string_view node, const CopyStatus& primary) const {
  const CopyStatus* copy = find_copy(node, primary.shard_id);
  return copy != nullptr && is_available(node) && copy->role == CopyRole::kReplica &&
         !copy->is_stalled && count_voting_members(*copy) >= log::kQuorumSize &&
         copy->applied_lsn + compute_max_handover_lag(primary) >= primary.commit_lsn;
}

std::uint64_t compute_mean_record_bytes(const CopyStatus& copy) {
  const std::uint64_t record_count = copy.commit_lsn - std::min(copy.trim_lsn, copy.commit_lsn);
  return copy.log_bytes / (record_count + 1) + 1;
}

std::size_t count_voting_members(const CopyStatus& copy) {
  return std::ranges::count(copy.log_members, log::MemberHealth::kVoting,
                            &log::MemberStatus::health);
}

Lsn get_newest_member_lsn(const CopyStatus& copy) {
  Lsn newest_lsn = 0;
  for (const log::MemberStatus& member : copy.log_members) {
    if (member.health == log::MemberHealth::kVoting) {
      newest_lsn = std::max(newest_lsn, member.end.lsn);
    }
  }
  return newest_lsn;
}

Lsn get_member_lag(const CopyStatus& copy, const log::MemberStatus& member) {
  if (member.health != log::MemberHealth::kVoting) return 0;
  return std::max(get_newest_member_lsn(copy), member.end.lsn) - member.end.lsn;
}

Lsn get_max_member_lag(const CopyStatus& copy) {
  Lsn lag = 0;
  for (const log::MemberStatus& member : copy.log_members) {
    lag = std::max(lag, get_member_lag(copy, member));
  }
  return lag;
}

}  // namespace keelkv::control
