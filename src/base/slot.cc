#include "base/slot.h"

#include <array>

namespace keelkv {
namespace {

constexpr std::size_t kSliceBytes = 8;

// kCrcTables[n][b] is the CRC of byte b followed by n zero bytes, so that the lookups for a slice
// do not depend on each other.
constexpr auto kCrcTables = [] {
  std::array<std::array<std::uint16_t, 256>, kSliceBytes> tables{};
  for (unsigned byte = 0; byte < 256; ++byte) {
    unsigned crc = byte << 8;
    for (auto& table : tables) {
      for (int bit = 0; bit < 8; ++bit) {
        crc = ((crc << 1) ^ ((crc & 0x8000) != 0 ? 0x1021 : 0)) & 0xFFFF;
      }
      table[byte] = static_cast<std::uint16_t>(crc);
    }
  }
  return tables;
}();

unsigned compute_crc16(std::string_view text) {
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(text.data());
  std::size_t size = text.size();
  unsigned crc = 0;
  for (; size >= kSliceBytes; size -= kSliceBytes, bytes += kSliceBytes) {
    crc = kCrcTables[7][bytes[0] ^ (crc >> 8)] ^ kCrcTables[6][bytes[1] ^ (crc & 0xFF)] ^
          kCrcTables[5][bytes[2]] ^ kCrcTables[4][bytes[3]] ^ kCrcTables[3][bytes[4]] ^
          kCrcTables[2][bytes[5]] ^ kCrcTables[1][bytes[6]] ^ kCrcTables[0][bytes[7]];
  }
  for (; size > 0; --size, ++bytes) {
    crc = ((crc << 8) & 0xFFFF) ^ kCrcTables[0][*bytes ^ (crc >> 8)];
  }
  return crc;
}

}  // namespace

std::optional<std::string_view> find_hash_tag(std::string_view key) {
  const std::size_t open = key.find('{');
  if (open == std::string_view::npos) return std::nullopt;
  const std::size_t close = key.find('}', open + 1);
  if (close == std::string_view::npos || close == open + 1) return std::nullopt;
  return key.substr(open + 1, close - open - 1);
}

Slot get_key_slot(std::string_view key) {
  return static_cast<Slot>(compute_crc16(find_hash_tag(key).value_or(key)) % kSlotCount);
}

SlotSet make_slot_set(const std::vector<SlotRange>& ranges) {
  SlotSet slots;
  for (const SlotRange& range : ranges) {
    for (std::size_t slot = range.first; slot <= range.last && slot < kSlotCount; ++slot) {
      slots.set(slot);
    }
  }
  return slots;
}

std::vector<SlotRange> make_slot_ranges(const SlotSet& slots) {
  std::vector<SlotRange> ranges;
  for (std::size_t index = 0; index < kSlotCount; ++index) {
    if (!slots[index]) continue;
    const auto slot = static_cast<Slot>(index);
    if (!ranges.empty() && ranges.back().last + 1 == slot) {
      ranges.back().last = slot;
    } else {
      ranges.push_back({slot, slot});
    }
  }
  return ranges;
}

}  // namespace keelkv
