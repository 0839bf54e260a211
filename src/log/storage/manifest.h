// The manifest describes everything that a log node stores, as of one checkpoint. The journal holds
// the later changes. See docs/contributors/formats/log-node.md.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/cluster_version.h"
#include "base/types.h"
#include "log/protocol/epoch_history.h"
#include "log/storage/file_system.h"
#include "log/storage/journal_file.h"

namespace keelkv::log {

// The format version covers the manifest, the journal, segments and snapshot files. It follows the
// cluster version, so the previous release opens a directory until the upgrade is finalized.
constexpr std::uint32_t get_storage_format_version(ClusterVersion version) {
  return get_version_number(version) + 2;
}

inline constexpr std::uint32_t kStorageFormatVersion =
    get_storage_format_version(kNewestClusterVersion);
inline constexpr std::uint32_t kOldestStorageFormatVersion = 1;

// A file of consecutive entries, between which zeros may pad to the end of a block. After a
// truncation, it also has entries above `last_lsn`.
struct SegmentDescriptor {
  std::uint64_t file_id = 0;
  Lsn first_lsn = 0;
  Lsn last_lsn = 0;
  std::uint64_t size_bytes = 0;
};

// Represents a file of sections, followed by the encoded SnapshotIndex.
struct SnapshotDescriptor {
  std::uint64_t file_id = 0;
  Position position;
  std::uint64_t section_bytes = 0;
  std::uint64_t index_bytes = 0;
  std::uint64_t index_checksum = 0;
};

struct LogManifest {
  ShardId shard = 0;
  std::string state;
  Position start;
  Position end;
  Lsn commit_hint = 0;
  // All epochs after start.epoch, preceded by some of those that have been trimmed.
  std::vector<EpochStart> epoch_starts;
  std::vector<SegmentDescriptor> segments;
  std::optional<SnapshotDescriptor> snapshot;

  // Precondition: start.lsn <= `lsn` <= end.lsn.
  Epoch get_epoch_at(Lsn lsn) const;
};

struct NodeIdentity {
  std::string owner;  // This is the cluster's and the node's name.
  std::uint64_t incarnation = 0;
  std::uint64_t run_number = 0;
  // This is what the restart proof held at the start of this run. It still does after a crash
  // during recovery, which is no sign of a rolled-back disk.
  std::uint64_t proof_incarnation = 0;
  bool is_damaged = false;
};

// Identifies a quarantined log on its node: the sequence number of the record that quarantined it.
using QuarantineId = std::uint64_t;

struct Manifest {
  static constexpr std::size_t kReleasedFieldCount = 6;
  NodeIdentity identity;
  std::uint64_t checkpoint_number = 0;  // The number counts checkpoints within the run.
  std::uint64_t sequence = 0;           // The manifest reflects the journal up to this record.
  JournalLayout journal_layout;
  std::uint64_t journal_offset = 0;  // This is where replay starts.
  std::vector<LogManifest> logs;
  std::map<QuarantineId, LogManifest> quarantined_logs;
  ClusterVersion cluster_version = ClusterVersion::k1;
  std::string cluster_id;          // See LogStorage::get_cluster_id().
  Duration max_lease_duration{};   // See LogStorage::get_max_lease_duration().
  bool tracks_cluster_id = false;  // This is the negation of DiskStorage::predates_cluster_ids().
};

inline constexpr std::array kManifestNames = {"manifest-0", "manifest-1"};

// Keeps two copies of the manifest and rewrites one after the other, so that one is always intact
// and a bit flip in either loses nothing. All calls block.
class ManifestFiles {
 public:
  explicit ManifestFiles(FileSystem& file_system) : file_system_(file_system) {}

  // Returns the newest valid copy. Fails with kNotFound if both are empty, kCorruption if neither
  // is valid, and kUnsupportedVersion if one has an unknown format version.
  Result<Manifest> load();

  // Precondition: load() was called.
  Status store(const Manifest& manifest);

 private:
  FileSystem& file_system_;
  // The last is the newest intact copy, so it is overwritten only after the first is durable.
  std::vector<std::unique_ptr<File>> copies_;
};

// After a failed sync, the kernel may have dropped the data, so the error is never retried.
inline Status make_fatal(Status status) {
  if (!status) status.error().code = ErrorCode::kIo;
  return status;
}

std::string get_segment_file_name(ShardId shard, std::uint64_t file_id);
std::string get_snapshot_file_name(ShardId shard, std::uint64_t file_id);
bool is_segment_or_snapshot_file_name(std::string_view name);

}  // namespace keelkv::log
