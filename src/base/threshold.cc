#include "base/threshold.h"

#include <cmath>

#include "base/checksum.h"

namespace keelkv {

std::size_t Threshold::draw_value() const {
  const std::uint64_t random = compute_checksum(name, threshold_seed);
  if (random % 8 == 0) return production_value;
  const double fraction = std::ldexp(static_cast<double>(random >> 32), -32);
  const auto value_count = static_cast<double>(max_test_value - min_test_value + 1);
  return min_test_value + static_cast<std::size_t>(std::pow(value_count + 1, fraction)) - 1;
}

}  // namespace keelkv
