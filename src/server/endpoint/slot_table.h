#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <utility>

#include "base/slot.h"

namespace keelkv::server {

// Maps each slot to a value, which is 0 at first. Neighboring slots mostly have the same one, so a
// lookup usually reads only a table of 2 KiB, which stays in the cache.
class SlotTable {
 public:
  std::uint16_t get_value(Slot slot) const {
    const std::uint16_t value = group_values_[slot / kSlotsPerGroup];
    return value != kMixedGroup ? value : values_[slot];
  }

  // Returns the previous value. Precondition: `value` is below UINT16_MAX.
  std::uint16_t exchange_value(Slot slot, std::uint16_t value) {
    const std::uint16_t previous = std::exchange(values_[slot], value);
    const auto group = std::span(values_).subspan(slot - (slot % kSlotsPerGroup), kSlotsPerGroup);
    group_values_[slot / kSlotsPerGroup] =
        std::ranges::count(group, value) == kSlotsPerGroup ? value : kMixedGroup;
    return previous;
  }

  bool is_uniform() const { return std::ranges::count(values_, values_[0]) == kSlotCount; }

 private:
  static constexpr std::size_t kSlotsPerGroup = 16;
  static constexpr std::uint16_t kMixedGroup = UINT16_MAX;

  std::array<std::uint16_t, kSlotCount / kSlotsPerGroup> group_values_{};
  std::array<std::uint16_t, kSlotCount> values_{};
};

}  // namespace keelkv::server
