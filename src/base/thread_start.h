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

// Gives each later thread a stack that suffices for the deepest script. By default, glibc derives
// that size from RLIMIT_STACK, and takes 2 MiB if there is no limit.
void set_thread_stack_size();

inline constexpr Duration kThreadStartRetryDelay = 10ms;

// Works like std::jthread(function), but fails if no thread is available.
template <typename Function>
Result<std::jthread> try_start_thread(Function function) try {
  return std::jthread(std::move(function));
} catch (const std::system_error& error) {
  return make_error(ErrorCode::kUnavailable, "cannot start a thread: {}", error.what());
}

// Works like std::jthread(function), but waits while no thread is available. An event loop must not
// call it.
template <typename Function>
std::jthread start_thread(const Function& function) {
  for (;; std::this_thread::sleep_for(kThreadStartRetryDelay)) {
    if (Result<std::jthread> thread = try_start_thread(function)) return *std::move(thread);
  }
}

// Runs `function` on a new thread or, if none is available, on the thread that awaits the result.
template <typename Function>
auto start_async(Function function) {
  // After a failed start, libstdc++ would defer a function that it has already moved.
  const auto call = [shared = std::make_shared<Function>(std::move(function))] {
    return (*shared)();
  };
  return std::async(std::launch::async | std::launch::deferred, call);
}

}  // namespace keelkv
