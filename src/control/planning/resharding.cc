#include "control/planning/resharding.h"

#include <algorithm>
#include <limits>
#include <set>

#include "base/codec.h"
#include "control/planning/slot_assignments.h"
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
// Imports of this size in all may run on one worker at a time.
constexpr std::uint64_t kMaxBytesOfBriefImports = 4 * kMiB;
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

// Returns, for each shard, its slot count minus its share. Unequal shares have no surplus.
std::map<ShardId, std::int64_t> compute_surpluses(const ClusterMap& map) {
  const std::size_t share_count = map.cluster.target_shard_count;
  std::map<ShardId, std::int64_t> surpluses;
  if (map.cluster.has_unequal_shares) return surpluses;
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

// Chooses the next moves among the idle shards. A shard takes part in one move at a time, so its
// surplus is exact when a move is planned.
class MoveSelection {
 public:
  MoveSelection(const ClusterMap& map, const ClusterView& view) : map_(map), view_(view) {
    const std::set<ShardId> moving_shards = list_moving_shards(map);
    for (const auto& [id, shard] : map.shards) {
      // A move would make a shard serve the slots that it still owns after a forced recovery.
      const std::optional<LocatedCopy> primary = view.find_primary(id);
      if (!moving_shards.contains(id) && primary && primary->status->owned_slots == shard.slots)
        idle_shards_.insert(id);
    }
    for (const auto& [id, move] : map.slot_moves) reserve_import(move);
    pair_unequal_shards();
    for (const SlotAssignment& assignment : map.cluster.slot_assignments) find_source(assignment);
  }

  // Their ids are not set.
  const std::vector<SlotMove>& get_moves() const { return moves_; }
  const std::set<std::string>& get_full_nodes() const { return full_nodes_; }

 private:
  void pair_unequal_shards() {
    std::vector<std::pair<ShardId, std::int64_t>> sources;
    std::vector<std::pair<ShardId, std::int64_t>> targets;
    for (const auto& [id, surplus] : compute_surpluses(map_)) {
      if (surplus != 0 && idle_shards_.contains(id))
        (surplus > 0 ? sources : targets).emplace_back(id, std::abs(surplus));
    }
    for (const auto& [target, deficit] : targets) {
      if (moves_.size() == sources.size()) break;
      const auto [source, surplus] = sources[moves_.size()];
      try_add_move(source, target, map_.shards.at(source).slots, std::min(surplus, deficit));
    }
  }

  void find_source(const SlotAssignment& assignment) {
    if (!idle_shards_.contains(assignment.target)) return;
    const SlotSet assigned_slots = make_slot_set(assignment.slots);
    for (const auto& [id, shard] : map_.shards) {
      if (id == assignment.target || !idle_shards_.contains(id)) continue;
      const SlotSet slots = make_slot_set(shard.slots) & assigned_slots;
      // The source keeps a slot until it has received others.
      const auto count = std::min<std::int64_t>(slots.count(), count_slots(shard.slots) - 1);
      if (count > 0 && try_add_move(id, assignment.target, make_slot_ranges(slots), count)) return;
    }
  }

  std::uint64_t get_memory_bytes(ShardId id) const {
    const std::optional<LocatedCopy> copy = view_.find_newest_copy(id);
    return copy ? copy->status->memory_bytes : kMaxBytesPerMove;
  }

  std::uint64_t estimate_slot_bytes(ShardId id) const {
    return 1 +
           get_memory_bytes(id) / std::max<std::size_t>(count_slots(map_.shards.at(id).slots), 1);
  }

  // The moving slots can have all the data of their shard, as under one hash tag.
  std::uint64_t get_max_import_bytes(ShardId source) const {
    return std::min(get_memory_bytes(source), kMaxBytesPerMove);
  }

  // Before version 4, a node may be of a release that does not report its workers.
  WorkerId get_worker(const std::string& node, ShardId id) const {
    const CopyStatus* const copy = view_.find_copy(node, id);
    const bool is_known = copy != nullptr && map_.get_version() >= ClusterVersion::k4;
    return {node, is_known ? copy->load.worker_index : 0};
  }

  void reserve_import(const SlotMove& move) {
    for (const CopyRecord& copy : map_.shards.at(move.target).copies) {
      worker_import_bytes_[get_worker(copy.node, move.target)] +=
          estimate_slot_bytes(move.source) * count_slots(move.slots);
      node_import_bytes_[copy.node] += get_max_import_bytes(move.source);
    }
  }

  // An import takes up to half of a worker on each of the target's nodes, so only brief ones share
  // one. A target learns late of the memory that other imports take, so a node needs room for all.
  bool can_add_import(const CopyRecord& copy, const SlotMove& move) {
    const NodeView& node = view_.get_node(copy.node);
    const auto imports = node_import_bytes_.find(copy.node);
    if (imports == node_import_bytes_.end()) return true;
    const std::uint64_t worker_bytes = worker_import_bytes_[get_worker(copy.node, move.target)];
    const std::uint64_t move_bytes = estimate_slot_bytes(move.source) * count_slots(move.slots);
    return (worker_bytes == 0 || worker_bytes + move_bytes <= kMaxBytesOfBriefImports) &&
           (!node.is_reachable ||
            node.get_used_bytes() + imports->second + get_max_import_bytes(move.source) <=
                kMaxFillRatio * node.capacity_bytes);
  }

  // Moves the last of `slots`, but at most `max_count`.
  bool try_add_move(ShardId source, ShardId target, const std::vector<SlotRange>& slots,
                    std::int64_t max_count) {
    const ShardRecord& target_shard = map_.shards.at(target);
    const std::uint64_t bytes_per_slot = estimate_slot_bytes(source);
    const std::uint64_t max_bytes =
        target_shard.slots.empty() ? kMaxBytesPerFirstMove : kMaxBytesPerMove;
    const auto size_limit = std::max<std::int64_t>(1, max_bytes / bytes_per_slot);
    std::int64_t count = std::min({max_count, kMaxSlotsPerMove, size_limit});
    // A node that also has the source holds the slots twice until the move ends. The target stops
    // an import that is larger than this estimate.
    for (const CopyRecord& copy : target_shard.copies) {
      const NodeView& node = view_.get_node(copy.node);
      if (!node.is_reachable) continue;
      const auto fitting_count = static_cast<std::int64_t>(
          (kMaxFillRatio * node.capacity_bytes - node.get_used_bytes()) / bytes_per_slot);
      if (fitting_count < 1 && !node_import_bytes_.contains(copy.node))
        full_nodes_.insert(copy.node);
      count = std::min(count, fitting_count);
    }
    if (count < 1) return false;
    const SlotMove move{0, source, target, select_last_slots(slots, count)};
    if (!std::ranges::all_of(target_shard.copies,
                             [&](const CopyRecord& copy) { return can_add_import(copy, move); })) {
      return false;
    }
    moves_.push_back(move);
    reserve_import(move);
    idle_shards_.erase(source);
    idle_shards_.erase(target);
    return true;
  }

  const ClusterMap& map_;
  const ClusterView& view_;
  std::set<ShardId> idle_shards_;
  std::vector<SlotMove> moves_;
  std::set<std::string> full_nodes_;
  // These two describe the running and the selected moves: their expected and their largest size.
  std::map<WorkerId, std::uint64_t> worker_import_bytes_;
  std::map<std::string, std::uint64_t> node_import_bytes_;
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
  for (const SlotAssignment& assignment : map.cluster.slot_assignments)
    count += count_slots(assignment.slots);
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
  for (const SlotAssignment& assignment : map.cluster.slot_assignments)
    shards.insert(assignment.target);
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
  finish_slot_assignments(editor);
  start_moves(editor, input.view);
  if (is_idle && input.now - input.last_change_time >= kEmptyShardLifetime) {
    delete_empty_shards(editor, input.view);
  }
}

}  // namespace keelkv::control
