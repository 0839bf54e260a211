// The hash function of all in-memory tables.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/checksum.h"

namespace keelkv::store {

// A secret seed keeps clients from choosing colliding keys. Processes with the same seed accept
// each other's scan cursors. Assign it at most once, before the first container is created.
inline std::uint64_t key_hash_seed = 0;

inline std::uint64_t compute_key_hash(std::string_view key) {
  return compute_checksum(key, key_hash_seed);
}

}  // namespace keelkv::store
