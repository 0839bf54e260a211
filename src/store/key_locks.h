#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "store/key_name.h"

namespace keelkv::store {

// The keys that a background write will replace. The write is ordered before everything that
// executes while it runs, so no transaction may observe their old state.
class KeyLocks {
 public:
  void assign(std::vector<KeyName> keys) {
    keys_ = std::move(keys);
    std::ranges::sort(keys_);
  }

  bool is_locked(const KeyLocation& location) const {
    if (keys_.empty()) [[likely]] {
      return false;
    }
    return std::ranges::binary_search(keys_, Order(location.table, location.name), {}, get_order);
  }

  // Returns whether a key of the tables in [first, end) is locked.
  bool has_lock_in(std::size_t first, std::size_t end) const {
    const auto key = std::ranges::partition_point(
        keys_, [first](const KeyName& other) { return other.table < first; });
    return key != keys_.end() && key->table < end;
  }

 private:
  using Order = std::pair<TableId, std::string_view>;
  static Order get_order(const KeyName& key) { return {key.table, key.name}; }

  std::vector<KeyName> keys_;
};

}  // namespace keelkv::store
