#pragma once

#include <cstdint>
#include <string>

namespace keelkv::store {

// Represents a part of one key. Passing all parts to Database::load_snapshot_section() reproduces
// that key.
struct ValuePage {
  std::string effects;
  // This is 0 after the last page.
  std::uint64_t next_cursor = 0;
};

}  // namespace keelkv::store
