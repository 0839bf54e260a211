#include "server/load_sampler.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace keelkv::server {
namespace {

// The rate of a range with fewer samples would be mostly noise.
constexpr std::uint64_t kMinRangeSampleCount = 8;

// The result has sample counts in place of rates.
std::vector<control::SlotLoad> merge_slots(const std::map<Slot, std::uint32_t>& sample_counts) {
  std::uint64_t total_count = 0;
  for (const auto& [slot, count] : sample_counts) total_count += count;
  const std::uint64_t share =
      std::max(total_count / LoadSampler::kRangeCount, kMinRangeSampleCount);
  std::vector<control::SlotLoad> ranges;
  for (const auto& [slot, count] : sample_counts) {
    if (ranges.empty() || ranges.back().accesses_per_second >= share || count >= share)
      ranges.push_back({{slot, slot}});
    ranges.back().slots.last = slot;
    ranges.back().accesses_per_second += count;
  }
  return ranges;
}

}  // namespace

void LoadSampler::record_sample(std::string_view key, const std::string& user_name) {
  ++slot_sample_counts_[get_key_slot(key)];
  ++user_sample_counts_[user_name];
}

void LoadSampler::finish_window(const HotKeys& hot_keys, MonotonicTime now) {
  const Duration duration = std::max<Duration>(now - std::exchange(window_start_, now), 1ms);
  const auto compute_rate = [duration](std::uint64_t sample_count) -> std::uint64_t {
    return std::llround(sample_count * HotKeys::kMeanSampleInterval / to_seconds(duration));
  };
  load_ = {};
  if (slot_sample_counts_.empty()) return;
  load_.slots = merge_slots(std::exchange(slot_sample_counts_, {}));
  for (control::SlotLoad& load : load_.slots)
    load.accesses_per_second = compute_rate(load.accesses_per_second);
  for (const auto& [name, count] : std::exchange(user_sample_counts_, {}))
    load_.users.push_back({name, compute_rate(count)});
  std::ranges::sort(load_.users, std::greater(), &control::NamedLoad::accesses_per_second);
  load_.users.resize(std::min(load_.users.size(), kMaxNameCount));
  for (HotKeys::Estimate& estimate : hot_keys.get_estimates(kMaxNameCount, now)) {
    load_.keys.push_back({std::move(estimate.key),
                          static_cast<std::uint64_t>(std::llround(estimate.accesses_per_second))});
  }
}

}  // namespace keelkv::server
