// Maps an archive's metadata to the messages of archive.proto.
#include "base/protobuf_mappings.h"

#include "backup/archive.pb.h"
#include "backup/archived_snapshot_index.h"
#include "backup/catalog.h"
#include "backup/parity_group.h"
#include "log/protobuf_mappings.h"

namespace keelkv {

KEELKV_MAP_STRUCT(backup::ArchivedSnapshot, ArchiveCatalog::Snapshot, lsn, timestamp,
                  index_checksum, object_count, restorable_since, archive_time);
KEELKV_MAP_STRUCT(backup::LogSpan, ArchiveCatalog::LogSpan, base_lsn, end, complete_until);
KEELKV_MAP_STRUCT(backup::LostEntries, ArchiveCatalog::LostEntries, first_lsn, last_lsn,
                  not_before);
KEELKV_MAP_STRUCT(backup::ShardDamage, ArchiveCatalog::Damage, entries, snapshot_lsns);
KEELKV_MAP_STRUCT(backup::TimeRange, ArchiveCatalog::TimeRange, earliest, latest);
KEELKV_MAP_STRUCT(backup::ShardArchive, ArchiveCatalog::Shard, spans, snapshots, initial_slots,
                  creation_time, removal_time, pruned_lsn, damage, loading_slots, load_periods,
                  holder_wait_start, lists_late_entries, late_entries, last_unmarked_lsn,
                  has_observed_upgrade);
KEELKV_MAP_PAIR(ShardId, backup::ShardArchive, ArchiveCatalog::ShardEntry, id, shard);
KEELKV_MAP_STRUCT(backup::SharedStateEdit, ArchiveCatalog::SharedStateEdit, is_user, name, value);
KEELKV_MAP_STRUCT(backup::SharedStateChange, ArchiveCatalog::SharedStateChange, earliest, latest,
                  edits, latest_if_suspended);
KEELKV_MAP_STRUCT(backup::SharedStateHistory, ArchiveCatalog::SharedStateHistory, lsn, known_since,
                  changes);
KEELKV_MAP_STRUCT(backup::Catalog, ArchiveCatalog, cluster_id, writer_id, creation_time,
                  expired_before, complete_until, version1_end_time, shards, shared_state,
                  copy_number, archive_id, has_had_hold, has_cluster_version_5);
KEELKV_MAP_STRUCT(log::SnapshotSection, ArchivedSnapshotIndex::Section, tag, size_bytes, checksum);
KEELKV_MAP_STRUCT(log::SnapshotIndex, ArchivedSnapshotIndex::Index, description, sections);
KEELKV_MAP_STRUCT(backup::SectionLocation, ArchivedSnapshotIndex::SectionLocation, object_index,
                  offset);
KEELKV_MAP_STRUCT(backup::ArchivedSnapshotIndex, ArchivedSnapshotIndex, index, locations);
KEELKV_MAP_STRUCT(backup::ParityMember, ParityMember, name, size_bytes);

template struct ProtobufCodec<backup::ParityMember>;
template struct ProtobufCodec<backup::ArchivedSnapshotIndex>;
template struct ProtobufCodec<backup::Catalog>;

}  // namespace keelkv
