#include "simulation/scheduler.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>

namespace keelkv::simulation {
namespace {

// More events than this at one instant mean that a timer fires without making progress.
constexpr std::uint64_t kMaxEventsPerInstant = 200'000;

}  // namespace

Scheduler::Scheduler(std::uint64_t seed)
    : is_tracing_(std::getenv("KEELKV_SIMULATION_TRACE") != nullptr), random_(seed) {}

void Scheduler::schedule(Duration delay, Action action) {
  if (free_action_indexes_.empty()) {
    free_action_indexes_.push_back(actions_.size());
    actions_.emplace_back();
  }
  const std::size_t action_index = free_action_indexes_.back();
  free_action_indexes_.pop_back();
  actions_[action_index] = std::move(action);
  events_.push_back({time_ + std::max(delay, Duration{}), next_sequence_++, action_index});
  std::ranges::push_heap(events_, std::greater{});
}

bool Scheduler::run_until(Duration duration, const std::function<bool()>& condition,
                          Duration check_interval) {
  const Duration end_time = time_ + duration;
  while (time_ < end_time && violation_.empty()) {
    if (condition && condition()) return true;
    const Duration check_time = std::min(end_time, time_ + check_interval);
    std::uint64_t instant_event_count = 0;
    while (!events_.empty() && events_.front().time <= check_time && violation_.empty()) {
      std::ranges::pop_heap(events_, std::greater{});
      const Event event = events_.back();
      events_.pop_back();
      instant_event_count = event.time == time_ ? instant_event_count + 1 : 0;
      if (instant_event_count > kMaxEventsPerInstant) report_violation("time does not advance");
      time_ = event.time;
      ++event_count_;
      Action action = std::move(actions_[event.action_index]);
      free_action_indexes_.push_back(event.action_index);
      action();
    }
    time_ = check_time;
  }
  return violation_.empty() && condition && condition();
}

bool Scheduler::draw_chance(double probability) {
  return probability > 0 && std::ldexp(static_cast<double>(random_() >> 11), -53) < probability;
}

Duration Scheduler::draw_duration(Duration min, Duration max) {
  return min + Duration(random_() % ((max - min).count() + 1));
}

Duration Scheduler::draw_log_uniform_duration(Duration min, Duration max) {
  const Duration lower = min * (1LL << draw_index(std::bit_width<std::uint64_t>(max / min)));
  return draw_duration(lower, std::min(max, 2 * lower));
}

Clock::Clock(Scheduler& scheduler, double max_rate_error)
    : scheduler_(scheduler),
      origin_(scheduler.draw_duration(10s, 1000s)),
      rate_(1 + max_rate_error * (static_cast<double>(scheduler.draw_index(3)) - 1)) {}

MonotonicTime Clock::get_time() const {
  const Duration time = scheduler_.get_time() + fault_offset_ + get_remaining_stop();
  return origin_ + std::chrono::duration_cast<Duration>(time * rate_);
}

void Clock::stop_for(Duration duration) {
  stop_end_ = std::max(stop_end_, scheduler_.get_time()) + duration;
  fault_offset_ -= duration;
  last_fault_time_ = get_time();
}

Duration Clock::get_delay_until(MonotonicTime time) const {
  const MonotonicTime now = get_time();
  if (time <= now) return {};
  return std::chrono::ceil<Duration>(std::min<Duration>(time - now, 1h) / rate_) +
         get_remaining_stop() + 1ns;
}

UnixMilliseconds Clock::get_unix_time() const {
  return kUnixOrigin + (std::max(scheduler_.get_time(), unix_stop_end_) + unix_offset_) / 1ms;
}

void Clock::stop_unix_time_for(Duration duration) {
  unix_stop_end_ = std::max(unix_stop_end_, scheduler_.get_time()) + duration;
  unix_offset_ -= duration;
}

void Thread::schedule(Duration delay, Action action) {
  scheduler_.schedule(
      delay, [this, lifetime = std::weak_ptr(lifetime_), action = std::move(action)]() mutable {
        if (!lifetime.expired()) run(std::move(action));
      });
}

void Thread::schedule_periodically(Duration period, std::function<void()> action) {
  schedule(period, [this, period, action = std::move(action)] {
    schedule_periodically(period, action);
    action();
  });
}

void Thread::run(Action action) {
  if (is_paused()) {
    waiting_actions_.push_back(std::move(action));
  } else {
    action();
  }
}

void Thread::pause_for(Duration duration) {
  ++pause_count_;
  scheduler_.schedule(duration, [this, lifetime = std::weak_ptr(lifetime_)] {
    if (lifetime.expired() || --pause_count_ > 0) return;
    for (Action& action : std::exchange(waiting_actions_, {})) {
      if (!lifetime.expired()) run(std::move(action));
    }
  });
}

}  // namespace keelkv::simulation
