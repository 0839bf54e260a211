#pragma once

#include <map>

#include "base/clock.h"
#include "server/cross_shard/attempt.h"

namespace keelkv::server {
class PortExecutor;
}

namespace keelkv::server::cross_shard {

// Delivers the decisions of a primary that their fronts have left. Performs no I/O. Not
// thread-safe.
class DecisionTimer {
 public:
  explicit DecisionTimer(PortExecutor& port) : port_(port) {}

  // Call this after a new decision, and when a primary may have gained slots or its role.
  void start();
  MonotonicTime get_next_deadline() const { return next_check_time_; }
  // Passes each decision that the previous check has seen too to the finisher.
  void deliver_old_decisions(MonotonicTime now);

  // These two describe the last check.
  std::size_t get_decision_count() const { return decision_count_; }
  Duration get_oldest_decision_age(MonotonicTime now) const;

 private:
  PortExecutor& port_;
  MonotonicTime next_check_time_ = MonotonicTime::max();
  std::size_t decision_count_ = 0;
  std::map<AttemptId, MonotonicTime> first_seen_times_;
};

}  // namespace keelkv::server::cross_shard
