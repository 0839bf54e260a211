#include "server/snapshot/snapshot_job.h"

#include <algorithm>

#include "base/injection.h"
#include "base/logging.h"
#include "shard/outcome_keeper.h"
#include "shard/snapshot_format.h"

namespace keelkv::server {
namespace {

// The scan pauses while this much is waiting for the upload.
constexpr std::size_t kPauseQueuedBytes = 1 * kMiB;
// Writes produce sections even then. The job fails if the upload falls this far behind them.
constexpr std::size_t kMaxQueuedBytes = 1 * kGiB;
constexpr Duration kPollInterval = 2ms;
constexpr Duration kOffloadPollInterval = 250us;
// A primary logs its digest every second, unless the log is stalled.
constexpr Duration kDigestTimeout = 2500ms;
// An overload can delay the digest of a running primary, and the replica's feed.
constexpr Duration kMaxDigestDelay = 60s;

// A step of the scan then takes about one quantum of the background scheduler.
constexpr std::size_t kStepCostBytes = 24 * kKiB;

// Each partition buffers a section outside the memory budget, as does each stage of the upload.
std::size_t select_section_bytes(std::uint64_t max_memory_bytes) {
  constexpr std::uint64_t kNodeBytesPerSectionByte = 4096;
  return std::clamp<std::uint64_t>(max_memory_bytes / kNodeBytesPerSectionByte, 32 * kKiB,
                                   store::SnapshotOptions().section_bytes);
}

log::Position select_cut(log::LogSession& session) {
  return session.is_leader() ? session.seal_entry() : session.get_commit_position();
}

// Returns true if no digest can arrive until the snapshot at `position` has been published: it has
// to free the full disks that stall the log, or it saves records that the members have lost.
bool is_needed_to_resume_log(const log::SessionStatus& status, log::Position position) {
  const auto lacks_records = [position](const log::MemberStatus& member) {
    return member.end < position;
  };
  const auto count_members = [&status](log::MemberHealth health) {
    return static_cast<std::size_t>(
        std::ranges::count(status.members, health, &log::MemberStatus::health));
  };
  // The only remaining log may be corrupt.
  const bool has_lost_quorum = count_members(log::MemberHealth::kVoting) < log::kQuorumSize &&
                               count_members(log::MemberHealth::kDamaged) > 0;
  return status.space_level >= SpaceLevel::kCritical ||
         (!status.has_live_leader &&
          (has_lost_quorum || std::ranges::all_of(status.members, lacks_records)));
}

}  // namespace

SnapshotJob::SnapshotJob(io::EventLoop& loop, shard::Shard& shard, TransferOptions options,
                         Lsn confirmed_lsn, MemoryBudget* budget, Callback callback)
    : shard_(shard),
      callback_(std::move(callback)),
      position_(select_cut(shard.get_log_session())),
      epoch_at_cut_(shard.get_epoch()),
      was_primary_at_cut_(shard.get_role() == shard::Role::kPrimary),
      is_cut_confirmed_(confirmed_lsn == position_.lsn),
      is_cut_committed_(shard.get_commit_lsn() == position_.lsn),
      budget_(budget),
      queue_memory_(budget, MemoryUse::kRead),
      writer_(shard.get_database(),
              {.partition_count = shard::kSnapshotPartitionCount,
               .section_bytes = select_section_bytes(options.max_memory_bytes),
               .step_cost_bytes = kStepCostBytes}),
      options_(std::move(options)),
      uploader_(options_),
      step_job_(loop.get_background_scheduler(), [this] { resume(); }),
      poll_timer_(loop, [this] { step_job_.schedule(io::BackgroundGroup::kScan); }) {
  if (std::string outcomes = shard.get_outcomes().encode_state(); !outcomes.empty()) {
    uploader_.add_section({shard::kOutcomePartition, std::move(outcomes)});
    scanned_queue_bytes_ = uploader_.get_queued_bytes();
  }
  reach_injection_point("snapshot_started");
  step_job_.schedule(io::BackgroundGroup::kScan);
}

// An archive offers the snapshot for the times after this, so of two clocks the later one counts.
UnixMilliseconds SnapshotJob::read_cut_time() const {
  const log::ShardClock& clock = shard_.get_log_session().get_clock();
  const MonotonicTime now = MonotonicClock::now();
  const UnixMilliseconds wall_time = get_unix_milliseconds();
  const log::ShardTime time = clock.compute_time(now, wall_time);
  return clock.find_disputing_time(time, now, wall_time).value_or(time.now_ms);
}

void SnapshotJob::resume() {
  // The other thread's writes call `writer_`.
  if (shard_.is_offloaded()) return poll_timer_.start_after(kOffloadPollInterval);
  if (auto result = uploader_.poll()) return finish(*std::move(result));
  if (Status status = check_cut(); !status) return finish(std::unexpected(status.error()));
  if (Status status = compare_with_log(); !status) return finish(std::unexpected(status.error()));
  if (Status status = reserve_queue_memory(); !status)
    return finish(std::unexpected(status.error()));

  const bool may_scan = !writer_.is_complete() && uploader_.get_queued_bytes() < kPauseQueuedBytes;
  if (may_scan) {
    writer_.run_step();
    last_step_time_ = MonotonicClock::now();
  }
  while (auto section = writer_.take_section()) uploader_.add_section(*std::move(section));
  if (may_scan) scanned_queue_bytes_ = uploader_.get_queued_bytes();
  if (Status status = publish_when_confirmed(); !status)
    return finish(std::unexpected(status.error()));

  if (may_scan) {
    step_job_.schedule(io::BackgroundGroup::kScan);
  } else {
    poll_timer_.start_after(kPollInterval);
  }
}

Status SnapshotJob::check_cut() {
  if (writer_.is_aborted() || shard_.get_role() == shard::Role::kLoading) {
    return make_error(ErrorCode::kCancelled, "the copy was flushed, rolled back or rebuilt");
  }
  if (!is_cut_committed_) {
    // Under another leadership, the cut's LSN could commit with other records.
    if (!shard_.get_log_session().is_leader() || shard_.get_epoch() != epoch_at_cut_) {
      return make_error(ErrorCode::kCancelled, "the epoch ended before LSN {} committed",
                        position_.lsn);
    }
    is_cut_committed_ = shard_.get_commit_lsn() >= position_.lsn;
  }
  if (uploader_.get_queued_bytes() > kMaxQueuedBytes) {
    return make_error(ErrorCode::kTimeout, "the upload is more than {} bytes behind the writes",
                      kMaxQueuedBytes);
  }
  return {};
}

// Only what writes add can fail the job, because a full node must be able to take a snapshot,
// however large its elements are.
Status SnapshotJob::reserve_queue_memory() {
  const std::size_t queued_bytes = uploader_.get_queued_bytes();
  if (queued_bytes <= scanned_queue_bytes_ + kPauseQueuedBytes) {
    queue_memory_.resize(0);
    return {};
  }
  // The queue outlives a failed job for a moment, so it must leave as much free as it takes.
  const std::size_t needed_bytes = queued_bytes - scanned_queue_bytes_ - kPauseQueuedBytes;
  if (queue_memory_.try_resize(needed_bytes) &&
      (budget_ == nullptr ||
       std::cmp_less_equal(needed_bytes, budget_->get_available_bytes(MemoryUse::kRead)))) {
    return {};
  }
  return make_error(ErrorCode::kNoSpace,
                    "the upload is {} bytes behind the writes, which do not fit into max_memory",
                    queued_bytes);
}

Status SnapshotJob::compare_with_log() {
  is_cut_confirmed_ |= shard_.get_divergence_monitor().get_checked_lsn() >= position_.lsn;
  if (is_cut_confirmed_ || is_publishing_ || !is_cut_committed_ ||
      shard_.get_role() != shard::Role::kPrimary) {
    log_digest_task_.reset();
    return {};
  }
  if (!log_digest_task_)
    log_digest_task_.emplace(options_, position_, shard_.get_database().get_memory_bytes(),
                             budget_);
  const std::optional<Result<std::uint64_t>> digest = log_digest_task_->poll();
  if (!digest) return {};
  if (*digest && **digest != writer_.get_digests().ordered) {
    return make_error(ErrorCode::kCorruption,
                      "state digest {:016x} differs from the log's at LSN {}",
                      *writer_.get_digests().ordered, position_.lsn);
  }
  if (!*digest) {
    const Error& error = digest->error();
    if (error.code == ErrorCode::kCancelled) return std::unexpected(error);
    // If no member can supply the log, this copy is the only one, and the snapshot replaces
    // nothing.
    if (error.code != ErrorCode::kCorruption) {
      return make_error(ErrorCode::kUnavailable,
                        "the primary cannot check it without a replica: {}", error.message);
    }
    log_warning("shard {}: the snapshot at LSN {} is not compared with the log: {}",
                shard_.get_id(), position_.lsn, error.message);
  }
  is_cut_confirmed_ = true;
  return {};
}

Status SnapshotJob::publish_when_confirmed() {
  if (is_publishing_ || !writer_.is_complete() || !is_cut_committed_) return {};
  if (!is_cut_confirmed_) {
    if (log_digest_task_) return {};
    const MonotonicTime now = MonotonicClock::now();
    const Lsn commit_lsn = shard_.get_commit_lsn();
    if (std::exchange(last_commit_lsn_, commit_lsn) != commit_lsn) last_commit_time_ = now;
    const Duration wait_duration = now - last_step_time_;
    if (wait_duration < kDigestTimeout) return {};
    const log::SessionStatus& status = shard_.get_log_session().get_status();
    // The cut of a former primary has not even been compared with a digest prefix.
    if (was_primary_at_cut_ || !is_needed_to_resume_log(status, position_)) {
      if (status.has_live_leader && wait_duration < kMaxDigestDelay) return {};
      return make_error(ErrorCode::kTimeout, "no digest of the primary has confirmed LSN {}",
                        position_.lsn);
    }
    // Once the log has stalled, the copies compare the digests in their statuses instead.
    if (now - last_commit_time_ < kDigestTimeout && wait_duration < kMaxDigestDelay) return {};
    log_info("shard {}: publishing the snapshot at LSN {} without a later digest of the primary",
             shard_.get_id(), position_.lsn);
  }
  is_publishing_ = true;
  uploader_.publish(position_, timestamp_, writer_.get_digests());
  return {};
}

void SnapshotJob::finish(Result<std::uint64_t> size_bytes) {
  const Callback callback = callback_;
  callback(std::move(size_bytes));
}

}  // namespace keelkv::server
