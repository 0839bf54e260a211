#include "control/topology_builder.h"

#include <algorithm>

#include "control/election_order.h"
#include "control/endpoint_directory.h"
#include "control/planning/draining.h"
#include "control/planning/resharding.h"
#include "control/planning/slot_repair.h"
#include "control/shard_announcer.h"
#include "control/site_views.h"

namespace keelkv::control {
namespace {

CopyAddress make_copy_address(const std::string& cluster_name, const NodeRecord& node,
                              std::uint16_t port_index) {
  const auto port = static_cast<std::uint16_t>(node.client_port + port_index);
  return {node.name, node.site, node.client_host, port,
          make_cluster_node_id(fmt::format("{}/{}/{}", cluster_name, node.name, port))};
}

void select_primary(ShardRoute& route, const ShardRecord& shard, const ClusterView& view,
                    const ShardRoute* previous) {
  std::string node = shard.preferred_node;
  if (previous != nullptr) {
    route.epoch = previous->epoch;
    const std::string& previous_node = previous->get_primary().node_name;
    if (previous->epoch > 0 && shard.find_copy(previous_node) != nullptr) node = previous_node;
  }
  const std::optional<LocatedCopy> primary = view.find_primary(shard.id);
  if (primary && primary->status->epoch >= route.epoch &&
      shard.find_copy(primary->node) != nullptr) {
    node = primary->node;
    route.epoch = primary->status->epoch;
    route.has_live_primary = true;
  }
  route.primary_index = shard.find_copy(node) - shard.copies.data();
}

// An isolated node that has lost its lease must not name itself, or its clients would never leave.
// The other copies have elected a primary if anyone has, and either one redirects to it.
void avoid_isolated_primary(ShardRoute& route, const std::string& own_name) {
  if (!route.has_live_primary && route.epoch > 0 && route.get_primary().node_name == own_name &&
      !route.has_reachable_copy_besides(own_name)) {
    route.primary_index = (route.primary_index + 1) % route.copies.size();
  }
}

ShardRoute build_route(const std::string& cluster_name, const ClusterMap& map,
                       const ClusterView& view, const ShardRecord& shard) {
  ShardRoute route{.id = shard.id, .slots = shard.slots};
  for (const CopyRecord& copy : shard.copies) {
    CopyAddress address = make_copy_address(cluster_name, map.nodes.at(copy.node), copy.port_index);
    const CopyStatus* status = view.find_copy(copy.node, shard.id);
    address.is_reachable = view.get_node(copy.node).is_reachable;
    address.is_serving = status != nullptr && status->role != CopyRole::kLoading;
    route.copies.push_back(std::move(address));
  }
  return route;
}

std::uint32_t get_rank(const std::vector<std::string>& order, const std::string& node) {
  return std::ranges::find(order, node) - order.begin();
}

// The next election replaces the current primary, so no copy waits for that one to campaign.
std::uint32_t get_election_rank(std::vector<std::string> order, const ShardRoute& route,
                                const std::string& node) {
  if (route.epoch > 0) {
    const auto primary = std::ranges::find(order, route.get_primary().node_name);
    std::rotate(primary, primary + 1, order.end());
  }
  return get_rank(order, node);
}

// Clients send commands such as FLUSHALL to the primaries in CLUSTER SLOTS. A new shard must be
// among those before it owns a key, and only once it has the cluster's functions.
void list_new_shards(const ClusterMap& map, const ClusterView& view, Topology& topology) {
  const auto get_listed_slots = [&](ShardId id) -> std::vector<SlotRange>& {
    return std::ranges::find(topology.shards, id, &ShardRoute::id)->slots;
  };
  for (const auto& [id, move] : map.slot_moves) {
    if (!map.shards.at(move.target).slots.empty()) continue;
    const std::optional<LocatedCopy> target = view.find_newest_copy(move.target);
    std::vector<SlotRange>& source_slots = get_listed_slots(move.source);
    const bool has_functions =
        is_target_announced(map, move) || (target && target->status->latest_import_move_id >= id);
    if (!has_functions || count_slots(source_slots) < 2) continue;
    const Slot slot = move.slots.front().first;
    source_slots = make_slot_ranges(make_slot_set(source_slots).reset(slot));
    get_listed_slots(move.target) = {{slot, slot}};
  }
}

void assign_slots(const std::vector<SlotRange>& ranges, std::size_t shard_index,
                  Topology& topology) {
  for (const SlotRange& range : ranges) {
    std::fill_n(topology.shard_index_by_slot.begin() + range.first, range.last - range.first + 1,
                shard_index);
  }
}

// A shard that has finished a move whose outcome the map lacks knows its slots better. If a forced
// recovery has rolled back both the map and the source, only that keeps the source from serving.
void apply_unrecorded_moves(const ClusterMap& map, const ClusterView& view, Topology& topology) {
  std::multimap<std::uint64_t, std::pair<std::size_t, const CopyStatus*>> shards_by_move;
  for (std::size_t index = 0; index < topology.shards.size(); ++index) {
    const std::optional<LocatedCopy> copy = view.find_newest_copy(topology.shards[index].id);
    const std::uint64_t move_id = copy ? copy->status->finished_move_id : 0;
    if (move_id >= map.cluster.next_move_id || map.slot_moves.contains(move_id)) {
      shards_by_move.emplace(move_id, std::pair(index, copy->status));
    }
  }
  for (const auto& [move_id, shard] : shards_by_move) {
    SlotSet slots = make_slot_set(shard.second->owned_slots);
    if (map.slot_moves.contains(move_id)) slots &= make_slot_set(map.slot_moves.at(move_id).slots);
    assign_slots(make_slot_ranges(slots), shard.first, topology);
    topology.moving_slots &= ~slots;
  }
}

}  // namespace

Topology build_topology(const std::string& cluster_name, const ClusterMap& map,
                        const ClusterView& view, const NodeRecord& self, const Topology& previous) {
  Topology topology{.idle_address = make_copy_address(cluster_name, self, 0)};
  topology.idle_address.is_reachable = true;
  if (!map.is_initialized()) return topology;
  topology.users = map.users;
  if (!previous.is_initialized && map.get_version() < kOldestClusterVersion) return topology;
  topology.is_initialized = true;
  topology.is_member = map.has_node_at_address(self);
  topology.responds_slowly = view.get_node(self.name).responds_slowly;
  topology.cluster_id = map.cluster.id;
  topology.cluster_version = std::max(map.get_version(), previous.cluster_version);
  topology.settings = map.settings;
  topology.are_endpoints_retiring = are_endpoints_retiring(map, view, self.name);
  topology.endpoints = list_endpoints(map, view);
  for (const auto& [name, node] : map.nodes) {
    if (node.role != config::NodeRole::kData) continue;
    topology.data_nodes.push_back({node.name, node.site, node.host, node.peer_port});
  }

  auto election_orders = compute_election_orders(map);
  for (const auto& [id, shard] : map.shards) {
    assign_slots(shard.slots, topology.shards.size(), topology);
    ShardRoute& route = topology.shards.emplace_back(build_route(cluster_name, map, view, shard));
    select_primary(route, shard, view, previous.find_shard(id));
    avoid_isolated_primary(route, self.name);

    std::vector<std::string>& order = election_orders.at(id);
    const std::uint32_t preference_rank = get_rank(order, self.name);
    std::ranges::stable_partition(order,
                                  [&map](const auto& node) { return !is_drained(map, node); });

    const CopyRecord* copy = shard.find_copy(self.name);
    if (copy == nullptr || !topology.is_member || shard.state != ShardState::kActive) continue;
    topology.local_copies.push_back(
        {id, copy->port_index, preference_rank, get_election_rank(order, route, self.name),
         list_log_addresses(map, map.logs.at(id)), shard.initial_slots});
  }
  topology.next_move_id = map.cluster.next_move_id;
  topology.moving_slots = list_moving_slots(map);
  topology.unverified_slots = list_unverified_slots(map, view);
  apply_unrecorded_moves(map, view, topology);
  topology.growing_shards = list_growing_shards(map);
  list_new_shards(map, view, topology);
  topology.site_views = build_site_views(map, view, topology, election_orders, self.name);
  return topology;
}

}  // namespace keelkv::control
