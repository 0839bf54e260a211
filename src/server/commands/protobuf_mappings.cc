// Maps the figures of INFO to info_report.proto.
#include "base/protobuf_mappings.h"

#include "server/commands/info_report.h"
#include "server/commands/info_report.pb.h"

namespace keelkv {

KEELKV_MAP_STRUCT(server::PortFigures, PortFigures, connection_count, blocked_count,
                  secondary_blocked_count, tracker_count, subscriber_count,
                  accepted_connection_count, rejected_connection_count, command_count,
                  commands_per_second, input_bytes, output_bytes, hit_count, miss_count,
                  channel_count, pattern_count, shard_channel_count, tracked_item_count,
                  error_count, buffer_limit_disconnection_count, authentication_failure_count,
                  replayed_token_count, offloaded_request_count, stopped_request_count,
                  blocking_key_count, group_blocking_key_count, watched_key_count);
KEELKV_MAP_STRUCT(server::CopyFigures, CopyFigures, is_primary, commit_lsn, memory_bytes,
                  compressed_key_count, compressed_bytes, compressed_logical_bytes,
                  decompression_count, token_count, token_bytes, script_bytes, script_count,
                  pending_free_count, expired_key_count, expired_field_count, key_count,
                  key_with_deadline_count, key_with_field_deadline_count);
KEELKV_MAP_STRUCT(server::NodeFigures, NodeFigures, node_count, max_client_count, max_memory_bytes,
                  resident_bytes, fragmented_bytes, defragmenting_worker_count, system_microseconds,
                  user_microseconds);
KEELKV_MAP_STRUCT(server::CommandFigures, CommandFigures, call_count, nanoseconds, rejected_count,
                  failed_count);
KEELKV_MAP_PAIR(ShardId, server::CopyFigures, ShardFigures, shard_id, copy);
KEELKV_MAP_PAIR(std::string, server::CommandFigures, NamedCommandFigures, name, command);
KEELKV_MAP_PAIR(std::string, std::uint64_t, ErrorCount, code, count);
KEELKV_MAP_STRUCT(server::InfoReport, InfoReport, ports, nodes, copies, commands, error_counts,
                  sites);

template struct ProtobufCodec<server::InfoReport>;

}  // namespace keelkv
