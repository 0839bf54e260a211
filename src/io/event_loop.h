// This file defines one thread's event loop. Every object that takes an EventLoop belongs to that
// loop's thread, must be destroyed before the loop, and may be destroyed inside any callback, its
// own included.
//
// This file defines an iteration: wait for I/O and run its handlers; run posted tasks; run due
// timers; run scheduled hooks and due batch hooks; send the output of streams; run background jobs.
#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/clock.h"
#include "base/histogram.h"
#include "base/result.h"
#include "io/background_job.h"
#include "io/file_descriptor.h"

namespace keelkv::io {

class Backend;
class CorePinner;
class EventLoop;

using Task = std::move_only_function<void()>;

// Represents the thread-safe entry point of a loop. It outlives the loop, whose tasks are then
// never run.
class Mailbox {
 public:
  Mailbox();

  // Runs `task` on the loop's thread, in posting order. Makes a system call only if the loop
  // sleeps.
  void post(Task task);

 private:
  friend class EventLoop;

  FileDescriptor wake_event_;
  std::mutex mutex_;
  std::vector<Task> tasks_;
  std::atomic<bool> has_tasks_ = false;
  std::atomic<bool> is_sleeping_ = false;
};

// Calls `callback` at or after a deadline.
class Timer : public boost::intrusive::set_base_hook<
                  boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  Timer(EventLoop& loop, std::function<void()> callback)
      : loop_(loop), callback_(std::move(callback)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  // Each replaces the previous deadline.
  void start_at(MonotonicTime deadline);
  void start_after(Duration delay) { start_at(MonotonicClock::now() + delay); }
  void start_periodic(Duration period);

  void cancel() { unlink(); }
  bool is_running() const { return is_linked(); }
  MonotonicTime get_deadline() const { return deadline_; }

  bool operator<(const Timer& other) const { return deadline_ < other.deadline_; }

 private:
  friend class EventLoop;

  EventLoop& loop_;
  std::function<void()> callback_;
  MonotonicTime deadline_;
  Duration period_{};
};

// Calls `callback` once after an iteration's input, however often it was scheduled: the place to
// batch work. Scheduling allocates nothing.
class IterationHook : public boost::intrusive::list_base_hook<
                          boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  IterationHook(EventLoop& loop, std::function<void()> callback)
      : loop_(loop), callback_(std::move(callback)) {}
  IterationHook(const IterationHook&) = delete;
  IterationHook& operator=(const IterationHook&) = delete;

  // Runs the callback in this iteration, after the hooks scheduled before it.
  void schedule();

  // Runs the callback in the next iteration, which then polls without sleeping. It is meant for
  // work that proceeds in slices between I/O.
  void schedule_next_iteration();

  void cancel() { unlink(); }

 private:
  friend class EventLoop;

  EventLoop& loop_;
  std::function<void()> callback_;
  bool is_for_next_iteration_ = false;
};

// Calls `callback` to send what has accumulated for peers. A busy loop calls it at most once for
// each `interval`, however short its iterations are. A loop without other work calls it at once.
// See journal/peer-batches.md.
class BatchHook : public boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  BatchHook(EventLoop& loop, Duration interval, std::function<void()> callback)
      : loop_(loop), interval_(interval), callback_(std::move(callback)) {}
  BatchHook(const BatchHook&) = delete;
  BatchHook& operator=(const BatchHook&) = delete;

  void schedule();

 private:
  friend class EventLoop;

  EventLoop& loop_;
  const Duration interval_;
  std::function<void()> callback_;
  MonotonicTime last_call_time_;
};

// Pinned threads leave this part of a process's cores to interrupts and to its other threads.
inline constexpr double kSharedCoreFraction = 0.25;

struct EventLoopOptions {
  // After an iteration that handled I/O, poll for this long before sleeping.
  Duration busy_poll_duration{};
  // Makes run() give its thread a core of its own while it is busy. See CorePinner.
  bool should_pin_thread = false;
  double shared_core_fraction = kSharedCoreFraction;
  // Takes the place of a shorter busy_poll_duration while the thread has a core of its own.
  Duration pinned_poll_duration{};
  // If set, the loop reads its input again before it has sent to many ordinary streams.
  bool should_limit_sending = false;
};

