#include "base/histogram.h"

#include <cmath>
#include <functional>
#include <numeric>

namespace keelkv {

void Histogram::merge(const Histogram& other) {
  std::ranges::transform(bucket_counts_, other.bucket_counts_, bucket_counts_.begin(), std::plus());
  count_ += other.count_;
  sum_ += other.sum_;
  max_ = std::max(max_, other.max_);
}

std::uint64_t Histogram::get_quantile(double quantile) const {
  const auto rank = std::max<std::uint64_t>(
      1, static_cast<std::uint64_t>(std::ceil(quantile * static_cast<double>(count_))));
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    if (cumulative_count >= rank) return std::min(max_, get_bucket_upper_bound(index));
  }
  return max_;
}

std::uint64_t Histogram::count_at_most(std::uint64_t value) const {
  const std::size_t last_index = get_bucket_index(std::min(value, kMaxTrackedValue));
  return std::accumulate(bucket_counts_.begin(), bucket_counts_.begin() + last_index + 1,
                         std::uint64_t{0});
}

std::uint64_t Histogram::get_bucket_upper_bound(std::size_t index) {
  const std::size_t shift = std::max<std::size_t>(1, index >> kMantissaBits) - 1;
  return ((index - (shift << kMantissaBits) + 1) << shift) - 1;
}

}  // namespace keelkv
