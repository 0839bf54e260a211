#include "control/planning/repair.h"

#include <algorithm>

#include "control/archive_holds.h"
#include "control/data_node_sets.h"
#include "control/planning/draining.h"
#include "control/planning/placement.h"
#include "control/planning/slot_repair.h"

namespace keelkv::control {
namespace {

class RepairPlanner {
 public:
  RepairPlanner(MapEditor& editor, const PlanningInput& input)
      : editor_(editor), map_(editor.get_map()), input_(input) {}

  void plan() {
    replace_uncreated_shards();
    for (const auto& [id, shard] : map_.shards) {
      erase_replaced_copies(shard);
      replace_copy(shard);
      repair_log(map_.logs.at(id));
    }
    repair_log(map_.logs.at(kSystemShardId));
    erase_empty_nodes();
  }

 private:
  // Computing the totals dominates a step, and a healthy cluster never needs them.
  Placement& get_placement() {
    return placement_ ? *placement_ : placement_.emplace(editor_, input_.view);
  }

  const std::string& get_site(const std::string& node) const { return map_.nodes.at(node).site; }

  bool must_evacuate(const std::string& node) const {
    return map_.nodes.at(node).is_leaving || has_failed(node);
  }

  bool has_failed(const std::string& node) const {
    const NodeRecord& record = map_.nodes.at(node);
    const NodeView& view = input_.view.get_node(node);
    if (view.is_reachable || is_drained(map_, node)) return false;
    const MonotonicTime silent_since =
        std::max({view.change_time, input_.leadership_start_time, get_site_return_time(record)});
    return input_.now - silent_since >= input_.settings.replace_node_after;
  }

  // The machines of a site start one by one after its outage. Returns the earliest time since which
  // a node that could replace `node` has been back.
  MonotonicTime get_site_return_time(const NodeRecord& node) const {
    std::optional<MonotonicTime> return_time;
    for (const auto& [name, other] : map_.nodes) {
      if (other.site != node.site || other.role != node.role) continue;
      const NodeView& view = input_.view.get_node(name);
      if (!view.is_reachable) continue;
      if (!view.has_failed) return MonotonicTime::min();
      return_time = std::min(return_time.value_or(view.change_time), view.change_time);
    }
    return return_time.value_or(MonotonicTime::min());
  }

  // Creating a log needs all of its nodes, and only its primary can replace a member.
  void replace_uncreated_shards() {
    // A recovered map may have lost the shard's activation, and the moves to it.
    if (has_unverified_slots(map_)) return;
    std::vector<ShardId> ids;
    for (const auto& [id, shard] : map_.shards) {
      if (shard.state == ShardState::kCreating &&
          std::ranges::any_of(map_.logs.at(id).nodes,
                              [this](const std::string& node) { return must_evacuate(node); })) {
        ids.push_back(id);
      }
    }
    // A later step repeats what fails for lack of a log node.
    for (const ShardId id : ids) std::ignore = get_placement().replace_uncreated_shard(id);
  }

  bool is_replaced(const ShardRecord& shard, const CopyRecord& copy) const {
    if (!copy.is_leaving) return false;
    if (shard.state == ShardState::kCreating) return true;
    const std::optional<LocatedCopy> primary = input_.view.find_primary(shard.id);
    // Until an election succeeds, a failed node's memory may have the only copy of a write.
    if (!input_.view.get_node(copy.node).is_reachable) {
      return primary ? must_evacuate(copy.node) : map_.nodes.at(copy.node).is_leaving;
    }
    if (!primary || primary->node == copy.node) return false;
    const CopyStatus* const status = input_.view.find_copy(copy.node, shard.id);
    if (status != nullptr && status->is_forwarding) return false;
    return std::ranges::any_of(shard.copies, [&](const CopyRecord& other) {
      return !other.is_leaving && get_site(other.node) == get_site(copy.node) &&
             (other.node == primary->node ||
              input_.view.can_take_over(other.node, *primary->status));
    });
  }

  void erase_replaced_copies(const ShardRecord& shard) {
    if (std::ranges::none_of(shard.copies, &CopyRecord::is_leaving)) return;
    ShardRecord changed = shard;
    std::erase_if(changed.copies, [&](const CopyRecord& copy) { return is_replaced(shard, copy); });
    if (changed != shard) editor_.apply_change(changed);
  }

  // Reverses a move whose destination has failed. Returns false if `copy` is no such destination.
  bool cancel_copy_move(const ShardRecord& shard, const CopyRecord& copy) {
    ShardRecord changed = shard;
    const auto source = std::ranges::find_if(changed.copies, [&](const CopyRecord& other) {
      return other.is_leaving && get_site(other.node) == get_site(copy.node) &&
             !must_evacuate(other.node);
    });
    if (source == changed.copies.end()) return false;
    source->is_leaving = false;
    if (changed.preferred_node == copy.node) changed.preferred_node = source->node;
    std::ranges::find(changed.copies, copy.node, &CopyRecord::node)->is_leaving = true;
    editor_.apply_change(changed);
    return true;
  }

  // Changes at most one copy, which invalidates `shard.copies`.
  void replace_copy(const ShardRecord& shard) {
    for (const CopyRecord& copy : shard.copies) {
      if (copy.is_leaving || !must_evacuate(copy.node)) continue;
      if (cancel_copy_move(shard, copy)) return;
      if (const NodeRecord* node =
              get_placement().find_copy_destination(get_site(copy.node), shard)) {
        get_placement().move_copy(shard.id, copy.node, *node);
        return editor_.set_rebalancing(true);
      }
    }
  }

