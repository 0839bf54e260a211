// Describes what one data node currently observes of the others. Unlike the ClusterMap, it is not
// replicated.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/clock.h"
#include "base/cluster_version.h"
#include "base/endpoint_kind.h"
#include "control/copy_status.h"
#include "io/tls.h"
#include "log/client/path_monitor.h"
#include "log/snapshot/archive_hold.h"

namespace keelkv::control {

// A node receives nothing that would fill more than this part of its memory or disk.
inline constexpr double kMaxFillRatio = 0.9;

struct NodeView {
  bool is_reachable = false;
  bool has_failed = false;    // It was reachable, and then unreachable, at least once.
  MonotonicTime change_time;  // This is when `is_reachable` last changed.
  bool is_shutting_down = false;
  std::string version;  // This is its release.
  ClusterVersion supported_version = kNewestClusterVersion;
  std::string problem;
  UnixMilliseconds certificate_expiry_time = io::TlsContext::kNoExpiry;
  std::uint64_t capacity_bytes = 0;   // This is a data node's memory, or a log node's disk space.
  std::uint64_t resident_bytes = 0;   // Data nodes only.
  std::uint64_t disk_used_bytes = 0;  // Log nodes only.
  std::uint64_t stored_bytes = 0;     // This is the log node's own part of that.
  std::vector<ShardId> stored_logs;   // Log nodes only.
  std::vector<ShardId> held_logs;     // A backup has yet to read these to their end.
  std::uint64_t quarantined_log_count = 0;  // Log nodes only.
  std::map<ShardId, CopyStatus> copies;  // Includes the system shard. It is kept while unreachable.
  bool is_disk_full = false;             // Log nodes only.

  // Log nodes only; see log::LogNodeStatus.
  ClusterVersion stored_version = ClusterVersion::k1;
  std::set<std::string> outdated_peers;
  Duration sync_latency{};
  bool has_damaged_files = false;
  std::string cluster_id;
  std::vector<log::ArchiveHold> archive_holds;
  std::map<ShardId, Lsn> unarchived_lsns;
  std::map<ShardId, Lsn> required_snapshot_lsns;

  // Data nodes only.
  std::vector<log::PathDelay> path_delays;
  bool has_paused = false;       // It has recently stopped for longer than its lease.
  bool responds_slowly = false;  // Its SlowNodeMonitor has decided this.
  bool is_drained = false;       // Its own cluster map says so, which may be outdated.
  std::optional<EndpointPorts> endpoint_ports;  // It is empty until the node has reported.
  // The SlowCopyMonitor derives these two from all nodes' delays.
  std::set<ShardId> slow_copies;    // These are or recently were slower than another copy.
  std::set<ShardId> faster_copies;  // A handover to one of these would lower its shard's latency.

  // Log nodes only, from the MemberLagMonitor.
  bool is_behind = false;            // One of its members is seconds behind, perhaps briefly.
  std::set<ShardId> lagging_logs;    // Its members that stay behind.
  std::set<ShardId> slow_disk_logs;  // Its members for which is_disk_slow() stays true.
  bool is_slow = false;              // It has or recently had a member of either kind.

  // Returns a data node's memory, or a log node's disk space.
  std::uint64_t get_used_bytes() const;
  // Returns UINT64_MAX until the node has reported its memory.
  std::uint64_t get_free_memory_bytes() const {
    if (resident_bytes == 0) return UINT64_MAX;
    return capacity_bytes - std::min(resident_bytes, capacity_bytes);
  }
  bool keeps_up() const { return !is_behind && !is_slow; }
  void set_reachable(bool is_now_reachable, MonotonicTime now);
};

struct LocatedCopy {
  std::string node;
  const CopyStatus* status = nullptr;
};

struct ClusterView {
  std::map<std::string, NodeView, std::less<>> nodes;
  // The logs of each reachable log node that the configuration file has, but the map does not.
  std::map<std::string, std::vector<ShardId>> unmapped_node_logs = {};
  // If this is false, only reachability and what routing depends on are current; see
  // StatusExchange.
  bool has_current_details = true;
  std::map<ShardId, std::uint64_t> log_bytes_per_second;  // The MemberLagMonitor measures these.

  // Returns an unreachable node if `name` is unknown.
  const NodeView& get_node(std::string_view name) const;

  // The node is reachable and not shutting down.
  bool is_available(std::string_view node) const;
  bool is_copy_faster(std::string_view node, ShardId shard_id) const {
    return get_node(node).faster_copies.contains(shard_id);
  }
  bool is_copy_slow(std::string_view node, ShardId shard_id) const {
    return get_node(node).slow_copies.contains(shard_id);
  }

  // These see only the copies on reachable nodes.
  const CopyStatus* find_copy(std::string_view node, ShardId shard_id) const;
  std::vector<LocatedCopy> list_copies(ShardId shard_id) const;
  // Returns the primary, unless another copy knows of a higher epoch.
  std::optional<LocatedCopy> find_primary(ShardId shard_id) const;
  // The result is the same for every shard that has a primary.
  std::map<ShardId, const CopyStatus*> find_primaries() const;
  // Returns the primary, or else the copy with the most recent committed position.
  std::optional<LocatedCopy> find_newest_copy(ShardId shard_id) const;
  // Returns whether find_newest_copy() has a later committed position than the copy on `node`.
  bool is_copy_outdated(std::string_view node, ShardId shard_id) const;
  // Returns the newest loaded copy, if no available log member has a log or snapshot as recent.
  std::optional<LocatedCopy> find_unsaved_replica(ShardId shard_id) const;
  // The copies at the position of `copy` vote with their committed digests, and the primary that
  // wrote it decides a tie.
  bool is_digest_outvoted(const CopyStatus& copy) const;
  // Returns the memory that a copy with the data of `source` needs. Each copy compresses by itself,
  // and a full node compresses everything, so the copy that saves the most shows what is possible.
  std::uint64_t estimate_copy_bytes(const CopyStatus& source) const;

  // Returns whether `node` takes much longer for a write than another member of the log of `copy`,
  // which stores the same entries.
  bool is_disk_slow(std::string_view node, const CopyStatus& copy) const;

  // The copy on `node` is a replica that could take over from `primary` within milliseconds.
  bool can_take_over(std::string_view node, const CopyStatus& primary) const;
};

std::uint64_t compute_mean_record_bytes(const CopyStatus& copy);
std::size_t count_voting_members(const CopyStatus& copy);

// Returns the highest LSN that a voting member of `copy`'s log has.
Lsn get_newest_member_lsn(const CopyStatus& copy);

// Returns how many records a voting `member` of `copy`'s log has fewer than the most recent one,
// and 0 for any other member.
Lsn get_member_lag(const CopyStatus& copy, const log::MemberStatus& member);
Lsn get_max_member_lag(const CopyStatus& copy);

}  // namespace keelkv::control
