#include "io/thread_confiner.h"

#include <sys/resource.h>
#include <unistd.h>

#include <condition_variable>
#include <cstring>
#include <filesystem>
#include <vector>

#include "base/logging.h"
#include "io/cores.h"
#include "io/thread_pool.h"

namespace keelkv::io {
namespace {

constexpr Duration kPeriod = 200ms;
// If the confined threads together wait longer than this in one period, as those that load a
// snapshot do, they get all cores for kReleaseDuration.
constexpr Duration kMaxRunQueueDuration = kPeriod / 2;
constexpr Duration kReleaseDuration = 2s;

std::mutex instance_mutex;
std::weak_ptr<ThreadConfiner> weak_instance;

std::vector<pid_t> list_threads() {
  std::vector<pid_t> threads;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; entry != end;
       entry.increment(error)) {
    threads.push_back(std::stoi(entry->path().filename()));
  }
  return threads;
}

bool is_deferrable(pid_t thread) {
  return getpriority(PRIO_PROCESS, thread) == ThreadConfiner::kDeferrableNiceValue;
}

// The kernel intersects an affinity with the cpuset. This changes that of the calling thread.
bool can_use_cores(const cpu_set_t& cores) {
  sched_setaffinity(0, sizeof(cores), &cores);
  const cpu_set_t granted_cores = get_thread_cores();
  return CPU_EQUAL(&granted_cores, &cores);
}

}  // namespace

std::shared_ptr<ThreadConfiner> ThreadConfiner::acquire_instance() {
  const std::lock_guard lock(instance_mutex);
  std::shared_ptr<ThreadConfiner> instance = weak_instance.lock();
  if (!instance) weak_instance = instance = std::make_shared<ThreadConfiner>(get_thread_cores());
  return instance;
}

void ThreadConfiner::unpin_new_thread() {
  std::unique_lock lock(instance_mutex);
  const std::shared_ptr<ThreadConfiner> instance = weak_instance.lock();
  lock.unlock();
  if (instance) instance->unpin_thread();
}

ThreadConfiner::ThreadConfiner(const cpu_set_t& allowed_cores)
    : allowed_cores_(allowed_cores),
      shared_cores_(allowed_cores_),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

ThreadConfiner::~ThreadConfiner() = default;

bool ThreadConfiner::pin_thread(int core) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  const std::lock_guard lock(mutex_);
  if (has_lost_cores_ || sched_setaffinity(0, sizeof(cores), &cores) != 0) return false;
  pinned_threads_.insert(gettid());
  return true;
}

void ThreadConfiner::unpin_thread() {
  const std::lock_guard lock(mutex_);
  sched_setaffinity(0, sizeof(shared_cores_), &shared_cores_);
  pinned_threads_.erase(gettid());
}

void ThreadConfiner::run(const std::stop_token& stop_token) {
  set_thread_name("confiner");
  MonotonicTime release_end_time;
  bool had_pinned_thread = false;
  while (can_use_cores(allowed_cores_)) {
    std::unique_lock lock(mutex_);
    sched_setaffinity(0, sizeof(shared_cores_), &shared_cores_);
    std::condition_variable_any().wait_for(lock, stop_token, kPeriod, [] { return false; });
    if (stop_token.stop_requested()) return;
    const bool has_pinned_thread = !pinned_threads_.empty();
    lock.unlock();
    const MonotonicTime now = MonotonicClock::now();
    if (!has_pinned_thread || now < release_end_time) {
      run_queue_durations_.clear();
    } else if (measure_run_queue_duration() > kMaxRunQueueDuration) {
      release_end_time = now + kReleaseDuration;
    }
    // This is repeated for the threads that a pinned thread has started, which inherit its core.
    if (std::exchange(had_pinned_thread, has_pinned_thread) || has_pinned_thread) {
      const bool is_released = !has_pinned_thread || now < release_end_time;
      const cpu_set_t unreserved_cores = find_unreserved_cores();
      confine_threads(is_released ? allowed_cores_ : unreserved_cores, unreserved_cores);
    }
  }
  log_warning("the process's cpuset has lost cores, so its threads are no longer pinned");
  {
    const std::lock_guard lock(mutex_);
    has_lost_cores_ = true;
  }
  cpu_set_t all_cores;
  std::memset(&all_cores, 0xFF, sizeof(all_cores));
  confine_threads(all_cores, all_cores);
}

Duration ThreadConfiner::measure_run_queue_duration() {
  const std::map<pid_t, Duration> previous_totals = std::exchange(run_queue_durations_, {});
  Duration sum{};
  for (const pid_t thread : list_threads()) {
    if (const std::lock_guard lock(mutex_); pinned_threads_.contains(thread)) continue;
    if (is_deferrable(thread)) continue;
    const Duration total = read_run_queue_duration(open_scheduler_statistics(thread));
    run_queue_durations_[thread] = total;
    if (const auto previous = previous_totals.find(thread); previous != previous_totals.end()) {
      sum += std::max(total - previous->second, Duration::zero());
    }
  }
  return sum;
}

cpu_set_t ThreadConfiner::find_unreserved_cores() const {
  const cpu_set_t cores = remove_reserved_cores(allowed_cores_);
  return CPU_COUNT(&cores) > 0 ? cores : allowed_cores_;
}

void ThreadConfiner::confine_threads(const cpu_set_t& cores, const cpu_set_t& deferrable_cores) {
  {
    const std::lock_guard lock(mutex_);
    shared_cores_ = cores;
  }
  for (const pid_t thread : list_threads()) {
    const std::lock_guard lock(mutex_);
    if (has_lost_cores_ || !pinned_threads_.contains(thread)) {
      sched_setaffinity(thread, sizeof(cores), is_deferrable(thread) ? &deferrable_cores : &cores);
    }
  }
}

}  // namespace keelkv::io
