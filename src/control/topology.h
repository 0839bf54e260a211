// Describes what the workers of a data node need to know about the cluster. The control thread
// builds a new immutable Topology whenever the cluster map, a primary or the reachability of a node
// changes.  A Topology is a routing hint and may be stale. Only a shard's own log says who its
// primary is and which slots it owns.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/slot.h"
#include "base/types.h"
#include "control/cluster_map.h"
#include "control/site_ports.h"

namespace keelkv::control {

// A node authorizes access to data for this long after it last confirmed that its users are
// current. It spans many rounds of confirmation, and many elections of a controller.
inline constexpr Duration kUserLeaseDuration = 10s;

// One shard copy, which Redis Cluster clients see as a node.
struct CopyAddress {
  std::string node_name;
  std::string site;
  std::string host;
  std::uint16_t port = 0;
  std::string cluster_node_id;  // It has 40 hexadecimal digits, stable for (node, port).
  bool is_reachable = false;    // Its data node reports status.
  bool is_serving = false;      // It is reachable and has finished loading.

  bool operator==(const CopyAddress&) const = default;
};

// Returns the 40 hexadecimal digits by which Redis Cluster clients know the node `identity`.
std::string make_cluster_node_id(std::string_view identity);

struct ShardRoute {
  ShardId id = 0;
  Epoch epoch = 0;  // This is the highest epoch announced by a primary.
  // Clients see these slots. A new shard gets one slot early, for which it redirects to the owner.
  std::vector<SlotRange> slots;
  std::vector<CopyAddress> copies;  // There is at least one copy.
  // This is the index in `copies` of the primary of `epoch`. During a failover it is the previous
  // primary, and before the first election the preferred one, so that the slot map never has a
  // hole.
  std::size_t primary_index = 0;
  bool has_live_primary = false;

  const CopyAddress& get_primary() const { return copies[primary_index]; }
  // Returns the copy on `node_name`, or nullptr. A node holds at most one copy of a shard.
  const CopyAddress* find_copy(std::string_view node_name) const;
  bool has_reachable_copy_besides(std::string_view node_name) const;

  bool operator==(const ShardRoute&) const = default;
};

// The cluster as the clients of one site see it: each shard's only copy is their gateway.
struct SiteView {
  ViewId id = 0;
  std::string site;
  // This node's ports for the view are this far above its direct ports. 0 means that it has none.
  std::uint16_t local_port_offset = 0;
  // It is sorted by id. A shard's first entry is its gateway, and any others are being drained.
  std::vector<ShardRoute> shards;

  const CopyAddress* find_gateway(ShardId shard_id) const;

  bool operator==(const SiteView&) const = default;
};

// Represents a copy that this data node must run. A copy that is no longer listed must stop.
struct CopyAssignment {
  ShardId shard_id = 0;
  std::uint16_t port_index = 0;  // The copy listens on client_port + port_index.
  // It is 0 for the preferred primary, and 1 for its successor. Spread those over the workers.
  std::uint32_t preference_rank = 0;
  // The copy with rank 0 campaigns first in the next election.
  std::uint32_t election_rank = 0;
  // SessionOptions::seeds and set_seeds() take these nodes.
  std::vector<log::NodeAddress> log_seeds;
  std::vector<SlotRange> initial_slots;  // The shard owns these slots at LSN 0.

  bool operator==(const CopyAssignment&) const = default;
};

struct NodeEndpoints {
  std::string node_name;
  std::string site;
  std::string host;
  EndpointPorts ports;
  bool is_available = false;  // The node is reachable, and its endpoints are not retiring.

  bool operator==(const NodeEndpoints&) const = default;
};

struct Topology {
  static constexpr std::uint16_t kNoShard = 0xFFFF;

  // The log nodes of two sites are empty, and no reachable node knows of a cluster.
  bool awaits_creation = false;
  // It is false until this node has read a cluster map with at least kOldestClusterVersion. There
  // are no shards and no settings then, and `users` are those of the part of the system log that
  // this node has read.
  bool is_initialized = false;
  bool is_member = false;        // The cluster map lists this node, with its peer address.
  bool responds_slowly = false;  // See SlowNodeMonitor.
  std::string cluster_id;
  ClusterVersion cluster_version = kOldestClusterVersion;
  std::vector<ShardRoute> shards;  // It is sorted by id.
  // Index in `shards` of the owner of each slot.
  std::vector<std::uint16_t> shard_index_by_slot = std::vector(kSlotCount, kNoShard);
  std::set<ShardId> growing_shards;  // A resharding has yet to move slots to these.
  // `shard_index_by_slot` has the outcome of every move below `next_move_id`, except those of
  // `moving_slots`.
  std::uint64_t next_move_id = 0;
  SlotSet moving_slots;
  SlotSet unverified_slots;  // See list_unverified_slots().
  std::vector<SiteView> site_views;
  std::vector<CopyAssignment> local_copies;
  std::vector<log::NodeAddress> log_nodes;   // LogClient::set_log_nodes() takes these nodes.
  std::vector<log::NodeAddress> data_nodes;  // Gateways connect to their peer ports.
  // This is port index 0 of this node, which listens even if it has no copy.
  CopyAddress idle_address;
  // This node stops, is drained or leaves, so its endpoints should lose their clients.
  bool are_endpoints_retiring = false;
  std::vector<NodeEndpoints> endpoints;  // Each data node that has ever reported is listed.
  SharedTable users;
  SharedTable settings;

  const ShardRoute* find_slot_owner(Slot slot) const {
    const std::uint16_t index = shard_index_by_slot[slot];
    return index == kNoShard ? nullptr : &shards[index];
  }
  const ShardRoute* find_shard(ShardId id) const;
  const SiteView* find_site_view(ViewId id) const {
    return id == kDirectView || id > site_views.size() ? nullptr : &site_views[id - 1];
  }

  bool operator==(const Topology&) const = default;
};

}  // namespace keelkv::control
