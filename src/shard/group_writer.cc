#include "shard/group_writer.h"

#include <algorithm>

#include "base/check.h"
#include "base/injection.h"
#include "base/threshold.h"

namespace keelkv::shard {
namespace {

// Commits pace the fragments, so another record queues behind at most this many bytes of them.
constexpr Threshold kMaxUncommittedBytes{"uncommitted_fragment_bytes", 384 * kKiB, 1, 64 * kKiB};

// Estimates for how long replicas stay busy with the result of `fork` after an execution that took
// `execution_time`. An earlier commit would make their feed wait for that long.
Duration estimate_replica_delay(const store::Fork& fork, Duration execution_time) {
  constexpr Duration kLoadTimePerByte = std::chrono::nanoseconds(5);
  constexpr Duration kMaxIgnoredDelay = std::chrono::milliseconds(20);
  if (fork.get_streamed_count() > 0) return {};
  // A removal builds nothing and is logged in a few bytes, but takes equally long on every copy.
  const auto built_bytes = static_cast<std::int64_t>(fork.get_built_bytes());
  const Duration delay =
      built_bytes == 0 ? execution_time : std::min(execution_time, built_bytes * kLoadTimePerByte);
  return delay > kMaxIgnoredDelay ? delay : Duration();
}

}  // namespace

GroupWriter::GroupWriter(ShardContext& context, const ForkKeys& keys,
                         std::shared_ptr<ForkExecution> execution, MonotonicTime now)
    : context_(context),
      execution_(*execution),
      group_(std::make_unique<RecordGroup>(*context.database, keys.locked)),
      pinned_slots_(keys.get_pinned_slots()),
      begin_lsn_(context.append_observed_record(encode_begin_record(keys))),
      begin_time_(now),
      encoder_(std::in_place, std::move(execution), context.make_task_runner(TaskLength::kShort)) {
  reach_injection_point("shard_group_begun");
}

std::optional<ForkOutcome> GroupWriter::run_step(MonotonicTime now) {
  if (!min_commit_time_ && execution_.is_finished) {
    if (const auto failure = check_result(now)) return abort_group(*failure);
  }
  const bool has_space = reserve_space();
  has_work_ = has_space && log_next_fragment();
  // An outcome must not be reported while the request is still executing.
  if (!min_commit_time_) return std::nullopt;
  if (execution_.request->is_cancelled()) return abort_group(ForkOutcome::kInterrupted);
  if (is_out_of_space_) return abort_group(ForkOutcome::kOutOfSpace);
  if (encoder_->has_failed()) return abort_group(ForkOutcome::kElementTooLarge);
  if (!has_space || !encoder_->is_complete() || now < *min_commit_time_ ||
      reach_injection_point("shard_keep_group_open")) {
    return std::nullopt;
  }
  const SpaceDecision decision = execution_.request->reserve_receipt_space();
  if (decision == SpaceDecision::kPending) return std::nullopt;
  return decision == SpaceDecision::kGranted ? commit_group()
                                             : abort_group(ForkOutcome::kOutOfSpace);
}

// Returns the reason if the finished execution must not commit.
std::optional<ForkOutcome> GroupWriter::check_result(MonotonicTime now) {
  if (!execution_.is_complete) return ForkOutcome::kInterrupted;
  for (const store::KeyName& key : execution_.fork.list_changed_keys()) {
    KEELKV_CHECK(std::ranges::count(group_->get_locked_keys(), key) > 0,
                 "a forked request has written key {:?} without a lock", key.name);
  }
  usage_.built_bytes = execution_.fork.get_built_bytes();
  min_commit_time_ = now + estimate_replica_delay(execution_.fork, now - begin_time_);
  return std::nullopt;
}

// Returns whether the group may log its next record.
bool GroupWriter::reserve_space() {
  if (is_out_of_space_) return false;
  const SpaceDecision decision = execution_.request->reserve_space(usage_);
  if (decision == SpaceDecision::kGranted) group_->set_fork_bytes(usage_.built_bytes);
  if (decision > SpaceDecision::kPending) {
    reach_injection_point("shard_group_out_of_space");
    is_out_of_space_ = true;
    execution_.fork.abandon_fragments();
  }
  return decision == SpaceDecision::kGranted;
}

// Returns false if no fragment may be logged now.
bool GroupWriter::log_next_fragment() {
  log::LogSession& session = *context_.session;
  while (!uncommitted_fragments_.empty() &&
         uncommitted_fragments_.front().lsn <= session.get_commit_lsn()) {
    reach_injection_point("shard_fragment_committed");
    uncommitted_bytes_ -= uncommitted_fragments_.front().size_bytes;
    uncommitted_fragments_.pop_front();
  }
  if (uncommitted_bytes_ >= kMaxUncommittedBytes.get()) return false;
  const std::optional<std::string> record = encoder_->take_record();
  if (!record) return false;
  uncommitted_fragments_.push_back({session.append(*record), record->size()});
  uncommitted_bytes_ += record->size();
  usage_.logged_bytes += record->size();
  usage_.uncompressed_bytes = encoder_->get_uncompressed_bytes();
  context_.count_logged_bytes(record->size());
  return true;
}

ForkOutcome GroupWriter::commit_group() {
  log::LogSession& session = *context_.session;
  session.append(encode_group_record(RecordType::kGroupPrepare));
  session.seal_entry();
  group_->stage_changes(execution_.fork);
  group_->set_locked(false);

  store::Transaction& transaction = context_.begin_internal_transaction();
  group_->get_changes()->install(transaction);
  execution_.request->extend_commit(transaction);
  execution_.fork.log_passed_deadlines(transaction);
  const store::TransactionResult result = transaction.finish();
  KEELKV_CHECK(result.wait_reason == store::WaitReason::kNone);
  std::string record;
  execution_.request->write_receipt(record);
  record += encode_group_record(RecordType::kGroupCommit, result.effects);
  closing_lsn_ = context_.append_change(record);
  has_work_ = false;
  encoder_.reset();
  reach_injection_point("shard_group_committing");
  return ForkOutcome::kExecuted;
}

ForkOutcome GroupWriter::abort_group(ForkOutcome outcome) {
  closing_lsn_ = context_.session->append(encode_group_record(RecordType::kGroupAbort));
  group_->set_locked(false);
  has_work_ = false;
  encoder_.reset();
  return outcome;
}

std::unique_ptr<RecordGroup> GroupWriter::take_open_group(Lsn commit_lsn) {
  if (begin_lsn_ > commit_lsn || (closing_lsn_ != 0 && closing_lsn_ <= commit_lsn)) return nullptr;
  group_->set_locked(true);
  group_->set_fork_bytes(0);
  return std::move(group_);
}

}  // namespace keelkv::shard
