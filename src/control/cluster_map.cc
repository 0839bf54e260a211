#include "control/cluster_map.h"

#include <algorithm>

#include "base/codec.h"
#include "base/overloaded.h"

namespace keelkv::control {
namespace {

constexpr std::uint32_t kCompactMapFormatVersion = 1;

ClusterVersion read_version(const SharedTable& settings, std::string_view key) {
  const auto entry = settings.find(key);
  if (entry == settings.end()) return ClusterVersion::k1;
  return decode<ClusterVersion>(entry->second).value();
}

}  // namespace

const CopyRecord* ShardRecord::find_copy(std::string_view node) const {
  const auto copy = std::ranges::find(copies, node, &CopyRecord::node);
  return copy == copies.end() ? nullptr : &*copy;
}

ClusterVersion ClusterMap::get_version() const { return read_version(settings, kVersionKey); }

ClusterVersion ClusterMap::get_required_version() const {
  return read_version(settings, kRequiredVersionKey);
}

const NodeRecord* ClusterMap::find_node(std::string_view name) const {
  const auto node = nodes.find(name);
  return node == nodes.end() ? nullptr : &node->second;
}

bool ClusterMap::has_node_at_address(const NodeRecord& node) const {
  const NodeRecord* const recorded = find_node(node.name);
  return recorded != nullptr && recorded->host == node.host &&
         recorded->peer_port == node.peer_port;
}

const SharedTable& ClusterMap::get_table(SharedTableId id) const {
  return id == SharedTableId::kUsers ? users : settings;
}

void ClusterMap::apply_change(const MapChange& change) {
  const auto write_entry = [this](const SharedEntry& entry) {
    SharedTable& table = entry.table == SharedTableId::kUsers ? users : settings;
    if (entry.value) {
      table[entry.key] = *entry.value;
    } else {
      table.erase(entry.key);
    }
  };
  std::visit(Overloaded{[this](const ClusterRecord& record) { cluster = record; },
                        [this](const NodeRecord& record) { nodes[record.name] = record; },
                        [this](const ShardRecord& record) { shards[record.id] = record; },
                        [this](const LogRecord& record) { logs[record.id] = record; },
                        [this](const SlotMove& move) { slot_moves[move.id] = move; }, write_entry,
                        [this](const EraseNode& erase) { nodes.erase(erase.name); },
                        [this](const EraseShard& erase) {
                          shards.erase(erase.id);
                          logs.erase(erase.id);
                        },
                        [this](const EraseSlotMove& erase) { slot_moves.erase(erase.id); }},
             change);
}

std::vector<MapChange> ClusterMap::list_records() const {
  std::vector<MapChange> records = {cluster};
  const auto add_records = [&records](const auto& table) {
    for (const auto& [key, record] : table) records.emplace_back(record);
  };
  add_records(nodes);
  add_records(shards);
  add_records(logs);
  add_records(slot_moves);
  for (const SharedTableId id : {SharedTableId::kUsers, SharedTableId::kSettings}) {
    for (const auto& [key, value] : get_table(id))
      records.emplace_back(SharedEntry{id, key, value});
  }
  return records;
}

std::string encode_map_record(const std::vector<MapChange>& changes) {
  return encode(kMapFormatVersion) + encode(MapRecord{changes});
}

Result<std::vector<MapChange>> decode_map_record(std::string_view record) {
  ByteReader reader(record);
  const std::uint64_t version = reader.read_varint();
  if (version == kCompactMapFormatVersion) {
    return decode<std::vector<MapChange>>(reader.get_remaining());
  }
  if (version != kMapFormatVersion) {
    return make_error(
        ErrorCode::kUnsupportedVersion,
        "the cluster map has format version {}, and this build reads versions {} to {}", version,
        kCompactMapFormatVersion, kMapFormatVersion);
  }
  KEELKV_ASSIGN_OR_RETURN(MapRecord decoded, decode<MapRecord>(reader.get_remaining()));
  return std::move(decoded.changes);
}

SharedEntry make_version_entry(std::string_view key, ClusterVersion version) {
  return {SharedTableId::kSettings, std::string(key), encode(version)};
}

NodeRecord make_node_record(const config::NodeConfiguration& node) {
  NodeRecord record{node.name, node.role, node.site, node.host, node.peer_port};
  if (node.role == config::NodeRole::kData) {
    record.client_host = node.client_host;
    record.client_port = node.client_port;
    record.client_port_count = node.client_port_count;
  }
  return record;
}

log::NodeAddress make_node_address(const NodeRecord& node) {
  return {node.name, node.site, node.host, node.peer_port};
}

std::vector<log::NodeAddress> list_log_addresses(const ClusterMap& map, const LogRecord& log) {
  std::vector<log::NodeAddress> addresses;
  const auto add_address = [&](const std::string& name) {
    if (const NodeRecord* node = map.find_node(name)) addresses.push_back(make_node_address(*node));
  };
  std::ranges::for_each(log.nodes, add_address);
  add_address(log.incoming_node);
  return addresses;
}

std::vector<log::NodeAddress> list_known_log_nodes(const ClusterMap& map,
                                                   const config::Configuration& configuration) {
  std::vector<log::NodeAddress> addresses;
  const auto add_address = [&addresses](const NodeRecord& node) {
    if (node.role == config::NodeRole::kLog) addresses.push_back(make_node_address(node));
  };
  for (const auto& [name, node] : map.nodes) add_address(node);
  for (const config::NodeConfiguration& node : configuration.nodes) {
    if (!map.nodes.contains(node.name)) add_address(make_node_record(node));
  }
  return addresses;
}

Status check_shard_count(std::uint32_t shard_count) {
  if (shard_count == 0 || shard_count > kMaxShardCount) {
    return make_error(ErrorCode::kInvalidArgument, "the shard count {} is not from 1 to {}",
                      shard_count, kMaxShardCount);
  }
  return {};
}

std::size_t count_slots(const std::vector<SlotRange>& ranges) {
  std::size_t count = 0;
  for (const SlotRange& range : ranges) count += range.last - range.first + 1;
  return count;
}

}  // namespace keelkv::control
