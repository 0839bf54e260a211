#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "server/executor/offload_thread.h"

namespace keelkv::server {

// An OffloadThread that runs only inside run_step(), so that a test decides every interleaving.
class SteppedOffloadThread final : public OffloadThread {
 public:
  // `schedule_step` asks for one later call of run_step().
  explicit SteppedOffloadThread(std::function<void()> schedule_step)
      : schedule_step_(std::move(schedule_step)) {}

  // Runs the task until it needs the worker or ends, or else runs the action for which it waits.
  void run_step();
  bool has_task() const { return !tasks_.empty(); }

  void start_task(std::move_only_function<void()> task) override;
  void call_on_worker(absl::FunctionRef<void()> action) override;
  void finish_tasks() override;

 private:
  void advance_task();
  void pass_turn(bool is_for_task);
  void wait_for_turn(bool is_for_task);

  const std::function<void()> schedule_step_;
  std::deque<std::move_only_function<void()>> tasks_;
  const absl::FunctionRef<void()>* pending_action_ = nullptr;
  bool has_task_ended_ = false;
  std::mutex mutex_;
  std::condition_variable turn_changed_;
  bool is_turn_of_task_ = false;
  std::thread thread_;
};

}  // namespace keelkv::server
