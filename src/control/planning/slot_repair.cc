#include "control/planning/slot_repair.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "control/planning/resharding.h"
#include "control/planning/slot_assignments.h"
#include "control/shard_ids.h"

namespace keelkv::control {
namespace {

// The reports of all primaries show a change of the map well within this time.
constexpr Duration kReportDelay = 2s;
constexpr std::string_view kUnverifiedSlotsKey = "unverified-slots";
constexpr std::string_view kUnverifiedLogsKey = "unverified-logs";

using Primaries = std::map<ShardId, LocatedCopy>;

std::uint64_t get_last_move_id(const CopyStatus& copy) {
  return std::max(copy.finished_move_id, copy.latest_import_move_id);
}

// Returns the primary of every active shard, or nothing if a report is missing or may be outdated.
std::optional<Primaries> find_settled_primaries(const ClusterMap& map, const PlanningInput& input) {
  if (input.now < std::max(input.last_change_time, input.leadership_start_time) + kReportDelay) {
    return std::nullopt;
  }
  Primaries primaries;
  bool is_consistent = map.slot_moves.empty();
  for (const auto& [id, shard] : map.shards) {
    if (shard.state != ShardState::kActive && shard.slots.empty()) continue;
    const std::optional<LocatedCopy> primary = input.view.find_primary(id);
    if (!primary || primary->status->is_stalled) return std::nullopt;
    is_consistent &= primary->status->owned_slots == shard.slots &&
                     get_last_move_id(*primary->status) < map.cluster.next_move_id;
    primaries[id] = *primary;
  }
  return is_consistent ? std::nullopt : std::optional(std::move(primaries));
}

// Returns whether the target has taken the slots, or can still do so.
bool can_finish_move(const ClusterMap& map, const SlotMove& move, const Primaries& primaries) {
  if (!primaries.contains(move.source) || !primaries.contains(move.target)) return true;
  const CopyStatus& source = *primaries.at(move.source).status;
  if (source.finished_move_id >= move.id) return true;
  const SlotSet slots = make_slot_set(move.slots);
  // The map and the source have then lost the move's end.
  const auto has_later_move = [&](const auto& entry) {
    const CopyStatus& copy = *entry.second.status;
    if (entry.first == move.target) return copy.finished_move_id > move.id;
    return copy.finished_move_id >= map.cluster.next_move_id &&
           (slots & make_slot_set(copy.owned_slots)).any();
  };
  return (slots & ~make_slot_set(source.owned_slots)).none() &&
         std::ranges::none_of(primaries, has_later_move);
}

// Returns the slots that each shard should own. Of several owners of a slot, one with a move that
// the map has lost comes first, then the target of the slot's move, and then the map's owner.
std::map<ShardId, SlotSet> assign_slots(const ClusterMap& map, const Primaries& primaries) {
  std::vector<std::pair<std::uint64_t, ShardId>> order;
  for (const auto& [id, primary] : primaries)
    order.emplace_back(primary.status->finished_move_id, id);
  std::ranges::sort(order, std::greater());

  std::map<ShardId, SlotSet> assignment;
  SlotSet assigned_slots;
  const auto assign = [&](ShardId id, const SlotSet& slots) {
    assignment[id] |= slots & ~assigned_slots;
    assigned_slots |= slots;
  };
  const auto get_owned_slots = [&primaries](ShardId id) {
    return primaries.contains(id) ? make_slot_set(primaries.at(id).status->owned_slots) : SlotSet();
  };
  for (const auto& [move_id, id] : order) {
    if (move_id >= map.cluster.next_move_id) assign(id, get_owned_slots(id));
  }
  for (const auto& [id, move] : map.slot_moves) {
    if (!primaries.contains(move.target) || primaries.at(move.target).status->finished_move_id < id)
      continue;
    assign(move.target, get_owned_slots(move.target) & make_slot_set(move.slots));
  }
  for (const auto& [id, shard] : map.shards)
    assign(id, get_owned_slots(id) & make_slot_set(shard.slots));
  for (const auto& [move_id, id] : order) assign(id, get_owned_slots(id));
  for (const auto& [id, shard] : map.shards) assign(id, make_slot_set(shard.slots));
  return assignment;
}

const NodeRecord* find_unavailable_log_node(const ClusterMap& map, const ClusterView& view) {
  for (const auto& [name, node] : map.nodes) {
    if (node.role == config::NodeRole::kLog && !view.is_available(name)) return &node;
  }
  return nullptr;
}

std::set<std::string> list_nodes_with_log(const ClusterView& view, ShardId id) {
  std::set<std::string> names;
  for (const auto& [name, node] : view.nodes) {
    if (view.is_available(name) && std::ranges::count(node.stored_logs, id) > 0) names.insert(name);
  }
  for (const auto& [name, stored_logs] : view.unmapped_node_logs) {
    if (std::ranges::count(stored_logs, id) > 0) names.insert(name);
  }
  return names;
}

// A recovered map may have lost the moves of all members of a log, whose copies then cannot find
// it.
void follow_moved_logs(MapEditor& editor, const ClusterView& view) {
  const ClusterMap& map = editor.get_map();
  if (!has_unverified_slots(map)) return;
  for (const auto& [id, shard] : map.shards) {
    if (view.find_primary(id)) continue;
    const std::set<std::string> names = list_nodes_with_log(view, id);
    LogRecord log = map.logs.at(id);
    if (std::ranges::find_first_of(log.nodes, names) != log.nodes.end()) continue;
    for (const std::string& name : names) {
      const NodeRecord* node = map.find_node(name);
      for (std::string& member : log.nodes) {
        if (node != nullptr && map.nodes.at(member).site == node->site) member = name;
      }
      if (log.incoming_node == name) log.incoming_node.clear();
    }
    if (log != map.logs.at(id)) editor.apply_change(log);
  }
}

// Marks a recovered map until every log node has reported its logs, and none of them is unknown.
void update_unverified_logs(MapEditor& editor, const ClusterView& view) {
  const ClusterMap& map = editor.get_map();
  const bool is_marked = map.settings.contains(kUnverifiedLogsKey);
  if (!is_marked && !has_unverified_slots(map)) return;
  const bool needs_mark =
      find_unavailable_log_node(map, view) != nullptr || !list_unknown_logs(map, view).empty();
  if (needs_mark == is_marked) return;
  SharedEntry entry{SharedTableId::kSettings, std::string(kUnverifiedLogsKey), std::nullopt};
  if (needs_mark) entry.value = "1";
  editor.apply_change(entry);
}

}  // namespace

SlotSet list_moving_slots(const ClusterMap& map) {
  SlotSet slots;
  for (const auto& [id, move] : map.slot_moves) slots |= make_slot_set(move.slots);
  return slots;
}

bool has_unknown_moves(const ClusterMap& map, const ClusterView& view) {
  return std::ranges::any_of(map.shards, [&](const auto& entry) {
    const std::optional<LocatedCopy> primary = view.find_primary(entry.first);
    return primary && get_last_move_id(*primary->status) >= map.cluster.next_move_id;
  });
}

std::set<ShardId> list_unknown_logs(const ClusterMap& map, const ClusterView& view) {
  std::set<ShardId> ids;
  const RecoveryRecord recovery = read_recovery_record(map);
  const auto add_logs = [&](const std::vector<ShardId>& stored_logs) {
    for (const ShardId id : stored_logs) {
      if (id >= map.cluster.next_shard_id && id != kSystemShardId) ids.insert(id);
      if (recovery.is_skipped(id) && find_removed_log_lineage(map, id).empty()) ids.insert(id);
    }
  };
  for (const auto& [name, node] : map.nodes) {
    if (view.is_available(name)) add_logs(view.get_node(name).stored_logs);
  }
  for (const auto& [name, stored_logs] : view.unmapped_node_logs) add_logs(stored_logs);
  return ids;
}

std::vector<ShardId> list_shards_with_wrong_slots(const ClusterMap& map, const ClusterView& view) {
  const SlotSet moving_slots = list_moving_slots(map);
  std::vector<ShardId> ids;
  for (const auto& [id, shard] : map.shards) {
    const std::optional<LocatedCopy> primary = view.find_primary(id);
    if (!primary || primary->status->owned_slots == shard.slots) continue;
    const SlotSet difference =
        make_slot_set(primary->status->owned_slots) ^ make_slot_set(shard.slots);
    if ((difference & ~moving_slots).any()) ids.push_back(id);
  }
  return ids;
}

SharedEntry make_unverified_slots_entry() {
  return {SharedTableId::kSettings, std::string(kUnverifiedSlotsKey), "1"};
}

bool has_unverified_slots(const ClusterMap& map) {
  return map.settings.contains(kUnverifiedSlotsKey);
}

Status check_slot_recipients(const ClusterMap& map, const ClusterView& view, ShardId id) {
  if (const std::set<ShardId> ids = list_unknown_logs(map, view); !ids.empty()) {
    return make_error(
        ErrorCode::kUnavailable,
        "shard {0} was not recovered: the cluster map has lost shard {1}, whose keys would read as "
        "missing. Restore a backup, or quarantine its log with `keelkv cluster force-recover "
        "--shard {1}` and repeat the command",
        id, *ids.begin());
  }
  const auto is_available = [&view](const std::string& node) { return view.is_available(node); };
  for (const auto& [other_id, other] : map.shards) {
    if (other_id == id || other.state != ShardState::kActive || view.find_primary(other_id))
      continue;
    const auto moves_to_other = [&](const auto& entry) {
      return entry.second.source == id && entry.second.target == other_id;
    };
    if (!has_unverified_slots(map) && std::ranges::none_of(map.slot_moves, moves_to_other))
      continue;
    const std::vector<std::string>& nodes = map.logs.at(other_id).nodes;
    if (std::cmp_greater_equal(std::ranges::count_if(nodes, is_available), log::kQuorumSize))
      continue;
    return make_error(
        ErrorCode::kUnavailable,
        "shard {} was not recovered: shard {} may have taken some of its slots. Start two "
        "of the log nodes {}, with an empty node in place of a destroyed one",
        id, other_id, fmt::join(nodes, ", "));
  }
  return {};
}

Status check_unreported_logs(const ClusterMap& map, const ClusterView& view) {
  const NodeRecord* node = find_unavailable_log_node(map, view);
  if (node == nullptr || (!has_unverified_slots(map) && !map.settings.contains(kUnverifiedLogsKey)))
    return {};
  return make_error(ErrorCode::kUnavailable,
                    "a new shard could reuse the ID of one that a forced recovery has lost; start "
                    "or remove log node {}",
                    node->name);
}

SlotSet list_unverified_slots(const ClusterMap& map, const ClusterView& view) {
  const auto is_awaited = [&](const auto& entry) {
    return !view.find_primary(entry.first) && !is_log_deleted(map, view, entry.first);
  };
  if (has_unverified_slots(map) && std::ranges::any_of(map.shards, is_awaited)) return ~SlotSet();
  const auto is_loading = [](const LocatedCopy& copy) {
    return copy.status->role == CopyRole::kLoading;
  };
  SlotSet slots;
  for (const auto& [id, move] : map.slot_moves) {
    if (std::ranges::all_of(view.list_copies(move.target), is_loading))
      slots |= make_slot_set(move.slots);
  }
  return slots;
}

bool is_log_deleted(const ClusterMap& map, const ClusterView& view, ShardId id) {
  if (!has_unverified_slots(map) || !map.shards.contains(id)) return false;
  const auto has_found_log = [](const LocatedCopy& copy) {
    return copy.status->commit_lsn > 0 || !copy.status->log_members.empty();
  };
  const auto is_available = [&view](const std::string& node) { return view.is_available(node); };
  const std::vector<LocatedCopy> copies = view.list_copies(id);
  return !copies.empty() && std::ranges::none_of(copies, has_found_log) &&
         std::ranges::all_of(map.logs.at(id).nodes, is_available) &&
         list_nodes_with_log(view, id).empty();
}

Status abandon_shard(MapEditor& editor, const ClusterView& view, ShardId id) {
  const ClusterMap& map = editor.get_map();
  ClusterRecord cluster = map.cluster;
  if (const std::set<ShardId> ids = list_unknown_logs(map, view); ids.contains(id)) {
    if (id != *ids.begin())
      return make_error(ErrorCode::kInvalidArgument, "abandon shard {} first", *ids.begin());
    editor.apply_change(make_abandoned_lineage_entry(id));
    // The map has also lost a range that an earlier recovery had skipped.
    if (id >= cluster.next_shard_id + kMinSkippedIdCount) {
      skip_shard_ids(editor, id + 1);
      return {};
    }
    for (; cluster.next_shard_id <= id; ++cluster.next_shard_id)
      editor.apply_change(make_abandoned_lineage_entry(cluster.next_shard_id));
    editor.apply_change(cluster);
    return {};
  }
  if (!is_log_deleted(map, view, id) || map.shards.size() == 1) {
    return make_error(ErrorCode::kUnavailable,
                      "shard {} was not abandoned: it may have a log, or is the only shard", id);
  }
  for (const auto& [move_id, move] : std::map(map.slot_moves)) {
    if (move.source == id || move.target == id) editor.apply_change(EraseSlotMove{move_id});
  }
  const SlotSet slots = make_slot_set(map.shards.at(id).slots);
  editor.apply_change(make_abandoned_lineage_entry(id));
  editor.apply_change(EraseShard{id});
  // The repair passes each of these slots on to the shard that owns it, if there is one.
  ShardRecord recipient = map.shards.begin()->second;
  recipient.slots = make_slot_ranges(make_slot_set(recipient.slots) | slots);
  editor.apply_change(recipient);
  cluster.target_shard_count =
      std::min<std::uint32_t>(cluster.target_shard_count, map.shards.size());
  cancel_slot_assignments(cluster);
  editor.apply_change(cluster);
  return {};
}

void plan_slot_map_repair(MapEditor& editor, const PlanningInput& input) {
  const ClusterMap& map = editor.get_map();
  update_unverified_logs(editor, input.view);
  follow_moved_logs(editor, input.view);
  const auto has_reported = [&input](const auto& entry) {
    return input.view.find_primary(entry.first).has_value();
  };
  if (has_unverified_slots(map) && std::ranges::all_of(map.shards, has_reported) &&
      !has_unknown_moves(map, input.view)) {
    editor.apply_change(
        SharedEntry{SharedTableId::kSettings, std::string(kUnverifiedSlotsKey), std::nullopt});
  }
  const std::optional<Primaries> primaries = find_settled_primaries(map, input);
  if (!primaries) return;
  const std::map<ShardId, SlotSet> assignment = assign_slots(map, *primaries);
  ClusterRecord cluster = map.cluster;
  for (const auto& [id, primary] : *primaries) {
    cluster.next_move_id = std::max(cluster.next_move_id, get_last_move_id(*primary.status) + 1);
  }
  if (cluster != map.cluster) editor.apply_change(cluster);
  for (const auto& [id, move] : std::map(map.slot_moves)) {
    if (!can_finish_move(map, move, *primaries)) editor.apply_change(EraseSlotMove{id});
  }
  const SlotSet moving_slots = list_moving_slots(map);
  for (const auto& [id, slots] : assignment) {
    ShardRecord shard = map.shards.at(id);
    shard.slots =
        make_slot_ranges((slots & ~moving_slots) | (make_slot_set(shard.slots) & moving_slots));
    if (shard != map.shards.at(id)) editor.apply_change(shard);
  }
}

void plan_slot_corrections(const ClusterMap& map, const PlanningInput& input,
                           std::vector<CopyCommand>& commands) {
  const std::optional<Primaries> primaries = find_settled_primaries(map, input);
  // The map of a deposed controller lacks moves too.
  if (!primaries || has_unknown_moves(map, input.view)) return;
  // The shard of an unknown log may have the keys of the slots that have no owner.
  const SlotSet grantable_slots =
      list_unknown_logs(map, input.view).empty() ? ~list_moving_slots(map) : SlotSet();
  for (const auto& [id, slots] : assign_slots(map, *primaries)) {
    if (!primaries->contains(id)) continue;
    const auto& [node, status] = primaries->at(id);
    const SlotSet owned_slots = make_slot_set(status->owned_slots);
    const SlotSet corrected_slots = slots & (owned_slots | grantable_slots);
    if (corrected_slots == owned_slots) continue;
    commands.push_back(
        {node, id,
         CorrectSlots{status->epoch, status->finished_move_id, make_slot_ranges(corrected_slots)}});
  }
}

}  // namespace keelkv::control
