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
// A poll of the urgent streams costs about a microsecond.
constexpr Duration kUrgentPollInterval = 40us;
// This ends the sending of an iteration even if urgent input keeps producing output.
constexpr int kMaxUrgentPollCount = 32;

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
      backend_(make_backend(options.backend)) {
  if (options.should_poll_urgent_streams) {
    // io_uring cannot wait for the urgent streams alone, so a delay would apply to them too.
    const bool can_batch = options.backend == BackendKind::kEpoll;
    backend_->enable_urgent_polling(can_batch ? options.batch_interval : Duration::zero());
    batch_timer_ = std::make_unique<WakeupTimer>(*backend_, [this](MonotonicTime deadline) {
      backend_->get_input_batcher().handle_timer_expiry(deadline);
    });
  }
  // Edge-triggered, so the counter need not be read.
  wake_watcher_ = std::make_unique<Watcher>(
      *backend_, mailbox_->wake_event_.get(), EPOLLIN | EPOLLET, [](std::uint32_t) {},
      /*is_urgent=*/true);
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

void EventLoop::run_iteration(MonotonicTime deadline) {
  ++iteration_index_;
  hooks_.splice(hooks_.end(), next_iteration_hooks_);
  const bool is_idle = !wait_for_events(deadline) && hooks_.empty() && !mailbox_->has_tasks_;
  const bool has_unreported_events = backend_->may_have_unreported_events();
  const MonotonicTime start_time = get_busy_since();
  MonotonicTime now = start_time;
  const auto finish_phase = [&now](Duration& total_duration) {
    const MonotonicTime phase_start_time = std::exchange(now, MonotonicClock::now());
    total_duration += now - phase_start_time;
  };

  backend_->dispatch_events();
  if (has_polled_all_streams_) backend_->get_input_batcher().finish_poll(start_time);
  finish_phase(statistics_.receive_duration);
  run_posted_tasks();
  run_timers();
  run_hooks();
  finish_phase(statistics_.execute_duration);
  send_output();
  finish_phase(statistics_.send_duration);

  const bool is_overloaded = has_unreported_events || !next_iteration_hooks_.empty();
  background_scheduler_.record_foreground_work(now - start_time, is_overloaded);
  if (background_scheduler_.has_jobs()) {
    run_background_jobs(is_idle);
    finish_phase(statistics_.background_duration);
  }
  if (is_idle) return;
  iteration_durations_.record((now - start_time).count());
  if (has_polled_all_streams_ && !is_overloaded) ++statistics_.cycle_count;
}

bool EventLoop::wait_for_events(MonotonicTime deadline) {
  if (!timers_.empty()) deadline = std::min(deadline, timers_.begin()->deadline_);
  MonotonicTime now = MonotonicClock::now();
  Duration timeout{};
  // After a long iteration, events are likely. Polling for them keeps the time in which io_uring
  // receives their bytes from counting as idle.
  const bool was_long_iteration = now - kLongIterationDuration > get_busy_since();
  if (hooks_.empty() && !backend_->has_pending_work() && now >= busy_poll_deadline_ &&
      !was_long_iteration && !background_scheduler_.has_jobs()) {
    mailbox_->is_sleeping_ = true;
    if (!mailbox_->has_tasks_) timeout = std::clamp<Duration>(deadline - now, {}, 1h);
  }
  busy_since_.store(MonotonicTime::max(), std::memory_order_relaxed);
  const bool has_events = poll_backend(now, timeout);
  mailbox_->is_sleeping_.store(false, std::memory_order_relaxed);
  if (timeout > Duration::zero() || !has_events) {
    const MonotonicTime wait_start = std::exchange(now, MonotonicClock::now());
    statistics_.idle_duration += now - wait_start;
  }
  busy_since_.store(now, std::memory_order_relaxed);
  if (core_pinner_) core_pinner_->update(now, statistics_.idle_duration, wakeup_count_);
  urgent_poll_time_ = now;
  if (!has_events) return false;
  ++wakeup_count_;
  const bool is_pinned = core_pinner_ && core_pinner_->is_pinned();
  busy_poll_deadline_ = now + std::max(options_.busy_poll_duration,
                                       is_pinned ? options_.pinned_poll_duration : Duration());
  return true;
}

bool EventLoop::poll_backend(MonotonicTime now, Duration timeout) {
  const InputBatcher& batcher = backend_->get_input_batcher();
  has_polled_all_streams_ = !hooks_.empty() || !batcher.should_delay_poll(now);
  if (has_polled_all_streams_) return backend_->wait_for_events(timeout);
  batch_timer_->start_at(batcher.get_next_poll_time(), now);
  const bool has_events = backend_->wait_for_urgent_events(timeout);
  has_polled_all_streams_ = !batcher.should_delay_poll(MonotonicClock::now());
  return has_polled_all_streams_ ? backend_->wait_for_events({}) : has_events;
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

// Sending takes most of a busy iteration. Replies that urgent input releases meanwhile need not
// wait for the next iteration, and often share a send with their stream's other output.
void EventLoop::send_output() {
  if (options_.should_poll_urgent_streams) {
    int poll_count = 0;
    do {
      backend_->flush_urgent_sockets();
      const MonotonicTime now = MonotonicClock::now();
      if (now - urgent_poll_time_ < kUrgentPollInterval || ++poll_count > kMaxUrgentPollCount) {
        continue;
      }
      urgent_poll_time_ = now;
      if (!backend_->wait_for_urgent_events({})) continue;
      backend_->dispatch_watcher_events();
      run_hooks();
    } while (backend_->flush_next_socket());
  }
  backend_->finish_iteration();
}

void EventLoop::run_background_jobs(bool is_idle) {
  while (std::exchange(is_idle, false) ? background_scheduler_.run_idle_quantum()
                                       : background_scheduler_.run_guaranteed_quantum()) {
    run_hooks();
    send_output();
  }
}

}  // namespace keelkv::io
