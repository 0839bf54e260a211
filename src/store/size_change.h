#pragma once

#include <cstdint>

namespace keelkv::store {

// Describes how a transaction's writes change the data once they have committed. It does not count
// the expansion of compressed keys.
struct SizeChange {
  std::int64_t growth_bytes = 0;    // It is negative if the data shrinks.
  std::uint64_t removed_bytes = 0;  // The size of the deleted keys and elements.
  std::int64_t token_bytes = 0;     // This part of `growth_bytes` is in tokens.
};

// Returns whether a deletion is likely to shrink the next snapshot by more than it adds to the log.
constexpr bool frees_disk_space(std::uint64_t removed_bytes, std::uint64_t logged_bytes) {
  constexpr std::uint64_t kRecordOverheadBytes = 32;
  return removed_bytes >= 2 * (logged_bytes + kRecordOverheadBytes);
}

}  // namespace keelkv::store
