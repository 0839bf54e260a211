#include "io/event_loop.h"

#include <sys/eventfd.h>
#include <sys/prctl.h>

#include "base/check.h"
#include "io/backend.h"
#include "io/core_pinner.h"
#include "io/watcher.h"

namespace keelkv::io {
namespace {

constexpr Duration kLongIterationDuration = 250us;

}  // namespace

Mailbox::Mailbox() : wake_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  KEELKV_CHECK(wake_event_.is_valid(), "eventfd failed with errno {}", errno);
}

void Mailbox::post(Task task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    has_tasks_ = true;
  }
  if (is_sleeping_ && is_sleeping_.exchange(false)) eventfd_write(wake_event_.get(), 1);
}

void Timer::start_at(MonotonicTime deadline) {
  unlink();
  deadline_ = deadline;
  period_ = {};
  loop_.timers_.insert(*this);
}

void Timer::start_periodic(Duration period) {
  start_after(period);
  period_ = period;
}

void IterationHook::schedule() {
  if (is_linked() && !is_for_next_iteration_) return;
  unlink();
  is_for_next_iteration_ = false;
  loop_.hooks_.push_back(*this);
}

void IterationHook::schedule_next_iteration() {
  if (is_linked()) return;
  is_for_next_iteration_ = true;
  loop_.next_iteration_hooks_.push_back(*this);
}

EventLoop::EventLoop(const EventLoopOptions& options)
    : options_(options),
      mailbox_(std::make_shared<Mailbox>()),
      backend_(make_backend(options.backend)),
      // Edge-triggered, so the counter need not be read.
      wake_watcher_(std::make_unique<Watcher>(*backend_, mailbox_->wake_event_.get(),
                                              EPOLLIN | EPOLLET, [](std::uint32_t) {})) {}

EventLoop::~EventLoop() {
  // The tasks may own objects that refer to this loop.
  while (mailbox_->has_tasks_) {
    std::vector<Task> discarded_tasks;
    const std::lock_guard lock(mailbox_->mutex_);
    discarded_tasks.swap(mailbox_->tasks_);
    mailbox_->has_tasks_ = false;
  }
}

void EventLoop::run() {
  // The default timer slack of 50 microseconds would be added to every short timer.
  prctl(PR_SET_TIMERSLACK, 1000UL);
  if (options_.should_pin_thread) {
    core_pinner_ = std::make_unique<CorePinner>(options_.shared_core_fraction);
  }
  run_until([this] { return is_stopped_; });
  core_pinner_.reset();
  is_stopped_ = false;
}

bool EventLoop::run_until(const std::function<bool()>& condition, MonotonicTime deadline) {
  while (!condition()) {
    if (deadline != MonotonicTime::max() && MonotonicClock::now() >= deadline) return false;
    run_iteration(deadline);
  }
  return true;
}

void EventLoop::stop() {
  // The loop's thread may destroy the loop before post() returns.
  const std::shared_ptr<Mailbox> mailbox = mailbox_;
  mailbox->post([this] { is_stopped_ = true; });
}

void EventLoop::flush_streams() { backend_->flush_sockets(); }

void EventLoop::run_iteration(MonotonicTime deadline) {
  hooks_.splice(hooks_.end(), next_iteration_hooks_);
  wait_for_events(deadline);
  backend_->dispatch_events();
  run_posted_tasks();
  run_timers();
  run_hooks();
  backend_->finish_iteration();
}

void EventLoop::wait_for_events(MonotonicTime deadline) {
  if (!timers_.empty()) deadline = std::min(deadline, timers_.begin()->deadline_);
  MonotonicTime now = MonotonicClock::now();
  Duration timeout{};
  // After a long iteration, events are likely. Polling for them keeps the time in which io_uring
  // receives their bytes from counting as idle.
  const bool was_long_iteration = now - kLongIterationDuration > get_busy_since();
  if (hooks_.empty() && !backend_->has_pending_work() && now >= busy_poll_deadline_ &&
      !was_long_iteration) {
    mailbox_->is_sleeping_ = true;
    if (!mailbox_->has_tasks_) timeout = std::clamp<Duration>(deadline - now, {}, 1h);
  }
  busy_since_.store(MonotonicTime::max(), std::memory_order_relaxed);
  const bool has_events = backend_->wait_for_events(timeout);
  mailbox_->is_sleeping_.store(false, std::memory_order_relaxed);
  if (timeout > Duration::zero() || !has_events) {
    const MonotonicTime wait_start = std::exchange(now, MonotonicClock::now());
    idle_duration_ += now - wait_start;
  }
  busy_since_.store(now, std::memory_order_relaxed);
  if (core_pinner_) core_pinner_->update(now, idle_duration_, wakeup_count_);
  if (!has_events) return;
  ++wakeup_count_;
  const bool is_pinned = core_pinner_ && core_pinner_->is_pinned();
  busy_poll_deadline_ = now + std::max(options_.busy_poll_duration,
                                       is_pinned ? options_.pinned_poll_duration : Duration());
}

void EventLoop::run_posted_tasks() {
  if (!mailbox_->has_tasks_) return;
  {
    const std::lock_guard lock(mailbox_->mutex_);
    running_tasks_.swap(mailbox_->tasks_);
    mailbox_->has_tasks_ = false;
  }
  for (Task& task : running_tasks_) task();
  running_tasks_.clear();
}

void EventLoop::run_timers() {
  // Only timers that were due when the wait ended run. After a long handler or a pause, input that
  // arrived meanwhile is therefore handled before the timeouts that it would cancel.
  const MonotonicTime due_time = get_busy_since();
  decltype(timers_) due_timers;
  while (!timers_.empty() && timers_.begin()->deadline_ <= due_time) {
    Timer& timer = *timers_.begin();
    timer.unlink();
    due_timers.insert(timer);
  }
  while (!due_timers.empty()) {
    Timer& timer = *due_timers.begin();
    timer.unlink();
    if (timer.period_ > Duration::zero()) timer.start_periodic(timer.period_);
    timer.callback_();
  }
}

void EventLoop::run_hooks() {
  while (!hooks_.empty()) {
    IterationHook& hook = hooks_.front();
    hook.unlink();
    hook.callback_();
  }
}

}  // namespace keelkv::io
