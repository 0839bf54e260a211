#pragma once

#include <functional>
#include <list>

#include "io/event_loop.h"

namespace keelkv::control {

// Runs callbacks on an event loop once their conditions hold.
class ConditionWaiter {
 public:
  explicit ConditionWaiter(io::EventLoop& loop) : timer_(loop, [this] { run_callbacks(); }) {}

  // Calls `callback` later, with false if `deadline` passes before `condition` holds.
  void wait_until(std::function<bool()> condition, MonotonicTime deadline,
                  std::function<void(bool holds)> callback);

  // Evaluates the conditions soon. Call it when one may have changed.
  void notify();

 private:
  struct Wait {
    std::function<bool()> condition;
    MonotonicTime deadline;
    std::function<void(bool)> callback;
  };

  void run_callbacks();

  std::list<Wait> waits_;
  io::Timer timer_;
};

}  // namespace keelkv::control
