#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace keelkv {

// XXH3, for checksums, digests and hash tables. Its value is stable, so formats may store it.
// Passing the previous checksum as `seed` chains checksums.
inline std::uint64_t compute_checksum(std::string_view bytes, std::uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace keelkv
