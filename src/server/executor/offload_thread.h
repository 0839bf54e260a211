#pragma once

#include <absl/functional/function_ref.h>

#include <functional>

namespace keelkv::server {

// Represents a thread that runs one slow request at a time for a worker.
class OffloadThread {
 public:
  virtual ~OffloadThread() = default;

  // Runs `task` after the earlier ones, and never from inside this call.
  virtual void start_task(std::move_only_function<void()> task) = 0;

  // A task calls this to run `action` on the worker, between two of its events. It waits until
  // then.
  virtual void call_on_worker(absl::FunctionRef<void()> action) = 0;

  // This is like call_on_worker(), but may run `action` on the task's thread while the worker
  // waits.
  virtual void run_exclusively(absl::FunctionRef<void()> action) { call_on_worker(action); }

  // The worker calls this to wait until all tasks have ended. Their actions run meanwhile.
  virtual void finish_tasks() = 0;
};

}  // namespace keelkv::server
