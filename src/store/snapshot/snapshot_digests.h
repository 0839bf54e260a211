#pragma once

#include <cstdint>
#include <optional>

#include "base/result.h"

namespace keelkv::store {

// Represents Database::get_digest() and get_ordered_digest() at a snapshot's cut.
struct SnapshotDigests {
  std::uint64_t unordered = 0;
  std::optional<std::uint64_t> ordered = {};  // A snapshot of a release before 0.5 has none.
};

inline Status check_snapshot_digests(std::uint64_t unordered, std::uint64_t ordered,
                                     const SnapshotDigests& expected) {
  if (unordered != expected.unordered) {
    return make_error(ErrorCode::kCorruption, "snapshot has digest {:016x}, expected {:016x}",
                      unordered, expected.unordered);
  }
  if (ordered == expected.ordered.value_or(ordered)) return {};
  return make_error(ErrorCode::kCorruption, "snapshot has ordered digest {:016x}, expected {:016x}",
                    ordered, *expected.ordered);
}

}  // namespace keelkv::store
