// Queries of the Redis or Valkey that is being migrated.
#pragma once

#include "migration/target_state.h"

namespace keelkv::migration {

struct SourceShard {
  io::Endpoint primary;
  // These are in ascending order.
  std::vector<Slot> slots;

  bool operator==(const SourceShard&) const = default;
};

// Returns the shards of the last topology of `source`, ordered by their first slots.
std::vector<SourceShard> list_shards(const client::ClusterClient& source);

// A replication ID names a history of writes, and an offset counts the bytes of that history.
struct ReplicationInfo {
  std::string id;
  std::int64_t offset = 0;
  // After a failover, the offsets below `branch_offset` are shared with the history `previous_id`.
  std::string previous_id;
  std::int64_t branch_offset = 0;
  // This identifies the process.
  std::string run_id;
  // The process has been a replica, so a failover has made it a primary, and not a restart.
  bool was_replica = false;
  bool is_cluster = false;
  UnixMilliseconds time = 0;  // This is the primary's wall clock.
  // Valkey has field deadlines from version 9 on, and its HDEL leaves an expired field in place.
  bool keeps_expired_fields = false;
};

// Returns whether the primary with `info` has the history `replication_id` up to `offset`.
bool has_offset(const ReplicationInfo& info, std::string_view replication_id, std::int64_t offset);

// Returns the value of a field in the reply of INFO, or an empty string.
std::string_view find_info_field(std::string_view info, std::string_view name);
// Fails with ErrorCode::kUnavailable unless `info` is from a primary that has loaded its data.
Result<ReplicationInfo> parse_replication_info(std::string_view info, const io::Endpoint& endpoint);
// Asks the primary of each shard once.
Result<std::vector<ReplicationInfo>> read_replication_info(client::ClusterClient& source,
                                                           std::span<const SourceShard> shards);

// Fails with ErrorCode::kAlreadyExists if loading `shard`, whose primary has `info`, would replace
// a copy that the source has lost or never had. `slots` is the progress of the shard's slots.
Status check_history(client::ClusterClient& source, const SourceShard& shard,
                     const ReplicationInfo& info, std::span<const SlotProgress> slots);

// Needs no permission for FUNCTION LIST if the source has no libraries.
Result<std::vector<std::string>> read_source_libraries(client::ClusterClient& source);
// Appends the rules that the source's user needs to the message of an ACL denial.
Status explain_denial(Status status);

// Replaces the function libraries of `target`, unless an epoch after `control.epoch` has begun.
Status copy_libraries(client::ClusterClient& source, client::ClusterClient& target,
                      const Control& control);

}  // namespace keelkv::migration
