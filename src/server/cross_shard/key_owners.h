#pragma once

#include <absl/container/flat_hash_map.h>

#include <string_view>

#include "server/cross_shard/home_messages.h"

namespace keelkv::server::cross_shard {

// Tells the home which part has a key of another shard. It points into the ExecuteRequest.
struct KeyOwners {
  const ExportedKey* find_export(std::string_view name) const {
    const auto found = exports_by_name.find(name);
    return found == exports_by_name.end() ? nullptr : found->second;
  }
  // Returns whether any command can run on the exported key.
  bool has_whole_export(std::string_view name) const {
    const ExportedKey* const exported = find_export(name);
    return exported != nullptr && !exported->is_partial;
  }

  absl::flat_hash_map<std::string_view, const ExportedKey*> exports_by_name;  // It has no token.
  absl::flat_hash_map<Slot, std::size_t> part_indexes_by_slot;
};

}  // namespace keelkv::server::cross_shard
