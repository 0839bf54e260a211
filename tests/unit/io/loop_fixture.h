#pragma once

#include <gtest/gtest.h>

#include <optional>

#include "io/event_loop.h"

namespace keelkv::io {

// Runs a test on each backend.
class LoopTest : public testing::TestWithParam<BackendKind> {
 protected:
  void SetUp() override {
    if (GetParam() == BackendKind::kIoUring && !check_io_uring_support()) GTEST_SKIP();
    loop_.emplace(EventLoopOptions{.backend = GetParam()});
  }

  bool run_until(const std::function<bool()>& condition) {
    return loop_->run_until(condition, MonotonicClock::now() + 60s);
  }

  void run_for(Duration duration) {
    loop_->run_until([] { return false; }, MonotonicClock::now() + duration);
  }

  std::optional<EventLoop> loop_;
};

inline const auto kBackends = testing::Values(BackendKind::kEpoll, BackendKind::kIoUring);

}  // namespace keelkv::io
