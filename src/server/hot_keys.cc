#include "server/hot_keys.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/checksum.h"

namespace keelkv::server {

void HotKeys::record_sample(std::string_view key) {
  // A fixed interval would sample the same position of a periodic request pattern every time.
  accesses_until_sample_ =
      1 + compute_checksum("", ++sample_count_) % (2 * kMeanSampleInterval - 1);

  std::vector<Counter>& counters = current_.counters;
  const std::uint64_t key_hash = compute_checksum(key);
  auto counter = std::ranges::find(counters, key_hash, &Counter::key_hash);
  if (counter == counters.end()) {
    counter = counters.size() < kMaxCounterCount
                  ? counters.emplace(counters.end())
                  : std::ranges::min_element(counters, {}, &Counter::count);
    counter->key_hash = key_hash;
    counter->inherited_count = counter->count;
    counter->key = key.substr(0, kMaxKeyBytes);
  }
  ++counter->count;
}

void HotKeys::advance_time(MonotonicTime now) {
  if (now - current_.start >= kWindow) previous_ = std::exchange(current_, Window{.start = now});
}

std::vector<HotKeys::Estimate> HotKeys::get_estimates(std::size_t max_count,
                                                      MonotonicTime now) const {
  const double elapsed_seconds = to_seconds(std::max<Duration>(now - previous_.start, 1ms));
  std::map<std::uint64_t, Estimate> estimates_by_hash;
  for (const Window* window : {&previous_, &current_}) {
    for (const Counter& counter : window->counters) {
      Estimate& estimate = estimates_by_hash[counter.key_hash];
      estimate.key = counter.key;
      const std::uint64_t sample_count = counter.count - counter.inherited_count;
      estimate.accesses_per_second += sample_count * kMeanSampleInterval / elapsed_seconds;
    }
  }
  std::vector<Estimate> estimates;
  estimates.reserve(estimates_by_hash.size());
  for (auto& [key_hash, estimate] : estimates_by_hash) estimates.push_back(std::move(estimate));
  std::ranges::sort(estimates, std::greater(), &Estimate::accesses_per_second);
  estimates.resize(std::min(max_count, estimates.size()));
  return estimates;
}

}  // namespace keelkv::server
