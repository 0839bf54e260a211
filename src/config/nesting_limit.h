// Each dot of a key nests a table, and toml++ recurses over those without a limit.
#pragma once

#include <cstddef>
#include <string_view>

namespace keelkv::config {

inline constexpr std::size_t kMaxUnquotedDotCount = 256;

// Counts the dots of a TOML text outside its strings and comments.
std::size_t count_unquoted_dots(std::string_view text);

}  // namespace keelkv::config
