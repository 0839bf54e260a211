#pragma once

#include <functional>
#include <thread>

#include "base/clock.h"

namespace keelkv::cli {

// Evaluates `condition` every `interval` until it holds or `timeout` passes. Returns its last
// value.
inline bool poll_until(const std::function<bool()>& condition, Duration timeout,
                       Duration interval) {
  const MonotonicTime deadline = MonotonicClock::now() + timeout;
  while (!condition()) {
    if (MonotonicClock::now() >= deadline) return false;
    std::this_thread::sleep_for(interval);
  }
  return true;
}

}  // namespace keelkv::cli
