#include "control/planning/slot_assignments.h"

#include "control/planning/resharding.h"
#include "control/planning/slot_repair.h"

namespace keelkv::control {
namespace {

// This bounds the ClusterRecord, which every move rewrites.
constexpr std::size_t kMaxAssignmentCount = 256;

void remove_slots(std::vector<SlotAssignment>& assignments, const auto& get_removed_slots) {
  for (SlotAssignment& assignment : assignments) {
    assignment.slots =
        make_slot_ranges(make_slot_set(assignment.slots) & ~get_removed_slots(assignment));
  }
  std::erase_if(assignments, [](const SlotAssignment& other) { return other.slots.empty(); });
}

void remove_finished_slots(const ClusterMap& map, ClusterRecord& cluster) {
  const SlotSet moving_slots = list_moving_slots(map);
  remove_slots(cluster.slot_assignments, [&](const SlotAssignment& assignment) {
    const auto target = map.shards.find(assignment.target);
    return target == map.shards.end() ? ~SlotSet()
                                      : make_slot_set(target->second.slots) & ~moving_slots;
  });
}

// A shard without slots would count as a new one.
Status check_remaining_slots(const ClusterMap& map,
                             const std::vector<SlotAssignment>& assignments) {
  SlotSet leaving_slots = list_moving_slots(map);
  std::set<ShardId> targets;
  for (const SlotAssignment& assignment : assignments) {
    leaving_slots |= make_slot_set(assignment.slots);
    targets.insert(assignment.target);
  }
  for (const auto& [id, shard] : map.shards) {
    if (targets.contains(id) || (make_slot_set(shard.slots) & ~leaving_slots).any()) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "shard {} would have no slot left; `keelkv cluster reshard` removes shards",
                      id);
  }
  return {};
}

}  // namespace

Status assign_slots(MapEditor& editor, const SlotAssignment& assignment) {
  const ClusterMap& map = editor.get_map();
  if (map.get_version() < ClusterVersion::k4) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the previous release cannot keep unequal shares; run `keelkv cluster "
                      "finalize-upgrade` first");
  }
  if (!map.shards.contains(assignment.target))
    return make_error(ErrorCode::kNotFound, "there is no shard {}", assignment.target);
  if (!map.cluster.has_unequal_shares && is_resharding(map)) {
    return make_error(ErrorCode::kUnavailable, "a resharding to {} shards must end first",
                      map.cluster.target_shard_count);
  }
  ClusterRecord cluster = map.cluster;
  remove_slots(cluster.slot_assignments,
               [&](const SlotAssignment&) { return make_slot_set(assignment.slots); });
  cluster.slot_assignments.push_back(assignment);
  remove_finished_slots(map, cluster);
  if (cluster == map.cluster) return {};
  if (cluster.slot_assignments.size() > kMaxAssignmentCount) {
    return make_error(ErrorCode::kUnavailable, "{} earlier requests to move slots have yet to end",
                      kMaxAssignmentCount);
  }
  KEELKV_RETURN_IF_ERROR(check_remaining_slots(map, cluster.slot_assignments));
  cluster.has_unequal_shares = true;
  editor.apply_change(std::move(cluster));
  return {};
}

void cancel_slot_assignments(ClusterRecord& cluster) {
  cluster.has_unequal_shares = false;
  cluster.slot_assignments.clear();
}

void finish_slot_assignments(MapEditor& editor) {
  ClusterRecord cluster = editor.get_map().cluster;
  remove_finished_slots(editor.get_map(), cluster);
  if (cluster != editor.get_map().cluster) editor.apply_change(std::move(cluster));
}

}  // namespace keelkv::control
