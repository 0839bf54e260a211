#pragma once

#include <string_view>

namespace keelkv {

// Returns the release of this executable, such as "0.5.0".
std::string_view get_release();

}  // namespace keelkv
