#include "io/thread_confiner.h"

#include <pthread.h>
#include <unistd.h>

#include <filesystem>
#include <vector>

#include "io/cores.h"
#include "io/thread_pool.h"

namespace keelkv::io {
namespace {

constexpr Duration kPeriod = 200ms;
// If the confined threads together wait longer than this in one period, as those that load a
// snapshot do, they get all cores for kReleaseDuration.
constexpr Duration kMaxRunQueueDuration = kPeriod / 2;
constexpr Duration kReleaseDuration = 2s;

std::vector<pid_t> list_threads() {
  std::vector<pid_t> threads;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; entry != end;
       entry.increment(error)) {
    threads.push_back(std::stoi(entry->path().filename()));
  }
  return threads;
}

// Otherwise a thread that a pinned thread starts would inherit its single core.
void set_affinity_of_new_threads(const cpu_set_t& cores) {
  pthread_attr_t attributes;
  pthread_getattr_default_np(&attributes);
  pthread_attr_setaffinity_np(&attributes, sizeof(cores), &cores);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

}  // namespace

std::shared_ptr<ThreadConfiner> ThreadConfiner::acquire_instance() {
  static std::mutex mutex;
  static std::weak_ptr<ThreadConfiner> weak_instance;
  const std::lock_guard lock(mutex);
  std::shared_ptr<ThreadConfiner> instance = weak_instance.lock();
  if (!instance) weak_instance = instance = std::make_shared<ThreadConfiner>();
  return instance;
}

ThreadConfiner::ThreadConfiner()
    : allowed_cores_(get_thread_cores()),
      shared_cores_(allowed_cores_),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

ThreadConfiner::~ThreadConfiner() = default;

bool ThreadConfiner::pin_thread(int core) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  const std::lock_guard lock(mutex_);
  set_affinity_of_new_threads(shared_cores_);
  if (sched_setaffinity(0, sizeof(cores), &cores) != 0) return false;
  pinned_threads_.insert(gettid());
  state_changed_.notify_one();
  return true;
}

void ThreadConfiner::unpin_thread() {
  const std::lock_guard lock(mutex_);
  sched_setaffinity(0, sizeof(shared_cores_), &shared_cores_);
  pinned_threads_.erase(gettid());
}

void ThreadConfiner::run(const std::stop_token& stop_token) {
  set_thread_name("confiner");
  const auto has_pinned_thread = [this] { return !pinned_threads_.empty(); };
  // Returns whether confinement is still needed after `duration`.
  const auto sleep_for = [&](Duration duration) {
    std::unique_lock lock(mutex_);
    state_changed_.wait_for(lock, stop_token, duration, [] { return false; });
    return has_pinned_thread() && !stop_token.stop_requested();
  };
  while (!stop_token.stop_requested()) {
    run_queue_durations_.clear();
    while (sleep_for(kPeriod) && measure_run_queue_duration() <= kMaxRunQueueDuration) {
      confine_threads(find_unreserved_cores());
    }
    confine_threads(allowed_cores_);
    if (sleep_for({})) sleep_for(kReleaseDuration);
    std::unique_lock lock(mutex_);
    state_changed_.wait(lock, stop_token, has_pinned_thread);
  }
}

Duration ThreadConfiner::measure_run_queue_duration() {
  const std::map<pid_t, Duration> previous_totals = std::exchange(run_queue_durations_, {});
  Duration sum{};
  for (const pid_t thread : list_threads()) {
    if (const std::lock_guard lock(mutex_); pinned_threads_.contains(thread)) continue;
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

void ThreadConfiner::confine_threads(const cpu_set_t& cores) {
  {
    const std::lock_guard lock(mutex_);
    if (CPU_EQUAL(&cores, &shared_cores_)) return;
    shared_cores_ = cores;
    set_affinity_of_new_threads(cores);
  }
  for (const pid_t thread : list_threads()) {
    const std::lock_guard lock(mutex_);
    if (!pinned_threads_.contains(thread)) sched_setaffinity(thread, sizeof(cores), &cores);
  }
}

}  // namespace keelkv::io
