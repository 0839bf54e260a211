#pragma once

#include <cstdint>

namespace keelkv::bench {

// Implements SplitMix64. Its state is one word, so seeding it for each generated value costs
// nothing.
class RandomGenerator {
 public:
  explicit RandomGenerator(std::uint64_t seed) : state_(seed) {}

  std::uint64_t generate_word() {
    std::uint64_t word = state_ += 0x9E3779B97F4A7C15;
    word = (word ^ (word >> 30)) * 0xBF58476D1CE4E5B9;
    word = (word ^ (word >> 27)) * 0x94D049BB133111EB;
    return word ^ (word >> 31);
  }

  // The result is uniform in [0, 1).
  double generate_fraction() { return static_cast<double>(generate_word() >> 11) * 0x1p-53; }

  // The result is uniform in [0, end).
  std::uint32_t generate_below(std::uint32_t end) { return ((generate_word() >> 32) * end) >> 32; }

 private:
  std::uint64_t state_;
};

}  // namespace keelkv::bench
