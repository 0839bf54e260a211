#include "control/planning/hot_workers.h"

#include <algorithm>

#include "control/planning/draining.h"
#include "control/planning/resharding.h"
#include "control/planning/slot_assignments.h"
#include "control/planning/slot_repair.h"

namespace keelkv::control {
namespace {

// Relief begins above the first multiple of the mean load, and ends below the second.
constexpr double kHotLoadRatio = 1.5;
constexpr double kRelievedLoadRatio = 1.1;
// A worker that fewer accesses saturate has slow commands or a slow machine, which the counts do
// not describe.
constexpr double kMinHotAccessesPerSecond = 50'000;
// After this time, the copies' reports show the last change of the map.
constexpr Duration kSettlingTime = 2500ms;

class ReliefPlanner {
 public:
  ReliefPlanner(MapEditor& editor, const ClusterView& view)
      : editor_(editor), map_(editor.get_map()), view_(view) {
    for (const auto& [id, shard] : map_.shards) {
      const std::optional<LocatedCopy> copy = view.find_primary(id);
      if (!copy) continue;
      const CopyLoad& load = copy->status->load;
      const Primary& primary = primaries_.emplace_back(
          copy->status, WorkerId(copy->node, load.worker_index), load.sum_accesses_per_second());
      worker_loads_[primary.worker] += primary.load;
      total_load_ += primary.load;
    }
    mean_worker_load_ = total_load_ / std::max<std::size_t>(worker_loads_.size(), 1);
  }

  void relieve_hottest_worker() {
    std::optional<WorkerId> worker;
    for (const Primary& primary : primaries_) {
      const double load = worker_loads_[primary.worker];
      if (primary.status->load.is_worker_saturated &&
          load >= std::max(kHotLoadRatio * mean_worker_load_, kMinHotAccessesPerSecond) &&
          (!worker || load > worker_loads_[*worker])) {
        worker = primary.worker;
      }
    }
    if (!worker) return;
    bool has_assigned_slots = false;
    for (Primary& primary : primaries_) {
      if (primary.worker == *worker && is_hot(primary)) has_assigned_slots |= spread_slots(primary);
    }
    if (has_assigned_slots || map_.cluster.is_rebalancing) return;
    for (const Primary& primary : primaries_) {
      if (primary.worker == *worker && primary.load > 0) move_primary(primary);
    }
  }

 private:
  struct Primary {
    const CopyStatus* status = nullptr;
    WorkerId worker;
    double load = 0;
  };

  bool is_hot(const Primary& primary) const {
    return primary.load >= kHotLoadRatio * total_load_ / primaries_.size();
  }

  bool accepts_load(const std::string& node, ShardId id) const {
    return view_.is_available(node) && !is_drained(map_, node) && !view_.is_copy_slow(node, id);
  }

  // The target stays below the source, so that no later step moves the load back.
  bool should_transfer(const WorkerId& source, const WorkerId& target, double load) {
    return worker_loads_[source] > kRelievedLoadRatio * mean_worker_load_ &&
           worker_loads_[target] + load <= worker_loads_[source] - load;
  }

  void transfer_load(const WorkerId& source, const WorkerId& target, double load) {
    worker_loads_[source] -= load;
    worker_loads_[target] += load;
  }

  // Returns the coldest shard of the coldest worker whose nodes have room for `source_bytes_`.
  Primary* find_target() {
    const auto get_cost = [this](const Primary& primary) {
      return std::pair(worker_loads_[primary.worker], primary.load);
    };
    const auto has_room = [&](const CopyRecord& copy) {
      const NodeView& node = view_.get_node(copy.node);
      return !node.is_reachable ||
             node.get_used_bytes() + source_bytes_ < kMaxFillRatio * node.capacity_bytes;
    };
    Primary* target = nullptr;
    for (Primary& primary : primaries_) {
      const ShardId id = primary.status->shard_id;
      if ((target == nullptr || get_cost(primary) < get_cost(*target)) &&
          accepts_load(primary.worker.first, id) &&
          std::ranges::all_of(map_.shards.at(id).copies, has_room)) {
        target = &primary;
      }
    }
    return target;
  }

  // Returns whether it has assigned any slot.
  bool spread_slots(Primary& source) {
    source_bytes_ += source.status->memory_bytes;
    const SlotSet owned_slots = make_slot_set(map_.shards.at(source.status->shard_id).slots);
    const auto get_slots = [&](const SlotLoad& range) {
      return make_slot_set({range.slots}) & owned_slots;
    };
    // The ranges with the most load for each slot need the least data to move.
    std::vector<SlotLoad> ranges = source.status->load.slots;
    std::ranges::stable_sort(ranges, std::greater(), [&](const SlotLoad& range) {
      return range.accesses_per_second / std::max<std::size_t>(get_slots(range).count(), 1);
    });
    bool has_assigned_slots = false;
    for (const SlotLoad& range : ranges) {
      const SlotSet slots = get_slots(range);
      if (slots.none()) continue;
      const auto load = static_cast<double>(range.accesses_per_second);
      Primary* const target = find_target();
      if (target == nullptr || !should_transfer(source.worker, target->worker, load) ||
          !assign_slots(editor_, {target->status->shard_id, make_slot_ranges(slots)})) {
        continue;
      }
      transfer_load(source.worker, target->worker, load);
      target->load += load;
      has_assigned_slots = true;
    }
    return has_assigned_slots;
  }

  void move_primary(const Primary& primary) {
    ShardRecord shard = map_.shards.at(primary.status->shard_id);
    // A primary that stands in for another node returns to that one anyway.
    if (shard.preferred_node != primary.worker.first) return;
    std::optional<WorkerId> target;
    for (const CopyRecord& copy : shard.copies) {
      if (copy.is_leaving || !accepts_load(copy.node, shard.id) ||
          !view_.can_take_over(copy.node, *primary.status)) {
        continue;
      }
      const WorkerId worker(copy.node, view_.find_copy(copy.node, shard.id)->load.worker_index);
      if (!target || worker_loads_[worker] < worker_loads_[*target]) target = worker;
    }
    if (!target || !should_transfer(primary.worker, *target, primary.load)) return;
    transfer_load(primary.worker, *target, primary.load);
    shard.preferred_node = target->first;
    editor_.apply_change(std::move(shard));
  }

  MapEditor& editor_;
  const ClusterMap& map_;
  const ClusterView& view_;
  std::vector<Primary> primaries_;
  // The unit of each load is accesses per second. These include the planned changes.
  std::map<WorkerId, double> worker_loads_;
  double total_load_ = 0;
  double mean_worker_load_ = 0;
  // This is the memory of the shards that give up slots. A hot slot can have nearly all of it, and
  // a move that does not fit is repeated until it does.
  std::uint64_t source_bytes_ = 0;
};

}  // namespace

void plan_hot_worker_relief(MapEditor& editor, const PlanningInput& input) {
  const ClusterMap& map = editor.get_map();
  if (!input.settings.spread_load || map.get_version() < ClusterVersion::k4 ||
      !editor.get_changes().empty() || input.now - input.last_change_time < kSettlingTime ||
      is_resharding(map) || has_unverified_slots(map)) {
    return;
  }
  ReliefPlanner(editor, input.view).relieve_hottest_worker();
}

}  // namespace keelkv::control
