#pragma once

#include <cstdint>

namespace keelkv {

// Describes how short of disk space a log node is, or the majority of a log's members.
enum class SpaceLevel : std::uint8_t {
  kAvailable,
  kLow,        // Little more is free than the next snapshot needs. The data must not grow.
  kCritical,   // An append uses space that the next snapshot may need.
  kExhausted,  // The reserve is used up too, so that only the journal has room.
};

}  // namespace keelkv
