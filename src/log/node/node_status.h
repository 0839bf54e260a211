// This file defines the status service on a log node's peer port: each LogNodeStatusRequest frame
// is answered with a LogNodeStatus frame. It is cheap enough to serve as a liveness check.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/cluster_version.h"
#include "base/types.h"
#include "log/snapshot/archive_hold.h"

namespace keelkv::log {

inline constexpr std::string_view kLogNodeStatusService = "log-status";

struct LogNodeStatusRequest {
  static constexpr bool kHasSchema = true;
  // The log node stores this version, and from then on refuses peers that lack it.
  ClusterVersion required_version = ClusterVersion::k1;
  // This is the ID in the sender's confirmed cluster map, or empty. A log node stores it, and
  // exits if its logs have another.
  std::string cluster_id;
  // The logs of which the sender's map makes this node a member.
  std::vector<ShardId> member_shards;
  bool is_map_unconfirmed = false;  // `member_shards` is unknown.
};

struct LogNodeStatus {
  static constexpr bool kHasSchema = true;
  std::uint64_t disk_used_bytes = 0;
  std::uint64_t disk_capacity_bytes = 0;
  // Appends are refused. Snapshots still fit, and free the space of the logs that they trim.
  bool is_disk_full = false;
  std::uint64_t damaged_file_count = 0;  // Segments and snapshots that wait for repair.
  std::vector<ShardId> shards;
  std::vector<ShardId> held_shards;  // A backup has yet to read these logs to their end.
  UnixMilliseconds certificate_expiry_time = 0;  // See io::get_earliest_expiry_time().
  std::uint64_t quarantined_log_count = 0;
  // The journal, segments and snapshots. `disk_used_bytes` includes all else on the file system.
  std::uint64_t stored_bytes = 0;
  Duration sync_latency{};  // See SyncLatencyMonitor.
  std::string release;
  ClusterVersion supported_version = kNewestClusterVersion;
  ClusterVersion stored_version = ClusterVersion::k1;  // This is the durable `required_version`.
  std::set<std::string> outdated_peers;                // See io::PeerVersions.
  std::string cluster_id;                              // This is the durable cluster ID.
  std::vector<ArchiveHold> archive_holds;
  // The first entry of each log that only an archive's hold keeps from being trimmed. A new member
  // starts from the snapshot, and would lack it.
  std::map<ShardId, Lsn> unarchived_lsns;
  std::map<ShardId, Lsn> required_snapshot_lsns;  // See HoldTrimming.
};

}  // namespace keelkv::log
