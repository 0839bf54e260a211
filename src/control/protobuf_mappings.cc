// Maps the cluster map and the control messages to cluster_map.proto and messages.proto.
#include "base/protobuf_mappings.h"

#include "control/messages.h"
#include "control/messages.pb.h"
#include "log/protobuf_mappings.h"

namespace keelkv {

KEELKV_MAP_STRUCT(control::NodeRecord, NodeRecord, name, role, site, host, peer_port, client_host,
                  client_port, client_port_count, is_leaving);
KEELKV_MAP_STRUCT(control::CopyRecord, CopyRecord, node, port_index, is_leaving);
KEELKV_MAP_STRUCT(control::ShardRecord, ShardRecord, id, state, initial_slots, slots, copies,
                  preferred_node);
KEELKV_MAP_STRUCT(control::LogRecord, LogRecord, id, nodes, incoming_node);
KEELKV_MAP_STRUCT(control::SlotMove, SlotMove, id, source, target, slots);
KEELKV_MAP_STRUCT(control::SlotAssignment, SlotAssignment, target, slots);
KEELKV_MAP_STRUCT(control::ClusterRecord, ClusterRecord, id, target_shard_count, next_shard_id,
                  next_move_id, is_rebalancing, primary_rebalancing, has_unequal_shares,
                  slot_assignments);
KEELKV_MAP_STRUCT(control::EraseNode, EraseNode, name);
KEELKV_MAP_STRUCT(control::EraseShard, EraseShard, id);
KEELKV_MAP_STRUCT(control::EraseSlotMove, EraseSlotMove, id);
KEELKV_MAP_STRUCT(control::SharedEntry, SharedEntry, table, key, value);
KEELKV_MAP_VARIANT(control::MapChange, MapChange, cluster_record, node_record, shard_record,
                   log_record, slot_move, shared_entry, erase_node, erase_shard, erase_slot_move);
KEELKV_MAP_STRUCT(control::MapRecord, MapRecord, changes);

KEELKV_MAP_STRUCT(control::InitializeCluster, InitializeCluster, cluster_id, nodes, shard_count);
KEELKV_MAP_STRUCT(control::AddNode, AddNode, node);
KEELKV_MAP_STRUCT(control::RemoveNode, RemoveNode, name);
KEELKV_MAP_STRUCT(control::SetShardCount, SetShardCount, shard_count, may_close_site_ports);
KEELKV_MAP_PAIR(ShardId, std::string, PreferredNode, shard, node);
KEELKV_MAP_STRUCT(control::SetPreferredNodes, SetPreferredNodes, node_by_shard);
KEELKV_MAP_STRUCT(control::StartRebalancing, StartRebalancing);
KEELKV_MAP_STRUCT(control::FinalizeUpgrade, FinalizeUpgrade);
KEELKV_MAP_STRUCT(control::AbandonShard, AbandonShard, id);
KEELKV_MAP_STRUCT(control::ConfirmRemovals, ConfirmRemovals);
KEELKV_MAP_STRUCT(control::SetDrained, SetDrained, name, is_site, is_drained);
KEELKV_MAP_STRUCT(control::EditSharedState, EditSharedState, kind, arguments);
KEELKV_MAP_VARIANT(control::MapRequest, MapRequest, initialize_cluster, add_node, remove_node,
                   set_shard_count, set_preferred_nodes, start_rebalancing, edit_shared_state,
                   finalize_upgrade, abandon_shard, confirm_removals, set_drained, slot_assignment);
KEELKV_MAP_STRUCT(control::Requester, Requester, user_name, user_id, command);
KEELKV_MAP_STRUCT(control::ControllerRequest, ControllerRequest, requester, change);
KEELKV_MAP_STRUCT(control::PublishMap, PublishMap, min_lsn);
KEELKV_MAP_STRUCT(control::MapPositionQuery, MapPositionQuery, cluster_id);
KEELKV_MAP_STRUCT(control::FanOutQuery, FanOutQuery, client_host, command, move_id,
                  connection_age_ms);
KEELKV_MAP_STRUCT(control::NodeQuery, NodeQuery, arguments, caller_id);
KEELKV_MAP_VARIANT(control::PeerRequest, PeerRequest, publish_map, map_position_query,
                   controller_request, fan_out_query, node_query);
KEELKV_MAP_STRUCT(control::RequestResult, RequestResult, epoch, lsn, change_count, reply);
KEELKV_MAP_STRUCT(control::HandOver, HandOver, epoch, successor_node);
KEELKV_MAP_STRUCT(control::ReplaceLogMember, ReplaceLogMember, node);
KEELKV_MAP_STRUCT(control::DiscardLogMember, DiscardLogMember, node);
KEELKV_MAP_STRUCT(control::StartSlotMove, StartSlotMove, move, is_target_unlisted);
KEELKV_MAP_STRUCT(control::DeliverMoveMessage, DeliverMoveMessage, message);
KEELKV_MAP_STRUCT(control::TakeSnapshot, TakeSnapshot, is_for_forced_recovery);
KEELKV_MAP_STRUCT(control::ForceRecover, ForceRecover, required_nodes);
KEELKV_MAP_STRUCT(control::CorrectSlots, CorrectSlots, epoch, finished_move_id, owned_slots);
KEELKV_MAP_VARIANT(control::CopyOperation, CopyOperation, hand_over, replace_log_member,
                   start_slot_move, deliver_move_message, take_snapshot, force_recover,
                   discard_log_member, correct_slots);
KEELKV_MAP_STRUCT(control::CopyCommand, CopyCommand, node, shard_id, operation);
KEELKV_MAP_STRUCT(control::Request, Request, id, body, target_node);
KEELKV_MAP_STRUCT(control::Broadcast, Broadcast, payload, target_nodes, source_node, process_id,
                  sequence);
KEELKV_MAP_STRUCT(log::ClockOffset, ClockOffset, node, offset_ms);
KEELKV_MAP_STRUCT(control::SlotLoad, SlotLoad, slots, accesses_per_second);
KEELKV_MAP_STRUCT(control::NamedLoad, NamedLoad, name, accesses_per_second);
KEELKV_MAP_STRUCT(control::CopyLoad, CopyLoad, worker_index, is_worker_saturated, slots, keys,
                  users);
KEELKV_MAP_STRUCT(control::ReportedCause, ReportedCause, shard, lsn);
KEELKV_MAP_STRUCT(control::TransactionStatus, TransactionStatus, lock_wait_count, conflict_count,
                  lock_count, decision_count, oldest_lock_age, oldest_decision_age, causes);
KEELKV_MAP_STRUCT(control::CopyStatus, CopyStatus, shard_id, role, epoch, applied_lsn, commit_lsn,
                  snapshot_lsn, trim_lsn, snapshot_time, log_bytes, key_count, memory_bytes,
                  command_count, commit_latency_p99, load_percent, is_taking_snapshot, log_members,
                  owned_slots, finished_move_id, problem, has_primary_diverged, commands_per_second,
                  is_stalled, latest_import_move_id, commit_loss, wrong_clocks, last_change_lsn,
                  used_view_mask, is_forwarding, saved_bytes, commit_epoch, snapshot_epoch,
                  log_lineage, committed_digest, was_commit_primary, load, transactions);
KEELKV_MAP_STRUCT(control::StatusSubscription, StatusSubscription, level);
KEELKV_MAP_STRUCT(control::FailureReport, FailureReport, nodes);
KEELKV_MAP_STRUCT(log::PathDelay, PathDelay, node, site, sustained, peak, typical, usual_peak);
KEELKV_MAP_PAIR(std::string, std::set<ShardId>, LaggingLogs, node, shard_ids);
KEELKV_MAP_STRUCT(EndpointPorts, EndpointPorts, cluster, standalone);
KEELKV_MAP_STRUCT(control::NodeStatus, NodeStatus, version, memory_capacity_bytes, resident_bytes,
                  is_shutting_down, changed_copies, removed_copies, certificate_expiry_time,
                  path_delays, is_complete, lagging_logs, supported_version, has_paused,
                  responds_slowly, is_drained, endpoint_ports);
KEELKV_MAP_STRUCT(control::Reply, Reply, request_id, error, result);
KEELKV_MAP_STRUCT(control::AdminRequest, AdminRequest, subcommand, arguments);
KEELKV_MAP_STRUCT(control::AdminReply, AdminReply, error, json);

template struct ProtobufCodec<control::MapRecord>;
template struct ProtobufCodec<control::CopyCommand>;
template struct ProtobufCodec<control::Request>;
template struct ProtobufCodec<control::Broadcast>;
template struct ProtobufCodec<control::StatusSubscription>;
template struct ProtobufCodec<control::FailureReport>;
template struct ProtobufCodec<control::NodeStatus>;
template struct ProtobufCodec<control::Reply>;
template struct ProtobufCodec<control::AdminRequest>;
template struct ProtobufCodec<control::AdminReply>;

}  // namespace keelkv
