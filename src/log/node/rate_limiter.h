#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <thread>

#include "base/clock.h"

namespace keelkv::log {

// Spaces transfers evenly, so that a burst never fills the disk's queue. Thread-safe.
class RateLimiter {
 public:
  explicit RateLimiter(std::uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // Sleeps until a transfer of `byte_count` bytes may start.
  void acquire(std::uint64_t byte_count) {
    const MonotonicTime now = MonotonicClock::now();
    std::unique_lock lock(mutex_);
    const MonotonicTime start_time = std::max(now, next_start_time_);
    next_start_time_ = start_time + Duration(1s) * byte_count / bytes_per_second_;
    lock.unlock();
    std::this_thread::sleep_for(start_time - now);
  }

 private:
  const std::uint64_t bytes_per_second_;
  std::mutex mutex_;
  MonotonicTime next_start_time_;
};

}  // namespace keelkv::log
