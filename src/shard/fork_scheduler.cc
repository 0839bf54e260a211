#include "shard/fork_scheduler.h"

#include "base/injection.h"
#include "base/threshold.h"

namespace keelkv::shard {
namespace {

constexpr Threshold kMaxReadCount{"forked_reads", 16, 1, 8};

void execute_request(ForkExecution& execution) {
  if (execution.is_cancelled) return;
  execution.request->execute(execution.fork.begin_transaction());
  execution.is_complete = execution.fork.finish_transaction();
  execution.is_finished = true;
}

}  // namespace

bool ForkScheduler::can_start(const ForkKeys& keys) const {
  return (keys.locked.empty() ? jobs_.size() < kMaxReadCount.get() : !writer_) &&
         store::Fork::is_cheap(*context_.database, keys.shared);
}

void ForkScheduler::start_request(const ForkKeys& keys, std::shared_ptr<ForkedRequest> request,
                                  const Dependency& dependency, MonotonicTime now) {
  const Threshold fragment_bytes{"fragment_bytes", fragment_bytes_, 16, 4 * kKiB};
  auto execution = std::make_shared<ForkExecution>(*context_.database, keys, fragment_bytes.get(),
                                                   std::move(request));
  // A record that deleted an expired key confirms the leadership, but is not the request's own.
  jobs_.push_back({execution, {dependency.lsn, dependency.term_id}, !keys.locked.empty()});
  if (jobs_.back().is_write) writer_.emplace(context_, keys, execution, now);
  context_.make_task_runner(jobs_.back().is_write ? TaskLength::kLong : TaskLength::kLongRead)(
      [execution = std::move(execution)] { execute_request(*execution); });
}

bool ForkScheduler::run_step(MonotonicTime now) {
  bool has_progressed = false;
  for (auto job = jobs_.begin(); job != jobs_.end();) {
    const std::optional<ForkOutcome> outcome = advance_job(*job, now);
    if (!outcome) {
      ++job;
      continue;
    }
    job->execution->request->finish(*outcome, job->dependency);
    // The fork may hold the last reference to a large value.
    context_.make_task_runner(TaskLength::kShort)([execution = std::move(job->execution)] {});
    job = jobs_.erase(job);
    has_progressed = true;
  }
  if (writer_ && writer_->get_closing_lsn() != 0 &&
      writer_->get_closing_lsn() <= context_.session->get_commit_lsn()) {
    reach_injection_point("shard_group_committed");
    writer_.reset();
    has_progressed = true;
  }
  return has_progressed;
}

std::optional<ForkOutcome> ForkScheduler::advance_job(Job& job, MonotonicTime now) {
  ForkExecution& execution = *job.execution;
  if (!job.is_write && !execution.is_finished && execution.request->is_abandoned()) {
    execution.is_cancelled = true;
  }
  if (execution.is_cancelled) return ForkOutcome::kInterrupted;
  if (!job.is_write) {
    if (!execution.is_finished) return std::nullopt;
    return execution.is_complete ? ForkOutcome::kExecuted : ForkOutcome::kInterrupted;
  }
  if (!context_.is_accepting_commands) return std::nullopt;
  const std::optional<ForkOutcome> outcome = writer_->run_step(now);
  if (outcome == ForkOutcome::kExecuted) {
    job.dependency.lsn = writer_->get_closing_lsn();
    job.dependency.wrote_record = true;
  }
  return outcome;
}

std::unique_ptr<RecordGroup> ForkScheduler::interrupt_requests(Lsn commit_lsn) {
  for (const Job& job : jobs_) job.execution->is_cancelled = true;
  std::unique_ptr<RecordGroup> group = writer_ ? writer_->take_open_group(commit_lsn) : nullptr;
  writer_.reset();
  return group;
}

}  // namespace keelkv::shard
