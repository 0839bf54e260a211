#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

namespace keelkv::commands::scripting {

// Tracks the approximate size of the largest block in a heap.
class LargeBlockCounter {
 public:
  static constexpr std::size_t kMinBlockBytes = std::size_t{16} << 10;

  // A size of 0 stands for no block. Returns whether get_largest_size() has grown.
  bool record_resize(std::size_t old_size, std::size_t new_size) {
    const std::size_t previous_size = get_largest_size();
    if (old_size >= kMinBlockBytes && --block_counts_[std::bit_width(old_size)] == 0) {
      present_sizes_ &= ~std::bit_floor(old_size);
    }
    if (new_size >= kMinBlockBytes) {
      ++block_counts_[std::bit_width(new_size)];
      present_sizes_ |= std::bit_floor(new_size);
    }
    return get_largest_size() > previous_size;
  }

  // Rounds down to a power of two. Returns 0 if all blocks are below kMinBlockBytes.
  std::size_t get_largest_size() const { return std::bit_floor(present_sizes_); }

 private:
  std::size_t present_sizes_ = 0;
  std::array<std::uint32_t, 65> block_counts_{};
};

}  // namespace keelkv::commands::scripting
