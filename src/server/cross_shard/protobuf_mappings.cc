// Maps the messages of transactions across shards to their schemas.
#include "store/protobuf_mappings.h"

#include "server/cross_shard/await_messages.h"
#include "server/cross_shard/await_messages.pb.h"
#include "server/cross_shard/home_messages.h"
#include "server/cross_shard/home_messages.pb.h"
#include "server/cross_shard/participant_messages.h"
#include "server/cross_shard/participant_messages.pb.h"

namespace keelkv {

namespace cross_shard = server::cross_shard;

KEELKV_MAP_STRUCT(cross_shard::LogPosition, ShardLogPosition, shard, lsn);
KEELKV_MAP_STRUCT(cross_shard::ExportRequest, ExportRequest, name, is_token, may_write, may_create,
                  needs_value, end_element_count, needs_final_deadlines, members);
KEELKV_MAP_STRUCT(cross_shard::ExportedKey, ExportedKey, name, is_token, is_writable, effects,
                  omitted_element_count, is_partial, has_provisional_deadlines, packed_fields,
                  is_migrating);
KEELKV_MAP_STRUCT(cross_shard::PartWork, PartWork, argument_counts, exports, watched_keys,
                  is_forced);
KEELKV_MAP_STRUCT(cross_shard::PrepareRequest, PartPrepareRequest, attempt, age, home_slot, slot,
                  work, holds_no_locks, awaited_keys, export_growth_bytes, resolve_timeout_ms);
KEELKV_MAP_STRUCT(cross_shard::ReadPosition, PartReadPosition, shard, epoch, lsn);
KEELKV_MAP_STRUCT(cross_shard::PartResult, PartResult, refusal, key, key_weight, lock_position,
                  read_position, replies, exported_keys, has_writes, has_broken_watch, error,
                  outcome, reserved_bytes, shard_time);
KEELKV_MAP_STRUCT(cross_shard::ReleaseRequest, PartReleaseRequest, attempt, slot, lock_position,
                  commit_position, effects, events);
KEELKV_MAP_STRUCT(cross_shard::ReleaseResult, PartReleaseResult, position);
KEELKV_MAP_STRUCT(cross_shard::ReadRequest, PartReadRequest, work);
KEELKV_MAP_STRUCT(cross_shard::ValidateRequest, PartValidateRequest, position, keys);

template struct ProtobufCodec<cross_shard::PrepareRequest>;
template struct ProtobufCodec<cross_shard::PartResult>;
template struct ProtobufCodec<cross_shard::ReleaseRequest>;
template struct ProtobufCodec<cross_shard::ReleaseResult>;
template struct ProtobufCodec<cross_shard::ReadRequest>;
template struct ProtobufCodec<cross_shard::ValidateRequest>;

KEELKV_MAP_STRUCT(cross_shard::PreparedPart, PreparedPart, slot, lock_position, replies,
                  exported_keys, has_writes, has_broken_watch, error, outcome, reserved_bytes);
KEELKV_MAP_STRUCT(cross_shard::PlannedCommand, PlannedCommand, argument_count, key_executors);
KEELKV_MAP_STRUCT(cross_shard::ExecuteRequest, ExecuteRequest, attempt, age, home_slot, is_block,
                  commands, parts, checks_watches, is_read_only, omits_null_reply,
                  is_blocking_retry, undeclared_keys);
KEELKV_MAP_STRUCT(cross_shard::DecidedPart, DecidedPart, slot, lock_position, effects, events);
KEELKV_MAP_STRUCT(cross_shard::Decision, TransactionDecision, commit_position, parts);
KEELKV_MAP_STRUCT(cross_shard::ExecuteResult, ExecuteResult, refusal, decision, floor, keys,
                  needed_bytes, unused_keys);
KEELKV_MAP_STRUCT(cross_shard::ResolveRequest, ResolveRequest, home_slot, attempt);
KEELKV_MAP_STRUCT(cross_shard::ForgetRequest, ForgetRequest, home_slot, attempts,
                  release_positions);

template struct ProtobufCodec<cross_shard::ExecuteRequest>;
template struct ProtobufCodec<cross_shard::Decision>;
template struct ProtobufCodec<cross_shard::ExecuteResult>;
template struct ProtobufCodec<cross_shard::ResolveRequest>;
template struct ProtobufCodec<cross_shard::ForgetRequest>;

KEELKV_MAP_STRUCT(cross_shard::AwaitRequest, AwaitRequest, command, last_ids, group, blocks,
                  ignores_other_types, is_secondary);
KEELKV_MAP_STRUCT(cross_shard::AwaitResult, AwaitResult, ready_index, last_ids, has_stale_slot);

template struct ProtobufCodec<cross_shard::AwaitRequest>;
template struct ProtobufCodec<cross_shard::AwaitResult>;

}  // namespace keelkv
