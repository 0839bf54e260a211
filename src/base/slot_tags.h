#pragma once

#include <string>

#include "base/slot.h"

namespace keelkv {

// Returns a prefix, such as "{3560}", that puts a key into `slot`.
const std::string& get_slot_tag(Slot slot);

}  // namespace keelkv
