#include "control/planning/map_requests.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/overloaded.h"
#include "control/accepted_delays.h"
#include "control/data_node_sets.h"
#include "control/planning/draining.h"
#include "control/planning/placement.h"
#include "control/planning/resharding.h"
#include "control/planning/slot_assignments.h"
#include "control/planning/slot_repair.h"
#include "control/planning/upgrading.h"
#include "control/site_views.h"

namespace keelkv::control {
namespace {

using config::NodeRole;

Status set_target_shard_count(MapEditor& editor, std::uint32_t shard_count) {
  KEELKV_RETURN_IF_ERROR(check_shard_count(shard_count));
  ClusterRecord cluster = editor.get_map().cluster;
  cluster.target_shard_count = shard_count;
  cancel_slot_assignments(cluster);
  editor.apply_change(cluster);
  return {};
}

Status apply_request(MapEditor& editor, const ClusterView& view, const InitializeCluster& request) {
  if (editor.get_map().is_initialized()) {
    return make_error(ErrorCode::kAlreadyExists, "the cluster is already initialized");
  }
  editor.apply_change(ClusterRecord{.id = request.cluster_id});
  set_initial_version(editor, view);
  KEELKV_RETURN_IF_ERROR(set_target_shard_count(editor, request.shard_count));
  for (const NodeRecord& node : request.nodes) editor.apply_change(node);
  // The controller fills in the members from its own session.
  editor.apply_change(LogRecord{.id = kSystemShardId});
  KEELKV_ASSIGN_OR_RETURN(const std::vector<ShardLayout> layouts,
                          plan_shard_layouts(editor.get_map(), view, request.shard_count));
  Placement placement(editor, view);
  for (std::size_t index = 0; index < request.shard_count; ++index) {
    KEELKV_RETURN_IF_ERROR(
        placement.add_shard(layouts[index], {get_slot_share(index, request.shard_count)}));
  }
  return {};
}

Status check_node_update(const ClusterMap& map, const NodeRecord& known, const NodeRecord& node) {
  if (known.role != node.role || known.site != node.site) {
    return make_error(ErrorCode::kAlreadyExists, "{} is already a {} node in site {}", known.name,
                      config::get_role_name(known.role), known.site);
  }
  if (node.role == NodeRole::kLog && make_node_address(known) != make_node_address(node)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "log node {} has address {}:{}, which its logs record; add a node with a new "
                      "name and remove this one",
                      known.name, known.host, known.peer_port);
  }
  for (const auto& [id, shard] : map.shards) {
    const CopyRecord* copy = shard.find_copy(node.name);
    if (copy != nullptr && copy->port_index >= node.client_port_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "client_port_count {} excludes port index {}, which shard {} uses",
                        node.client_port_count, copy->port_index, id);
    }
  }
  return {};
}

Status apply_request(MapEditor& editor, const ClusterView&, const AddNode& request) {
  const ClusterMap& map = editor.get_map();
  const NodeRecord& node = request.node;
  if (const auto sites = list_sites(map, node.role); !sites.contains(node.site)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "site {:?} is not one of the sites with {} nodes: {}", node.site,
                      config::get_role_name(node.role), fmt::join(sites, ", "));
  }
  for (const auto& [name, other] : map.nodes) {
    if (name == node.name) {
      KEELKV_RETURN_IF_ERROR(check_node_update(map, other, node));
    } else if (other.host == node.host && other.peer_port == node.peer_port) {
      return make_error(ErrorCode::kAlreadyExists, "node {} already has address {}:{}", name,
                        node.host, node.peer_port);
    }
  }
  if (node.role == NodeRole::kData) keep_data_node_set(editor);
  editor.apply_change(node);
  editor.set_rebalancing(true);
  return {};
}

Status apply_request(MapEditor& editor, const ClusterView&, const RemoveNode& request) {
  const ClusterMap& map = editor.get_map();
  if (map.find_node(request.name) == nullptr) {
    return make_error(ErrorCode::kNotFound, "the cluster has no node {:?}", request.name);
  }
  NodeRecord node = map.nodes.at(request.name);
  std::size_t remaining_node_count = 0;
  std::size_t remaining_port_count = 0;
  for (const auto& [name, other] : map.nodes) {
    if (name == node.name || other.is_leaving) continue;
    if (other.role != node.role || other.site != node.site) continue;
    ++remaining_node_count;
    remaining_port_count += other.client_port_count;
  }
  if (remaining_node_count == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is the last {} node in site {}; add its replacement first", node.name,
                      config::get_role_name(node.role), node.site);
  }
  if (node.role == NodeRole::kData && remaining_port_count < map.shards.size()) {
    return make_error(ErrorCode::kNoSpace,
                      "the other data nodes in site {} have {} client ports for {} shards",
                      node.site, remaining_port_count, map.shards.size());
  }
  node.is_leaving = true;
  editor.apply_change(node);
  editor.set_rebalancing(true);
  return {};
}

