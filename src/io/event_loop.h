// One thread's event loop. Every object that takes an EventLoop belongs to that loop's thread, must
// be destroyed before the loop, and may be destroyed inside any callback, its own included.
//
// An iteration: wait for I/O and run its handlers; run posted tasks; run due timers; run scheduled
// hooks; send the output of all streams.
#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "io/file_descriptor.h"

namespace keelkv::io {

class Backend;
class CorePinner;
class EventLoop;

using Task = std::move_only_function<void()>;

// The thread-safe entry point of a loop. It outlives the loop, whose tasks are then never run.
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

// Calls `callback` once at the end of an iteration, however often it was scheduled: the place to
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

  // Runs the callback in the next iteration, which then polls without sleeping. For work that
  // proceeds in slices between I/O.
  void schedule_next_iteration();

  void cancel() { unlink(); }

 private:
  friend class EventLoop;

  EventLoop& loop_;
  std::function<void()> callback_;
  bool is_for_next_iteration_ = false;
};

enum class BackendKind { kEpoll, kIoUring };

// BackendKind::kIoUring needs Linux 6.1, and Docker's default profile blocks it.
Status check_io_uring_support();

struct EventLoopOptions {
  BackendKind backend = BackendKind::kEpoll;
  // After an iteration that handled I/O, poll for this long before sleeping.
  Duration busy_poll_duration{};
  // Makes run() give its thread a core of its own while it is busy. See CorePinner.
  bool should_pin_thread = false;
  // The part of the process's cores that pinned threads leave to interrupts and other threads.
  double shared_core_fraction = 0.25;
  // Takes the place of a shorter busy_poll_duration while the thread has a core of its own.
  Duration pinned_poll_duration{};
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

  // Total time spent waiting for events, sleeping or polling in vain. For measuring utilization.
  Duration get_idle_duration() const { return idle_duration_; }

  // Sends all stream output now instead of at the end of the iteration. Runs no callback.
  void flush_streams();

  Backend& get_backend() { return *backend_; }

 private:
  friend class IterationHook;
  friend class Timer;

  using ConstantTimeSize = boost::intrusive::constant_time_size<false>;
  using HookList = boost::intrusive::list<IterationHook, ConstantTimeSize>;

  void run_iteration(MonotonicTime deadline);
  void wait_for_events(MonotonicTime deadline);
  void run_posted_tasks();
  void run_timers();
  void run_hooks();

  const EventLoopOptions options_;
  boost::intrusive::multiset<Timer, ConstantTimeSize> timers_;
  HookList hooks_;
  HookList next_iteration_hooks_;
  std::shared_ptr<Mailbox> mailbox_;
  std::unique_ptr<Backend> backend_;
  std::unique_ptr<class Watcher> wake_watcher_;
  std::vector<Task> running_tasks_;
  std::atomic<MonotonicTime> busy_since_ = MonotonicTime::max();
  MonotonicTime busy_poll_deadline_;
  std::unique_ptr<CorePinner> core_pinner_;

  Duration idle_duration_{};
  std::uint64_t wakeup_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace keelkv::io
