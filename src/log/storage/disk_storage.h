// This file defines the LogStorage of a log node. Every mutation is appended to one journal, so one
// sync serves all logs. Entries are copied to per-log segment files behind it, and a checkpoint
// frees the journal. Large entries go straight to their segments.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "log/storage/disk_executor.h"
#include "log/storage/disk_log.h"
#include "log/storage/journal_writer.h"
#include "log/storage/recovery.h"
#include "log/storage/writeback_scheduler.h"

namespace keelkv::log {

struct StorageStatistics {
  DiskSpace space;
  std::uint64_t headroom_bytes = 0;    // The next snapshot is expected to need this much.
  std::uint64_t reservable_bytes = 0;  // Record groups may use this much.
  bool is_disk_full = false;
  std::uint64_t cached_bytes = 0;
  std::uint64_t journal_used_bytes = 0;
  std::uint64_t journal_written_bytes = 0;
  std::uint64_t checkpoint_count = 0;

  bool is_space_low() const { return is_disk_full || space.free_bytes < 2 * headroom_bytes; }
  bool is_nearly_full() const { return is_disk_full || space.free_bytes < headroom_bytes / 4 * 5; }
};

// This class is not thread-safe, and never blocks after open(). Destroying it is a crash; the
// executor must not run its completions afterwards.
class DiskStorage final : public LogStorage {
 public:
  static constexpr Duration kTickInterval = 100ms;

  // Recovers from the files, see recover_storage(). The references must outlive the result.
  static Result<std::unique_ptr<DiskStorage>> open(FileSystem& file_system, DiskExecutor& executor,
                                                   RestartProof& proof, StorageOptions options);

  // Starts writing the mutations so far. Call it at the end of every event loop iteration.
  void flush();

  // Persists commit hints, deletes obsolete files and notices free space. Call it every
  // kTickInterval.
  void tick();

  Incarnation get_incarnation() const override { return state_->get_identity().incarnation; }
  bool is_damaged() const override { return state_->get_identity().is_damaged; }
  void clear_damaged() override { write_mutation({.change = ClearDamage{}}); }
  void replace_incarnation(std::uint64_t entropy) override;

  const std::string& get_cluster_id() const override { return state_->get_cluster_id(); }
  // Has the next checkpoint store `cluster_id`. Once the directory has a log, its ID is final: the
  // call fails for another ID, and ignores an empty one.
  Status bind_to_cluster(const std::string& cluster_id);
  const std::string& get_durable_cluster_id() const {
    return writeback_.get_checkpointed_cluster_id();
  }
  bool predates_cluster_ids() const override { return state_->predates_cluster_ids(); }
  bool is_cluster_id_required() const override {
    return get_cluster_version() >= ClusterVersion::k3;
  }

  Duration get_max_lease_duration() const override { return state_->get_max_lease_duration(); }

  std::vector<ShardId> list_logs() const override;
  DiskLog* find_log(ShardId shard_id) override;
  DiskLog& create_log(ShardId shard_id, std::string_view state) override;
  void delete_log(ShardId shard_id) override;
  void quarantine_log(ShardId shard_id, Lsn common_lsn) override;

  const StorageState::QuarantineMap& get_quarantined_logs() const {
    return state_->get_quarantined_logs();
  }
  // Does nothing if `id` is unknown.
  void discard_quarantined_log(QuarantineId id);

  bool can_append(std::size_t byte_count) const override;
  // An entry that overflows the journal waits for a checkpoint, so its size does not matter.
  bool can_append_despite_low_space() const override { return has_journal_space(0); }
  SpaceLevel get_space_level() const override { return writeback_.get_space_level(); }

  std::uint64_t get_write_sequence() const override { return journal_.get_last_sequence(); }
  std::uint64_t get_synced_sequence() const override { return synced_sequence_; }

  // Returns true if every mutation so far is durable.
  bool is_synced() const {
    return large_entries_.is_idle() && get_synced_sequence() == get_write_sequence();
  }

  // Returns the shard's superseded snapshots that still have a handle.
  std::vector<SnapshotHandle> list_open_snapshots(ShardId shard) const;

  // The request is fulfilled once a checkpoint covers all mutations so far.
  void request_checkpoint() { writeback_.request_checkpoint(); }
  bool is_checkpoint_requested() const { return writeback_.is_checkpoint_requested(); }

  // The next checkpoint stores `version`. Releases that lack it then refuse the directory.
  void raise_cluster_version(ClusterVersion version) { state_->raise_cluster_version(version); }
  // Returns the version that is durable.
  ClusterVersion get_cluster_version() const { return writeback_.get_checkpointed_version(); }

  // Deletes a file that no log has adopted.
  void discard_file(std::string name) { options_->delete_file(std::move(name)); }

  // Returns a thread-safe view of the files for snapshots and copied segments. See
  // protect_deletion_space(). It must not outlive this object.
  std::unique_ptr<FileSystem> create_bulk_file_system() const;

  StartKind get_start_kind() const { return start_kind_; }
  StorageStatistics get_statistics() const;

 private:
  friend class DiskLog;

  DiskStorage(FileSystem& file_system, DiskExecutor& executor, RestartProof& proof,
              std::unique_ptr<StorageOptions> options, RecoveredStorage recovered);

  void write_mutation(const Mutation& mutation, std::string_view body = {});
  bool should_bypass_journal(std::size_t entry_bytes) const;
  void append_entry(LogContents& log, const EntryView& entry);
  bool has_journal_space(std::size_t byte_count) const;
  void handle_disk_result(const Status& status);

  FileSystem& file_system_;
  DiskExecutor& executor_;
  RestartProof& proof_;
  std::unique_ptr<StorageOptions> options_;
  StartKind start_kind_;
  JournalWriter journal_;
  LargeEntryWriter large_entries_;
  WritebackScheduler writeback_;
  std::unique_ptr<StorageState> state_;
  absl::btree_map<ShardId, std::unique_ptr<DiskLog>> logs_;
  std::uint64_t synced_sequence_;
  Duration run_duration_{};  // This is a lower bound, from the number of ticks.
  bool has_failed_ = false;
};

}  // namespace keelkv::log
