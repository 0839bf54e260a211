// Summarizes how long the log nodes take to answer this node's lease thread. That thread has its
// own connections and serves no client, so the result describes the machines and the network, and
// not the load on a shard. See journal/gray-failures.md. Performs no I/O.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "log/protocol/membership.h"

namespace keelkv::log {

// The first two durations rank the slowest answers of the last PathMonitor::kWindowCount windows.
struct PathDelay {
  std::string node;
  std::string site;
  Duration sustained{};   // All windows but one had an answer at least this slow.
  Duration peak{};        // At most one window had a slower answer.
  Duration typical{};     // This is the median of the windows' mean delays.
  Duration usual_peak{};  // One window in 25 of the last minute had an answer at least this slow.

  bool operator==(const PathDelay&) const = default;
};

class PathMonitor {
 public:
  static constexpr std::size_t kWindowCount = 5;
  static constexpr Duration kWindowDuration = 400ms;

  void record_answer(const NodeAddress& node, Duration delay);

  // Starts the next window if it is due, and returns whether it did.
  bool advance_window(MonotonicTime now);

  // Omits the nodes that answered in too few windows, because those have failed and are not slow.
  const std::vector<PathDelay>& get_delays() const { return delays_; }

 private:
  static constexpr std::size_t kHistoryCount = 150;
  // A fault that has filled only the recent windows must not count as usual.
  static constexpr std::size_t kUsualPeakRank = kWindowCount + 1;

  struct Window {
    Duration max_delay{};  // This is zero if there was no answer.
    Duration total_delay{};
    int answer_count = 0;
  };

  struct Path {
    std::array<Window, kWindowCount> windows;
    std::array<Duration, kHistoryCount> max_delays{};
  };

  std::map<NodeAddress, Path> paths_;
  std::size_t window_index_ = 0;  // This counts all windows.
  MonotonicTime window_end_;
  std::vector<PathDelay> delays_;
};

}  // namespace keelkv::log
