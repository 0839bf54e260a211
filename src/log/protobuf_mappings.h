// Maps the messages of the log and bulk protocols, parts of which other modules' messages contain.
#pragma once

#include "base/protobuf_conversion.h"
#include "log/client/log_session.h"
#include "log/protocol/messages.h"
#include "log/protocol/messages.pb.h"
#include "log/snapshot/bulk_messages.h"
#include "log/snapshot/bulk_messages.pb.h"

namespace keelkv {

KEELKV_MAP_STRUCT(log::Position, Position, epoch, lsn);
KEELKV_MAP_STRUCT(log::EpochStart, EpochStart, epoch, first_lsn);
KEELKV_MAP_STRUCT(log::EpochHistory, EpochHistory, starts);
KEELKV_MAP_STRUCT(log::NodeAddress, NodeAddress, name, site, host, port);
KEELKV_MAP_STRUCT(log::Predecessor, Predecessor, node, incarnation, generation);
KEELKV_MAP_STRUCT(log::Member, Member, node, incarnation, generation, move_epoch, discard_epoch,
                  predecessor);
KEELKV_MAP_STRUCT(log::TieBreaker, TieBreaker, node_name, proposer);
KEELKV_MAP_STRUCT(log::RemainingMember, RemainingMember, node_name, tie_breaker);
KEELKV_MAP_STRUCT(log::Exclusion, Exclusion, members);
KEELKV_MAP_STRUCT(log::AcceptorState, AcceptorState, promised_epoch, promised_proposer, membership,
                  voting_incarnation, voting_generation, followed_epoch, is_damaged,
                  reported_commit, exclusion, exclusion_commit_epoch, read_promise_epoch);
KEELKV_MAP_STRUCT(log::ConfirmerId, ConfirmerId, run_id, connection);
KEELKV_MAP_STRUCT(log::LeaseStatus, LeaseStatus, phase, renewal_id, duration, machine_id,
                  confirmer_id, is_revoked, last_renewal_id);
KEELKV_MAP_STRUCT(log::LeaseEvidence, LeaseEvidence, lapsed_renewal_ids, revoked_confirmer_ids,
                  expired_renewal_ids);
KEELKV_MAP_STRUCT(log::LogStatus, LogStatus, incarnation, sequence, exists, state, start, end,
                  snapshot, commit_lsn, size_bytes, lease, leader_epoch, leader_name,
                  successor_name, latest_commit, synced_sequence, tie_breaker, space_level,
                  watcher_epoch, cluster_id, is_snapshot_corrupt, has_explicit_machine, shard_time,
                  acknowledged_end, witnessed_commit, last_recovery_time);
KEELKV_MAP_STRUCT(log::StatusRequest, StatusRequest, request_id, is_identity_check);
KEELKV_MAP_STRUCT(log::StatusResult, StatusResult, request_id, status, node_time,
                  is_cluster_id_required);
KEELKV_MAP_STRUCT(log::SyncMark, SyncMark, incarnation, synced_sequence, nonce, last_recovery_time);
KEELKV_MAP_STRUCT(log::Watch, Watch, feed_id, position, byte_limit, commit, sync_mark, is_member,
                  tie_breaker, machine_id, needs_acknowledgements, leader_epoch, cluster_id,
                  is_gateway, shard_time, min_shard_time, witnessed_commit);
KEELKV_MAP_STRUCT(log::Unwatch, Unwatch);
KEELKV_MAP_STRUCT(log::Prepare, Prepare, epoch, proposer, known_membership, proposed_membership,
                  lease_evidence, exclusion, elected_epoch);
KEELKV_MAP_STRUCT(log::PrepareResult, PrepareResult, epoch, is_promised, status, history);
KEELKV_MAP_STRUCT(log::Lead, Lead, epoch, proposer, leader_name, membership, learner, base, commit,
                  history, exclusion, acknowledged_lsn, space_level, read_promise_epoch);
KEELKV_MAP_STRUCT(log::Release, Release, epoch, proposer, successor_name);
KEELKV_MAP_STRUCT(log::ReadRequest, ReadRequest, epoch, previous, last_lsn, is_catch_up, max_bytes);
KEELKV_MAP_STRUCT(log::CreateLog, CreateLog, membership);
KEELKV_MAP_STRUCT(log::DeleteLog, DeleteLog, leader_epoch, membership, history);
KEELKV_MAP_STRUCT(log::CommitLoss, CommitLoss, missing, discarded);
KEELKV_MAP_STRUCT(log::MemberStatus, MemberStatus, node, health, end, snapshot_lsn, is_excluded,
                  has_conflicting_log, is_unreadable, is_snapshot_corrupt, is_promise_required,
                  is_following_leader, is_in_quorum);

KEELKV_MAP_STRUCT(log::BeginUpload, BeginUpload, shard);
KEELKV_MAP_STRUCT(log::SnapshotDescription, SnapshotDescription, lsn, epoch, timestamp, metadata);
KEELKV_MAP_STRUCT(log::StoreUpload, StoreUpload, description);
KEELKV_MAP_STRUCT(log::TrimLog, TrimLog, shard, lsn);
KEELKV_MAP_STRUCT(log::OpenSnapshot, OpenSnapshot, shard, index_checksum);
KEELKV_MAP_STRUCT(log::ReadSections, ReadSections, first_index, count);
KEELKV_MAP_STRUCT(log::LateEntries, LateEntries, first_lsn, last_lsn, arrival_time);
KEELKV_MAP_STRUCT(log::LogExtent, LogExtent, shard, trim_lsn, snapshot, is_snapshot_intact,
                  commit_lsn, last_lsn, is_voting, last_epoch, cluster_id, reports_late_entries,
                  late_entries);
KEELKV_MAP_STRUCT(log::ListLogs, ListLogs);
KEELKV_MAP_STRUCT(log::ReadEntries, ReadEntries, shard, previous, last_lsn);
KEELKV_MAP_PAIR(ShardId, Lsn, ShardLsn, shard, lsn);
KEELKV_MAP_STRUCT(log::HoldTrimming, HoldTrimming, archived_lsns, reader_id, is_released,
                  archive_id, cluster_id, archive_location, required_snapshot_lsns);
KEELKV_MAP_STRUCT(log::ArchiveHold, ArchiveHold, archive_id, generation, is_retired, location,
                  archived_lsns, idle_ms);
KEELKV_MAP_STRUCT(log::ExchangeArchiveHolds, ExchangeArchiveHolds, cluster_id, holds);
KEELKV_MAP_STRUCT(log::ReadWallClock, ReadWallClock);
KEELKV_MAP_STRUCT(log::SegmentRange, SegmentRange, leader_epoch, previous, end);
KEELKV_MAP_STRUCT(log::ListSegments, ListSegments, shard, read, max_count);
KEELKV_MAP_STRUCT(log::QuarantineExtent, QuarantineExtent, id, shard, snapshot_lsn, first_lsn,
                  last_lsn, commit_lsn);
KEELKV_MAP_STRUCT(log::ListQuarantinedLogs, ListQuarantinedLogs);
KEELKV_MAP_STRUCT(log::OpenQuarantinedLog, OpenQuarantinedLog, id);
KEELKV_MAP_STRUCT(log::ReadQuarantinedEntries, ReadQuarantinedEntries);
KEELKV_MAP_STRUCT(log::DiscardQuarantinedLog, DiscardQuarantinedLog, id);

}  // namespace keelkv
