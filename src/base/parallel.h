// Overlaps blocking calls, such as transfers, on temporary threads.
#pragma once

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <functional>
#include <future>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/thread_start.h"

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
  for (std::future<Status>& thread : threads) thread = start_async(run_calls);
  for (std::future<Status>& thread : threads) KEELKV_RETURN_IF_ERROR(thread.get());
  return {};
}

// Returns the results of `read` for the indexes below `count` in order, with up to `window` calls
// running ahead.
class ReadAhead {
 public:
  using Read = std::function<Result<std::string>(std::size_t index)>;

  // With a `window` of 0, and for each thread that cannot start, take_next() calls `read` itself.
  ReadAhead(std::size_t count, std::size_t window, Read read)
      : count_(count), read_(std::move(read)), readers_(std::min(count, window)) {
    for (std::size_t index = 0; index < readers_.size(); ++index) {
      Result<std::jthread> thread = try_start_thread(
          [this, index](const std::stop_token& stop_token) { run_reader(index, stop_token); });
      if (thread) readers_[index].thread = *std::move(thread);
    }
  }

  // Precondition: called at most `count` times.
  Result<std::string> take_next() {
    const std::size_t index = next_index_++;
    if (readers_.empty()) return read_(index);
    Reader& reader = readers_[index % readers_.size()];
    if (!reader.thread.joinable()) return read_(index);
    std::unique_lock lock(reader.mutex);
    reader.changed.wait(lock, [&] { return reader.result.has_value(); });
    reader.changed.notify_one();
    return *std::exchange(reader.result, std::nullopt);
  }

 private:
  // The readers take the indexes in turn.
  struct Reader {
    std::mutex mutex;
    std::condition_variable_any changed;
    std::optional<Result<std::string>> result;
    std::jthread thread;
  };

  void run_reader(std::size_t first_index, const std::stop_token& stop_token) {
    Reader& reader = readers_[first_index];
    for (std::size_t index = first_index; index < count_; index += readers_.size()) {
      Result<std::string> result = read_(index);
      std::unique_lock lock(reader.mutex);
      reader.result = std::move(result);
      reader.changed.notify_one();
      if (!reader.changed.wait(lock, stop_token, [&] { return !reader.result.has_value(); }))
        return;
    }
  }

  const std::size_t count_;
  const Read read_;
  std::size_t next_index_ = 0;
  std::vector<Reader> readers_;
};

}  // namespace keelkv
