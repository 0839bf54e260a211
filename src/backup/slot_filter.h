#pragma once

#include <string>

#include "base/result.h"
#include "base/slot.h"

namespace keelkv::backup {

// Returns the effects for a database that holds only the metadata and `slots`. Fails with
// ErrorCode::kCancelled if a key of `slots` gets its value from another slot, as a script can
// cause.
Result<std::string> remove_other_slots(std::string_view effects, const SlotSet& slots);

}  // namespace keelkv::backup
