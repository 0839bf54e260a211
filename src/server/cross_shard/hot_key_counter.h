#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace keelkv::server::cross_shard {

// Counts the exclusive locks of each key of one shard in periods of a second.
class HotKeyCounter {
 public:
  // A key with more locks in a period is locked for a tenth of the time.
  static constexpr std::uint32_t kMaxLockCount = 20;

  void record_lock(std::uint64_t hash, MonotonicTime now) {
    advance_time(now);
    if (counts_.size() < kMaxKeyCount || counts_.contains(hash)) ++counts_[hash];
  }

  // Returns the higher count of the current and the previous period.
  std::uint32_t get_lock_count(std::uint64_t hash, MonotonicTime now) {
    advance_time(now);
    return std::max(get_count(counts_, hash), get_count(previous_counts_, hash));
  }

 private:
  using Counts = absl::flat_hash_map<std::uint64_t, std::uint32_t>;

  static constexpr Duration kPeriod = 1s;
  static constexpr std::size_t kMaxKeyCount = 14'000;

  static std::uint32_t get_count(const Counts& counts, std::uint64_t hash) {
    const auto entry = counts.find(hash);
    return entry == counts.end() ? 0 : entry->second;
  }

  void advance_time(MonotonicTime now) {
    if (now < period_end_) return;
    previous_counts_ = std::exchange(counts_, {});
    if (now >= period_end_ + kPeriod) previous_counts_ = {};
    period_end_ = now + kPeriod;
  }

  Counts counts_;
  Counts previous_counts_;
  MonotonicTime period_end_ = MonotonicTime::min();
};

}  // namespace keelkv::server::cross_shard
