#include "server/worker_offload_thread.h"

#include <sched.h>
#include <unistd.h>

namespace keelkv::server {
namespace {

// A new thread inherits the CPUs of its creator, and must not compete with a pinned worker.
void use_process_affinity() {
  cpu_set_t cpus;
  if (sched_getaffinity(getpid(), sizeof(cpus), &cpus) == 0) {
    sched_setaffinity(0, sizeof(cpus), &cpus);
  }
}

}  // namespace

struct WorkerOffloadThread::Channel {
  // The action runs without the lock, because it may start the next task.
  void run_pending_action(std::unique_lock<std::mutex>& lock) {
    if (pending_action == nullptr) return;
    lock.unlock();
    (*pending_action)();
    lock.lock();
    pending_action = nullptr;
    state_changed.notify_all();
  }

  std::mutex mutex;
  std::condition_variable state_changed;
  const absl::FunctionRef<void()>* pending_action = nullptr;
  std::size_t task_count = 0;
};

WorkerOffloadThread::WorkerOffloadThread(io::EventLoop& loop)
    : mailbox_(loop.get_mailbox()), channel_(std::make_shared<Channel>()) {}

WorkerOffloadThread::~WorkerOffloadThread() = default;

void WorkerOffloadThread::start_task(std::move_only_function<void()> task) {
  if (!thread_) thread_.emplace("offload", 1).submit(use_process_affinity);
  {
    const std::lock_guard lock(channel_->mutex);
    ++channel_->task_count;
  }
  thread_->submit([this, task = std::move(task)]() mutable {
    std::exchange(task, nullptr)();
    const std::lock_guard lock(channel_->mutex);
    --channel_->task_count;
    channel_->state_changed.notify_all();
  });
}

void WorkerOffloadThread::call_on_worker(absl::FunctionRef<void()> action) {
  std::unique_lock lock(channel_->mutex);
  channel_->pending_action = &action;
  channel_->state_changed.notify_all();
  mailbox_->post([channel = channel_] {
    std::unique_lock worker_lock(channel->mutex);
    channel->run_pending_action(worker_lock);
  });
  channel_->state_changed.wait(lock, [this] { return channel_->pending_action == nullptr; });
}

void WorkerOffloadThread::finish_tasks() {
  std::unique_lock lock(channel_->mutex);
  while (channel_->task_count > 0) {
    channel_->state_changed.wait(
        lock, [this] { return channel_->task_count == 0 || channel_->pending_action != nullptr; });
    channel_->run_pending_action(lock);
  }
}

}  // namespace keelkv::server
