#include "io/fair_thread_pool.h"

#include "base/thread_start.h"
#include "io/thread_pool.h"

namespace keelkv::io {

FairThreadPool::FairThreadPool(std::string name, std::size_t shared_thread_count)
    : name_(std::move(name)), shared_thread_count_(shared_thread_count) {
  const std::lock_guard lock(mutex_);
  add_thread();
}

FairThreadPool::~FairThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_changed_.notify_all();
}

void FairThreadPool::submit(std::uint64_t queue_id, Task task) {
  {
    const std::lock_guard lock(mutex_);
    queues_[queue_id].tasks.push_back(std::move(task));
  }
  has_changed_.notify_one();
}

void FairThreadPool::add_thread() {
  const auto run_thread = [this] {
    configure_new_thread(name_, ThreadPriority::kBackground);
    run_tasks();
  };
  if (threads_.empty()) return threads_.push_back(start_thread(run_thread));
  // Waiting would hold the mutex. The next task tries again.
  if (auto thread = try_start_thread(run_thread)) threads_.push_back(*std::move(thread));
}

// Prefers the queue with the fewest running tasks.
FairThreadPool::Queue* FairThreadPool::find_runnable_queue() {
  Queue* best = nullptr;
  for (auto& [id, queue] : queues_) {
    if (!queue.tasks.empty() && (best == nullptr || queue.running_count < best->running_count)) {
      best = &queue;
    }
  }
  const bool may_run =
      best != nullptr && (best->running_count == 0 || running_count_ < shared_thread_count_);
  return may_run ? best : nullptr;
}

void FairThreadPool::run_tasks() {
  std::unique_lock lock(mutex_);
  while (true) {
    has_changed_.wait(lock, [this] { return is_stopping_ || find_runnable_queue() != nullptr; });
    Queue* const queue = find_runnable_queue();
    if (queue == nullptr) return;
    Task task = std::move(queue->tasks.front());
    queue->tasks.pop_front();
    ++queue->running_count;
    // One thread is always idle. A submitter cannot add it, because a new thread would inherit the
    // core that the submitter is pinned to.
    if (++running_count_ == threads_.size() && !is_stopping_) add_thread();
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
    --queue->running_count;
    --running_count_;
  }
}

}  // namespace keelkv::io
