#include "control/planning/resharding.h"

#include <algorithm>
#include <set>

namespace keelkv::control {
namespace {

// Bounds the data that is held twice, and the keys that one freeze delays.
constexpr std::int64_t kMaxSlotsPerMove = 512;
// An emptied shard keeps answering MOVED for this long, so that active clients learn the new map.
constexpr Duration kEmptyShardLifetime = 3s;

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

// A shard takes part in one move at a time, so its surplus is exact when a move is planned.
void start_moves(MapEditor& editor, const ClusterView& view) {
  const ClusterMap& map = editor.get_map();
  const std::set<ShardId> moving_shards = list_moving_shards(map);
  // A move keeps one worker of every copy of its target busy.
  const std::size_t max_move_count = std::ranges::count_if(
      map.nodes, [](const auto& entry) { return entry.second.role == config::NodeRole::kData; });
  std::vector<std::pair<ShardId, std::int64_t>> sources;
  std::vector<std::pair<ShardId, std::int64_t>> targets;
  for (const auto& [id, surplus] : compute_surpluses(map)) {
    if (surplus == 0 || moving_shards.contains(id) || !view.find_primary(id)) continue;
    (surplus > 0 ? sources : targets).emplace_back(id, std::abs(surplus));
  }
  for (std::size_t index = 0;
       index < std::min(sources.size(), targets.size()) && map.slot_moves.size() < max_move_count;
       ++index) {
    const auto [source, surplus] = sources[index];
    const auto [target, deficit] = targets[index];
    const std::int64_t count = std::min({surplus, deficit, kMaxSlotsPerMove});
    ClusterRecord cluster = map.cluster;
    editor.apply_change(SlotMove{cluster.next_move_id++, source, target,
                                 select_last_slots(map.shards.at(source).slots, count)});
    editor.apply_change(cluster);
  }
}

void delete_empty_shards(MapEditor& editor) {
  const ClusterMap& map = editor.get_map();
  const std::set<ShardId> moving_shards = list_moving_shards(map);
  std::vector<ShardId> empty_shards;
  std::size_t index = 0;
  for (const auto& [id, shard] : map.shards) {
    const bool is_surplus = index++ >= map.cluster.target_shard_count;
    if (is_surplus && shard.slots.empty() && !moving_shards.contains(id))
      empty_shards.push_back(id);
  }
  for (const ShardId id : empty_shards) {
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

void plan_resharding(MapEditor& editor, const PlanningInput& input) {
  if (!is_resharding(editor.get_map())) return;
  const bool is_idle = editor.get_map().slot_moves.empty();
  finish_moves(editor, input.view);
  start_moves(editor, input.view);
  if (is_idle && input.now - input.last_change_time >= kEmptyShardLifetime) {
    delete_empty_shards(editor);
  }
}

}  // namespace keelkv::control
