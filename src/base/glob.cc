#include "base/glob.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>

namespace keelkv {
namespace {

// kGlobLimitMessage names both.
constexpr std::size_t kMaxLinearPatternBytes = 64 * 1024;
constexpr std::size_t kMaxWildcardSegmentBytes = 256;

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

// A segment is a part of a pattern without '*'. Each of its elements matches one byte.
struct Segment {
  std::string_view bytes;
  std::size_t element_count = 0;
  bool has_wildcard = false;
};

// Removes the first segment from `pattern`, but no more than `max_element_count` elements.
Segment consume_segment(std::string_view& pattern, std::size_t max_element_count) {
  Segment segment{.bytes = pattern};
  while (!pattern.empty() && pattern.front() != '*' && segment.element_count < max_element_count) {
    segment.has_wildcard |= pattern.front() == '?' || pattern.front() == '[';
    consume_element(pattern, 0, /*ignore_case=*/false);
    ++segment.element_count;
  }
  segment.bytes.remove_suffix(pattern.size());
  return segment;
}

// Removes a segment from `pattern` and its match from `text`, up to the first mismatch.
bool consume_prefix(std::string_view& pattern, std::string_view& text, bool ignore_case) {
  for (; !pattern.empty() && pattern.front() != '*'; text.remove_prefix(1)) {
    if (text.empty() || !consume_element(pattern, text.front(), ignore_case)) return false;
  }
  return true;
}

// This and the next two return the end offset of the first match of `segment` in `text`.
std::optional<std::size_t> find_literal(const Segment& segment, std::string_view text) {
  std::string literal;
  for (std::size_t index = 0; index < segment.bytes.size(); ++index) {
    if (segment.bytes[index] == '\\' && index + 1 < segment.bytes.size()) ++index;
    literal += segment.bytes[index];
  }
  // Unlike std::string_view::find(), glibc's memmem() takes linear time.
  const void* const match = memmem(text.data(), text.size(), literal.data(), literal.size());
  if (match == nullptr) return std::nullopt;
  return static_cast<const char*>(match) - text.data() + literal.size();
}

// This is the shift-and algorithm. Precondition: `segment` fits into kMaxWildcardSegmentBytes.
std::optional<std::size_t> find_with_wildcards(const Segment& segment, std::string_view text) {
  using Elements = std::bitset<kMaxWildcardSegmentBytes>;
  std::array<std::optional<Elements>, 256> elements_by_byte;
  Elements matched_prefixes;
  for (std::size_t offset = 0; offset < text.size(); ++offset) {
    std::optional<Elements>& elements = elements_by_byte[static_cast<unsigned char>(text[offset])];
    if (!elements) {
      elements.emplace();
      std::string_view rest = segment.bytes;
      for (std::size_t index = 0; !rest.empty(); ++index)
        (*elements)[index] = consume_element(rest, text[offset], /*ignore_case=*/false);
    }
    matched_prefixes <<= 1;
    matched_prefixes.set(0) &= *elements;
    if (matched_prefixes[segment.element_count - 1]) return offset + 1;
  }
  return std::nullopt;
}

std::optional<std::size_t> find_segment(const Segment& segment, std::string_view text,
                                        bool ignore_case) {
  // The linear algorithms need a setup, which ordinary names do not justify.
  constexpr std::size_t kMaxSimpleStepCount = 4096;
  if (!ignore_case && segment.bytes.size() * text.size() > kMaxSimpleStepCount) {
    if (!segment.has_wildcard) return find_literal(segment, text);
    if (segment.bytes.size() <= kMaxWildcardSegmentBytes) return find_with_wildcards(segment, text);
  }
  for (std::size_t offset = 0; offset + segment.element_count <= text.size(); ++offset) {
    std::string_view pattern = segment.bytes;
    std::string_view rest = text.substr(offset);
    if (consume_prefix(pattern, rest, ignore_case)) return offset + segment.element_count;
  }
  return std::nullopt;
}

}  // namespace

bool match_glob(std::string_view pattern, std::string_view text, bool ignore_case) {
  if (!consume_prefix(pattern, text, ignore_case)) return false;
  if (pattern.empty()) return text.empty();
  while (true) {
    pattern.remove_prefix(std::min(pattern.find_first_not_of('*'), pattern.size()));
    const Segment segment = consume_segment(pattern, text.size() + 1);
    if (segment.element_count > text.size()) return false;
    if (pattern.empty()) {
      pattern = segment.bytes;
      text.remove_prefix(text.size() - segment.element_count);
      return consume_prefix(pattern, text, ignore_case);
    }
    // The first match suffices, because the next '*' absorbs whatever precedes a later one.
    const std::optional<std::size_t> end = find_segment(segment, text, ignore_case);
    if (!end) return false;
    text.remove_prefix(*end);
  }
}

bool is_linear_glob(std::string_view pattern) {
  if (pattern.size() > kMaxLinearPatternBytes) return false;
  consume_segment(pattern, SIZE_MAX);
  while (!pattern.empty()) {
    pattern.remove_prefix(1);
    const Segment segment = consume_segment(pattern, SIZE_MAX);
    if (!pattern.empty() && segment.has_wildcard && segment.bytes.size() > kMaxWildcardSegmentBytes)
      return false;
  }
  return true;
}

}  // namespace keelkv
