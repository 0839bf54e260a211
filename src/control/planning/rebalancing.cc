#include "control/planning/rebalancing.h"

#include <algorithm>
#include <functional>

#include "control/archive_holds.h"
#include "control/planning/draining.h"
#include "control/planning/placement.h"

namespace keelkv::control {
namespace {

using config::NodeRole;

// It is added to every weight, so that small or idle shards are balanced by count.
constexpr double kBaseWeightBytes = 256 * kMiB;
constexpr double kBaseCommandsPerSecond = 10'000;
// Smaller relative differences between two nodes are not worth a move.
constexpr double kMinImbalance = 0.05;

struct Item {
  ShardId shard_id = 0;
  std::string node;
  double weight = 0;
};

struct Transfer {
  const Item* item = nullptr;
  const NodeRecord* destination = nullptr;
};

// Weighted items on nodes with capacities.
struct Distribution {
  std::map<std::string, double> capacities;
  std::vector<Item> items;
};

using TransferFilter = std::function<bool(const Item& item, const NodeRecord& destination)>;

// Returns the allowed transfer between the most unequal pair of nodes. Every transfer lowers the
// sum of load^2 / capacity, so repeating them terminates.
std::optional<Transfer> find_transfer(const ClusterMap& map, const Distribution& distribution,
                                      const TransferFilter& is_allowed) {
  std::map<std::string, double> loads;
  for (const Item& item : distribution.items) loads[item.node] += item.weight;
  const auto get_fill = [&](const std::string& node, double change) {
    return (loads[node] + change) / distribution.capacities.at(node);
  };
  std::optional<Transfer> best;
  std::pair<double, double> best_score;
  for (const Item& item : distribution.items) {
    if (!distribution.capacities.contains(item.node)) continue;
    for (const auto& [node, capacity] : distribution.capacities) {
      const double gap = get_fill(item.node, 0) - get_fill(node, 0);
      const std::pair score(gap, item.weight);
      if (gap > kMinImbalance * get_fill(item.node, 0) && score > best_score &&
          get_fill(node, item.weight) <= get_fill(item.node, -item.weight / 2) &&
          is_allowed(item, map.nodes.at(node))) {
        best = Transfer{&item, &map.nodes.at(node)};
        best_score = score;
      }
    }
  }
  return best;
}

class RebalancingPlanner {
 public:
  RebalancingPlanner(MapEditor& editor, const ClusterView& view)
      : editor_(editor), map_(editor.get_map()), view_(view), placement_(editor, view) {}

  void plan() {
    using enum PrimaryRebalancing;
    const PrimaryRebalancing step = map_.cluster.primary_rebalancing;
    // Handovers disturb the command rates, so choosing again might never end.
    if (step == kHandOver) return finish_after_handovers();
    for (const std::string& site : list_sites(map_, NodeRole::kLog)) {
      while (move_copy(site)) {
      }
      while (move_log_member(site)) {
      }
    }
    if (!is_settled()) return;
    while (step != kNone && move_primary()) {
    }
    if (step != kChooseAndHandOver) return editor_.set_rebalancing(false);
    editor_.set_rebalancing(true, kHandOver);
    finish_after_handovers();
  }

 private:
  // The controller returns no shard to a slow or drained copy.
  void finish_after_handovers() {
    const auto is_placed = [this](const auto& entry) {
      const auto& [id, shard] = entry;
      const std::optional<LocatedCopy> primary = view_.find_primary(id);
      return primary &&
             (primary->node == shard.preferred_node || is_drained(map_, shard.preferred_node) ||
              view_.is_copy_slow(shard.preferred_node, id));
    };
    if (std::ranges::all_of(map_.shards, is_placed)) editor_.set_rebalancing(false);
  }

  // An empty `site` selects all sites.
  Distribution list_nodes(NodeRole role, const std::string& site) const {
    Distribution distribution;
    for (const auto& [name, node] : map_.nodes) {
      if (node.role == role && (site.empty() || node.site == site) && !node.is_leaving &&
          view_.is_available(name) && !is_drained(map_, name)) {
        distribution.capacities[name] = std::max<double>(1, view_.get_node(name).capacity_bytes);
      }
    }
    return distribution;
  }

  bool is_copy_moving(const ShardRecord& shard) const {
    return std::ranges::any_of(shard.copies, &CopyRecord::is_leaving);
  }

