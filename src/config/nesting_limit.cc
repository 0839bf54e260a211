#include "config/nesting_limit.h"

#include <algorithm>
#include <string>

namespace keelkv::config {
namespace {

// Returns at least the size of `text` if the string literal at its start has no end.
std::size_t measure_string(std::string_view text) {
  const char quote = text.front();
  const std::string delimiter(text.starts_with(std::string(3, quote)) ? 3 : 1, quote);
  for (std::size_t index = delimiter.size(); index < text.size(); ++index) {
    if (quote == '"' && text[index] == '\\') {
      ++index;
    } else if (text.substr(index).starts_with(delimiter)) {
      // A multi-line string may end with two quotes of its own.
      const std::size_t max_quote_count = delimiter.size() == 1 ? 1 : 5;
      return std::min(text.substr(0, index + max_quote_count).find_first_not_of(quote, index),
                      index + max_quote_count);
    }
  }
  return text.size();
}

}  // namespace

std::size_t count_unquoted_dots(std::string_view text) {
  std::size_t dot_count = 0;
  while (!text.empty()) {
    const char character = text.front();
    std::size_t token_size = 1;
    if (character == '.') ++dot_count;
    if (character == '#') token_size = text.find('\n');
    if (character == '"' || character == '\'') token_size = measure_string(text);
    text.remove_prefix(std::min(token_size, text.size()));
  }
  return dot_count;
}

}  // namespace keelkv::config
