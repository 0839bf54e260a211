// The time, randomness, deliberate bug and result of one run.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <random>
#include <string>
#include <string_view>

namespace keelkv::transaction_model {

// Counts how often the runs reached each rare event.
using EventCounts = std::map<std::string_view, std::uint64_t>;

class Environment {
 public:
  static constexpr int kFaultEndTime = 1500;
  static constexpr int kEndTime = 60'000;

  Environment(std::uint64_t seed, std::string_view bug, EventCounts& event_counts)
      : random_(seed), bug_(bug), event_counts_(event_counts) {}

  bool has_bug(std::string_view name) const { return name == bug_; }
  bool has_faults() const { return time_ < kFaultEndTime; }
  int get_time() const { return time_; }

  int draw_index(int count) { return static_cast<int>(random_() % count); }
  bool draw_percent(int percent) { return draw_index(100) < percent; }
  int draw_delay() {
    return 1 + draw_index(has_faults() && draw_percent(slow_percent_) ? 300 : 12);
  }
  // Timeouts fire at arbitrary times during the faults, and never afterwards, when they could
  // hide a deadlock.
  bool draw_timeout() { return has_faults() && draw_percent(timeout_percent_); }

  void schedule(int delay, std::function<void()> action) {
    events_.emplace(time_ + delay, std::move(action));
  }
  bool has_events() const { return !events_.empty(); }
  void run_events() {
    while (has_events() && time_ < kEndTime && violation_.empty()) {
      auto event = events_.extract(events_.begin());
      time_ = event.key();
      event.mapped()();
    }
    events_.clear();
  }

  void count_event(std::string_view name) { ++event_counts_[name]; }
  void report_violation(std::string_view property) {
    if (violation_.empty()) violation_ = property;
  }
  const std::string& get_violation() const { return violation_; }

 private:
  std::mt19937_64 random_;
  const std::string_view bug_;
  EventCounts& event_counts_;
  const int slow_percent_ = draw_index(25);
  const int timeout_percent_ = draw_index(3) * 15;
  int time_ = 0;
  std::multimap<int, std::function<void()>> events_;
  std::string violation_;
};

}  // namespace keelkv::transaction_model
