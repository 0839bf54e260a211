#include "commands/scripting/pattern_matcher.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace keelkv::commands::scripting {
namespace {

// Each capture and each quantified item of a pattern takes one level.
constexpr int kMaxRecursionDepth = 1000;

// Returns nullopt if the lowercase `letter` names no class.
std::optional<bool> is_in_named_class(unsigned char byte, char letter) {
  switch (letter) {
    case 'a':
      return absl::ascii_isalpha(byte);
    case 'c':
      return absl::ascii_iscntrl(byte);
    case 'd':
      return absl::ascii_isdigit(byte);
    case 'l':
      return absl::ascii_islower(byte);
    case 'p':
      return absl::ascii_ispunct(byte);
    case 's':
      return absl::ascii_isspace(byte);
    case 'u':
      return absl::ascii_isupper(byte);
    case 'w':
      return absl::ascii_isalnum(byte);
    case 'x':
      return absl::ascii_isxdigit(byte);
    case 'z':
      return byte == 0;
    default:
      return std::nullopt;
  }
}

// `escaped` follows a '%'. An uppercase class is the complement.
bool matches_escape(unsigned char byte, unsigned char escaped) {
  const std::optional<bool> is_member = is_in_named_class(byte, absl::ascii_tolower(escaped));
  return is_member ? *is_member != absl::ascii_isupper(escaped) : byte == escaped;
}

}  // namespace

PatternMatcher::PatternMatcher(lua_State* lua, std::string_view subject, std::string_view pattern,
                               bool allows_anchor)
    : lua_(lua),
      sandbox_(Sandbox::get_instance(lua)),
      subject_(subject),
      is_anchored_(allows_anchor && pattern.starts_with('^')),
      pattern_(pattern.substr(is_anchored_ ? 1 : 0)) {}

std::optional<PatternMatcher::Match> PatternMatcher::find_match(std::size_t offset) {
  for (; offset <= subject_.size(); ++offset) {
    capture_count_ = 0;
    const std::size_t end = match_sequence(offset, 0);
    if (end != kNoMatch) return Match{.begin = offset, .end = end};
    if (is_anchored_) break;
  }
  return std::nullopt;
}

void PatternMatcher::push_capture(int index, Match match) const {
  if (index >= std::max(capture_count_, 1)) raise_error(lua_, "invalid capture index");
  const Capture capture =
      capture_count_ == 0 ? Capture{match.begin, match.end, false} : captures_[index];
  if (capture.end == kNoMatch) raise_error(lua_, "unfinished capture");
  if (capture.is_position) {
    lua_pushnumber(lua_, static_cast<double>(capture.begin + 1));
  } else {
    push_string(lua_, subject_.substr(capture.begin, capture.end - capture.begin));
  }
}

int PatternMatcher::push_captures(Match match) const {
  const int count = std::max(capture_count_, 1);
  luaL_checkstack(lua_, count, "too many captures");
  for (int index = 0; index < count; ++index) push_capture(index, match);
  return count;
}

std::size_t PatternMatcher::match_nested(std::size_t offset, std::size_t index) {
  if (++depth_ > kMaxRecursionDepth) raise_error(lua_, "pattern too complex");
  const std::size_t end = match_sequence(offset, index);
  --depth_;
  return end;
}

std::size_t PatternMatcher::match_sequence(std::size_t offset, std::size_t index) {
  while (index < pattern_.size() && offset != kNoMatch) {
    const char byte = pattern_[index];
    if (byte == '(') return match_capture_start(offset, index + 1);
    if (byte == ')') return match_capture_end(offset, index + 1);
    if (byte == '$' && index + 1 == pattern_.size())
      return offset == subject_.size() ? offset : kNoMatch;
    const char next_byte = get_pattern_byte(index + 1);
    if (byte == '%' && (next_byte == 'b' || next_byte == 'f' || absl::ascii_isdigit(next_byte))) {
      offset = match_special_item(offset, index);
      continue;
    }
    const std::size_t class_end = find_class_end(index);
    const char quantifier = get_pattern_byte(class_end);
    if (quantifier == '*' || quantifier == '+' || quantifier == '-' || quantifier == '?') {
      return match_repetition(offset, index, class_end);
    }
    offset = matches_class(offset, index, class_end) ? offset + 1 : kNoMatch;
    index = class_end;
  }
  return offset;
}

std::size_t PatternMatcher::match_capture_start(std::size_t offset, std::size_t index) {
  if (capture_count_ == LUA_MAXCAPTURES) raise_error(lua_, "too many captures");
  const bool is_position = get_pattern_byte(index) == ')';
  captures_[capture_count_++] = {offset, is_position ? offset : kNoMatch, is_position};
  const std::size_t end = match_nested(offset, index + (is_position ? 1 : 0));
  if (end == kNoMatch) --capture_count_;
  return end;
}

