#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "store/allocator.h"
#include "store/task_runner.h"

namespace keelkv::store {

// Returns the layered values of one Database to their plain form, which is smaller and faster. It
// merges a value's changes once its base is no longer shared. A changed value that shares its base
// with a copy first gets a clone of that base, which another thread builds.
class LayerMerger {
 public:
  explicit LayerMerger(Allocator& allocator) : allocator_(allocator) {}
  LayerMerger(const LayerMerger&) = delete;
  LayerMerger& operator=(const LayerMerger&) = delete;
  ~LayerMerger();

  // Without a runner, run_step() clones a base itself.
  void set_task_runner(TaskRunner runner) { task_runner_ = std::move(runner); }

  // Does nothing if `value` is not layered or has been added already.
  void add_value(Value& value);
  // Follows each change of a layered value, and merges more than a change can add. The caller
  // accounts for the value's memory.
  void handle_change(Value& value);

  // Examines every value again, because a base may have lost its other references.
  void resume() { unexamined_count_ = values_.size(); }
  bool has_work() const { return unexamined_count_ > 0 || (clone_job_ && clone_job_->is_done); }
  void run_step();

 private:
  struct CloneJob {
    std::unique_ptr<Value> base;
    std::unique_ptr<Value> clone;
    std::atomic<bool> is_done = false;
  };

  void start_clone(Value& value);
  void finish_clone();

  Allocator& allocator_;
  TaskRunner task_runner_;
  // The merger holds a reference to each. The first `unexamined_count_` may be able to progress.
  std::deque<Value*> values_;
  std::size_t unexamined_count_ = 0;
  std::shared_ptr<CloneJob> clone_job_;
  // This is the value that waits for `clone_job_`. It is null if it was deleted.
  Value* clone_target_ = nullptr;
};

}  // namespace keelkv::store