// These are totals since the loop's construction.
struct LoopStatistics {
  Duration idle_duration{};     // The loop slept, or polled in vain.
  Duration receive_duration{};  // It ran I/O handlers.
  Duration execute_duration{};  // It ran tasks, timers and hooks, and sent their batches.
  Duration send_duration{};     // It sent the output that no batch hook had sent.
  Duration background_duration{};
  // This is the integral over time of the loop's delay, which is how long it needs to serve every
  // ready stream once. The unit is square seconds.
  double delay_integral = 0;

  Duration get_foreground_duration() const {
    return receive_duration + execute_duration + send_duration;
  }
};

class EventLoop {
 public:
  explicit EventLoop(const EventLoopOptions& options = {});
  ~EventLoop();

  // Runs until stop().
  void run();

  // Runs until `condition` holds or `deadline` passes, and returns whether it holds.
  bool run_until(const std::function<bool()>& condition,
                 MonotonicTime deadline = MonotonicTime::max());

  // Thread-safe.
  void stop();
  void post(Task task) { mailbox_->post(std::move(task)); }
  const std::shared_ptr<Mailbox>& get_mailbox() const { return mailbox_; }

  // Thread-safe. Returns when the running iteration began, or MonotonicTime::max() while the loop
  // waits for events. A watchdog finds a stalled thread with it.
  MonotonicTime get_busy_since() const { return busy_since_.load(std::memory_order_relaxed); }

  // Returns the total time spent waiting for events, sleeping or polling in vain. It is meant for
  // measuring utilization.
  Duration get_idle_duration() const { return statistics_.idle_duration; }
  const LoopStatistics& get_statistics() const { return statistics_; }
  // Returns the nanoseconds of the iterations that had foreground work.
  const Histogram& get_iteration_durations() const { return iteration_durations_; }
  std::uint64_t get_iteration_index() const { return iteration_index_; }

  // These send output now instead of at the end of the iteration, and run no callback.
  void flush_streams();
  void flush_urgent_streams();

  BackgroundScheduler& get_background_scheduler() { return background_scheduler_; }

  Backend& get_backend() { return *backend_; }

 private:
  friend class BatchHook;
  friend class IterationHook;
  friend class Timer;

  using ConstantTimeSize = boost::intrusive::constant_time_size<false>;
  using HookList = boost::intrusive::list<IterationHook, ConstantTimeSize>;

  void run_iteration(MonotonicTime deadline);
  // Returns whether there are events.
  bool wait_for_events(MonotonicTime deadline);
  void run_posted_tasks();
  void run_timers();
  void run_hooks();
  void run_batch_hooks(bool is_idle);
  void send_output(Duration max_duration);
  void record_delay(MonotonicTime start_time, MonotonicTime end_time, bool has_input_left);
  void run_background_jobs(bool is_idle);

  const EventLoopOptions options_;
  boost::intrusive::multiset<Timer, ConstantTimeSize> timers_;
  HookList hooks_;
  HookList next_iteration_hooks_;
  boost::intrusive::list<BatchHook, ConstantTimeSize> batch_hooks_;
  std::shared_ptr<Mailbox> mailbox_;
  std::unique_ptr<Backend> backend_;
  std::unique_ptr<class Watcher> wake_watcher_;
  BackgroundScheduler background_scheduler_;
  std::vector<Task> running_tasks_;
  std::atomic<MonotonicTime> busy_since_ = MonotonicTime::max();
  MonotonicTime busy_poll_deadline_;
  std::unique_ptr<CorePinner> core_pinner_;

  // Every iteration since this time has left input unread or unexecuted.
  MonotonicTime backlog_start_time_ = MonotonicTime::max();
  std::size_t flushed_count_ = 0;  // The running iteration has sent to this many ordinary streams.

  LoopStatistics statistics_;
  Histogram iteration_durations_;
  std::uint64_t iteration_index_ = 0;
  std::uint64_t wakeup_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace keelkv::io