std::size_t PatternMatcher::match_capture_end(std::size_t offset, std::size_t index) {
  int open_index = capture_count_ - 1;
  while (open_index >= 0 && captures_[open_index].end != kNoMatch) --open_index;
  if (open_index < 0) raise_error(lua_, "invalid pattern capture");
  captures_[open_index].end = offset;
  const std::size_t end = match_nested(offset, index);
  if (end == kNoMatch) captures_[open_index].end = kNoMatch;
  return end;
}

std::size_t PatternMatcher::match_repetition(std::size_t offset, std::size_t index,
                                             std::size_t class_end) {
  const char quantifier = pattern_[class_end];
  if (quantifier == '-') {
    for (;; ++offset) {
      const std::size_t end = match_nested(offset, class_end + 1);
      if (end != kNoMatch || !matches_class(offset, index, class_end)) return end;
    }
  }
  const std::size_t minimum_count = quantifier == '+' ? 1 : 0;
  const std::size_t maximum_count = quantifier == '?' ? 1 : subject_.size();
  std::size_t count = 0;
  while (count < maximum_count && matches_class(offset + count, index, class_end)) ++count;
  for (++count; count-- > minimum_count;) {
    const std::size_t end = match_nested(offset + count, class_end + 1);
    if (end != kNoMatch) return end;
  }
  return kNoMatch;
}

std::size_t PatternMatcher::match_special_item(std::size_t offset, std::size_t& index) {
  const char kind = pattern_[index + 1];
  index += 2;
  if (kind == 'b') {
    index += 2;
    if (index > pattern_.size()) raise_error(lua_, "unbalanced pattern");
    return match_balanced(offset, pattern_[index - 2], pattern_[index - 1]);
  }
  if (kind == 'f') {
    if (get_pattern_byte(index) != '[') raise_error(lua_, "missing '[' after '%f' in pattern");
    const std::size_t set_index = std::exchange(index, find_class_end(index));
    sandbox_.count_steps(lua_, index - set_index);
    const bool is_frontier =
        !is_in_set(offset > 0 ? subject_[offset - 1] : '\0', set_index, index) &&
        is_in_set(offset < subject_.size() ? subject_[offset] : '\0', set_index, index);
    return is_frontier ? offset : kNoMatch;
  }
  const int capture_index = kind - '1';
  if (capture_index < 0 || capture_index >= capture_count_ ||
      captures_[capture_index].end == kNoMatch) {
    raise_error(lua_, "invalid capture index");
  }
  const Capture& capture = captures_[capture_index];
  const std::string_view text = subject_.substr(capture.begin, capture.end - capture.begin);
  sandbox_.count_steps(lua_, 1 + text.size());
  return !capture.is_position && subject_.substr(offset).starts_with(text) ? offset + text.size()
                                                                           : kNoMatch;
}

std::size_t PatternMatcher::match_balanced(std::size_t offset, char opener, char closer) {
  if (!subject_.substr(offset).starts_with(opener)) return kNoMatch;
  for (std::size_t open_count = 1; ++offset < subject_.size();) {
    sandbox_.count_steps(lua_);
    if (subject_[offset] == closer) {
      if (--open_count == 0) return offset + 1;
    } else if (subject_[offset] == opener) {
      ++open_count;
    }
  }
  return kNoMatch;
}

std::size_t PatternMatcher::find_class_end(std::size_t index) const {
  if (pattern_[index] == '%') {
    if (index + 1 == pattern_.size()) raise_error(lua_, "malformed pattern (ends with '%')");
    return index + 2;
  }
  if (pattern_[index++] != '[') return index;
  if (get_pattern_byte(index) == '^') ++index;
  // The first member may be ']'.
  do {
    if (index >= pattern_.size()) raise_error(lua_, "malformed pattern (missing ']')");
    index += pattern_[index] == '%' ? 2 : 1;
  } while (get_pattern_byte(index) != ']');
  return index + 1;
}

bool PatternMatcher::matches_class(std::size_t offset, std::size_t index, std::size_t class_end) {
  sandbox_.count_steps(lua_, class_end - index);
  if (offset >= subject_.size()) return false;
  const char byte = subject_[offset];
  switch (pattern_[index]) {
    case '.':
      return true;
    case '%':
      return matches_escape(byte, pattern_[index + 1]);
    case '[':
      return is_in_set(byte, index, class_end);
    default:
      return byte == pattern_[index];
  }
}

bool PatternMatcher::is_in_set(unsigned char byte, std::size_t index, std::size_t class_end) const {
  const bool is_negated = pattern_[index + 1] == '^';
  const std::size_t members_end = class_end - 1;
  for (index += is_negated ? 2 : 1; index < members_end; ++index) {
    const unsigned char first = pattern_[index];
    bool is_member = byte == first;
    if (first == '%') {
      is_member = matches_escape(byte, pattern_[++index]);
    } else if (pattern_[index + 1] == '-' && index + 2 < members_end) {
      index += 2;
      is_member = byte >= first && byte <= static_cast<unsigned char>(pattern_[index]);
    }
    if (is_member) return !is_negated;
  }
  return is_negated;
}

}  // namespace keelkv::commands::scripting
