#include "server/worker_offload_thread.h"

#include "base/thread_start.h"

namespace keelkv::server {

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

  void pause_worker(std::unique_lock<std::mutex>& lock) {
    // This is as long as a slice of ordinary requests.
    constexpr Duration kPauseDuration = 400us;
    is_worker_paused = true;
    pause_end_time = MonotonicClock::now() + kPauseDuration;
    state_changed.wait_for(lock, kPauseDuration,
                           [this] { return pending_action != nullptr || task_count == 0; });
    is_worker_paused = false;
  }

  // The lock keeps the worker from resuming during `action`.
  bool try_run_during_pause(absl::FunctionRef<void()> action) {
    const std::lock_guard lock(mutex);
    if (!is_worker_paused || MonotonicClock::now() >= pause_end_time) return false;
    action();
    return true;
  }

  std::mutex mutex;
  std::condition_variable state_changed;
  const absl::FunctionRef<void()>* pending_action = nullptr;
  std::size_t task_count = 0;
  bool is_worker_paused = false;
  MonotonicTime pause_end_time;
};

WorkerOffloadThread::WorkerOffloadThread(io::EventLoop& loop)
    : mailbox_(loop.get_mailbox()),
      channel_(std::make_shared<Channel>()),
      start_timer_(loop, [this] { ensure_thread_runs(); }) {}

WorkerOffloadThread::~WorkerOffloadThread() = default;

void WorkerOffloadThread::start_task(std::move_only_function<void()> task) {
  ensure_thread_runs();
  {
    const std::lock_guard lock(channel_->mutex);
    ++channel_->task_count;
  }
  thread_.submit([this, task = std::move(task)]() mutable {
    std::exchange(task, nullptr)();
    const std::lock_guard lock(channel_->mutex);
    --channel_->task_count;
    channel_->state_changed.notify_all();
  });
}

bool WorkerOffloadThread::ensure_thread_runs() {
  if (thread_.get_thread_count() > 0 || thread_.try_add_thread()) return true;
  start_timer_.start_after(kThreadStartRetryDelay);
  return false;
}

void WorkerOffloadThread::call_on_worker(absl::FunctionRef<void()> action) {
  frequent_call_count_ = 0;
  post_action(action, /*pauses_worker=*/false);
}

// A script may call PUBLISH or TIME in a loop, and a round trip for each call would take up to one
// iteration of the worker. The worker then pauses for a moment instead, which serves many calls.
void WorkerOffloadThread::run_exclusively(absl::FunctionRef<void()> action) {
  constexpr Duration kMaxFrequentCallInterval = 50us;
  constexpr int kMinFrequentCallCount = 8;
  const bool is_frequent = MonotonicClock::now() - last_call_time_ < kMaxFrequentCallInterval;
  frequent_call_count_ =
      std::clamp(frequent_call_count_ + (is_frequent ? 1 : -1), 0, 2 * kMinFrequentCallCount);
  if (!channel_->try_run_during_pause(action)) {
    post_action(action, frequent_call_count_ >= kMinFrequentCallCount);
  }
  last_call_time_ = MonotonicClock::now();
}

void WorkerOffloadThread::post_action(absl::FunctionRef<void()> action, bool pauses_worker) {
  std::unique_lock lock(channel_->mutex);
  channel_->pending_action = &action;
  channel_->state_changed.notify_all();
  mailbox_->post([channel = channel_, pauses_worker] {
    std::unique_lock worker_lock(channel->mutex);
    channel->run_pending_action(worker_lock);
    if (pauses_worker) channel->pause_worker(worker_lock);
  });
  channel_->state_changed.wait(lock, [this] { return channel_->pending_action == nullptr; });
}

void WorkerOffloadThread::finish_tasks() {
  while (start_timer_.is_running() && !ensure_thread_runs()) {
    std::this_thread::sleep_for(kThreadStartRetryDelay);
  }
  std::unique_lock lock(channel_->mutex);
  while (channel_->task_count > 0) {
    channel_->state_changed.wait(
        lock, [this] { return channel_->task_count == 0 || channel_->pending_action != nullptr; });
    channel_->run_pending_action(lock);
  }
}

}  // namespace keelkv::server
