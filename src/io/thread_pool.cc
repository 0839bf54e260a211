#include "io/thread_pool.h"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/thread_start.h"
#include "io/thread_confiner.h"

namespace keelkv::io {
namespace {

constexpr int kBackgroundNiceValue = 10;
constexpr Duration kBackgroundTimeSlice = 10ms;

// This is the kernel's `struct sched_attr`, which glibc declares only from version 2.41 on.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t nice_value = 0;
  std::uint32_t priority = 0;
  std::uint64_t time_slice_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

// A nice value alone lets a thread preempt others when it wakes, and finish its time slice before a
// woken worker runs. SCHED_BATCH prevents the first. From Linux 6.12 on, a longer slice than the
// worker's prevents the second. SCHED_IDLE could starve a thread that holds a lock.
void lower_thread_priority(int nice_value) {
  const SchedulingAttributes attributes{
      .policy = SCHED_BATCH,
      .nice_value = std::max(getpriority(PRIO_PROCESS, 0), nice_value),
      .time_slice_ns = kBackgroundTimeSlice / 1ns};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

void set_thread_name(std::string_view name) {
  pthread_setname_np(pthread_self(), std::string(name.substr(0, 15)).c_str());
}

void configure_new_thread(std::string_view name, ThreadPriority priority) {
  set_thread_name(name);
  ThreadConfiner::unpin_new_thread();
  if (priority == ThreadPriority::kBackground) lower_thread_priority(kBackgroundNiceValue);
  if (priority == ThreadPriority::kDeferrable)
    lower_thread_priority(ThreadConfiner::kDeferrableNiceValue);
}

ThreadPool::ThreadPool(std::string name, std::size_t thread_count, ThreadPriority priority)
    : name_(std::move(name)), priority_(priority) {
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads_.push_back(start_thread([this] { run_tasks(); }));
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

bool ThreadPool::try_add_thread() {
  Result<std::jthread> thread = try_start_thread([this] { run_tasks(); });
  if (!thread) return false;
  threads_.push_back(*std::move(thread));
  return true;
}

void ThreadPool::run_tasks() {
  configure_new_thread(name_, priority_);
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
