#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"

namespace keelkv::server {

// Estimates the most frequently accessed keys of a shard copy: the Space-Saving algorithm over a
// random sample of the accesses, in windows of fixed length. Not thread-safe.
class HotKeys {
 public:
  static constexpr std::uint32_t kMeanSampleInterval = 128;
  static constexpr std::size_t kMaxCounterCount = 64;
  static constexpr std::size_t kMaxKeyBytes = 256;
  static constexpr Duration kWindow = 10s;

  struct Estimate {
    std::string key;  // It is truncated to kMaxKeyBytes.
    double accesses_per_second = 0;
  };

  explicit HotKeys(MonotonicTime now) : current_{.start = now}, previous_{.start = now} {}

  // Returns whether the access is part of the sample.
  bool record_access(std::string_view key) {
    if (--accesses_until_sample_ > 0) [[likely]] {
      return false;
    }
    record_sample(key);
    return true;
  }

  // Starts a new window if the current one is kWindow old.
  void advance_time(MonotonicTime now);

  // Returns at most `max_count` keys of the current and the previous window, hottest first.
  std::vector<Estimate> get_estimates(std::size_t max_count, MonotonicTime now) const;

 private:
  struct Counter {
    std::uint64_t key_hash = 0;
    std::uint64_t count = 0;
    // This is the part of `count` that evicted keys contributed.
    std::uint64_t inherited_count = 0;
    std::string key;
  };
  struct Window {
    MonotonicTime start;
    std::vector<Counter> counters = {};
  };

  void record_sample(std::string_view key);

  std::uint32_t accesses_until_sample_ = kMeanSampleInterval;
  std::uint64_t sample_count_ = 0;
  Window current_;
  Window previous_;
};

}  // namespace keelkv::server
