#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "io/event_loop.h"

namespace keelkv::control {

// Tells whether this node is cut off from the other sites, much sooner than its links time out. It
// asks the system log's members, of which only a quorum need answer. It sends nothing unless it is
// polled. See journal/router.md.
class IsolationDetector {
 public:
  // Calls its argument on the loop, with true if a quorum has answered.
  using Query = std::function<void(std::function<void(bool)>)>;

  IsolationDetector(io::EventLoop& loop, Query query);

  // Thread-safe. Returns the last result, and starts a query if one is due. `is_urgent`: a request
  // is late.
  bool poll_isolation(bool is_urgent);

 private:
  void start_query();

  io::EventLoop& loop_;
  const Query query_;
  io::Timer timeout_timer_;  // It runs from the first query after the last answer.
  std::optional<Duration> min_round_trip_time_;
  std::atomic<MonotonicTime> query_time_ = MonotonicTime();
  std::atomic<bool> is_isolated_ = false;
};

}  // namespace keelkv::control