  // A cancelled move can still finish, after its destination has left the cluster. Moves that
  // member back; repair_log picks another node if the recorded one is unusable.
  void reclaim_member(const LogRecord& log, const std::string& site) {
    LogRecord changed = log;
    if (!log.incoming_node.empty() && must_evacuate(log.incoming_node))
      changed.incoming_node.clear();
    for (const std::string& node : log.nodes) {
      if (changed.incoming_node.empty() && get_site(node) == site && !must_evacuate(node)) {
        changed.incoming_node = node;
      }
    }
    if (changed != log) editor_.apply_change(changed);
  }

  // Copies the membership from the log's primary, and ends a move that finished or cannot finish.
  void follow_membership(const LogRecord& log, const CopyStatus& primary) {
    LogRecord changed{.id = log.id, .incoming_node = log.incoming_node};
    for (const log::MemberStatus& member : primary.log_members) {
      const std::string& name = member.node.name;
      if (map_.find_node(name) == nullptr) return reclaim_member(log, member.node.site);
      // The old node stays in the map, and so in the cluster, until the new member votes.
      if (name == log.incoming_node && member.health != log::MemberHealth::kVoting &&
          !must_evacuate(name)) {
        return;
      }
      if (name == log.incoming_node) changed.incoming_node.clear();
      changed.nodes.push_back(name);
    }
    if (!changed.incoming_node.empty() && must_evacuate(changed.incoming_node)) {
      changed.incoming_node.clear();
    }
    if (changed.nodes.size() == log::kMemberCount && changed != log) editor_.apply_change(changed);
  }

  void repair_log(const LogRecord& log) {
    const std::optional<LocatedCopy> primary = input_.view.find_primary(log.id);
    if (!primary) return;
    follow_membership(log, *primary->status);
    if (!log.incoming_node.empty()) return;
    for (const std::string& member : log.nodes) {
      if (!must_evacuate(member)) continue;
      if (!has_failed(member) && is_last_holder(input_.view, log, member)) continue;
      if (const NodeRecord* node = get_placement().find_log_destination(get_site(member), log.id)) {
        get_placement().move_log_member(log.id, *node);
        return editor_.set_rebalancing(true);
      }
    }
    replace_lagging_member(log);
  }

  // Starts no rebalancing: the uneven distribution is intended until the slow node is repaired.
  void replace_lagging_member(const LogRecord& log) {
    for (const std::string& member : log.nodes) {
      const NodeView& view = input_.view.get_node(member);
      if (!view.lagging_logs.contains(log.id) && !view.slow_disk_logs.contains(log.id)) continue;
      if (is_drained(map_, member)) continue;
      const NodeRecord* node = get_placement().find_log_destination(get_site(member), log.id);
      if (node != nullptr && input_.view.get_node(node->name).keeps_up() &&
          get_placement().can_sustain_log(*node, log.id)) {
        return get_placement().move_log_member(log.id, *node);
      }
    }
  }

  bool is_empty(const std::string& node) const {
    for (const auto& [id, shard] : map_.shards) {
      if (shard.find_copy(node) != nullptr) return false;
    }
    for (const auto& [id, log] : map_.logs) {
      if (log.incoming_node == node || std::ranges::count(log.nodes, node) > 0) return false;
    }
    return true;
  }

  void erase_empty_nodes() {
    std::vector<std::string> names;
    for (const auto& [name, node] : map_.nodes) {
      if (node.is_leaving && is_empty(name)) names.push_back(name);
    }
    for (std::string& name : names) {
      if (!has_failed(name) && find_needed_removed_log(map_, input_.view, name)) continue;
      if (map_.nodes.at(name).role == config::NodeRole::kData) keep_data_node_set(editor_);
      mark_drained(editor_, name, false);
      editor_.apply_change(EraseNode{std::move(name)});
    }
  }

  MapEditor& editor_;
  const ClusterMap& map_;
  const PlanningInput& input_;
  std::optional<Placement> placement_;
};

}  // namespace

void plan_repairs(MapEditor& editor, const PlanningInput& input) {
  RepairPlanner(editor, input).plan();
}

bool is_removal_blocked(const ClusterMap& map, const ClusterView& view, const NodeRecord& node) {
  if (!node.is_leaving) return false;
  MapEditor editor(map);
  const Placement placement(editor, view);
  // A receiver may only have reached its limit of concurrent transfers.
  if (placement.has_incoming_transfer(node.site, node.role)) return false;
  const auto is_copy_blocked = [&](const auto& entry) {
    const CopyRecord* copy = entry.second.find_copy(node.name);
    return copy != nullptr && !copy->is_leaving &&
           placement.find_copy_destination(node.site, entry.second) == nullptr;
  };
  const auto is_member_blocked = [&](const auto& entry) {
    return std::ranges::count(entry.second.nodes, node.name) > 0 &&
           placement.find_log_destination(node.site, entry.first) == nullptr;
  };
  return std::ranges::any_of(map.shards, is_copy_blocked) ||
         std::ranges::any_of(map.logs, is_member_blocked);
}

}  // namespace keelkv::control
