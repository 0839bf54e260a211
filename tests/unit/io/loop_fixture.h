#pragma once

#include <gtest/gtest.h>

#include <optional>

#include "io/event_loop.h"

namespace keelkv::io {

class LoopTest : public testing::Test {
 protected:
  bool run_until(const std::function<bool()>& condition) {
    return loop_->run_until(condition, MonotonicClock::now() + 60s);
  }

  void run_for(Duration duration) {
    loop_->run_until([] { return false; }, MonotonicClock::now() + duration);
  }

  std::optional<EventLoop> loop_{std::in_place};
};

}  // namespace keelkv::io
