// Overlaps blocking calls, such as transfers, on temporary threads.
#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <functional>
#include <future>
#include <string>
#include <vector>

#include "base/result.h"

namespace keelkv {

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

// Returns the results of `read` for the indexes below `count` in order, with up to `window` calls
// running ahead.
class ReadAhead {
 public:
  using Read = std::function<Result<std::string>(std::size_t index)>;

  ReadAhead(std::size_t count, std::size_t window, Read read)
      : count_(count), window_(window), read_(std::move(read)) {}

  // Precondition: called at most `count` times.
  Result<std::string> take_next() {
    while (reads_.size() < window_ && next_index_ < count_) {
      reads_.push_back(std::async(std::launch::async, std::cref(read_), next_index_++));
    }
    Result<std::string> bytes = reads_.front().get();
    reads_.pop_front();
    return bytes;
  }

 private:
  const std::size_t count_;
  const std::size_t window_;
  const Read read_;
  std::size_t next_index_ = 0;
  std::deque<std::future<Result<std::string>>> reads_;
};

}  // namespace keelkv
