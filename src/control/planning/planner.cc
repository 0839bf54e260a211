#include "control/planning/planner.h"

#include <algorithm>

#include "control/accepted_delays.h"
#include "control/data_node_sets.h"
#include "control/planning/draining.h"
#include "control/planning/hot_workers.h"
#include "control/planning/rebalancing.h"
#include "control/planning/repair.h"
#include "control/planning/resharding.h"
#include "control/planning/slot_repair.h"
#include "control/planning/trimming.h"
#include "control/planning/upgrading.h"

namespace keelkv::control {
namespace {

bool should_return_to_preferred_node(const ClusterMap& map, const ShardRecord& shard,
                                     const CopyStatus& primary, const PlanningInput& input) {
  const NodeView& node = input.view.get_node(shard.preferred_node);
  const bool is_stable =
      !node.has_failed || input.now - node.change_time >= input.settings.spread_primaries_after;
  const bool is_requested = map.cluster.primary_rebalancing == PrimaryRebalancing::kHandOver;
  return (is_requested || (input.settings.spread_primaries && is_stable && !node.has_paused)) &&
         !input.view.is_copy_slow(shard.preferred_node, shard.id) &&
         !is_drained(map, shard.preferred_node) &&
         input.view.can_take_over(shard.preferred_node, primary);
}

std::optional<CopyCommand> plan_handover(const ClusterMap& map, const ShardRecord& shard,
                                         const PlanningInput& input) {
  const std::optional<LocatedCopy> primary = input.view.find_primary(shard.id);
  if (!primary) return std::nullopt;
  for (const auto& [node, status] : input.view.list_copies(shard.id)) {
    if (status->has_primary_diverged && status->epoch == primary->status->epoch &&
        input.view.can_take_over(node, *primary->status)) {
      return CopyCommand{primary->node, shard.id, HandOver{status->epoch, node}};
    }
  }
  if (primary->node == shard.preferred_node || is_drained(map, primary->node)) return std::nullopt;
  const CopyRecord* copy = shard.find_copy(primary->node);
  const bool is_leaving = copy == nullptr || copy->is_leaving;
  if (!is_leaving && !should_return_to_preferred_node(map, shard, *primary->status, input)) {
    return std::nullopt;
  }
  // A leaving primary waits for a preferred copy that is loading, to hand over only once.
  if (!input.view.can_take_over(shard.preferred_node, *primary->status) &&
      input.view.is_available(shard.preferred_node)) {
    return std::nullopt;
  }
  const CopyRecord* successor = choose_successor(map, shard, *primary->status, input.view);
  if (successor == nullptr) return std::nullopt;
  return CopyCommand{primary->node, shard.id, HandOver{primary->status->epoch, successor->node}};
}

// Spreads the shards of slow or drained primaries over the other nodes.
void plan_primary_evacuations(const ClusterMap& map, const ClusterView& view,
                              std::vector<CopyCommand>& commands) {
  std::map<std::string, std::size_t> primary_counts;
  for (const auto& [name, node] : view.nodes) {
    primary_counts[name] = std::ranges::count_if(
        node.copies, [](const auto& entry) { return entry.second.role == CopyRole::kPrimary; });
  }
  for (const auto& [name, node] : view.nodes) {
    const bool is_node_drained = is_drained(map, name);
    for (const auto& [id, copy] : node.copies) {
      if (!is_node_drained && !node.slow_copies.contains(id)) continue;
      const std::optional<LocatedCopy> primary = view.find_primary(id);
      if (!primary || primary->node != name || !map.shards.contains(id)) continue;
      const CopyRecord* successor =
          choose_successor(map, map.shards.at(id), *primary->status, view, primary_counts);
      if (successor == nullptr || (!is_node_drained && !view.is_copy_faster(successor->node, id)))
        continue;
      ++primary_counts[successor->node];
      commands.push_back({name, id, HandOver{primary->status->epoch, successor->node}});
    }
  }
}

}  // namespace

std::vector<MapChange> plan_map_changes(const ClusterMap& map, const PlanningInput& input) {
  MapEditor editor(map);
  plan_finalization(editor, input.view);
  if (map.get_version() < kOldestClusterVersion) return editor.get_changes();
  plan_data_node_set_cleanup(editor, input.view);
  plan_accepted_delay_cleanup(editor, input);
  plan_repairs(editor, input);
  plan_slot_map_repair(editor, input);
  plan_resharding(editor, input);
  plan_rebalancing(editor, input);
  plan_hot_worker_relief(editor, input);
  return editor.get_changes();
}

std::vector<CopyCommand> plan_copy_commands(const ClusterMap& map, const PlanningInput& input) {
  std::vector<CopyCommand> commands;
  const auto send_to_primary = [&](ShardId shard_id, CopyOperation operation) {
    if (const std::optional<LocatedCopy> primary = input.view.find_primary(shard_id)) {
      commands.push_back({primary->node, shard_id, std::move(operation)});
    }
  };
  plan_primary_evacuations(map, input.view, commands);
  for (const auto& [id, shard] : map.shards) {
    if (shard.state != ShardState::kActive) continue;
    if (auto handover = plan_handover(map, shard, input)) commands.push_back(std::move(*handover));
  }
  for (const auto& [id, log] : map.logs) {
    if (const NodeRecord* node = map.find_node(log.incoming_node)) {
      send_to_primary(id, ReplaceLogMember{make_node_address(*node)});
    }
  }
  for (const auto& [name, node] : map.nodes) {
    if (!input.view.is_available(name)) continue;
    for (const ShardId id : input.view.get_node(name).stored_logs) {
      const auto log = map.logs.find(id);
      if (log != map.logs.end() && log->second.incoming_node.empty() &&
          std::ranges::count(log->second.nodes, name) == 0) {
        send_to_primary(id, DiscardLogMember{make_node_address(node)});
      }
    }
  }
  for (const auto& [id, move] : map.slot_moves) send_to_primary(move.source, StartSlotMove{move});
  plan_slot_corrections(map, input, commands);
  plan_trimming(map, input, commands);
  return commands;
}

const CopyRecord* choose_successor(const ClusterMap& map, const ShardRecord& shard,
                                   const CopyStatus& primary, const ClusterView& view,
                                   const std::map<std::string, std::size_t>& primary_counts) {
  const auto get_cost = [&](const CopyRecord& copy) {
    const auto count = primary_counts.find(copy.node);
    return std::tuple(!view.is_copy_faster(copy.node, shard.id),
                      view.is_copy_slow(copy.node, shard.id), copy.node != shard.preferred_node,
                      count == primary_counts.end() ? 0 : count->second);
  };
  const CopyRecord* successor = nullptr;
  for (const CopyRecord& copy : shard.copies) {
    if (copy.is_leaving || is_drained(map, copy.node) || !view.can_take_over(copy.node, primary))
      continue;
    if (successor == nullptr || get_cost(copy) < get_cost(*successor)) successor = &copy;
  }
  return successor;
}

}  // namespace keelkv::control
