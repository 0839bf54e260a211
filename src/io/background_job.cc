#include "io/background_job.h"

#include <algorithm>
#include <utility>

namespace keelkv::io {
namespace {

// Represents a group's guaranteed time, in percent of the time of the foreground work. An
// overloaded loop has no latency to protect, and produces log and garbage fastest.
struct Share {
  int normal_percent = 0;
  int overloaded_percent = 0;
};

// It is indexed by BackgroundGroup.
constexpr std::array kShares{Share{5, 12}, Share{12, 25}, Share{20, 50}, Share{50, 200}};

// This bounds both the burst of background work after a stall, and the foreground work for which a
// group that has exceeded its share must wait.
constexpr Duration kMaxForegroundDuration = 4ms;

}  // namespace

void BackgroundJob::schedule(BackgroundGroup group) {
  if (std::exchange(group_, group) == group && is_linked()) return;
  unlink();
  scheduler_.groups_[std::to_underlying(group)].jobs.push_back(*this);
}

bool BackgroundScheduler::has_jobs() const {
  return std::ranges::any_of(groups_, [](const Group& group) { return !group.jobs.empty(); });
}

void BackgroundScheduler::record_foreground_work(Duration duration, bool is_overloaded) {
  static_assert(kShares.size() == std::tuple_size_v<decltype(groups_)>);
  duration = std::min(duration, kMaxForegroundDuration);
  for (std::size_t index = 0; index < groups_.size(); ++index) {
    const auto [normal_percent, overloaded_percent] = kShares[index];
    Duration& credit = groups_[index].credit;
    credit = std::clamp(credit, -kMaxForegroundDuration * normal_percent / 100, Duration::zero());
    credit += duration * (is_overloaded ? overloaded_percent : normal_percent) / 100;
  }
}

// Idle time is charged too, so a group that finds enough of it never delays foreground work.
bool BackgroundScheduler::run_quantum(bool needs_credit) {
  for (std::size_t count = 0; count < groups_.size(); ++count) {
    Group& group = groups_[next_group_index_++ % groups_.size()];
    if (group.jobs.empty() || (needs_credit && group.credit <= Duration::zero())) continue;
    const MonotonicTime start_time = read_clock_();
    Duration duration{};
    while (!group.jobs.empty() && duration < kQuantumDuration) {
      BackgroundJob& job = group.jobs.front();
      job.unlink();
      job.step_();
      // Each step counts, so that a quantum also ends while the clock is stopped.
      duration = std::max(read_clock_() - start_time, duration + 100ns);
    }
    group.credit -= duration;
    return true;
  }
  return false;
}

}  // namespace keelkv::io
