#include "store/layer_merger.h"

#include "base/threshold.h"

namespace keelkv::store {
namespace {

// One write adds at most two changes.
constexpr std::size_t kMergedChangesPerWrite = 4;
// These limit a step to about 100 microseconds.
constexpr Threshold kMergedChangesPerRound{"merged_changes_per_round", 16, 1, 4};
constexpr Threshold kRoundsPerStep{"merge_rounds_per_step", 8, 1, 4};

}  // namespace

LayerMerger::~LayerMerger() {
  for (Value* value : values_) allocator_.release(*value);
}

void LayerMerger::add_value(Value& value) {
  if (!value.is_layered() || value.is_queued_for_merge()) return;
  value.set_queued_for_merge(true);
  value.add_reference();
  values_.push_front(&value);
  ++unexamined_count_;
}

void LayerMerger::handle_change(Value& value) {
  value.merge_changes(kMergedChangesPerWrite);
  add_value(value);
}

void LayerMerger::run_step() {
  using enum Value::MergeState;
  if (clone_job_ && clone_job_->is_done) finish_clone();
  for (std::size_t round = 0; round < kRoundsPerStep.get() && unexamined_count_ > 0; ++round) {
    Value& value = *values_.front();
    const std::size_t old_bytes = value.get_memory_bytes();
    const bool is_deleted = !value.is_shared();
    const Value::MergeState state =
        is_deleted ? kComplete : value.merge_changes(kMergedChangesPerRound.get());
    allocator_.count_resize(old_bytes, value.get_memory_bytes());
    if (state == kIncomplete) continue;

    values_.pop_front();
    --unexamined_count_;
    if (state == kComplete) {
      if (clone_target_ == &value) clone_target_ = nullptr;
      value.set_queued_for_merge(false);
      allocator_.release(value);
    } else {
      values_.push_back(&value);
      if (state == kBaseCopied && !clone_job_) start_clone(value);
    }
  }
}

// The job's reference keeps the base of `value` unchanged until finish_clone().
void LayerMerger::start_clone(Value& value) {
  clone_target_ = &value;
  clone_job_ = std::make_shared<CloneJob>();
  clone_job_->base = value.share_base();
  const auto clone_base = [job = clone_job_] {
    job->clone = job->base->clone();
    job->is_done = true;
  };
  task_runner_ ? task_runner_(clone_base) : clone_base();
}

void LayerMerger::finish_clone() {
  if (clone_target_ != nullptr) {
    const std::size_t old_bytes = clone_target_->get_memory_bytes();
    clone_target_->replace_base(*clone_job_->base, *clone_job_->clone);
    allocator_.count_resize(old_bytes, clone_target_->get_memory_bytes());
  }
  for (std::unique_ptr<Value>* unused : {&clone_job_->base, &clone_job_->clone}) {
    Value& value = allocator_.adopt(std::move(*unused));
    value.add_reference();
    allocator_.release(value);
  }
  clone_job_.reset();
  clone_target_ = nullptr;
  resume();
}

}  // namespace keelkv::store
