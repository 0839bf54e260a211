#include "log/protobuf_mappings.h"

#include "log/client/witness_record.h"
#include "log/client/witness_record.pb.h"
#include "log/node/node_status.h"
#include "log/node/node_status.pb.h"
#include "log/storage/manifest.h"
#include "log/storage/manifest.pb.h"

namespace keelkv {

KEELKV_MAP_STRUCT(log::LogNodeStatusRequest, LogNodeStatusRequest, required_version, cluster_id,
                  member_shards, is_map_unconfirmed);
KEELKV_MAP_STRUCT(log::LogNodeStatus, LogNodeStatus, disk_used_bytes, disk_capacity_bytes,
                  is_disk_full, damaged_file_count, shards, held_shards, certificate_expiry_time,
                  quarantined_log_count, stored_bytes, sync_latency, release, supported_version,
                  stored_version, outdated_peers, cluster_id, archive_holds, unarchived_lsns,
                  required_snapshot_lsns);

KEELKV_MAP_STRUCT(log::SegmentDescriptor, SegmentDescriptor, file_id, first_lsn, last_lsn,
                  size_bytes);
KEELKV_MAP_STRUCT(log::SnapshotDescriptor, SnapshotDescriptor, file_id, position, section_bytes,
                  index_bytes, index_checksum);
KEELKV_MAP_STRUCT(log::LogManifest, LogManifest, shard, state, start, end, commit_hint,
                  epoch_starts, segments, snapshot);
KEELKV_MAP_STRUCT(log::NodeIdentity, NodeIdentity, owner, incarnation, run_number,
                  proof_incarnation, is_damaged);
KEELKV_MAP_STRUCT(log::JournalLayout, JournalLayout, size_bytes, salt);
KEELKV_MAP_PAIR(log::QuarantineId, log::LogManifest, QuarantinedLog, id, log);
KEELKV_MAP_STRUCT(log::Manifest, Manifest, identity, checkpoint_number, sequence, journal_layout,
                  journal_offset, logs, quarantined_logs, cluster_version, cluster_id,
                  max_lease_duration, tracks_cluster_id);

KEELKV_MAP_STRUCT(log::WitnessedMember, WitnessedMember, node_name, sync_mark);
KEELKV_MAP_STRUCT(log::WitnessRecord, WitnessRecord, shard_id, cluster_id, commit, members);
KEELKV_MAP_STRUCT(log::WitnessFile, WitnessFile, node_name, sequence, records);

template struct ProtobufCodec<log::WitnessRecord>;
template struct ProtobufCodec<log::WitnessFile>;
template struct ProtobufCodec<log::AcceptorState>;
template struct ProtobufCodec<log::Manifest>;
template struct ProtobufCodec<log::LogStatus>;
template struct ProtobufCodec<log::StatusRequest>;
template struct ProtobufCodec<log::StatusResult>;
template struct ProtobufCodec<log::Watch>;
template struct ProtobufCodec<log::Unwatch>;
template struct ProtobufCodec<log::Prepare>;
template struct ProtobufCodec<log::PrepareResult>;
template struct ProtobufCodec<log::Lead>;
template struct ProtobufCodec<log::Release>;
template struct ProtobufCodec<log::ReadRequest>;
template struct ProtobufCodec<log::CreateLog>;
template struct ProtobufCodec<log::DeleteLog>;
template struct ProtobufCodec<log::BeginUpload>;
template struct ProtobufCodec<log::StoreUpload>;
template struct ProtobufCodec<log::TrimLog>;
template struct ProtobufCodec<log::OpenSnapshot>;
template struct ProtobufCodec<log::ReadSections>;
template struct ProtobufCodec<log::LogExtent>;
template struct ProtobufCodec<log::ListLogs>;
template struct ProtobufCodec<log::ReadEntries>;
template struct ProtobufCodec<log::HoldTrimming>;
template struct ProtobufCodec<log::ArchiveHold>;
template struct ProtobufCodec<log::ExchangeArchiveHolds>;
template struct ProtobufCodec<log::ReadWallClock>;
template struct ProtobufCodec<log::SegmentRange>;
template struct ProtobufCodec<log::ListSegments>;
template struct ProtobufCodec<log::QuarantineExtent>;
template struct ProtobufCodec<log::ListQuarantinedLogs>;
template struct ProtobufCodec<log::OpenQuarantinedLog>;
template struct ProtobufCodec<log::ReadQuarantinedEntries>;
template struct ProtobufCodec<log::DiscardQuarantinedLog>;
template struct ProtobufCodec<log::LogNodeStatusRequest>;
template struct ProtobufCodec<log::LogNodeStatus>;

}  // namespace keelkv
