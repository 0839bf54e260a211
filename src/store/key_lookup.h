#pragma once

#include <optional>
#include <string_view>

#include "store/key.h"
#include "store/types/key_hash.h"

namespace keelkv::store {

inline KeyLocation locate_key(TableId table, std::string_view name) {
  return {.name = name, .hash = compute_key_hash(name), .table = table};
}

inline KeyLocation locate_key(std::string_view name) {
  return locate_key(get_key_slot(name), name);
}

// Holds what a command or a log record is expected to access. A wrong guess costs only time.
struct KeyLookup {
  KeyLocation location;
  std::string_view member = {};  // This is the member of a sorted set, or empty.
  std::optional<double> new_score = {};
};

}  // namespace keelkv::store
