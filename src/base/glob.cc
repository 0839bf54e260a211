#include "base/glob.h"

#include <algorithm>
#include <optional>

namespace keelkv {
namespace {

char fold_case(char byte, bool ignore_case) {
  return ignore_case && byte >= 'A' && byte <= 'Z' ? static_cast<char>(byte + ('a' - 'A')) : byte;
}

// `pattern` starts after '['. Removes the class from it; a missing ']' ends with the pattern.
bool consume_class(std::string_view& pattern, char byte, bool ignore_case) {
  const bool is_negated = pattern.starts_with('^');
  if (is_negated) pattern.remove_prefix(1);
  bool is_member = false;
  while (!pattern.empty() && pattern.front() != ']') {
    const bool is_escape = pattern.front() == '\\' && pattern.size() >= 2;
    const bool is_range = !is_escape && pattern.size() >= 3 && pattern[1] == '-';
    const char first = fold_case(pattern[is_escape ? 1 : 0], ignore_case);
    const char last = is_range ? fold_case(pattern[2], ignore_case) : first;
    is_member |= byte >= std::min(first, last) && byte <= std::max(first, last);
    pattern.remove_prefix(is_range ? 3 : (is_escape ? 2 : 1));
  }
  if (!pattern.empty()) pattern.remove_prefix(1);
  return is_member != is_negated;
}

// Removes one element other than '*' from the non-empty `pattern`, and matches `byte` against it.
bool consume_element(std::string_view& pattern, char byte, bool ignore_case) {
  char element = pattern.front();
  pattern.remove_prefix(1);
  if (element == '?') return true;
  if (element == '[') return consume_class(pattern, fold_case(byte, ignore_case), ignore_case);
  if (element == '\\' && !pattern.empty()) {
    element = pattern.front();
    pattern.remove_prefix(1);
  }
  return fold_case(element, ignore_case) == fold_case(byte, ignore_case);
}

}  // namespace

bool match_glob(std::string_view pattern, std::string_view text, bool ignore_case) {
  // Only the last '*' needs backtracking: it can absorb whatever an earlier one could.
  std::optional<std::string_view> pattern_after_star;
  std::string_view text_after_star;
  while (!text.empty()) {
    if (pattern.starts_with('*')) {
      pattern.remove_prefix(1);
      if (pattern.empty()) return true;
      pattern_after_star = pattern;
      text_after_star = text;
    } else if (!pattern.empty() && consume_element(pattern, text.front(), ignore_case)) {
      text.remove_prefix(1);
    } else if (pattern_after_star) {
      text_after_star.remove_prefix(1);
      pattern = *pattern_after_star;
      text = text_after_star;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('*') == std::string_view::npos;
}

}  // namespace keelkv
