#include "shard/fragment_encoder.h"

#include "store/record_limit.h"
#include "store/value_stream.h"

namespace keelkv::shard {
namespace {

constexpr std::size_t kFragmentsPerBatch = store::ValueStream::kMinCapacity;

}  // namespace

FragmentEncoder::FragmentEncoder(std::shared_ptr<ForkExecution> execution, store::TaskRunner runner)
    : task_runner_(std::move(runner)) {
  pipeline_->execution = std::move(execution);
}

FragmentEncoder::~FragmentEncoder() {
  pipeline_->execution->fork.abandon_fragments();
  // The fork may hold the last reference to a large value.
  task_runner_([pipeline = std::move(pipeline_)] {});
}

// Before the execution has finished, a batch is requested only when all its fragments exist.
void FragmentEncoder::request_batches() {
  const ForkExecution& execution = *pipeline_->execution;
  while (!has_reached_end_ && requested_count_ < taken_count_ + kBatchCount &&
         (execution.is_finished ||
          execution.fork.get_streamed_count() / kFragmentsPerBatch > requested_count_)) {
    ++requested_count_;
    task_runner_([pipeline = pipeline_] { pipeline->encode_next_batch(); });
  }
}

void FragmentEncoder::Pipeline::encode_next_batch() {
  std::unique_lock lock(mutex);
  Batch& batch = batches[started_count++ % kBatchCount];
  std::vector<store::Fragment> fragments;
  while (fragments.size() < kFragmentsPerBatch && !has_failed) {
    std::optional<store::Fragment> fragment = execution->fork.take_fragment();
    if (!fragment) break;
    has_failed = fragment->effects.size() > store::kMaxEffectsBytes + 1 * kMiB;
    if (!has_failed) fragments.push_back(*std::move(fragment));
  }
  lock.unlock();
  if (has_failed) execution->fork.abandon_fragments();
  for (const store::Fragment& fragment : fragments) {
    batch.records.push_back({encode_fragment_record(fragment), fragment.effects.size()});
  }
  batch.is_last = fragments.size() < kFragmentsPerBatch;
  batch.is_ready = true;
}

std::optional<std::string> FragmentEncoder::take_record() {
  request_batches();
  while (taken_count_ < requested_count_) {
    Batch& batch = pipeline_->batches[taken_count_ % kBatchCount];
    if (!batch.is_ready) break;
    if (!batch.records.empty()) {
      Record record = std::move(batch.records.front());
      batch.records.pop_front();
      uncompressed_bytes_ += record.uncompressed_bytes;
      return std::move(record.bytes);
    }
    has_reached_end_ |= batch.is_last;
    batch.is_ready = false;
    ++taken_count_;
    request_batches();
  }
  return std::nullopt;
}

}  // namespace keelkv::shard
