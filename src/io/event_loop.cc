#include "io/event_loop.h"

#include <sys/eventfd.h>
#include <sys/prctl.h>

#include "base/check.h"
#include "io/backend.h"
#include "io/core_pinner.h"
#include "io/watcher.h"

namespace keelkv::io {
namespace {

// A worker's loop sends for at most this multiple of the time that the iteration spent on input,
// but for at least kMinSendDuration. Otherwise clients that wait for their replies form one group,
// which is read, committed and answered in turn while the other stages idle
// (journal/saturated-shard.md).
constexpr int kSendDurationFactor = 2;
constexpr Duration kMinSendDuration = 100us;
// A pinned loop that is this busy polls for kSaturatedPollDuration before it sleeps. Its short
// sleeps would save little CPU time, and each wake-up costs the waker about as much as the send
// itself (journal/log-tail-latency.md).
constexpr double kSaturatedUtilization = 0.6;
constexpr Duration kSaturatedPollDuration = 300us;
// A single stall counts for at most this long toward the mean delay.
constexpr Duration kMaxDelayWeight = 1ms;
constexpr Duration kMaxDelay = 10ms;

Duration choose_poll_duration(const EventLoopOptions& options, const CorePinner* pinner) {
  if (pinner == nullptr || !pinner->is_pinned()) return options.busy_poll_duration;
  const bool is_saturated = pinner->get_utilization() >= kSaturatedUtilization;
  return std::max({options.busy_poll_duration, options.pinned_poll_duration,
                   is_saturated ? kSaturatedPollDuration : Duration()});
}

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

void BatchHook::schedule() {
  if (!is_linked()) loop_.batch_hooks_.push_back(*this);
}

EventLoop::EventLoop(const EventLoopOptions& options)
    : options_(options),
      mailbox_(std::make_shared<Mailbox>()),
      backend_(std::make_unique<Backend>()) {
  // It is edge-triggered, so the counter need not be read.
  wake_watcher_ = std::make_unique<Watcher>(*backend_, mailbox_->wake_event_.get(),
                                            EPOLLIN | EPOLLET, [](std::uint32_t) {});
}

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

void EventLoop::flush_urgent_streams() { backend_->flush_urgent_sockets(); }

void EventLoop::run_iteration(MonotonicTime deadline) {
  ++iteration_index_;
  flushed_count_ = 0;
  hooks_.splice(hooks_.end(), next_iteration_hooks_);
  const bool is_idle = !wait_for_events(deadline) && hooks_.empty() && !mailbox_->has_tasks_ &&
                       backend_->get_unflushed_count() == 0;
  const bool has_unreported_events = backend_->may_have_unreported_events();
  const MonotonicTime start_time = get_busy_since();
  MonotonicTime now = start_time;
  const auto finish_phase = [&now](Duration& total_duration) {
    const MonotonicTime phase_start_time = std::exchange(now, MonotonicClock::now());
    total_duration += now - phase_start_time;
  };

  backend_->dispatch_events();
  finish_phase(statistics_.receive_duration);
  run_posted_tasks();
  run_timers();
  run_hooks();
  run_batch_hooks(is_idle && !background_scheduler_.has_jobs());
  finish_phase(statistics_.execute_duration);
  // What arrives during the sends has not been left over, although it waits for the next iteration.
  const bool has_input_left = has_unreported_events || !next_iteration_hooks_.empty();
  send_output(std::max(kSendDurationFactor * (now - start_time), kMinSendDuration));
  finish_phase(statistics_.send_duration);

  const bool is_overloaded = has_unreported_events || !next_iteration_hooks_.empty();
  background_scheduler_.record_foreground_work(now - start_time, is_overloaded);
  if (background_scheduler_.has_jobs()) {
    run_background_jobs(is_idle);
    finish_phase(statistics_.background_duration);
  }
  if (is_idle) return;
  iteration_durations_.record((now - start_time).count());
  record_delay(start_time, now, has_input_left);
}

void EventLoop::record_delay(MonotonicTime start_time, MonotonicTime end_time,
                             bool has_input_left) {
  const Duration duration = end_time - start_time;
  const MonotonicTime cycle_start_time = std::min(backlog_start_time_, start_time);
  backlog_start_time_ = has_input_left ? cycle_start_time : MonotonicTime::max();
  const Duration output_delay =
      duration * backend_->get_unflushed_count() / std::max<std::size_t>(flushed_count_, 1);
  const Duration delay = std::min(end_time - cycle_start_time + output_delay, kMaxDelay);
  statistics_.delay_integral += to_seconds(delay) * to_seconds(std::min(duration, kMaxDelayWeight));
}

bool EventLoop::wait_for_events(MonotonicTime deadline) {
  if (!timers_.empty()) deadline = std::min(deadline, timers_.begin()->deadline_);
  MonotonicTime now = MonotonicClock::now();
  Duration timeout{};
  if (hooks_.empty() && batch_hooks_.empty() && !backend_->has_pending_work() &&
      now >= busy_poll_deadline_ && !background_scheduler_.has_jobs()) {
    mailbox_->is_sleeping_ = true;
    if (!mailbox_->has_tasks_) timeout = std::clamp<Duration>(deadline - now, {}, 1h);
  }
  busy_since_.store(MonotonicTime::max(), std::memory_order_relaxed);
  const bool has_events = backend_->wait_for_events(timeout);
  mailbox_->is_sleeping_.store(false, std::memory_order_relaxed);
  if (timeout > Duration::zero() || !has_events) {
    const MonotonicTime wait_start = std::exchange(now, MonotonicClock::now());
    statistics_.idle_duration += now - wait_start;
  }
  busy_since_.store(now, std::memory_order_relaxed);
  if (core_pinner_) core_pinner_->update(now, statistics_.idle_duration, wakeup_count_);
  if (!has_events) return false;
  ++wakeup_count_;
  busy_poll_deadline_ = now + choose_poll_duration(options_, core_pinner_.get());
  return true;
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

void EventLoop::run_batch_hooks(bool is_idle) {
  if (batch_hooks_.empty()) return;
  const MonotonicTime now = MonotonicClock::now();
  decltype(batch_hooks_) due_hooks;
  for (auto next = batch_hooks_.begin(); next != batch_hooks_.end();) {
    const auto hook = next++;
    // A clock that has stopped must not hold the output for ever.
    const Duration age = now - hook->last_call_time_;
    if (is_idle || age >= hook->interval_ || age <= Duration::zero())
      due_hooks.splice(due_hooks.end(), batch_hooks_, hook);
  }
  while (!due_hooks.empty()) {
    BatchHook& hook = due_hooks.front();
    hook.unlink();
    hook.last_call_time_ = now;
    hook.callback_();
    run_hooks();
    backend_->flush_urgent_sockets();
  }
}

void EventLoop::send_output(Duration max_duration) {
  if (!options_.should_limit_sending) {
    backend_->flush_sockets();
    return backend_->notify_sockets();
  }
  backend_->flush_urgent_sockets();
  const MonotonicTime deadline = MonotonicClock::now() + max_duration;
  while (backend_->flush_next_socket()) {
    ++flushed_count_;
    if (MonotonicClock::now() >= deadline) break;
  }
  backend_->notify_sockets();
}

void EventLoop::run_background_jobs(bool is_idle) {
  while (std::exchange(is_idle, false) ? background_scheduler_.run_idle_quantum()
                                       : background_scheduler_.run_guaranteed_quantum()) {
    run_hooks();
    run_batch_hooks(/*is_idle=*/false);
    send_output(kMinSendDuration);
  }
}

}  // namespace keelkv::io
