// Says what is wrong with a cluster and what an operator can do about it.
#pragma once

#include <string>
#include <vector>

#include "control/cluster_map.h"
#include "control/cluster_view.h"

namespace keelkv::control {

// Holds what one data node knows at one moment.
struct ClusterState {
  const config::Configuration& configuration;
  std::string reporting_node;
  std::vector<NodeRecord> nodes;
  const ClusterMap& map;
  const ClusterView& view;
  MonotonicTime now;
  UnixMilliseconds unix_time = 0;
  bool is_map_confirmed = true;  // The reporting node holds its lease on the users.
};

// A critical problem makes requests fail now, or has lost data.
enum class Severity : std::uint8_t { kWarning, kCritical };

struct Problem {
  std::string message;
  std::string advice;
  Severity severity = Severity::kWarning;

  auto operator<=>(const Problem&) const = default;
};

// Nodes or shards with the same problem share one entry.
std::vector<Problem> find_problems(const ClusterState& state);

// Returns whether every shard would keep a serving copy and two current, voting log members without
// `node`. A data node is also needed while its memory may have writes that the log nodes have lost.
bool is_safe_to_restart(const ClusterState& state, const NodeRecord& node);

// Returns whether the log's reachable members can elect no primary, however long they try.
bool needs_forced_recovery(const ClusterState& state, ShardId shard_id);

// Returns the members of a log as its newest copy sees them. One on an unreachable node does not
// count as voting.
std::vector<log::MemberStatus> list_log_members(const ClusterView& view, ShardId shard_id);

std::string_view get_severity_name(Severity severity);
std::string_view get_health_name(log::MemberHealth health);

}  // namespace keelkv::control
