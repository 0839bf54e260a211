#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "io/event_loop.h"

namespace keelkv::io {

// Names the calling thread for profilers and debuggers, truncated to 15 characters.
void set_thread_name(std::string_view name);

enum class ThreadPriority {
  kNormal,
  kBackground,
  kDeferrable,  // It stays off the cores of pinned threads, however long it waits for another.
};

// Names the calling thread, and moves it off a pinned creator's core. Its cores and
// `priority` also apply to the threads that it starts.
void configure_new_thread(std::string_view name, ThreadPriority priority);

// Runs blocking or long tasks away from the event loops, in submission order. The submitter bounds
// the queue. The destructor runs the queued tasks first.
class ThreadPool {
 public:
  ThreadPool(std::string name, std::size_t thread_count,
             ThreadPriority priority = ThreadPriority::kNormal);
  ~ThreadPool();

  // Thread-safe.
  void submit(Task task);

  // An event loop, which must not wait for a thread, creates a pool without threads and calls this.
  // Returns false if no thread is available.
  bool try_add_thread();
  std::size_t get_thread_count() const { return threads_.size(); }

 private:
  void run_tasks();

  const std::string name_;
  const ThreadPriority priority_;
  std::mutex mutex_;
  std::condition_variable task_available_;
  std::deque<Task> tasks_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace keelkv::io
