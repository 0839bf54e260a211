// Starts threads. At a limit on tasks, pthread_create() fails with EAGAIN, which must not end a
// node.
#pragma once

#include <future>
#include <memory>
#include <system_error>
#include <thread>

#include "base/clock.h"
#include "base/result.h"

namespace keelkv {

// Calls `start` until it has created its thread, and returns its result.
template <typename Start>
auto retry_thread_start(const Start& start) {
  constexpr Duration kRetryDelay = 10ms;
  for (;; std::this_thread::sleep_for(kRetryDelay)) {
    try {
      return start();
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::resource_unavailable_try_again) throw;
    }
  }
}

// Works like std::jthread(function), but fails if no thread is available.
template <typename Function>
Result<std::jthread> try_start_thread(Function function) try {
  return std::jthread(std::move(function));
} catch (const std::system_error& error) {
  return make_error(ErrorCode::kUnavailable, "cannot start a thread: {}", error.what());
}

// Works like std::jthread(function), but waits while no thread is available.
template <typename Function>
std::jthread start_thread(const Function& function) {
  return retry_thread_start([&] { return std::jthread(function); });
}

// Works like std::async(std::launch::async, function), but waits while no thread is available.
template <typename Function>
auto start_async(Function function) {
  const auto shared = std::make_shared<Function>(std::move(function));
  return retry_thread_start(
      [&] { return std::async(std::launch::async, [shared] { return (*shared)(); }); });
}

}  // namespace keelkv
