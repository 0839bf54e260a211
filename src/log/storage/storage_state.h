#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "log/storage/log_contents.h"
#include "log/storage/mutation.h"
#include "log/storage/writeback_worker.h"

namespace keelkv::log {

// The in-memory state of all logs of a node: a manifest with the later mutations applied. Performs
// no I/O.
class StorageState {
 public:
  using LogMap = absl::btree_map<ShardId, std::unique_ptr<LogContents>>;
  using QuarantineMap = absl::btree_map<QuarantineId, std::unique_ptr<LogContents>>;

  // `options` must outlive the state.
  StorageState(const StorageOptions& options, Manifest manifest);

  const StorageOptions& get_options() const { return context_.options; }
  NodeIdentity& get_identity() { return identity_; }
  const NodeIdentity& get_identity() const { return identity_; }

  ClusterVersion get_cluster_version() const { return cluster_version_; }
  void raise_cluster_version(ClusterVersion version) {
    cluster_version_ = std::max(cluster_version_, version);
  }
  const std::string& get_cluster_id() const { return cluster_id_; }
  void set_cluster_id(std::string cluster_id) {
    cluster_id_ = std::move(cluster_id);
    predates_cluster_ids_ = false;
  }
  bool predates_cluster_ids() const { return predates_cluster_ids_; }
  Duration get_max_lease_duration() const { return max_lease_duration_; }
  // Call once the leases of all earlier runs have expired.
  void forget_earlier_leases() { max_lease_duration_ = get_options().lease_duration; }
  const LogMap& get_logs() const { return logs_; }
  const QuarantineMap& get_quarantined_logs() const { return quarantined_logs_; }
  // Returns the logs of both maps.
  std::vector<const LogContents*> list_all_logs() const;
  std::vector<ObsoleteFile>& get_obsolete_files() { return context_.obsolete_files; }
  std::vector<std::shared_ptr<Chunk>> take_obsolete_chunks() {
    return std::exchange(context_.obsolete_chunks, {});
  }

  // Never returns 0.
  std::uint64_t generate_identifier() { return context_.random() | 1; }

  // For an AppendStoredEntry, `body` is the entry that it refers to.
  void apply_mutation(const Mutation& mutation, std::string_view body);

  // Returns the writes of the sealed chunks. Open chunks are sealed only for a checkpoint, so that
  // most writes are large.
  std::vector<SegmentWrite> prepare_segment_writes(bool is_checkpoint);
  // Returns the manifests of all logs, and makes their later entries start in new blocks.
  std::vector<LogManifest> begin_checkpoint();
  std::map<QuarantineId, LogManifest> copy_quarantined_manifests() const;

  // Marks `writes` as done, and evicts written chunks until the tail cache is within its limit.
  void complete_segment_writes(const std::vector<SegmentWrite>& writes);

  std::uint64_t get_cached_bytes() const;
  // Returns the size of the segments and snapshots that the logs refer to.
  std::uint64_t count_referenced_bytes() const;

  // Returns the free space that the next snapshot of any log is expected to need.
  std::uint64_t estimate_snapshot_headroom(std::uint64_t disk_bytes) const;

 private:
  LogContext context_;
  NodeIdentity identity_;
  ClusterVersion cluster_version_;
  std::string cluster_id_;
  bool predates_cluster_ids_;
  Duration max_lease_duration_;
  LogMap logs_;
  QuarantineMap quarantined_logs_;
};

}  // namespace keelkv::log
