#include "log/client/path_monitor.h"

#include <algorithm>

namespace keelkv::log {

void PathMonitor::record_answer(const NodeAddress& node, Duration delay) {
  Duration& max_delay = windows_[node][window_index_];
  max_delay = std::max({max_delay, delay, Duration(1)});
}

bool PathMonitor::advance_window(MonotonicTime now) {
  if (now < window_end_) return false;
  window_end_ = now + kWindowDuration;
  window_index_ = (window_index_ + 1) % kWindowCount;
  delays_.clear();
  for (auto& [node, windows] : windows_) {
    std::array<Duration, kWindowCount> sorted = windows;
    std::ranges::sort(sorted);
    if (sorted[1] > Duration::zero()) {
      delays_.push_back({node.name, node.site, sorted[1], sorted[kWindowCount - 2]});
    }
    windows[window_index_] = {};
  }
  std::erase_if(windows_, [](const auto& entry) {
    return std::ranges::max(entry.second) == Duration::zero();
  });
  return true;
}

}  // namespace keelkv::log
