#include "support/stepped_offload_thread.h"

#include <utility>

namespace keelkv::server {

void SteppedOffloadThread::run_step() {
  if (has_task()) advance_task();
  if (has_task()) schedule_step_();
}

void SteppedOffloadThread::start_task(std::move_only_function<void()> task) {
  if (!has_task()) schedule_step_();
  tasks_.push_back(std::move(task));
}

void SteppedOffloadThread::call_on_worker(absl::FunctionRef<void()> action) {
  pending_action_ = &action;
  pass_turn(false);
  wait_for_turn(true);
}

void SteppedOffloadThread::finish_tasks() {
  while (has_task()) advance_task();
}

void SteppedOffloadThread::advance_task() {
  if (pending_action_ != nullptr) return (*std::exchange(pending_action_, nullptr))();
  pass_turn(true);
  if (!thread_.joinable()) {
    thread_ = std::thread([this] {
      std::exchange(tasks_.front(), nullptr)();
      has_task_ended_ = true;
      pass_turn(false);
    });
  }
  wait_for_turn(false);
  if (!std::exchange(has_task_ended_, false)) return;
  thread_.join();
  tasks_.pop_front();
}

void SteppedOffloadThread::pass_turn(bool is_for_task) {
  const std::lock_guard lock(mutex_);
  is_turn_of_task_ = is_for_task;
  turn_changed_.notify_one();
}

void SteppedOffloadThread::wait_for_turn(bool is_for_task) {
  std::unique_lock lock(mutex_);
  turn_changed_.wait(lock, [&] { return is_turn_of_task_ == is_for_task; });
}

}  // namespace keelkv::server
