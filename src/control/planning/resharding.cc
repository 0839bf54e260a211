#include "control/planning/resharding.h"

#include <algorithm>
#include <limits>
#include <set>

#include "base/codec.h"
#include "control/planning/slot_repair.h"
#include "control/shard_ids.h"
#include "log/protocol/messages.h"

namespace keelkv::control {
namespace {

// Bounds the data that is held twice, and the keys that one freeze delays.
constexpr std::int64_t kMaxSlotsPerMove = 512;
constexpr std::uint64_t kMaxBytesPerMove = kGiB;
// Until its first move ends, a new shard is listed with a slot that it redirects.
constexpr std::uint64_t kMaxBytesPerFirstMove = 4 * kMiB;
// An emptied shard keeps answering MOVED for this long, so that active clients learn the new map.
constexpr Duration kEmptyShardLifetime = 3s;
// A log node that returns may hold writes that a removed shard had lost. The settings table keeps
// the lineage of that shard's log under this prefix, until no log node has the log.
constexpr std::string_view kLineagePrefix = "removed-log:";

std::string make_lineage_key(ShardId id) { return fmt::format("{}{}", kLineagePrefix, id); }

void erase_unused_lineages(MapEditor& editor, const ClusterView& view) {
  const ClusterMap& map = editor.get_map();
  // A node that a forced recovery has lost from the map can return at any time.
  if (read_recovery_record(map).epoch != 0) return;
  std::set<std::string> keys;
  for (const auto& [key, lineage] : map.settings) {
    // An abandoned log can be on a node that the map does not have.
    if (key.starts_with(kLineagePrefix) && lineage != make_abandoned_lineage_entry(0).value)
      keys.insert(key);
  }
  for (const auto& [name, node] : map.nodes) {
    if (keys.empty() || node.role != config::NodeRole::kLog) continue;
    if (!view.is_available(name)) return;
    for (const ShardId id : view.get_node(name).stored_logs) keys.erase(make_lineage_key(id));
  }
  for (const std::string& key : keys) {
    editor.apply_change(SharedEntry{SharedTableId::kSettings, key, std::nullopt});
  }
}

// Returns, for each shard, its slot count minus its share.
std::map<ShardId, std::int64_t> compute_surpluses(const ClusterMap& map) {
  const std::size_t share_count = map.cluster.target_shard_count;
  std::map<ShardId, std::int64_t> surpluses;
  for (const auto& [id, shard] : map.shards) {
    const std::size_t index = surpluses.size();
    const std::size_t share =
        index < share_count ? count_slots({get_slot_share(index, share_count)}) : 0;
    surpluses[id] = static_cast<std::int64_t>(count_slots(shard.slots) - share);
  }
  return surpluses;
}

std::vector<SlotRange> select_last_slots(const std::vector<SlotRange>& ranges, std::int64_t count) {
  std::vector<SlotRange> selected;
  for (auto range = ranges.rbegin(); count > 0; ++range) {
    const std::int64_t size = std::min<std::int64_t>(count, range->last - range->first + 1);
    selected.insert(selected.begin(), {static_cast<Slot>(range->last + 1 - size), range->last});
    count -= size;
  }
  return selected;
}

void finish_moves(MapEditor& editor, const ClusterView& view) {
  const ClusterMap& map = editor.get_map();
  for (const auto& [id, move] : std::map(map.slot_moves)) {
    const std::optional<LocatedCopy> reporter = view.find_newest_copy(move.source);
    if (!reporter || reporter->status->finished_move_id < id) continue;
    // An aborted move leaves its slots with the source.
    const SlotSet moved = make_slot_set(move.slots) & ~make_slot_set(reporter->status->owned_slots);
    ShardRecord source = map.shards.at(move.source);
    ShardRecord target = map.shards.at(move.target);
    source.slots = make_slot_ranges(make_slot_set(source.slots) & ~moved);
    target.slots = make_slot_ranges(make_slot_set(target.slots) | moved);
    editor.apply_change(source);
    editor.apply_change(target);
    editor.apply_change(EraseSlotMove{id});
  }
}

std::set<ShardId> list_moving_shards(const ClusterMap& map) {
  std::set<ShardId> shards;
  for (const auto& [id, move] : map.slot_moves) shards.insert({move.source, move.target});
  return shards;
}

// Pairs idle shards that have too many slots with those that have too few. A shard takes part in
// one move at a time, so its surplus is exact when a move is planned.
class MoveSelection {
 public:
  MoveSelection(const ClusterMap& map, const ClusterView& view) : map_(map), view_(view) {
    const std::set<ShardId> moving_shards = list_moving_shards(map);
    std::vector<Imbalance> targets;
    for (const auto& [id, surplus] : compute_surpluses(map)) {
      if (surplus == 0 || moving_shards.contains(id)) continue;
      // A move would make a shard serve the slots that it still owns after a forced recovery.
      const std::optional<LocatedCopy> primary = view.find_primary(id);
      if (!primary || primary->status->owned_slots != map.shards.at(id).slots) continue;
      (surplus > 0 ? sources_ : targets).push_back({id, std::abs(surplus)});
    }
    for (const auto& [id, move] : map.slot_moves) reserve_nodes(move.target);
    for (const Imbalance& target : targets) {
      if (moves_.size() == sources_.size()) break;
      if (can_import(target.shard_id)) add_move(sources_[moves_.size()], target);
    }
  }

