#pragma once

#include <memory>

#include "io/thread_pool.h"
#include "server/executor/offload_thread.h"

namespace keelkv::server {

// Represents the OffloadThread of one port on an event loop. The thread starts with its first task.
class WorkerOffloadThread final : public OffloadThread {
 public:
  explicit WorkerOffloadThread(io::EventLoop& loop);
  ~WorkerOffloadThread() override;

  void start_task(std::move_only_function<void()> task) override;
  void call_on_worker(absl::FunctionRef<void()> action) override;
  void run_exclusively(absl::FunctionRef<void()> action) override;
  void finish_tasks() override;

 private:
  struct Channel;

  // Returns false, and tries again later, if no thread is available.
  bool ensure_thread_runs();
  void post_action(absl::FunctionRef<void()> action, bool pauses_worker);

  std::shared_ptr<io::Mailbox> mailbox_;
  const std::shared_ptr<Channel> channel_;
  // Only the tasks use these two.
  MonotonicTime last_call_time_;
  int frequent_call_count_ = 0;
  io::Timer start_timer_;
  io::ThreadPool thread_{"offload", 0};
};

}  // namespace keelkv::server
