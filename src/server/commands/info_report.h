// This file defines the figures of INFO, for one port or summed over the cluster. info_report.proto
// has their schemas.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "base/types.h"

namespace keelkv::server {

class ClientPort;
struct NodeContext;

struct PortFigures {
  std::uint64_t connection_count = 0;
  std::uint64_t blocked_count = 0;
  std::uint64_t secondary_blocked_count = 0;  // These clients are blocked on another shard too.
  std::uint64_t tracker_count = 0;
  std::uint64_t subscriber_count = 0;
  std::uint64_t accepted_connection_count = 0;
  std::uint64_t rejected_connection_count = 0;
  std::uint64_t command_count = 0;
  std::uint64_t commands_per_second = 0;
  std::uint64_t input_bytes = 0;
  std::uint64_t output_bytes = 0;
  std::uint64_t hit_count = 0;
  std::uint64_t miss_count = 0;
  std::uint64_t channel_count = 0;
  std::uint64_t pattern_count = 0;
  std::uint64_t shard_channel_count = 0;
  std::uint64_t tracked_item_count = 0;
  std::uint64_t error_count = 0;
  std::uint64_t buffer_limit_disconnection_count = 0;
  std::uint64_t authentication_failure_count = 0;
  std::uint64_t replayed_token_count = 0;
  std::uint64_t offloaded_request_count = 0;
  std::uint64_t stopped_request_count = 0;
  // Only a detailed report has these.
  std::uint64_t blocking_key_count = 0;
  std::uint64_t group_blocking_key_count = 0;
  std::uint64_t watched_key_count = 0;
};

// Describes one copy of a shard.
struct CopyFigures {
  std::uint64_t is_primary = 0;
  std::uint64_t commit_lsn = 0;
  std::uint64_t memory_bytes = 0;
  std::uint64_t compressed_key_count = 0;
  std::uint64_t compressed_bytes = 0;
  std::uint64_t compressed_logical_bytes = 0;
  std::uint64_t decompression_count = 0;
  std::uint64_t token_count = 0;
  std::uint64_t token_bytes = 0;
  std::uint64_t script_bytes = 0;
  std::uint64_t script_count = 0;
  std::uint64_t pending_free_count = 0;
  std::uint64_t expired_key_count = 0;
  std::uint64_t expired_field_count = 0;
  std::uint64_t key_count = 0;
  std::uint64_t key_with_deadline_count = 0;
  std::uint64_t key_with_field_deadline_count = 0;
};

struct NodeFigures {
  std::uint64_t node_count = 0;
  std::uint64_t max_client_count = 0;
  std::uint64_t max_memory_bytes = 0;
  std::uint64_t resident_bytes = 0;
  std::uint64_t fragmented_bytes = 0;
  std::uint64_t defragmenting_worker_count = 0;
  std::uint64_t system_microseconds = 0;
  std::uint64_t user_microseconds = 0;
};

struct CommandFigures {
  std::uint64_t call_count = 0;
  std::uint64_t nanoseconds = 0;
  std::uint64_t rejected_count = 0;
  std::uint64_t failed_count = 0;
};

struct InfoReport {
  static constexpr bool kHasSchema = true;

  // A detailed report also has `commands`, and the figures that take time in proportion to the
  // number of clients.
  void add_port(ClientPort& port, bool is_detailed);
  // `port` supplies the settings.
  void add_node(const ClientPort& port);
  void add_report(const InfoReport& other);
  // Returns the sum over the shards.
  CopyFigures sum_copies() const;

  PortFigures ports;
  NodeFigures nodes;
  std::map<ShardId, CopyFigures> copies;  // Each shard has its most recent copy.
  std::map<std::string, CommandFigures> commands;
  std::map<std::string, std::uint64_t> error_counts;
  std::set<std::string> sites;
};

}  // namespace keelkv::server
