#include "log/client/path_monitor.h"

#include <algorithm>

namespace keelkv::log {

void PathMonitor::record_answer(const NodeAddress& node, Duration delay) {
  Window& window = paths_[node].windows[window_index_ % kWindowCount];
  window.max_delay = std::max({window.max_delay, delay, Duration(1)});
  window.total_delay += delay;
  ++window.answer_count;
}

bool PathMonitor::advance_window(MonotonicTime now) {
  if (now < window_end_) return false;
  window_end_ = now + kWindowDuration;
  delays_.clear();
  for (auto& [node, path] : paths_) {
    path.max_delays[window_index_ % kHistoryCount] =
        path.windows[window_index_ % kWindowCount].max_delay;
    std::array<Duration, kWindowCount> max_delays;
    std::array<Duration, kWindowCount> mean_delays;
    for (std::size_t index = 0; const Window& window : path.windows) {
      max_delays[index] = window.max_delay;
      mean_delays[index++] = window.total_delay / std::max(window.answer_count, 1);
    }
    std::ranges::sort(max_delays);
    std::ranges::sort(mean_delays);
    std::array<Duration, kUsualPeakRank> highest_delays;
    std::ranges::partial_sort_copy(path.max_delays, highest_delays, std::greater());
    if (max_delays[1] > Duration::zero()) {
      delays_.push_back({node.name, node.site, max_delays[1], max_delays[kWindowCount - 2],
                         mean_delays[kWindowCount / 2], highest_delays.back()});
    }
    path.windows[(window_index_ + 1) % kWindowCount] = {};
  }
  ++window_index_;
  std::erase_if(paths_, [](const auto& entry) {
    return std::ranges::max(entry.second.max_delays) == Duration::zero();
  });
  return true;
}

}  // namespace keelkv::log
