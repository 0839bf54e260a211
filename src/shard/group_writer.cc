#include "shard/group_writer.h"

#include <algorithm>

#include "base/check.h"
#include "base/injection.h"

namespace keelkv::shard {
namespace {

// Commits pace the fragments, so another record queues behind at most this many bytes of them.
constexpr std::size_t kMaxUncommittedBytes = 384 * kKiB;

}  // namespace

GroupWriter::GroupWriter(ForkContext& context, const ForkKeys& keys, MonotonicTime now)
    : context_(context),
      group_(std::make_unique<RecordGroup>(context.get_database(), keys.locked)),
      begin_lsn_(context.get_log_session().append(encode_begin_record(keys))),
      begin_time_(now) {
  reach_injection_point("shard_group_begun");
}

std::optional<ForkOutcome> GroupWriter::run_step(const std::shared_ptr<ForkExecution>& execution,
                                                 MonotonicTime now) {
  if (!encoder_) {
    if (const auto failure = start_encoding(execution, now)) return abort_group(*failure);
  }
  if (encoder_->has_failed()) return abort_group(ForkOutcome::kElementTooLarge);
  has_work_ = log_next_fragment();
  if (!encoder_->is_complete() || now < min_commit_time_ ||
      reach_injection_point("shard_keep_group_open"))
    return std::nullopt;
  return encoder_->has_failed() ? abort_group(ForkOutcome::kElementTooLarge)
                                : commit_group(*execution);
}

// Returns the reason if the result must not be logged.
std::optional<ForkOutcome> GroupWriter::start_encoding(
    const std::shared_ptr<ForkExecution>& execution, MonotonicTime now) {
  if (!execution->is_complete) return ForkOutcome::kInterrupted;
  for (const store::KeyName& key : execution->fork.list_changed_keys()) {
    KEELKV_CHECK(std::ranges::count(group_->get_locked_keys(), key) > 0,
                 "a forked request has written key {:?} without a lock", key.name);
  }
  const std::size_t built_bytes = execution->fork.get_built_bytes();
  if (built_bytes > execution->request->get_available_bytes()) return ForkOutcome::kOutOfMemory;
  group_->set_fork_bytes(built_bytes);
  // Replicas build a new value while its fragments arrive. A removal is logged in a few bytes, but
  // takes them as long as it took here, and their feed would have to wait at an earlier commit.
  min_commit_time_ = built_bytes > 0 ? now : now + (now - begin_time_);
  encoder_.emplace(execution, context_.make_task_runner(TaskLength::kShort));
  return std::nullopt;
}

// Returns false if no fragment may be logged now.
bool GroupWriter::log_next_fragment() {
  log::LogSession& session = context_.get_log_session();
  while (!uncommitted_fragments_.empty() &&
         uncommitted_fragments_.front().lsn <= session.get_commit_lsn()) {
    reach_injection_point("shard_fragment_committed");
    uncommitted_bytes_ -= uncommitted_fragments_.front().size_bytes;
    uncommitted_fragments_.pop_front();
  }
  if (uncommitted_bytes_ >= kMaxUncommittedBytes) return false;
  const std::optional<std::string> record = encoder_->take_record();
  if (!record) return false;
  uncommitted_fragments_.push_back({session.append(*record), record->size()});
  uncommitted_bytes_ += record->size();
  return true;
}

ForkOutcome GroupWriter::commit_group(ForkExecution& execution) {
  log::LogSession& session = context_.get_log_session();
  session.append(encode_group_record(RecordType::kGroupPrepare));
  session.seal_entry();
  group_->stage_changes(execution.fork);
  group_->set_locked(false);

  store::Transaction& transaction = context_.begin_internal_transaction();
  group_->get_changes()->install(transaction);
  execution.request->extend_commit(transaction);
  const store::TransactionResult result = transaction.finish();
  KEELKV_CHECK(result.wait_reason == store::WaitReason::kNone);
  closing_lsn_ = session.append(encode_group_record(RecordType::kGroupCommit, result.effects));
  has_work_ = false;
  reach_injection_point("shard_group_committing");
  return ForkOutcome::kExecuted;
}

ForkOutcome GroupWriter::abort_group(ForkOutcome outcome) {
  closing_lsn_ = context_.get_log_session().append(encode_group_record(RecordType::kGroupAbort));
  group_->set_locked(false);
  has_work_ = false;
  return outcome;
}

std::unique_ptr<RecordGroup> GroupWriter::take_open_group(Lsn commit_lsn) {
  if (begin_lsn_ > commit_lsn || (closing_lsn_ != 0 && closing_lsn_ <= commit_lsn)) return nullptr;
  group_->set_locked(true);
  group_->set_fork_bytes(0);
  return std::move(group_);
}

}  // namespace keelkv::shard
