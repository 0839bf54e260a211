// Chooses nodes for shard copies, primaries and log members.
#pragma once

#include <map>
#include <set>
#include <string>

#include "control/planning/map_editor.h"
#include "control/planning/shard_layout.h"

namespace keelkv::control {

// Rebuilds and log transfers that one node receives at a time, so that they leave room for commits.
inline constexpr std::size_t kMaxIncomingTransfersPerNode = 4;

// Edits the map through `editor`, and keeps per-node totals that later choices see.
class Placement {
 public:
  Placement(MapEditor& editor, const ClusterView& view);

  // Adds a shard in state kCreating, with a copy and a log member in each site. Fails, and changes
  // nothing, if a site has no reachable log node.
  Status add_shard(const ShardLayout& layout, const std::vector<SlotRange>& initial_slots);
  // Gives a shard in state kCreating a new ID and new log members, and fails like add_shard(). Some
  // nodes may already have a log with the old ID and the old membership.
  Status replace_uncreated_shard(ShardId shard_id);

  // Returns whether `node` is reachable, staying and not drained, and has room for the copy or log
  // member now.
  bool can_receive_copy(const NodeRecord& node, const ShardRecord& shard) const;
  bool can_receive_log(const NodeRecord& node, ShardId shard_id) const;
  // Returns whether `node` also has room for what that log and its own will soon append.
  bool can_sustain_log(const NodeRecord& node, ShardId shard_id) const;

  // Each returns the least loaded such node of `site`, or nullptr. A log node that does not keep up
  // with its members comes last.
  const NodeRecord* find_copy_destination(const std::string& site, const ShardRecord& shard) const;
  const NodeRecord* find_log_destination(const std::string& site, ShardId shard_id) const;

  // Returns whether a node of `site` with `role` is receiving a copy or a log member.
  bool has_incoming_transfer(const std::string& site, config::NodeRole role) const;

  // Adds a copy on `destination`, and marks the one on `source_node` as leaving.
  void move_copy(ShardId shard_id, const std::string& source_node, const NodeRecord& destination);
  void move_log_member(ShardId shard_id, const NodeRecord& destination);

  // Returns the largest size that any reachable copy reports.
  std::uint64_t get_memory_bytes(ShardId shard_id) const;

 private:
  struct NodeTotals {
    std::set<std::uint16_t> port_indexes;
    std::size_t item_count = 0;  // Copies or log members.
    std::size_t incoming_count = 0;
    std::uint64_t size_bytes = 0;
    // These two are for log nodes. A new snapshot is written before the old one is deleted.
    std::uint64_t max_snapshot_bytes = 0;
    std::uint64_t log_bytes_per_second = 0;
  };

  // Sets `shard.id`, and adds the shard and its log to the map.
  Status insert_shard(ShardRecord& shard);
  void count_copy(const ShardRecord& shard, const CopyRecord& copy);
  void count_log_member(ShardId shard_id, const std::string& node);
  // Returns the disk space of the log and its snapshot, which is at most as large as the data.
  std::uint64_t estimate_member_bytes(ShardId shard_id) const;
  // Adds the room that `node` needs for its next snapshot.
  std::uint64_t estimate_required_bytes(const NodeRecord& node, ShardId shard_id) const;
  std::uint64_t get_log_bytes_per_second(ShardId shard_id) const;
  bool can_receive(const NodeRecord& node, config::NodeRole role, std::uint64_t size_bytes) const;
  std::pair<bool, std::size_t> get_log_node_cost(const NodeRecord& node) const;
  bool has_free_port(const NodeRecord& node) const;
  CopyRecord make_copy(const NodeRecord& node) const;
  Status place_log_member(LogRecord& log, const std::string& site) const;

  MapEditor& editor_;
  const ClusterMap& map_;
  const ClusterView& view_;
  std::map<std::string, NodeTotals> totals_;
};

// Returns the sites that have a node with `role`.
std::set<std::string> list_sites(const ClusterMap& map, config::NodeRole role);

}  // namespace keelkv::control
