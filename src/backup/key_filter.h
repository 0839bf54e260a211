#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/glob.h"
#include "base/result.h"
#include "base/slot.h"

namespace keelkv::backup {

// Describes the part of a shard that a rebuild keeps, besides the metadata and the tokens of
// `slots`.
struct KeyFilter {
  bool keeps_all_keys() const { return slots.all() && !pattern; }
  bool keeps_key(Slot slot, std::string_view name) const {
    return slots[slot] && (!pattern || match_glob(*pattern, name));
  }

  SlotSet slots = ~SlotSet();
  std::optional<std::string> pattern = {};
  // If set, it gets the name of each key that is not kept, from several threads.
  std::function<void(std::string_view)> report_other_key = {};
};

// Returns the effects for a database that holds only what `filter` keeps. Fails with
// ErrorCode::kCancelled if a kept key gets its value from another key.
Result<std::string> remove_other_keys(std::string_view effects, const KeyFilter& filter);

}  // namespace keelkv::backup
