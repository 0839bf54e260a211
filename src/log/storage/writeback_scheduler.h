#pragma once

#include <functional>
#include <memory>

#include "base/space_level.h"
#include "log/storage/journal_writer.h"
#include "log/storage/large_entry_writer.h"
#include "log/storage/recovery.h"

namespace keelkv::log {

// Decides when to write segments, take a checkpoint and delete files, and keeps track of the free
// space. Runs on the event loop, with one job on DiskQueue::kWriteback at a time.
class WritebackScheduler {
 public:
  // Receives the result of each job.
  using JobCallback = std::function<void(Status)>;

  // Takes over recovered.worker. `recovered.state` and the other arguments must outlive the
  // scheduler.
  WritebackScheduler(RecoveredStorage& recovered, JournalWriter& journal,
                     const LargeEntryWriter& large_entries, DiskExecutor& executor,
                     JobCallback callback);

  // Starts a job if the journal's use calls for one.
  void poll();

  // Also retries after a full disk, deletes obsolete files and measures the free space.
  void tick();

  void request_checkpoint() { requested_sequence_ = journal_.get_last_sequence(); }
  bool is_checkpoint_requested() const { return checkpointed_sequence_ < requested_sequence_; }
  const std::string& get_checkpointed_cluster_id() const { return checkpointed_cluster_id_; }
  ClusterVersion get_checkpointed_version() const { return checkpointed_version_; }

  SpaceLevel get_space_level() const { return space_level_; }
  bool is_disk_full() const { return space_level_ != SpaceLevel::kAvailable; }
  bool has_reserve() const { return worker_->has_reserve(); }  // Thread-safe.

  // Returns how much a restart would replay: the journal, and the entries that it refers to.
  std::uint64_t get_replay_bytes() const;

  // Returns true while a checkpoint waits for the LargeEntryWriter, which then must get no further
  // entry.
  bool is_checkpoint_waiting() const { return is_checkpoint_waiting_; }

  DiskSpace get_space() const { return space_; }
  std::uint64_t get_headroom_bytes() const { return headroom_bytes_; }
  // Returns how much record groups may add, without bringing the disk close to SpaceLevel::kLow.
  std::uint64_t get_reservable_bytes() const;
  std::uint64_t get_checkpoint_count() const { return checkpoint_number_; }

 private:
  std::uint64_t get_write_offset() const;
  bool is_checkpoint_due() const;
  void start_job(bool is_checkpoint);
  void delete_obsolete_files();
  void complete_job(const WritebackJob& job, const JournalWriter::Position& position,
                    const WritebackOutcome& outcome);
  std::uint64_t compute_unused_headroom() const;
  std::uint64_t get_margin_bytes() const;
  SpaceLevel compute_space_level(const WritebackOutcome& outcome) const;
  void update_space(const WritebackOutcome& outcome);

  StorageState& state_;
  JournalWriter& journal_;
  const LargeEntryWriter& large_entries_;
  const JournalLayout journal_layout_;
  DiskExecutor& executor_;
  std::shared_ptr<WritebackWorker> worker_;
  JobCallback callback_;

  bool is_job_running_ = false;
  bool is_checkpoint_waiting_ = false;
  // This is LargeEntryWriter::get_written_bytes() as of the last durable and the last started
  // checkpoint.
  std::uint64_t checkpointed_large_entry_bytes_ = 0;
  std::uint64_t covered_large_entry_bytes_ = 0;
  bool is_tick_pending_ = false;
  std::uint64_t ticks_since_checkpoint_ = 0;
  bool is_waiting_for_space_ = false;
  std::uint64_t checkpoint_number_ = 0;
  std::uint64_t checkpointed_sequence_;
  ClusterVersion checkpointed_version_ = state_.get_cluster_version();
  std::string checkpointed_cluster_id_ = state_.get_cluster_id();
  std::uint64_t requested_sequence_ = 0;
  std::uint64_t last_job_offset_ = 0;  // This is get_write_offset() when the last job began.
  // This prefix of the state's obsolete files is in neither manifest copy.
  std::size_t deletable_file_count_ = 0;
  std::size_t checkpointed_file_count_ = 0;  // The same, once the running checkpoint is durable.

  DiskSpace space_;
  std::uint64_t headroom_bytes_ = 0;
  std::uint64_t unused_headroom_bytes_ = 0;
  SpaceLevel space_level_ = SpaceLevel::kAvailable;
};

}  // namespace keelkv::log
