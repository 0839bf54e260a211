#pragma once

#include <string>
#include <string_view>

namespace keelkv::store {

// Returns `name` with `*` in place of its hash tag and of each word that has a digit or a byte
// outside ASCII, such as "player:{*}:hero:*". The result has at most 64 printable characters.
std::string derive_key_pattern(std::string_view name);

}  // namespace keelkv::store
