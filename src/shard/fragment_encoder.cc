#include "shard/fragment_encoder.h"

#include "store/record_limit.h"

namespace keelkv::shard {
namespace {

constexpr std::size_t kFragmentsPerBatch = 16;

}  // namespace

FragmentEncoder::FragmentEncoder(std::shared_ptr<ForkExecution> execution, store::TaskRunner runner)
    : task_runner_(std::move(runner)) {
  pipeline_->execution = std::move(execution);
  while (requested_count_ < kBatchCount) request_batch();
}

// The fork may hold the last reference to a large value.
FragmentEncoder::~FragmentEncoder() {
  task_runner_([pipeline = std::move(pipeline_)] {});
}

void FragmentEncoder::request_batch() {
  ++requested_count_;
  task_runner_([pipeline = pipeline_] { pipeline->encode_next_batch(); });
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
  for (const store::Fragment& fragment : fragments) {
    batch.records.push_back(encode_fragment_record(fragment));
  }
  batch.is_last = fragments.size() < kFragmentsPerBatch;
  batch.is_ready = true;
}

std::optional<std::string> FragmentEncoder::take_record() {
  while (taken_count_ < requested_count_) {
    Batch& batch = pipeline_->batches[taken_count_ % kBatchCount];
    if (!batch.is_ready) break;
    if (!batch.records.empty()) {
      std::string record = std::move(batch.records.front());
      batch.records.pop_front();
      return record;
    }
    has_reached_end_ |= batch.is_last;
    batch.is_ready = false;
    ++taken_count_;
    if (!has_reached_end_) request_batch();
  }
  return std::nullopt;
}

}  // namespace keelkv::shard
