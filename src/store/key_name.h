#pragma once

#include <string>

#include "store/key_lookup.h"

namespace keelkv::store {

// Identifies a key beyond the end of a transaction.
struct KeyName {
  KeyLocation locate() const { return locate_key(table, name); }
  auto operator<=>(const KeyName&) const = default;

  TableId table = 0;
  std::string name;
};

}  // namespace keelkv::store
