#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace keelkv {

// Counts values in logarithmic buckets with a relative error below 1/64. Not thread-safe.
class Histogram {
 public:
  void record(std::uint64_t value, std::uint64_t count = 1) {
    bucket_counts_[get_bucket_index(std::min(value, kMaxTrackedValue))] += count;
    count_ += count;
    sum_ += value * count;
    max_ = std::max(max_, value);
  }

  void merge(const Histogram& other);

  std::uint64_t get_count() const { return count_; }
  std::uint64_t get_sum() const { return sum_; }
  std::uint64_t get_max() const { return max_; }

  // Returns the upper bound of the bucket at `quantile` (0 to 1), or 0 if nothing was recorded.
  std::uint64_t get_quantile(double quantile) const;

  // Returns the number of values in the buckets up to the one that contains `value`.
  std::uint64_t count_at_most(std::uint64_t value) const;

 private:
  static constexpr int kMantissaBits = 6;
  static constexpr int kValueBits = 42;
  static constexpr std::uint64_t kMaxTrackedValue = (std::uint64_t{1} << kValueBits) - 1;

  static std::size_t get_bucket_index(std::uint64_t value) {
    const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - kMantissaBits - 1);
    return (static_cast<std::size_t>(shift) << kMantissaBits) + (value >> shift);
  }

  static std::uint64_t get_bucket_upper_bound(std::size_t index);

  std::array<std::uint64_t, (kValueBits - kMantissaBits + 1) << kMantissaBits> bucket_counts_{};
  std::uint64_t count_ = 0;
  std::uint64_t sum_ = 0;
  std::uint64_t max_ = 0;
};

}  // namespace keelkv
