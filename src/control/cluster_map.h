// This file defines the state of the system shard: nodes, placement, slot owners and users. Each
// record of the system log is an encoded MapRecord. docs/contributors/formats/cluster-map.md
// describes the format.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/cluster_version.h"
#include "base/slot.h"
#include "config/configuration.h"
#include "log/protocol/membership.h"

namespace keelkv::control {

inline constexpr std::uint32_t kMapFormatVersion = 2;
inline constexpr std::uint32_t kMaxShardCount = 4096;

// Cluster-wide entries whose values only the server interprets.
using SharedTable = std::map<std::string, std::string, std::less<>>;
enum class SharedTableId : std::uint8_t { kUsers, kSettings };

// These entries of the settings table hold cluster versions. Release 0.2 preserves them there.
inline constexpr std::string_view kVersionKey = "cluster-version";
inline constexpr std::string_view kRequiredVersionKey = "required-cluster-version";
// This has the cluster's last version below 4, if an upgrade by this release has left that.
inline constexpr std::string_view kPreviousVersionKey = "previous-cluster-version";

struct NodeRecord {
  std::string name;
  config::NodeRole role = config::NodeRole::kData;
  std::string site;
  std::string host;
  std::uint16_t peer_port = 0;
  std::string client_host;
  std::uint16_t client_port = 0;
  std::uint16_t client_port_count = 0;
  bool is_leaving = false;  // The record is erased once the node holds nothing.

  bool operator==(const NodeRecord&) const = default;
};

struct CopyRecord {
  std::string node;
  std::uint16_t port_index = 0;
  bool is_leaving = false;  // The record is erased once its replacement serves.

  bool operator==(const CopyRecord&) const = default;
};

enum class ShardState : std::uint8_t {
  kCreating,  // Its log may not exist yet, so no copy runs.
  kActive,
};

struct ShardRecord {
  ShardId id = 0;  // An ID is never reused.
  ShardState state = ShardState::kCreating;
  std::vector<SlotRange> initial_slots;
  std::vector<SlotRange> slots;  // Follows the ownership records in the shards' own logs.
  std::vector<CopyRecord> copies;
  std::string preferred_node;  // This is where the primary should be.

  const CopyRecord* find_copy(std::string_view node) const;

  bool operator==(const ShardRecord&) const = default;
};

// Describes where to find a log. It follows the membership that the log nodes persist.
struct LogRecord {
  ShardId id = 0;
  std::vector<std::string> nodes;  // Each site has one.
  std::string incoming_node;  // Takes over the member in its site. It is empty if no move runs.

  bool operator==(const LogRecord&) const = default;
};

struct SlotMove {
  std::uint64_t id = 0;  // Increases with each move.
  ShardId source = 0;
  ShardId target = 0;
  std::vector<SlotRange> slots;

  bool operator==(const SlotMove&) const = default;
};

// What the running rebalancing has yet to do with the primaries.
enum class PrimaryRebalancing : std::uint8_t {
  kChoose,  // Chooses the preferred nodes. This is also what older releases do.
  kNone,    // An operator has chosen preferred nodes since it began.
  kChooseAndHandOver,
  kHandOver,  // It ends when the preferred nodes have the primaries.
};

// These slots have yet to move to the shard `target`, wherever they are now.
struct SlotAssignment {
  ShardId target = 0;
  std::vector<SlotRange> slots;

  bool operator==(const SlotAssignment&) const = default;
};

struct ClusterRecord {
  static constexpr std::size_t kReleasedFieldCount = 5;
  std::string id;  // It is empty until the cluster is initialized.
  std::uint32_t target_shard_count = 0;
  ShardId next_shard_id = 0;
  std::uint64_t next_move_id = 1;
  bool is_rebalancing = false;
  PrimaryRebalancing primary_rebalancing = PrimaryRebalancing::kChoose;
  // These two need ClusterVersion::k4. While the first is set, only the second moves slots.
  bool has_unequal_shares = false;
  std::vector<SlotAssignment> slot_assignments = {};

  bool operator==(const ClusterRecord&) const = default;
};

struct EraseNode {
  std::string name;
};

// Erases the shard's LogRecord too. The controller then deletes the log wherever it finds it.
struct EraseShard {
  ShardId id = 0;
};

struct EraseSlotMove {
  std::uint64_t id = 0;
};

struct SharedEntry {
  SharedTableId table = SharedTableId::kUsers;
  std::string key;
  std::optional<std::string> value;  // std::nullopt erases the entry.
};

// A record type inserts or replaces that record. New alternatives go at the end.
using MapChange = std::variant<ClusterRecord, NodeRecord, ShardRecord, LogRecord, SlotMove,
                               SharedEntry, EraseNode, EraseShard, EraseSlotMove>;

struct MapRecord {
  static constexpr bool kHasSchema = true;
  std::vector<MapChange> changes;
};

struct ClusterMap {
  ClusterRecord cluster;
  std::map<std::string, NodeRecord, std::less<>> nodes;
  std::map<ShardId, ShardRecord> shards;
  std::map<ShardId, LogRecord> logs;  // Every shard has a log, and so does the system shard.
  std::map<std::uint64_t, SlotMove> slot_moves;
  SharedTable users;
  SharedTable settings;

  bool is_initialized() const { return !cluster.id.empty(); }
  // Nodes may write the messages and formats of this version.
  ClusterVersion get_version() const;
  // Nodes refuse peers that lack this version. It is higher while an upgrade is being finalized.
  ClusterVersion get_required_version() const;
  const NodeRecord* find_node(std::string_view name) const;
  // Returns whether a node has both the name and the peer address of `node`. Otherwise the other
  // nodes connect to another process, or to none.
  bool has_node_at_address(const NodeRecord& node) const;
  const SharedTable& get_table(SharedTableId id) const;
  void apply_change(const MapChange& change);
  // Returns the changes that build this map from an empty one.
  std::vector<MapChange> list_records() const;

  bool operator==(const ClusterMap&) const = default;
};

// The changes of one record apply atomically.
std::string encode_map_record(const std::vector<MapChange>& changes);
Result<std::vector<MapChange>> decode_map_record(std::string_view record);

SharedEntry make_version_entry(std::string_view key, ClusterVersion version);
NodeRecord make_node_record(const config::NodeConfiguration& node);
log::NodeAddress make_node_address(const NodeRecord& node);

// Returns the addresses of `log.nodes`, followed by that of `log.incoming_node` if it is set.
std::vector<log::NodeAddress> list_log_addresses(const ClusterMap& map, const LogRecord& log);
// The log nodes of both `map` and `configuration`, each of which can be the outdated one.
std::vector<log::NodeAddress> list_known_log_nodes(const ClusterMap& map,
                                                   const config::Configuration& configuration);

Status check_shard_count(std::uint32_t shard_count);
std::size_t count_slots(const std::vector<SlotRange>& ranges);

}  // namespace keelkv::control
