#pragma once

#include <string_view>

namespace keelkv {

// Matches `text` against a Redis glob pattern: *, ?, [abc], [^a-c] and backslash escapes. Takes
// no recursion, and at most O(pattern size * text size) time.
bool match_glob(std::string_view pattern, std::string_view text, bool ignore_case = false);

// Returns whether `pattern` is short, and a case-sensitive match takes O(pattern size + text size).
bool is_linear_glob(std::string_view pattern);
inline constexpr std::string_view kGlobLimitMessage =
    "pattern exceeds 65536 bytes, or has over 256 bytes that include '?' or '[' between two '*'";

}  // namespace keelkv
