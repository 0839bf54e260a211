#pragma once

#include "migration/options.h"

namespace keelkv::migration {

struct Comparison {
  std::uint64_t key_count = 0;
  // Each names a key and how it differs. The comparison ends early once there are many.
  std::vector<std::string> differences;
  // Each names a key that differs only as it can on a replica of the source. The list is bounded.
  std::vector<std::string> unreplicated_changes;
};

// Compares every key of the source and the target, and their function libraries. It
// writes nothing. A key that is written continuously may be reported as different.
Result<Comparison> compare_sides(const Options& options);

}  // namespace keelkv::migration
