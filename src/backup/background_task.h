#pragma once

#include <future>
#include <optional>

#include "base/result.h"
#include "io/thread_pool.h"

namespace keelkv::backup {

// Represents a recurring task that runs on a thread pool, at most once at a time. Not thread-safe.
template <typename T>
class BackgroundTask {
 public:
  // The task counts as running until take_result() has seen it finish.
  bool is_running() const { return future_.valid(); }

  // Precondition: !is_running().
  template <typename Function>
  void start_on(io::ThreadPool& pool, Function function) {
    std::packaged_task<Result<T>()> task(std::move(function));
    future_ = task.get_future();
    pool.submit(std::move(task));
  }

  void wait_until_finished() const {
    if (is_running()) future_.wait();
  }

  // Returns the value of a run that has succeeded since the previous call.
  std::optional<T> take_result() {
    if (!is_running() || future_.wait_for(0s) != std::future_status::ready) return std::nullopt;
    Result<T> result = future_.get();
    status_ = result ? Status() : std::unexpected(result.error());
    return result ? std::optional<T>(std::in_place, *std::move(result)) : std::nullopt;
  }

  // Returns the outcome of the last finished run, so that a failure stays visible during a retry.
  const Status& get_status() const { return status_; }

 private:
  std::future<Result<T>> future_;
  Status status_;
};

}  // namespace keelkv::backup