  // Their ids are not set.
  const std::vector<SlotMove>& get_moves() const { return moves_; }
  const std::set<std::string>& get_full_nodes() const { return full_nodes_; }

 private:
  struct Imbalance {
    ShardId shard_id = 0;
    std::int64_t slot_count = 0;
  };

  // An import takes up to half of a worker on each of the target's nodes. Two could saturate one.
  void reserve_nodes(ShardId target_id) {
    for (const CopyRecord& copy : map_.shards.at(target_id).copies) {
      importing_nodes_.insert(copy.node);
    }
  }

  bool can_import(ShardId target_id) const {
    return std::ranges::none_of(map_.shards.at(target_id).copies, [this](const CopyRecord& copy) {
      return importing_nodes_.contains(copy.node);
    });
  }

  void add_move(const Imbalance& source, const Imbalance& target) {
    const ShardRecord& shard = map_.shards.at(source.shard_id);
    const std::uint64_t bytes_per_slot =
        1 + view_.find_primary(shard.id)->status->memory_bytes / count_slots(shard.slots);
    const std::uint64_t max_bytes =
        map_.shards.at(target.shard_id).slots.empty() ? kMaxBytesPerFirstMove : kMaxBytesPerMove;
    const auto size_limit = std::max<std::int64_t>(1, max_bytes / bytes_per_slot);
    std::int64_t count =
        std::min({source.slot_count, target.slot_count, kMaxSlotsPerMove, size_limit});
    // A node that also has the source holds the slots twice until the move ends. The target stops
    // an import that is larger than this estimate.
    for (const CopyRecord& copy : map_.shards.at(target.shard_id).copies) {
      const NodeView& node = view_.get_node(copy.node);
      if (!node.is_reachable) continue;
      const auto fitting_count = static_cast<std::int64_t>(
          (kMaxFillRatio * node.capacity_bytes - node.get_used_bytes()) / bytes_per_slot);
      if (fitting_count < 1) full_nodes_.insert(copy.node);
      count = std::min(count, fitting_count);
    }
    if (count < 1) return;
    moves_.push_back({0, shard.id, target.shard_id, select_last_slots(shard.slots, count)});
    reserve_nodes(target.shard_id);
  }

