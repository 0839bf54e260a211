#include "control/status_report.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "control/archive_holds.h"
#include "control/endpoint_directory.h"
#include "control/planning/draining.h"
#include "control/planning/resharding.h"
#include "control/planning/slot_repair.h"
#include "control/site_views.h"
#include "io/endpoint.h"

namespace keelkv::control {
namespace {

using Json = nlohmann::ordered_json;

Json describe_node(const ClusterState& state, const NodeRecord& node) {
  const NodeView& view = state.view.get_node(node.name);
  Json json = {
      {"name", node.name},
      {"role", config::get_role_name(node.role)},
      {"site", node.site},
      {"peer_address", io::format_endpoint({node.host, node.peer_port})},
      {"is_reachable", view.is_reachable},
      {"version", view.version},
      {"state_age_seconds", to_seconds(state.now - view.change_time)},
      {"is_leaving", node.is_leaving},
      {"is_drained", is_drained(state.map, node.name)},
      {"is_safe_to_restart", is_safe_to_restart(state, node)},
      {"capacity_bytes", view.capacity_bytes},
      {"free_bytes", view.capacity_bytes - std::min(view.capacity_bytes, view.get_used_bytes())}};
  if (node.role == config::NodeRole::kLog) {
    json["used_bytes"] = view.stored_bytes;
    json["stored_log_count"] = view.stored_logs.size();
    json["shard_count"] = std::ranges::count_if(state.map.logs, [&node](const auto& entry) {
      return entry.first != kSystemShardId && std::ranges::count(entry.second.nodes, node.name) > 0;
    });
    return json;
  }
  std::uint64_t memory_bytes = 0;
  std::size_t primary_count = 0;
  std::size_t gateway_count = 0;
  for (const auto& [id, copy] : view.copies) {
    if (id == kSystemShardId || !view.is_reachable) continue;
    memory_bytes += copy.memory_bytes;
    primary_count += copy.role == CopyRole::kPrimary;
    gateway_count += copy.is_forwarding;
  }
  json["used_bytes"] = memory_bytes;
  json["shard_count"] = std::ranges::count_if(
      state.map.shards, [&node](const auto& entry) { return entry.second.find_copy(node.name); });
  json["primary_count"] = primary_count;
  json["active_gateway_count"] = gateway_count;
  json["address"] = io::format_endpoint({node.client_host, node.client_port});
  return json;
}

Json describe_log_members(const ClusterView& view, ShardId shard_id) {
  Json members = Json::array();
  for (const log::MemberStatus& member : list_log_members(view, shard_id)) {
    members.push_back({{"node", member.node.name},
                       {"health", get_health_name(member.health)},
                       {"is_excluded", member.is_excluded},
                       {"is_following_primary", member.is_following_leader},
                       {"is_unreadable", member.is_unreadable},
                       {"is_snapshot_corrupt", member.is_snapshot_corrupt},
                       {"last_lsn", member.end.lsn},
                       {"snapshot_lsn", member.snapshot_lsn}});
  }
  return members;
}

// Adds "primary", "replicas" and "loading". A deposed primary that still runs is in none of them.
void describe_copies(const ClusterState& state, const ShardRecord& shard, Json& json) {
  const std::optional<LocatedCopy> primary = state.view.find_primary(shard.id);
  json["primary"] = nullptr;
  json["replicas"] = Json::array();
  json["loading"] = Json::array();
  for (const CopyRecord& copy : shard.copies) {
    const CopyStatus* status = state.view.find_copy(copy.node, shard.id);
    if (status == nullptr) continue;
    const NodeRecord& node = state.map.nodes.at(copy.node);
    const auto port = static_cast<std::uint16_t>(node.client_port + copy.port_index);
    Json description = {{"node", copy.node},
                        {"address", io::format_endpoint({node.client_host, port})},
                        {"applied_lsn", status->applied_lsn}};
    if (primary && primary->node == copy.node) {
      json["primary"] = description;
    } else if (status->role == CopyRole::kReplica) {
      json["replicas"].push_back(description);
    } else if (status->role == CopyRole::kLoading) {
      description["percent"] = status->load_percent;
      json["loading"].push_back(description);
    }
  }
}

// Returns the newest copy's status, with what any other copy knows about snapshots.
CopyStatus summarize_copies(const ClusterView& view, ShardId shard_id) {
  const std::optional<LocatedCopy> newest = view.find_newest_copy(shard_id);
  CopyStatus summary = newest ? *newest->status : CopyStatus{};
  for (const auto& [node, copy] : view.list_copies(shard_id)) {
    summary.epoch = std::max(summary.epoch, copy->epoch);
    summary.snapshot_lsn = std::max(summary.snapshot_lsn, copy->snapshot_lsn);
    summary.snapshot_time = std::max(summary.snapshot_time, copy->snapshot_time);
    summary.is_taking_snapshot |= copy->is_taking_snapshot;
  }
  return summary;
}

Json describe_transactions(const TransactionStatus& status) {
  Json causes = Json::array();
  for (const auto& [shard, lsn] : status.causes) causes.push_back({{"shard", shard}, {"lsn", lsn}});
  return {{"lock_count", status.lock_count},
          {"decision_count", status.decision_count},
          {"oldest_lock_age_seconds", to_seconds(status.oldest_lock_age)},
          {"oldest_decision_age_seconds", to_seconds(status.oldest_decision_age)},
          {"lock_wait_count", status.lock_wait_count},
          {"conflict_count", status.conflict_count},
          {"causes", std::move(causes)}};
}

Json describe_shard(const ClusterState& state, const ShardRecord& shard) {
  const CopyStatus summary = summarize_copies(state.view, shard.id);
  Json json = {{"id", shard.id},
               {"epoch", summary.epoch},
               {"commit_lsn", summary.commit_lsn},
               {"snapshot_lsn", summary.snapshot_lsn},
               {"trim_lsn", summary.trim_lsn}};
  json["is_trim_held"] = is_trim_held(state.view, shard.id);
  describe_copies(state, shard, json);
  json["preferred_node"] = shard.preferred_node;
  json["log_members"] = describe_log_members(state.view, shard.id);
  json["needs_forced_recovery"] = needs_forced_recovery(state, shard.id);
  json["is_log_deleted"] = is_log_deleted(state.map, state.view, shard.id);
  json["slot_count"] = count_slots(shard.slots);
  json["slots"] = Json::array();
  for (const SlotRange& range : shard.slots) json["slots"].push_back({range.first, range.last});
  json["key_count"] = summary.key_count;
  json["memory_bytes"] = summary.memory_bytes;
  json["log_bytes"] = summary.log_bytes;
  json["commands_per_second"] = summary.commands_per_second;
  json["commit_latency_p99_ms"] = to_milliseconds(summary.commit_latency_p99);
  json["transactions"] = describe_transactions(summary.transactions);
  json["is_taking_snapshot"] = summary.is_taking_snapshot;
  json["snapshot_age_seconds"] = nullptr;
  if (summary.snapshot_time != 0) {
    const std::chrono::milliseconds age(state.unix_time - summary.snapshot_time);
    json["snapshot_age_seconds"] = to_seconds(age);
  }
  return json;
}

Json describe_cluster(const ClusterState& state) {
  const ClusterMap& map = state.map;
  const std::optional<LocatedCopy> controller = state.view.find_primary(kSystemShardId);
  const std::optional<LocatedCopy> newest = state.view.find_newest_copy(kSystemShardId);
  const bool is_outdated = state.view.is_copy_outdated(state.reporting_node, kSystemShardId);
  return {{"name", state.configuration.cluster.name},
          {"reported_by", state.reporting_node},
          {"is_initialized", map.is_initialized()},
          {"has_unverified_slots", has_unverified_slots(state.map)},
          {"unknown_logs",
           map.is_initialized() ? list_unknown_logs(map, state.view) : std::set<ShardId>()},
          {"is_map_confirmed", state.is_map_confirmed},
          {"version", get_version_number(map.get_version())},
          {"newest_version", get_version_number(kNewestClusterVersion)},
          {"controller", controller ? Json(controller->node) : Json()},
          {"log_members", describe_log_members(state.view, kSystemShardId)},
          {"needs_forced_recovery", needs_forced_recovery(state, kSystemShardId)},
          {"is_taking_snapshot", summarize_copies(state.view, kSystemShardId).is_taking_snapshot},
          {"newest_map_node", is_outdated ? newest->node : state.reporting_node},
          {"target_shard_count", map.cluster.target_shard_count},
          {"is_resharding", is_resharding(map)},
          {"slots_to_move", count_misplaced_slots(map)},
          {"is_rebalancing", map.cluster.is_rebalancing}};
}

}  // namespace

std::string make_status_report(const ClusterState& state) {
  Json report = {{"cluster", describe_cluster(state)},
                 {"sites", describe_sites(state.map)},
                 {"nodes", Json::array()},
                 {"shards", Json::array()},
                 {"archive_holds", Json::array()},
                 {"problems", Json::array()}};
  describe_endpoints(state.map, state.view, state.configuration.nodes, report["sites"]);
  for (const log::ArchiveHold& hold : list_archive_holds(state.view)) {
    report["archive_holds"].push_back({{"id", fmt::format("{:016x}", hold.archive_id)},
                                       {"location", hold.location},
                                       {"is_backup_running", hold.is_backup_running()},
                                       {"idle_seconds", to_seconds(1ms * hold.idle_ms)}});
  }
  for (const NodeRecord& node : state.nodes) report["nodes"].push_back(describe_node(state, node));
  for (const auto& [id, shard] : state.map.shards) {
    report["shards"].push_back(describe_shard(state, shard));
  }
  for (const Problem& problem : find_problems(state)) {
    report["problems"].push_back({{"message", problem.message},
                                  {"advice", problem.advice},
                                  {"severity", get_severity_name(problem.severity)}});
  }
  return report.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace keelkv::control
