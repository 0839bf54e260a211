// Simulates time, randomness and threads. A run is a function of its seed alone.
#pragma once

#include <fmt/format.h>

#include <deque>
#include <functional>
#include <memory>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"

namespace keelkv::simulation {

using Action = std::move_only_function<void()>;

class Scheduler {
 public:
  explicit Scheduler(std::uint64_t seed);

  // Returns the true time since the start of the run, which no simulated node can read.
  Duration get_time() const { return time_; }
  std::uint64_t get_event_count() const { return event_count_; }

  // Actions with the same time run in the order of these calls.
  void schedule(Duration delay, Action action);

  // Runs events until `condition` holds, a violation is reported or `duration` has passed. Checks
  // `condition`, if any, every `check_interval`. Returns whether it held.
  bool run_until(Duration duration, const std::function<bool()>& condition = {},
                 Duration check_interval = 10ms);

  std::uint64_t draw_integer() { return random_(); }
  std::size_t draw_index(std::size_t count) { return random_() % count; }
  bool draw_chance(double probability);
  // Draws whether a thread delays a piece of work, which a test of latencies can turn off.
  bool draw_stall(double probability) { return has_stalls_ && draw_chance(probability); }
  void disable_stalls() { has_stalls_ = false; }
  Duration draw_duration(Duration min, Duration max);
  // Each power of two between `min` and `max` is about equally likely.
  Duration draw_log_uniform_duration(Duration min, Duration max);

  // Keeps the first violation, and ends the run.
  template <typename... Arguments>
  void report_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!violation_.empty()) return;
    violation_ = fmt::format("at {:.3f} ms: {}", to_milliseconds(time_),
                             fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  const std::string& get_violation() const { return violation_; }

  // Prints a line if the environment variable KEELKV_SIMULATION_TRACE is set.
  template <typename... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!is_tracing_) return;
    fmt::print(stderr, "{:10.3f} {}\n", to_milliseconds(time_),
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  struct Event {
    Duration time;
    std::uint64_t sequence = 0;
    std::size_t action_index = 0;

    auto operator<=>(const Event&) const = default;
  };

  const bool is_tracing_;
  bool has_stalls_ = true;
  std::mt19937_64 random_;
  Duration time_{};
  std::uint64_t next_sequence_ = 0;
  std::uint64_t event_count_ = 0;
  std::vector<Event> events_;  // This is a min-heap.
  std::vector<Action> actions_;
  std::vector<std::size_t> free_action_indexes_;
  std::string violation_;
};

// This is the true Unix time at which a run starts.
inline constexpr UnixMilliseconds kUnixOrigin = 1'800'000'000'000;

// Represents a machine's clocks. The monotonic one has an arbitrary origin, and a constant rate
// between its faults.
class Clock {
 public:
  // `max_rate_error` is relative: 0.05 gives a rate from 0.95 to 1.05.
  Clock(Scheduler& scheduler, double max_rate_error);

  MonotonicTime get_time() const;
  // Returns the true time that passes until this clock has reached `time`.
  Duration get_delay_until(MonotonicTime time) const;
  // These two are faults of the monotonic clock alone.
  void stop_for(Duration duration);
  void jump_by(Duration duration) {
    fault_offset_ += duration;
    last_fault_time_ = get_time();
  }
  // Returns this clock's reading after the last of those faults.
  MonotonicTime get_last_fault_time() const { return last_fault_time_; }

  UnixMilliseconds get_unix_time() const;
  void shift_unix_time(UnixMilliseconds offset) { unix_offset_ += offset * 1ms; }
  void stop_unix_time_for(Duration duration);
  void reset_unix_time() { unix_offset_ = unix_stop_end_ = {}; }

 private:
  Duration get_remaining_stop() const {
    return std::max(stop_end_ - scheduler_.get_time(), Duration{});
  }

  Scheduler& scheduler_;
  MonotonicTime origin_;
  double rate_;
  Duration fault_offset_{};  // Includes the whole of a stop that is in progress.
  Duration stop_end_{};
  MonotonicTime last_fault_time_ = MonotonicTime::min();
  Duration unix_offset_{};
  Duration unix_stop_end_{};
};

// Represents one thread of a simulated process. Its actions wait while it is paused, and are
// dropped once it is destroyed.
class Thread {
 public:
  Thread(Scheduler& scheduler, const Clock& clock) : scheduler_(scheduler), clock_(clock) {}
  Thread(const Thread&) = delete;

  Scheduler& get_scheduler() const { return scheduler_; }
  const Clock& get_clock() const { return clock_; }

  void schedule(Duration delay, Action action);
  void schedule_periodically(Duration period, std::function<void()> action);
  // Runs `action` now, or after the actions that wait for a pause to end.
  void run(Action action);

  void pause_for(Duration duration);
  bool is_paused() const { return pause_count_ > 0; }

 private:
  Scheduler& scheduler_;
  const Clock& clock_;
  int pause_count_ = 0;
  std::deque<Action> waiting_actions_;
  std::shared_ptr<int> lifetime_ = std::make_shared<int>();
};

}  // namespace keelkv::simulation