Status apply_request(MapEditor& editor, const ClusterView& view, const SetShardCount& request) {
  KEELKV_RETURN_IF_ERROR(set_target_shard_count(editor, request.shard_count));
  const ClusterMap& map = editor.get_map();
  if (request.shard_count <= map.shards.size()) return {};
  KEELKV_RETURN_IF_ERROR(check_unreported_logs(map, view));
  if (const std::set<ShardId> ids = list_unknown_logs(map, view); !ids.empty()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "a new shard would reuse log {}, which the cluster map does not know; see "
                      "`keelkv cluster status`",
                      *ids.begin());
  }
  KEELKV_ASSIGN_OR_RETURN(const std::vector<ShardLayout> layouts,
                          plan_shard_layouts(map, view, request.shard_count - map.shards.size()));
  const std::set<std::string> previously_full_nodes = list_nodes_without_site_ports(map);
  Placement placement(editor, view);
  for (const ShardLayout& layout : layouts) KEELKV_RETURN_IF_ERROR(placement.add_shard(layout, {}));
  std::set<std::string> full_nodes = list_nodes_without_site_ports(map);
  for (const std::string& node : previously_full_nodes) full_nodes.erase(node);
  if (full_nodes.empty() || request.may_close_site_ports) return {};
  return make_error(ErrorCode::kNoSpace,
                    "{} shards would close the site addresses of {}, which need four client ports "
                    "for each copy; add data nodes, raise client_port_count, or repeat with "
                    "--close-site-addresses",
                    request.shard_count, fmt::join(full_nodes, ", "));
}

Status apply_request(MapEditor& editor, const ClusterView&, const SlotAssignment& request) {
  return assign_slots(editor, request);
}

Status apply_request(MapEditor& editor, const ClusterView&, const SetDrained& request) {
  return apply_drain_request(editor, request);
}

Status apply_request(MapEditor& editor, const ClusterView& view, const SetPreferredNodes& request) {
  for (const auto& [id, node] : request.node_by_shard) {
    const auto entry = editor.get_map().shards.find(id);
    const CopyRecord* copy =
        entry == editor.get_map().shards.end() ? nullptr : entry->second.find_copy(node);
    if (copy == nullptr || copy->is_leaving) {
      return make_error(ErrorCode::kNotFound, "node {:?} keeps no copy of shard {}", node, id);
    }
    if (is_drained(editor.get_map(), node)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "node {} is drained; run `keelkv cluster undrain` first", node);
    }
    ShardRecord shard = entry->second;
    shard.preferred_node = node;
    editor.apply_change(shard);
    record_accepted_delay(editor, view, shard);
  }
  // Otherwise a rebalancing that waits for an unreachable node would later undo the choice.
  if (editor.get_map().cluster.is_rebalancing)
    editor.set_rebalancing(true, PrimaryRebalancing::kNone);
  return {};
}

Status apply_request(MapEditor& editor, const ClusterView&, const StartRebalancing&) {
  editor.set_rebalancing(true, PrimaryRebalancing::kChooseAndHandOver);
  return {};
}

Status apply_request(MapEditor& editor, const ClusterView& view, const FinalizeUpgrade&) {
  return begin_finalization(editor, view);
}

Status apply_request(MapEditor& editor, const ClusterView& view, const AbandonShard& request) {
  return abandon_shard(editor, view, request.id);
}

Status apply_request(MapEditor& editor, const ClusterView&, const ConfirmRemovals&) {
  confirm_removals(editor);
  return {};
}

// All of `entries` belong to one table.
Status write_shared_entries(MapEditor& editor, const std::vector<SharedEntry>& entries) {
  if (entries.empty()) return {};
  for (const SharedEntry& entry : entries) editor.apply_change(entry);
  const SharedTable& table = editor.get_map().get_table(entries.front().table);
  std::size_t size_bytes = 0;
  for (const auto& [key, value] : table) size_bytes += key.size() + value.size();
  if (size_bytes > kMaxSharedTableBytes) {
    return make_error(ErrorCode::kNoSpace, "the table would have {} bytes, and the limit is {}",
                      size_bytes, kMaxSharedTableBytes);
  }
  return {};
}

}  // namespace

Status apply_map_request(MapEditor& editor, const ClusterView& view, const MapRequest& request,
                         const EditPlanner& plan_edit) {
  if (!editor.get_map().is_initialized() && !std::holds_alternative<InitializeCluster>(request)) {
    return make_error(ErrorCode::kUnavailable,
                      "the cluster is not initialized; run `keelkv cluster init`");
  }
  if (editor.get_map().is_initialized() && editor.get_map().get_version() < kOldestClusterVersion) {
    return make_error(ErrorCode::kUnavailable,
                      "the data is of an earlier release; start every log node to upgrade it");
  }
  const auto apply_edit = [&](const EditSharedState& edit) -> Status {
    KEELKV_ASSIGN_OR_RETURN(const std::vector<SharedEntry> entries, plan_edit(edit));
    return write_shared_entries(editor, entries);
  };
  const auto apply_other = [&](const auto& body) { return apply_request(editor, view, body); };
  return std::visit(Overloaded{apply_edit, apply_other}, request);
}

}  // namespace keelkv::control
