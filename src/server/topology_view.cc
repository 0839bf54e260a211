#include "server/topology_view.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

namespace keelkv::server {
namespace {

using control::CopyAddress;
using control::ShardRoute;

std::size_t count_slots(const ShardRoute& shard) {
  std::size_t slot_count = 0;
  for (const SlotRange range : shard.slots) slot_count += range.last - range.first + 1;
  return slot_count;
}

// A shard without slots may lack a primary or the cluster's functions, so other nodes omit it.
std::vector<std::reference_wrapper<const ShardRoute>> list_shards(const TopologyView& view) {
  const ShardRoute* const own_shard = view.find_own_shard();
  std::vector<std::reference_wrapper<const ShardRoute>> shards;
  for (const ShardRoute& shard : view.shards) {
    if (!shard.slots.empty() || &shard == own_shard) shards.emplace_back(shard);
  }
  return shards;
}

// The primary, then the replicas that can answer reads.
std::vector<const CopyAddress*> list_routable_copies(const ShardRoute& shard) {
  std::vector<const CopyAddress*> copies = {&shard.get_primary()};
  for (const CopyAddress& copy : shard.copies) {
    if (copy.is_serving && &copy != copies.front()) copies.push_back(&copy);
  }
  return copies;
}

void write_slot_range(resp::ReplyWriter& reply, SlotRange range, const ShardRoute& shard) {
  const std::vector<const CopyAddress*> copies = list_routable_copies(shard);
  reply.write_array_header(2 + copies.size());
  reply.write_integer(range.first);
  reply.write_integer(range.last);
  for (const CopyAddress* copy : copies) {
    reply.write_array_header(4);
    reply.write_bulk_string(copy->host);
    reply.write_integer(copy->port);
    reply.write_bulk_string(copy->cluster_node_id);
    reply.write_map_header(0);
  }
}

void write_shard_node(resp::ReplyWriter& reply, const CopyAddress& node, bool is_primary,
                      Lsn offset) {
  const std::string_view loaded_health = node.is_serving ? "online" : "loading";
  const std::pair<std::string_view, std::string_view> text_fields[] = {
      {"id", node.cluster_node_id},
      {"ip", node.host},
      {"endpoint", node.host},
      {"role", is_primary ? "master" : "replica"},
      {"health", node.is_reachable ? loaded_health : "fail"},
      {"availability-zone", node.site}};
  reply.write_map_header(std::size(text_fields) + 2);
  for (const auto& [name, value] : text_fields) {
    reply.write_bulk_string(name);
    reply.write_bulk_string(value);
  }
  reply.write_bulk_string("port");
  reply.write_integer(node.port);
  reply.write_bulk_string("replication-offset");
  reply.write_integer(offset);
}

// All endpoints behind one address appear as the same node.
CopyAddress make_endpoint_node(const io::Endpoint& address, std::string_view site) {
  return {.site = std::string(site),
          .host = address.host,
          .port = address.port,
          .cluster_node_id = control::make_cluster_node_id(io::format_endpoint(address)),
          .is_reachable = true,
          .is_serving = true};
}

}  // namespace

TopologyView TopologyView::make_endpoint_view(const io::Endpoint& self, const io::Endpoint& primary,
                                              std::string_view site) {
  auto shard =
      std::make_shared<const ShardRoute>(ShardRoute{.epoch = 1,
                                                    .slots = {{0, kSlotCount - 1}},
                                                    .copies = {make_endpoint_node(primary, site)},
                                                    .has_live_primary = true});
  return {
      .shards = {shard.get(), 1}, .self = make_endpoint_node(self, site), .endpoint_shard = shard};
}

const ShardRoute* TopologyView::find_own_shard() const {
  for (const ShardRoute& shard : shards) {
    if (std::ranges::count(shard.copies, self.cluster_node_id, &CopyAddress::cluster_node_id) > 0) {
      return &shard;
    }
  }
  return nullptr;
}

void TopologyView::write_slots(resp::ReplyWriter& reply) const {
  std::vector<std::pair<SlotRange, const ShardRoute*>> ranges;
  for (const ShardRoute& shard : shards) {
    for (const SlotRange range : shard.slots) ranges.emplace_back(range, &shard);
  }
  std::ranges::sort(ranges, {}, [](const auto& entry) { return entry.first.first; });
  reply.write_array_header(ranges.size());
  for (const auto& [range, shard] : ranges) write_slot_range(reply, range, *shard);
}

void TopologyView::write_shards(resp::ReplyWriter& reply) const {
  const auto listed_shards = list_shards(*this);
  reply.write_array_header(listed_shards.size());
  for (const ShardRoute& shard : listed_shards) {
    reply.write_map_header(2);
    reply.write_bulk_string("slots");
    reply.write_array_header(2 * shard.slots.size());
    for (const SlotRange range : shard.slots) {
      reply.write_integer(range.first);
      reply.write_integer(range.last);
    }
    reply.write_bulk_string("nodes");
    reply.write_array_header(shard.copies.size());
    for (const CopyAddress& copy : shard.copies) {
      write_shard_node(reply, copy, &copy == &shard.get_primary(),
                       copy.cluster_node_id == self.cluster_node_id ? applied_lsn : Lsn());
    }
  }
}

std::string TopologyView::describe_nodes() const {
  std::string text = find_own_shard() == nullptr ? describe_node(self, nullptr) + '\n' : "";
  for (const ShardRoute& shard : list_shards(*this)) {
    for (const CopyAddress& copy : shard.copies) text += describe_node(copy, &shard) + '\n';
  }
  return text;
}

std::string TopologyView::describe_node(const CopyAddress& node, const ShardRoute* shard) const {
  const bool is_self = node.cluster_node_id == self.cluster_node_id;
  const bool is_primary = shard == nullptr || &node == &shard->get_primary();
  const bool is_connected = is_self || node.is_reachable;
  // There is no cluster bus, so its port is 0.
  std::string line = fmt::format(
      "{} {}:{}@0 {}{}{} {} 0 0 {} {}", node.cluster_node_id, node.host, node.port,
      is_self ? "myself," : "", is_primary ? "master" : "slave", is_connected ? "" : ",fail",
      is_primary ? "-" : shard->get_primary().cluster_node_id,
      shard == nullptr ? Epoch() : shard->epoch, is_connected ? "connected" : "disconnected");
  if (shard == nullptr || !is_primary) return line;
  for (const SlotRange range : shard->slots) {
    line += range.first == range.last ? fmt::format(" {}", range.first)
                                      : fmt::format(" {}-{}", range.first, range.last);
  }
  return line;
}

std::string TopologyView::describe_state() const {
  const ShardRoute* const own_shard = find_own_shard();
  std::size_t assigned_slot_count = 0;
  std::size_t served_slot_count = 0;
  std::size_t node_count = own_shard == nullptr ? 1 : 0;
  Epoch highest_epoch = 0;
  const auto listed_shards = list_shards(*this);
  for (const ShardRoute& shard : listed_shards) {
    assigned_slot_count += count_slots(shard);
    if (shard.has_live_primary) served_slot_count += count_slots(shard);
    node_count += shard.copies.size();
    highest_epoch = std::max(highest_epoch, shard.epoch);
  }
  // As with cluster-require-full-coverage no: one shard's failover leaves the others usable.
  return fmt::format(
      "cluster_state:{}\r\ncluster_slots_assigned:{}\r\ncluster_slots_ok:{}\r\n"
      "cluster_slots_pfail:0\r\ncluster_slots_fail:{}\r\ncluster_known_nodes:{}\r\n"
      "cluster_size:{}\r\ncluster_current_epoch:{}\r\ncluster_my_epoch:{}\r\n",
      served_slot_count > 0 ? "ok" : "fail", assigned_slot_count, served_slot_count,
      assigned_slot_count - served_slot_count, node_count, listed_shards.size(), highest_epoch,
      own_shard == nullptr ? Epoch() : own_shard->epoch);
}

}  // namespace keelkv::server
