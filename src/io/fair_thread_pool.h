#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "io/event_loop.h"

namespace keelkv::io {

// Runs the tasks of many queues at background priority, so that no queue waits for another. A queue
// can always run one task, for which the pool adds a thread if it must. It runs further ones while
// fewer than `shared_thread_count` tasks are running. See journal/background-fairness.md.
class FairThreadPool {
 public:
  FairThreadPool(std::string name, std::size_t shared_thread_count);
  // Runs the queued tasks first.
  ~FairThreadPool();

  // Thread-safe. The tasks of a queue start in submission order. The submitter bounds their number.
  void submit(std::uint64_t queue_id, Task task);

 private:
  struct Queue {
    std::deque<Task> tasks;
    std::size_t running_count = 0;
  };

  // These two require the lock.
  void add_thread();
  Queue* find_runnable_queue();

  void run_tasks();

  const std::string name_;
  const std::size_t shared_thread_count_;
  std::mutex mutex_;
  std::condition_variable has_changed_;
  std::map<std::uint64_t, Queue> queues_;
  std::size_t running_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace keelkv::io
