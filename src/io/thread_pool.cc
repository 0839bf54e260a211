#include "io/thread_pool.h"

#include <pthread.h>
#include <sys/resource.h>

#include "io/thread_confiner.h"

namespace keelkv::io {
namespace {

constexpr int kBackgroundNiceValue = 10;

}  // namespace

void set_thread_name(std::string_view name) {
  pthread_setname_np(pthread_self(), std::string(name.substr(0, 15)).c_str());
}

void configure_new_thread(std::string_view name, ThreadPriority priority) {
  set_thread_name(name);
  ThreadConfiner::unpin_new_thread();
  if (priority == ThreadPriority::kBackground) {
    setpriority(PRIO_PROCESS, gettid(), kBackgroundNiceValue);
  }
}

ThreadPool::ThreadPool(const std::string& name, std::size_t thread_count, ThreadPriority priority) {
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, name, priority] {
      configure_new_thread(name, priority);
      run_tasks();
    });
  }
}

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  task_available_.notify_all();
}

void ThreadPool::submit(Task task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  task_available_.notify_one();
}

void ThreadPool::run_tasks() {
  while (true) {
    std::unique_lock lock(mutex_);
    task_available_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    if (tasks_.empty()) return;
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace keelkv::io