  bool move_copy(const std::string& site) {
    Distribution distribution = list_nodes(NodeRole::kData, site);
    if (distribution.capacities.size() < 2) return false;
    for (const auto& [id, shard] : map_.shards) {
      if (shard.state != ShardState::kActive) continue;
      const double weight = kBaseWeightBytes + placement_.get_memory_bytes(id);
      for (const CopyRecord& copy : shard.copies) {
        if (!copy.is_leaving) distribution.items.push_back({id, copy.node, weight});
      }
    }
    const auto transfer =
        find_transfer(map_, distribution, [this](const Item& item, const NodeRecord& node) {
          const ShardRecord& shard = map_.shards.at(item.shard_id);
          return !is_copy_moving(shard) && placement_.can_receive_copy(node, shard);
        });
    if (!transfer) return false;
    placement_.move_copy(transfer->item->shard_id, transfer->item->node, *transfer->destination);
    return true;
  }

  bool move_log_member(const std::string& site) {
    Distribution distribution = list_nodes(NodeRole::kLog, site);
    if (distribution.capacities.size() < 2) return false;
    for (const auto& [id, shard] : map_.shards) {
      if (shard.state != ShardState::kActive) continue;
      // Snapshots and logs are proportional to the data, which varies less than the log's size.
      const double weight = kBaseWeightBytes + placement_.get_memory_bytes(id);
      const LogRecord& log = map_.logs.at(id);
      if (distribution.capacities.contains(log.incoming_node)) {
        distribution.items.push_back({id, log.incoming_node, weight});
        continue;
      }
      for (const std::string& node : log.nodes) distribution.items.push_back({id, node, weight});
    }
    const auto transfer =
        find_transfer(map_, distribution, [this](const Item& item, const NodeRecord& node) {
          const std::optional<LocatedCopy> primary = view_.find_primary(item.shard_id);
          return map_.logs.at(item.shard_id).incoming_node.empty() && primary &&
                 count_voting_members(*primary->status) == log::kMemberCount &&
                 !view_.get_node(node.name).is_slow &&
                 !is_last_holder(view_, map_.logs.at(item.shard_id), item.node) &&
                 placement_.can_receive_log(node, item.shard_id);
        });
    if (!transfer) return false;
    placement_.move_log_member(transfer->item->shard_id, *transfer->destination);
    return true;
  }

  bool move_primary() {
    Distribution distribution = list_nodes(NodeRole::kData, "");
    for (auto& [node, capacity] : distribution.capacities) capacity = 1;
    for (const auto& [id, shard] : map_.shards) {
      if (const auto primary = view_.find_primary(id); primary && !shard.slots.empty()) {
        const double weight = kBaseCommandsPerSecond + primary->status->commands_per_second;
        distribution.items.push_back({id, shard.preferred_node, weight});
      }
    }
    const auto transfer =
        find_transfer(map_, distribution, [this](const Item& item, const NodeRecord& node) {
          return map_.shards.at(item.shard_id).find_copy(node.name) != nullptr;
        });
    if (!transfer) return false;
    ShardRecord shard = map_.shards.at(transfer->item->shard_id);
    shard.preferred_node = transfer->destination->name;
    editor_.apply_change(shard);
    return true;
  }

  bool is_shard_settled(const ShardRecord& shard) const {
    const std::optional<LocatedCopy> primary = view_.find_primary(shard.id);
    return primary && count_voting_members(*primary->status) == log::kMemberCount &&
           map_.logs.at(shard.id).incoming_node.empty() &&
           std::ranges::all_of(shard.copies, [&](const CopyRecord& copy) {
             const CopyStatus* status = view_.find_copy(copy.node, shard.id);
             return !copy.is_leaving && status != nullptr && status->role != CopyRole::kLoading;
           });
  }

  bool is_settled() const {
    const auto is_node_settled = [this](const auto& entry) {
      return !entry.second.is_leaving && view_.is_available(entry.first);
    };
    return std::ranges::all_of(map_.nodes, is_node_settled) &&
           std::ranges::all_of(
               map_.shards, [this](const auto& entry) { return is_shard_settled(entry.second); });
  }

  MapEditor& editor_;
  const ClusterMap& map_;
  const ClusterView& view_;
  Placement placement_;
};

}  // namespace

void plan_rebalancing(MapEditor& editor, const PlanningInput& input) {
  if (editor.get_map().cluster.is_rebalancing) RebalancingPlanner(editor, input.view).plan();
}

}  // namespace keelkv::control
