#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <future>
#include <vector>

#include "base/result.h"

namespace keelkv::backup {

// Calls `function` for each index below `count`, on up to `thread_count` threads. Starts no further
// call after an error, and returns one of the errors.
inline Status run_in_parallel(std::size_t count, std::size_t thread_count,
                              const std::function<Status(std::size_t index)>& function) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_calls = [&]() -> Status {
    for (std::size_t index = next_index++; index < count; index = next_index++) {
      if (Status status = function(index); !status) {
        next_index = count;
        return status;
      }
    }
    return {};
  };
  std::vector<std::future<Status>> threads(std::min(count, thread_count));
  for (std::future<Status>& thread : threads) thread = std::async(std::launch::async, run_calls);
  for (std::future<Status>& thread : threads) KEELKV_RETURN_IF_ERROR(thread.get());
  return {};
}

}  // namespace keelkv::backup
