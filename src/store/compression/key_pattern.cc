#include "store/compression/key_pattern.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace keelkv::store {

std::string derive_key_pattern(std::string_view name) {
  constexpr std::size_t kMaxPatternBytes = 64;
  constexpr std::size_t kMaxExaminedBytes = 256;
  const auto is_word_character = [](char character) {
    return absl::ascii_isalpha(character) || character == '-';
  };
  name = name.substr(0, kMaxExaminedBytes);
  std::string pattern;
  while (!name.empty() && pattern.size() < kMaxPatternBytes) {
    const bool is_hash_tag = pattern.ends_with('{');
    const std::string_view word =
        name.substr(0, name.find_first_of(is_hash_tag ? "}" : ":./|#_{}"));
    pattern += !is_hash_tag && std::ranges::all_of(word, is_word_character) ? word : "*";
    pattern += name.substr(word.size(), 1);
    name.remove_prefix(std::min(name.size(), word.size() + 1));
  }
  pattern.resize(std::min(pattern.size(), kMaxPatternBytes));
  return pattern;
}

}  // namespace keelkv::store
