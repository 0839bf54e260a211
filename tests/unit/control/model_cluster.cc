#include "unit/control/model_cluster.h"

#include <algorithm>

#include "base/check.h"
#include "base/overloaded.h"
#include "control/planning/map_requests.h"

namespace keelkv::control {
namespace {

constexpr Duration kStepInterval = 250ms;
constexpr int kLoadStepCount = 3;
constexpr int kMaxStepCount = 2000;

}  // namespace

ModelCluster::ModelCluster(std::uint32_t shard_count, int nodes_per_site) {
  InitializeCluster request{.cluster_id = "id", .shard_count = shard_count};
  for (const char* prefix : {"data-a", "data-b", "data-c", "log-a", "log-b", "log-c"}) {
    for (int number = 1; number <= nodes_per_site; ++number) {
      request.nodes.push_back(make_node(prefix + std::to_string(number)));
      set_reachable(request.nodes.back().name, true);
    }
  }
  KEELKV_CHECK(submit_request(request));
  shards_[kSystemShardId].members = {"log-a1", "log-b1", "log-c1"};
  KEELKV_CHECK(run_until_idle());
}

NodeRecord ModelCluster::make_node(const std::string& name) {
  const bool is_data_node = name.starts_with("data");
  return {.name = name,
          .role = is_data_node ? config::NodeRole::kData : config::NodeRole::kLog,
          .site = name.substr(name.find('-') + 1, 1),
          .host = name,
          .peer_port = 9000,
          .client_host = name,
          .client_port = 7000,
          .client_port_count = static_cast<std::uint16_t>(is_data_node ? 512 : 0)};
}

Status ModelCluster::submit_request(const MapRequest& request) {
  MapEditor editor(map);
  KEELKV_RETURN_IF_ERROR(apply_map_request(editor, view, request));
  for (const MapChange& change : editor.get_changes()) map.apply_change(change);
  return {};
}

void ModelCluster::set_reachable(const std::string& node, bool is_reachable) {
  view.nodes[node].set_reachable(is_reachable, now);
  view.nodes[node].capacity_bytes = kCapacityBytes;
}

void ModelCluster::set_owned_slots(ShardId id, const SlotSet& slots,
                                   std::uint64_t finished_move_id) {
  Shard& shard = shards_.at(id);
  shard.owned_slots = slots;
  shard.owned_ranges = make_slot_ranges(slots);
  shard.finished_move_id = finished_move_id;
}

void ModelCluster::run_step() {
  now += kStepInterval;
  for (auto& [name, node] : view.nodes) node.copies.clear();
  for (auto& [id, shard] : map.shards) {
    if (std::exchange(shard.state, ShardState::kActive) == ShardState::kCreating) {
      shards_[id] = {.members = map.logs.at(id).nodes};
      set_owned_slots(id, make_slot_set(shard.slots), 0);
    }
    std::vector<std::string> nodes = {shard.preferred_node};
    for (const CopyRecord& copy : shard.copies) {
      if (copy.node != shard.preferred_node) nodes.push_back(copy.node);
    }
    run_shard(id, nodes);
  }
  std::vector<std::string> data_nodes;
  for (const auto& [name, node] : map.nodes) {
    if (node.role == config::NodeRole::kData) data_nodes.push_back(name);
  }
  run_shard(kSystemShardId, data_nodes);
  lag_monitor_.update_view(view, now);

  const PlanningInput input{view, settings, now, MonotonicTime{}, last_change_time_};
  for (const CopyCommand& command : plan_copy_commands(map, input)) execute_command(command);
  // The encoding is part of the test: replicas see only the record.
  const auto changes = decode_map_record(encode_map_record(plan_map_changes(map, input)));
  for (const MapChange& change : changes.value()) map.apply_change(change);
  if (!changes->empty()) last_activity_time_ = last_change_time_ = now;
}

void ModelCluster::run_for(Duration duration) {
  for (const MonotonicTime end = now + duration; now < end;) run_step();
}

bool ModelCluster::run_until_idle() {
  last_activity_time_ = now;
  for (int step = 0; step < kMaxStepCount; ++step) {
    run_step();
    if (now - last_activity_time_ > settings.replace_node_after + 1s) return true;
  }
  return false;
}

std::size_t ModelCluster::count_copies(const std::string& node) const {
  return std::ranges::count_if(map.shards,
                               [&](const auto& entry) { return entry.second.find_copy(node); });
}

std::size_t ModelCluster::count_primaries(const std::string& node) const {
  return std::ranges::count_if(map.shards,
                               [&](const auto& entry) { return get_primary(entry.first) == node; });
}

std::size_t ModelCluster::count_log_members(const std::string& node) const {
  return std::ranges::count_if(map.shards, [&](const auto& entry) {
    return std::ranges::count(shards_.at(entry.first).members, node) > 0;
  });
}

// `nodes` holds the shard's copies, in election order.
void ModelCluster::run_shard(ShardId id, const std::vector<std::string>& nodes) {
  Shard& shard = shards_.at(id);
  std::map<std::string, int> ages;
  for (const std::string& node : nodes) {
    if (view.is_available(node)) ages[node] = shard.copy_ages[node] + 1;
  }
  shard.copy_ages = ages;
  const auto is_loaded = [&ages](const std::string& node) { return ages[node] >= kLoadStepCount; };
  const auto is_available = [this](const std::string& node) { return view.is_available(node); };
  const bool has_majority = std::ranges::count_if(shard.members, is_available) >= 2;
  if (!has_majority || !is_loaded(shard.primary)) shard.primary.clear();
  if (const auto candidate = std::ranges::find_if(nodes, is_loaded);
      has_majority && shard.primary.empty() && candidate != nodes.end()) {
    shard.primary = *candidate;
    ++shard.epoch;
  }
  if (!shard.primary.empty()) append_records(shard);
  for (const auto& [node, age] : shard.copy_ages) report_copy(id, node);
}

void ModelCluster::append_records(Shard& shard) const {
  shard.last_lsn += kRecordsPerStep;
  for (std::size_t index = 0; index < log::kMemberCount; ++index) {
    const auto speed = log_node_speeds.find(shard.members[index]);
    if (speed == log_node_speeds.end()) continue;
    Lsn& lag = shard.member_lags.at(index);
    lag = std::max(lag + kRecordsPerStep, speed->second) - speed->second;
  }
}

std::map<WorkerId, std::uint64_t> ModelCluster::sum_worker_loads() const {
  std::map<WorkerId, std::uint64_t> sums;
  for (const auto& [id, shard] : shards_) {
    std::uint64_t& sum = sums[{shard.primary, id % worker_count}];
    for (const auto& [slot, load] : slot_loads) sum += shard.owned_slots[slot] ? load : 0;
  }
  return sums;
}

void ModelCluster::report_copy(ShardId id, const std::string& node) {
  const Shard& shard = shards_.at(id);
  CopyStatus status{.shard_id = id,
                    .role = node == shard.primary ? CopyRole::kPrimary : CopyRole::kReplica,
                    .epoch = shard.epoch,
                    .log_bytes = record_bytes,
                    .memory_bytes = memory_bytes[id],
                    .finished_move_id = shard.finished_move_id,
                    .commands_per_second = commands_per_second[id]};
  status.owned_slots = shard.owned_ranges;
  status.load.worker_index = id % worker_count;
  if (status.role == CopyRole::kPrimary && !slot_loads.empty()) {
    status.load.is_worker_saturated =
        sum_worker_loads()[{node, id % worker_count}] > saturating_load;
    for (const auto& [slot, load] : slot_loads) {
      if (shard.owned_slots[slot]) status.load.slots.push_back({{slot, slot}, load});
    }
  }
  if (shard.copy_ages.at(node) < kLoadStepCount) status.role = CopyRole::kLoading;
  for (const std::string& member : shard.members) {
    const Lsn lag = shard.member_lags.at(status.log_members.size());
    status.log_members.push_back(
        {make_node_address(make_node(member)),
         view.is_available(member) ? log::MemberHealth::kVoting : log::MemberHealth::kUnreachable,
         {shard.epoch, shard.last_lsn - lag}});
  }
  view.nodes[node].copies[id] = status;
}

void ModelCluster::execute_command(const CopyCommand& command) {
  last_activity_time_ = now;
  Shard& shard = shards_.at(command.shard_id);
  if (command.node != shard.primary) return;
  const auto hand_over = [&shard](const HandOver& handover) {
    shard.primary = handover.successor_node;
    ++shard.epoch;
  };
  const auto replace_member = [&](const ReplaceLogMember& replace) {
    if (!view.is_available(replace.node.name)) return;
    const std::size_t index = replace.node.site[0] - 'a';
    shard.members.at(index) = replace.node.name;
    shard.member_lags.at(index) = 0;
  };
  const auto move_slots = [&](const StartSlotMove& start) {
    Shard& target = shards_.at(start.move.target);
    if (start.move.id <= shard.finished_move_id || target.primary.empty()) return;
    const SlotSet slots = make_slot_set(start.move.slots);
    const bool is_possible =
        (slots & ~shard.owned_slots).none() && (slots & target.owned_slots).none();
    KEELKV_CHECK(is_possible || has_lost_moves, "the source is not the only owner of the slots");
    if (!is_possible) return;
    set_owned_slots(start.move.source, shard.owned_slots & ~slots, start.move.id);
    set_owned_slots(start.move.target, target.owned_slots | slots, start.move.id);
  };
  const auto correct_slots = [&](const CorrectSlots& correction) {
    set_owned_slots(command.shard_id, make_slot_set(correction.owned_slots),
                    shard.finished_move_id);
  };
  std::visit(Overloaded{hand_over, replace_member, move_slots, correct_slots, [](const auto&) {}},
             command.operation);
}

}  // namespace keelkv::control
