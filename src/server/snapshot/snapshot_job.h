#pragma once

#include <functional>

#include "base/memory_budget.h"
#include "io/event_loop.h"
#include "server/snapshot/snapshot_transfers.h"
#include "shard/shard.h"
#include "store/snapshot/snapshot_writer.h"

namespace keelkv::server {

// Takes one snapshot of a replica or a primary, as background work of its worker.
//
// Trimming makes a diverged state permanent, so it is published only once the cut is committed and
// confirmed. A replica waits until a digest of the primary at or after the cut has matched. A
// primary, which may have no replica, compares its digest with that of a replay of the log.
class SnapshotJob {
 public:
  // Receives the stored size in bytes. May destroy the job.
  using Callback = std::function<void(Result<std::uint64_t> size_bytes)>;

  // `confirmed_lsn` is that of the last snapshot that the copy has loaded or published.
  // `budget` may be null.
  SnapshotJob(io::EventLoop& loop, shard::Shard& shard, TransferOptions options, Lsn confirmed_lsn,
              MemoryBudget* budget, Callback callback);

  log::Position get_position() const { return position_; }
  UnixMilliseconds get_timestamp() const { return timestamp_; }
  MonotonicTime get_start_time() const { return start_time_; }
  bool has_failed_replay() const {
    const auto digest = log_digest_task_ ? log_digest_task_->poll() : std::nullopt;
    return digest && !*digest;
  }

 private:
  UnixMilliseconds read_cut_time() const;
  void resume();
  Status check_cut();
  Status reserve_queue_memory();
  Status compare_with_log();
  Status publish_when_confirmed();
  void finish(Result<std::uint64_t> size_bytes);

  shard::Shard& shard_;
  const Callback callback_;
  const MonotonicTime start_time_ = MonotonicClock::now();
  const UnixMilliseconds timestamp_ = read_cut_time();
  const log::Position position_;
  const Epoch epoch_at_cut_;
  const bool was_primary_at_cut_;
  bool is_cut_confirmed_;
  bool is_cut_committed_;
  bool is_publishing_ = false;
  MonotonicTime last_step_time_ = start_time_;
  Lsn last_commit_lsn_ = position_.lsn;
  MonotonicTime last_commit_time_ = start_time_;

  MemoryBudget* const budget_;
  MemoryReservation queue_memory_;
  std::size_t scanned_queue_bytes_ = 0;  // The last step of the scan left this much in the queue.
  store::SnapshotWriter writer_;
  const TransferOptions options_;
  SnapshotUploader uploader_;
  std::optional<LogDigestTask> log_digest_task_;
  io::BackgroundJob step_job_;
  io::Timer poll_timer_;
};

}  // namespace keelkv::server