  const ClusterMap& map_;
  const ClusterView& view_;
  std::vector<Imbalance> sources_;
  std::vector<SlotMove> moves_;
  std::set<std::string> full_nodes_;
  std::set<std::string> importing_nodes_;
};

void start_moves(MapEditor& editor, const ClusterView& view) {
  const MoveSelection selection(editor.get_map(), view);
  for (SlotMove move : selection.get_moves()) {
    ClusterRecord cluster = editor.get_map().cluster;
    move.id = cluster.next_move_id++;
    editor.apply_change(std::move(move));
    editor.apply_change(cluster);
  }
}

void delete_empty_shards(MapEditor& editor, const ClusterView& view) {
  const ClusterMap& map = editor.get_map();
  const std::set<ShardId> moving_shards = list_moving_shards(map);
  std::vector<ShardId> empty_shards;
  std::size_t index = 0;
  for (const auto& [id, shard] : map.shards) {
    const bool is_surplus = index++ >= map.cluster.target_shard_count;
    // After a forced recovery, a shard can own slots that the map does not show yet.
    const std::optional<LocatedCopy> primary = view.find_primary(id);
    const bool is_unverified = has_unverified_slots(map) && shard.state == ShardState::kActive &&
                               !is_log_deleted(map, view, id);
    const bool is_empty =
        shard.slots.empty() && (primary ? primary->status->owned_slots.empty() : !is_unverified);
    if (is_surplus && is_empty && !moving_shards.contains(id)) empty_shards.push_back(id);
  }
  for (const ShardId id : empty_shards) {
    const std::optional<LocatedCopy> primary = view.find_primary(id);
    if (primary && !primary->status->log_lineage.empty()) {
      editor.apply_change(SharedEntry{SharedTableId::kSettings, make_lineage_key(id),
                                      primary->status->log_lineage});
    } else if (!primary && has_unverified_slots(map)) {
      editor.apply_change(make_abandoned_lineage_entry(id));
    }
    editor.apply_change(EraseShard{id});
    editor.set_rebalancing(true);
  }
}

}  // namespace

SlotRange get_slot_share(std::size_t index, std::size_t share_count) {
  return {static_cast<Slot>(index * kSlotCount / share_count),
          static_cast<Slot>((index + 1) * kSlotCount / share_count - 1)};
}

std::size_t count_misplaced_slots(const ClusterMap& map) {
  std::size_t count = 0;
  for (const auto& [id, surplus] : compute_surpluses(map)) {
    count += std::max<std::int64_t>(surplus, 0);
  }
  return count;
}

bool is_resharding(const ClusterMap& map) {
  return !map.slot_moves.empty() || map.shards.size() != map.cluster.target_shard_count ||
         count_misplaced_slots(map) > 0;
}

std::set<ShardId> list_growing_shards(const ClusterMap& map) {
  std::set<ShardId> shards;
  for (const auto& [id, surplus] : compute_surpluses(map)) {
    if (surplus < 0) shards.insert(id);
  }
  for (const auto& [id, move] : map.slot_moves) shards.insert(move.target);
  return shards;
}

std::set<std::string> list_nodes_blocking_moves(const ClusterMap& map, const ClusterView& view) {
  return MoveSelection(map, view).get_full_nodes();
}

std::string_view find_removed_log_lineage(const ClusterMap& map, ShardId id) {
  const auto entry = map.settings.find(make_lineage_key(id));
  return entry == map.settings.end() ? std::string_view() : entry->second;
}

SharedEntry make_abandoned_lineage_entry(ShardId id) {
  const Epoch last_epoch = std::numeric_limits<std::int64_t>::max();
  log::DeleteLog deletion{.history = {{{last_epoch, 1}}}};
  for (log::Member& member : deletion.membership) member.discard_epoch = last_epoch;
  return {SharedTableId::kSettings, make_lineage_key(id), encode(deletion)};
}

void plan_resharding(MapEditor& editor, const PlanningInput& input) {
  erase_unused_lineages(editor, input.view);
  // A new move must not reuse the ID of one that a forced recovery has lost.
  if (!is_resharding(editor.get_map()) || has_unknown_moves(editor.get_map(), input.view)) return;
  const bool is_idle = editor.get_map().slot_moves.empty();
  finish_moves(editor, input.view);
  start_moves(editor, input.view);
  if (is_idle && input.now - input.last_change_time >= kEmptyShardLifetime) {
    delete_empty_shards(editor, input.view);
  }
}

}  // namespace keelkv::control
