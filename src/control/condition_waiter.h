#pragma once

#include <functional>
#include <list>

#include "base/clock.h"

namespace keelkv::control {

// Runs callbacks once their conditions hold. Its owner polls it whenever one may have changed.
class ConditionWaiter {
 public:
  // `request_poll` must cause a later call of poll().
  explicit ConditionWaiter(std::function<void()> request_poll)
      : request_poll_(std::move(request_poll)) {}

  // Calls `callback` from poll(), with false if `deadline` passes before `condition` holds.
  void wait_until(std::function<bool()> condition, MonotonicTime deadline,
                  std::function<void(bool holds)> callback);

  bool is_empty() const { return waits_.empty(); }

  // Runs the callbacks that are due, and returns the earliest remaining deadline.
  MonotonicTime poll(MonotonicTime now);

 private:
  struct Wait {
    std::function<bool()> condition;
    MonotonicTime deadline;
    std::function<void(bool)> callback;
  };

  const std::function<void()> request_poll_;
  std::list<Wait> waits_;
};

}  // namespace keelkv::control
