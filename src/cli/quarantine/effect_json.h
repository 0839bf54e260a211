#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

#include "base/result.h"

namespace keelkv::cli {

// Returns an array with one object for each effect in `effects`, as
// docs/operators/forced-recovery.md describes.
Result<nlohmann::ordered_json> describe_effects(std::string_view effects);

}  // namespace keelkv::cli
