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

  void set_rebalancing(bool is_rebalancing) {
    ClusterRecord cluster = map_.cluster;
    if (std::exchange(cluster.is_rebalancing, is_rebalancing) != is_rebalancing) {
      apply_change(cluster);
    }
  }

 private:
  ClusterMap map_;
  std::vector<MapChange> changes_;
};

}  // namespace keelkv::control
