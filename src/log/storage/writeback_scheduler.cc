#include "log/storage/writeback_scheduler.h"

#include <algorithm>

#include "base/logging.h"
#include "log/storage/bulk_file_system.h"

namespace keelkv::log {
namespace {

// Segments are written in small, steady steps, so that a checkpoint has little left to sync.
constexpr std::uint64_t kWritebackIntervalBytes = 256 * kKiB;

// Moves the entries of a quiet node into segments, where they are scrubbed.
constexpr std::uint64_t kMaxTicksBetweenCheckpoints = 300;

}  // namespace

WritebackScheduler::WritebackScheduler(RecoveredStorage& recovered, JournalWriter& journal,
                                       const LargeEntryWriter& large_entries,
                                       DiskExecutor& executor, JobCallback callback)
    : state_(*recovered.state),
      journal_(journal),
      large_entries_(large_entries),
      journal_layout_(recovered.journal_layout),
      executor_(executor),
      worker_(std::move(recovered.worker)),
      callback_(std::move(callback)),
      checkpointed_sequence_(recovered.checkpointed_sequence) {
  if (recovered.first_checkpoint.is_written) {
    deletable_file_count_ = state_.get_obsolete_files().size();
  } else {
    is_waiting_for_space_ = true;
    request_checkpoint();
  }
  update_space(recovered.first_checkpoint);
}

void WritebackScheduler::poll() {
  if (is_job_running_ || (is_waiting_for_space_ && !is_tick_pending_)) return;
  const bool is_checkpoint = is_checkpoint_due();
  is_checkpoint_waiting_ = is_checkpoint && !large_entries_.is_idle();
  if (is_checkpoint_waiting_) return;
  const std::uint64_t interval = std::min(kWritebackIntervalBytes, journal_layout_.size_bytes / 8);
  if (is_checkpoint || is_tick_pending_ || get_write_offset() - last_job_offset_ >= interval) {
    start_job(is_checkpoint);
  }
}

void WritebackScheduler::tick() {
  is_tick_pending_ = true;
  ++ticks_since_checkpoint_;
  poll();
}

std::uint64_t WritebackScheduler::get_replay_bytes() const {
  return journal_.get_used_bytes() + large_entries_.get_written_bytes() -
         checkpointed_large_entry_bytes_;
}

std::uint64_t WritebackScheduler::get_write_offset() const {
  return journal_.get_position().offset + large_entries_.get_written_bytes();
}

bool WritebackScheduler::is_checkpoint_due() const {
  if (get_replay_bytes() >= journal_layout_.size_bytes / 2) return true;
  if (is_checkpoint_requested() || checkpointed_version_ < state_.get_cluster_version() ||
      checkpointed_cluster_id_ != state_.get_cluster_id()) {
    return true;
  }
  if (!is_tick_pending_) return false;
  return state_.get_obsolete_files().size() > deletable_file_count_ ||
         (journal_.get_used_bytes() > 0 && ticks_since_checkpoint_ >= kMaxTicksBetweenCheckpoints);
}

void WritebackScheduler::start_job(bool is_checkpoint) {
  const JournalWriter::Position position = journal_.get_position();
  WritebackJob job{.writes = state_.prepare_segment_writes(is_checkpoint),
                   .headroom_bytes = headroom_bytes_};
  if (std::exchange(is_tick_pending_, false)) delete_obsolete_files();
  if (is_checkpoint) {
    job.manifest = Manifest{.identity = state_.get_identity(),
                            .checkpoint_number = ++checkpoint_number_,
                            .sequence = position.sequence,
                            .journal_layout = journal_layout_,
                            .journal_offset = position.offset,
                            .logs = state_.begin_checkpoint(),
                            .quarantined_logs = state_.copy_quarantined_manifests(),
                            .cluster_version = state_.get_cluster_version(),
                            .cluster_id = state_.get_cluster_id(),
                            .max_lease_duration = state_.get_max_lease_duration(),
                            .tracks_cluster_id = !state_.predates_cluster_ids()};
    checkpointed_file_count_ = state_.get_obsolete_files().size();
    covered_large_entry_bytes_ = large_entries_.get_written_bytes();
  }
  last_job_offset_ = get_write_offset();
  is_job_running_ = true;
  executor_.submit(DiskQueue::kWriteback,
                   [this, worker = worker_, position, job = std::move(job),
                    obsolete_chunks = state_.take_obsolete_chunks()]() mutable {
                     obsolete_chunks.clear();
                     Result<WritebackOutcome> outcome = worker->run_job(job);
                     return [this, position, job = std::move(job), outcome = std::move(outcome)] {
                       if (!outcome) return callback_(std::unexpected(outcome.error()));
                       complete_job(job, position, *outcome);
                       callback_({});
                     };
                   });
}

void WritebackScheduler::delete_obsolete_files() {
  std::vector<ObsoleteFile>& files = state_.get_obsolete_files();
  const auto deletable_end = files.begin() + static_cast<std::ptrdiff_t>(deletable_file_count_);
  const auto closed_begin = std::stable_partition(
      files.begin(), deletable_end, [](const auto& file) { return !file.snapshot.expired(); });
  std::for_each(closed_begin, deletable_end, [this](ObsoleteFile& file) {
    state_.get_options().delete_file(std::move(file.name));
  });
  deletable_file_count_ = closed_begin - files.begin();
  files.erase(closed_begin, deletable_end);
}

void WritebackScheduler::complete_job(const WritebackJob& job,
                                      const JournalWriter::Position& position,
                                      const WritebackOutcome& outcome) {
  is_job_running_ = false;
  is_waiting_for_space_ = !outcome.is_written;
  if (outcome.is_written) state_.complete_segment_writes(job.writes);
  if (job.manifest && outcome.is_written) {
    journal_.release(position);
    checkpointed_large_entry_bytes_ = covered_large_entry_bytes_;
    deletable_file_count_ = checkpointed_file_count_;
    checkpointed_sequence_ = position.sequence;
    checkpointed_version_ = job.manifest->cluster_version;
    checkpointed_cluster_id_ = job.manifest->cluster_id;
    ticks_since_checkpoint_ = 0;
  }
  update_space(outcome);
}

// A snapshot in progress, and then the files that it makes obsolete, are what the headroom is for.
std::uint64_t WritebackScheduler::compute_unused_headroom() const {
  // The reserve file is as large as the journal.
  const std::uint64_t permanent_bytes =
      2 * journal_layout_.size_bytes + state_.count_referenced_bytes();
  const std::uint64_t temporary_bytes =
      space_.directory_bytes - std::min(space_.directory_bytes, permanent_bytes);
  return headroom_bytes_ - std::min(headroom_bytes_, temporary_bytes);
}

// The margin takes the writes that the primaries have executed before they learn of kLow.
std::uint64_t WritebackScheduler::get_margin_bytes() const {
  return std::min(journal_layout_.size_bytes, space_.total_bytes / 32);
}

// An open group prevents its shard's snapshot, so it leaves room for the other writes meanwhile.
std::uint64_t WritebackScheduler::get_reservable_bytes() const {
  if (is_disk_full()) return 0;
  const std::uint64_t kept_bytes = unused_headroom_bytes_ + 3 * get_margin_bytes();
  return space_.free_bytes - std::min(space_.free_bytes, kept_bytes);
}

SpaceLevel WritebackScheduler::compute_space_level(const WritebackOutcome& outcome) const {
  if (!outcome.is_written ||
      (!outcome.has_reserve &&
       space_.free_bytes < compute_exhaustion_threshold_bytes(journal_layout_.size_bytes))) {
    return SpaceLevel::kExhausted;
  }
  if (!outcome.has_reserve || space_.free_bytes <= unused_headroom_bytes_) {
    return SpaceLevel::kCritical;
  }
  return space_.free_bytes <= unused_headroom_bytes_ + get_margin_bytes() ? SpaceLevel::kLow
                                                                          : SpaceLevel::kAvailable;
}

void WritebackScheduler::update_space(const WritebackOutcome& outcome) {
  space_ = outcome.space;
  headroom_bytes_ = state_.estimate_snapshot_headroom(space_.total_bytes);
  unused_headroom_bytes_ = compute_unused_headroom();
  const bool was_full = is_disk_full();
  space_level_ = compute_space_level(outcome);
  if (is_disk_full() == was_full) return;
  if (is_disk_full()) {
    log_warning("the disk is full, so the data cannot grow: {} bytes are free and {} are reserved",
                space_.free_bytes,
                headroom_bytes_ + (outcome.has_reserve ? 0 : journal_layout_.size_bytes));
  } else {
    log_info("the disk has {} free bytes, so the data can grow again", space_.free_bytes);
  }
}

}  // namespace keelkv::log
