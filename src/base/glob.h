#pragma once

#include <string_view>

namespace keelkv {

// Matches `text` against a Redis glob pattern: *, ?, [abc], [^a-c] and backslash escapes. Takes
// O(pattern size * text size) time and no recursion.
bool match_glob(std::string_view pattern, std::string_view text, bool ignore_case = false);

}  // namespace keelkv
