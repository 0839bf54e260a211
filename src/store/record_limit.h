// This file defines the limit on the size of one command's effects.
#pragma once

#include <string_view>

#include "base/types.h"

namespace keelkv::store {

inline constexpr std::size_t kMaxEffectsBytes = 64 * kMiB;
// A record above kMaxEffectsBytes may have this much besides one key name and one element.
inline constexpr std::size_t kMaxBytesBesideElement = 4 * kMiB;

// Returns whether a command may log `effects`. Any key name that a record can hold fits together
// with any element that a record can hold, because RENAME can combine the two, and a restore must
// be able to write that key again.
bool fits_in_record(std::string_view effects);

}  // namespace keelkv::store
