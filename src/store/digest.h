// This file defines the terms of the state digest, which is their sum modulo 2^64. A sum is
// independent of order and can be updated by subtracting the old term. Snapshots store digests, so
// these functions are part of the format.
#pragma once

#include <bit>
#include <cstdint>
#include <string_view>

#include "base/checksum.h"
#include "store/key.h"

namespace keelkv::store {

// A string is hashed in blocks, so that writing a range rehashes only the blocks that it overlaps.
inline constexpr std::size_t kDigestBlockBytes = 1024;

// Returns a bijection of each argument (the SplitMix64 finalizer).
constexpr std::uint64_t combine_digest(std::uint64_t digest, std::uint64_t number) {
  digest += (number + 1) * 0x9E37'79B9'7F4A'7C15;
  digest = (digest ^ (digest >> 30)) * 0xBF58'476D'1CE4'E5B9;
  digest = (digest ^ (digest >> 27)) * 0x94D0'49BB'1331'11EB;
  return digest ^ (digest >> 31);
}

inline std::uint64_t compute_member_digest(std::string_view member) {
  return XXH3_64bits(member.data(), member.size());
}

// Sums the blocks of `bytes`, a part of a string that starts at the block boundary `offset`.
inline std::uint64_t compute_blocks_digest(std::string_view bytes, std::uint64_t offset) {
  std::uint64_t digest = 0;
  for (std::size_t index = 0; index < bytes.size(); index += kDigestBlockBytes) {
    const std::string_view block = bytes.substr(index, kDigestBlockBytes);
    digest += combine_digest(compute_member_digest(block), offset + index);
  }
  return digest;
}

inline std::uint64_t compute_string_digest(std::string_view bytes) {
  return compute_blocks_digest(bytes, 0);
}

// Sums the blocks of `bytes` that overlap [first_offset, end_offset). Precondition: `first_offset`
// is at most the size.
inline std::uint64_t compute_range_digest(std::string_view bytes, std::size_t first_offset,
                                          std::size_t end_offset) {
  const std::size_t first = first_offset / kDigestBlockBytes * kDigestBlockBytes;
  const std::size_t end = (end_offset / kDigestBlockBytes + 1) * kDigestBlockBytes;
  return compute_blocks_digest(bytes.substr(first, end - first), first);
}

inline std::uint64_t compute_field_digest(std::string_view field, std::string_view value,
                                          UnixMilliseconds deadline) {
  return combine_digest(combine_digest(compute_member_digest(field), deadline),
                        compute_member_digest(value));
}

inline std::uint64_t compute_score_digest(std::string_view member, double score) {
  // Adding 0 turns -0 into 0.
  return combine_digest(compute_member_digest(member), std::bit_cast<std::uint64_t>(score + 0.0));
}

// Returns what a key's term depends on, apart from its deadline and value.
inline std::uint64_t compute_name_digest(TableId table, std::string_view name) {
  return compute_member_digest(name) + (std::uint64_t{table} << 8);
}

inline std::uint64_t compute_key_digest(std::uint64_t name_digest, ValueType type,
                                        UnixMilliseconds deadline, std::uint64_t value_digest) {
  const std::uint64_t typed_name = name_digest + static_cast<std::uint64_t>(type);
  return combine_digest(combine_digest(typed_name, deadline), value_digest);
}

inline std::uint64_t compute_key_digest(std::uint64_t name_digest, const Entry& entry,
                                        std::uint64_t value_digest) {
  return compute_key_digest(name_digest, entry.get_type(), entry.get_deadline(), value_digest);
}

}  // namespace keelkv::store
