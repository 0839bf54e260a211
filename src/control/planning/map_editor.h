// This file defines the working state of one planning step. Planning performs no I/O and reads no
// clock.
#pragma once

#include <string>
#include <vector>

#include "control/cluster_map.h"
#include "control/cluster_view.h"

namespace keelkv::control {

struct PlanningInput {
  const ClusterView& view;
  const config::ControllerSettings& settings;
  MonotonicTime now;
  // Silence before this time does not count: the controller itself may have been cut off.
  MonotonicTime leadership_start_time;
  MonotonicTime last_change_time;  // This is when the planner last changed the map.
};

// A copy of the map, and the changes that lead to it.
class MapEditor {
 public:
  explicit MapEditor(ClusterMap map) : map_(std::move(map)) {}

  const ClusterMap& get_map() const { return map_; }
  const std::vector<MapChange>& get_changes() const { return changes_; }

  // Replacing a record keeps references and iterators into get_map() valid.
  void apply_change(MapChange change) {
    map_.apply_change(change);
    changes_.push_back(std::move(change));
  }

  // Restarting a rebalancing keeps the handovers that an operator has requested.
  void set_rebalancing(bool is_rebalancing) {
    using enum PrimaryRebalancing;
    const PrimaryRebalancing previous = map_.cluster.primary_rebalancing;
    const bool hands_over =
        is_rebalancing && (previous == kChooseAndHandOver || previous == kHandOver);
    set_rebalancing(is_rebalancing, hands_over ? kChooseAndHandOver : kChoose);
  }

  void set_rebalancing(bool is_rebalancing, PrimaryRebalancing primary_rebalancing) {
    ClusterRecord cluster = map_.cluster;
    cluster.is_rebalancing = is_rebalancing;
    cluster.primary_rebalancing = primary_rebalancing;
    if (cluster != map_.cluster) apply_change(cluster);
  }

 private:
  ClusterMap map_;
  std::vector<MapChange> changes_;
};

}  // namespace keelkv::control
