// A process-wide dictionary of common hash field names, so that a packed hash stores a two-byte
// identifier instead of the name. Names are never removed; once the dictionary is full, new names
// are stored in each hash. Identifiers never leave the process. Thread-safe; reads take no lock.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace keelkv::store {

using SharedNameId = std::uint16_t;

inline constexpr std::size_t kMaxSharedNameCount = 32767;
inline constexpr std::size_t kMaxSharedNameBytes = 31;

// `hash` is compute_key_hash(name).
std::optional<SharedNameId> find_shared_name(std::string_view name, std::uint64_t hash);

// Notes one more use of `name`, and adds it to the dictionary if it has been used repeatedly.
std::optional<SharedNameId> share_name_if_common(std::string_view name, std::uint64_t hash);

struct alignas(32) SharedName {
  std::uint8_t size;
  std::array<char, kMaxSharedNameBytes> bytes;
};

// Only share_name_if_common() writes to it.
inline std::array<SharedName, kMaxSharedNameCount> shared_names;

inline std::string_view get_shared_name(SharedNameId id) {
  return {shared_names[id].bytes.data(), shared_names[id].size};
}

}  // namespace keelkv::store
