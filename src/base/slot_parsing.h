#pragma once

#include <string_view>

#include "base/result.h"
#include "base/slot.h"

namespace keelkv {

// Parses a slot, or "FIRST-LAST".
Result<SlotRange> parse_slot_range(std::string_view text);

}  // namespace keelkv
