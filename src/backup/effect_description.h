#pragma once

#include <string>

#include "store/effects.h"

namespace keelkv::backup {

// Returns a phrase such as `set field "gold" to "50"`. Values are escaped, and long ones truncated.
std::string describe_effect(const store::Effect& effect);

}  // namespace keelkv::backup
