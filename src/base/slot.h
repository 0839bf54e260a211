// Redis Cluster hash slots.
#pragma once

#include <bitset>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace keelkv {

using Slot = std::uint16_t;

inline constexpr std::size_t kSlotCount = 16384;

// Both ends are inclusive.
struct SlotRange {
  Slot first = 0;
  Slot last = 0;

  bool operator==(const SlotRange&) const = default;
};

using SlotSet = std::bitset<kSlotCount>;

// Returns the text between the braces, unless `key` has no hash tag.
std::optional<std::string_view> find_hash_tag(std::string_view key);

// Returns the CRC16 (XMODEM) of the key's hash tag, or of the whole key if it has none, modulo
// kSlotCount.
Slot get_key_slot(std::string_view key);

SlotSet make_slot_set(const std::vector<SlotRange>& ranges);
std::vector<SlotRange> make_slot_ranges(const SlotSet& slots);

}  // namespace keelkv
