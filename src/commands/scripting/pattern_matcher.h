#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "commands/scripting/sandbox.h"

namespace keelkv::commands::scripting {

// Matches Lua 5.1 patterns by backtracking. It replaces Lua's own matcher, which has no recursion
// limit and which the time limit cannot interrupt. Raises Lua errors for malformed patterns.
class PatternMatcher {
 public:
  struct Match {
    std::size_t begin = 0;
    std::size_t end = 0;
  };

  // A leading '^' is an anchor only if `allows_anchor`.
  PatternMatcher(lua_State* lua, std::string_view subject, std::string_view pattern,
                 bool allows_anchor);

  bool is_anchored() const { return is_anchored_; }

  // Returns the first match that begins at or after `offset`.
  std::optional<Match> find_match(std::size_t offset);

  // These refer to the last match. Without captures in the pattern, capture 0 is the whole match.
  int get_capture_count() const { return capture_count_; }
  void push_capture(int index, Match match) const;
  // Returns the number of pushed values.
  int push_captures(Match match) const;

 private:
  static constexpr std::size_t kNoMatch = std::string_view::npos;

  struct Capture {
    std::size_t begin;
    // This is kNoMatch while the capture is open.
    std::size_t end;
    // "()" captures a position instead of text.
    bool is_position;
  };

  // Each takes an offset in the subject and an index in the pattern, and returns the offset after
  // the match or kNoMatch.
  std::size_t match_nested(std::size_t offset, std::size_t index);
  std::size_t match_sequence(std::size_t offset, std::size_t index);
  std::size_t match_capture_start(std::size_t offset, std::size_t index);
  std::size_t match_capture_end(std::size_t offset, std::size_t index);
  std::size_t match_repetition(std::size_t offset, std::size_t index, std::size_t class_end);
  // Matches %b, %f or a back reference, and advances `index` past it.
  std::size_t match_special_item(std::size_t offset, std::size_t& index);
  std::size_t match_balanced(std::size_t offset, char opener, char closer);

  char get_pattern_byte(std::size_t index) const {
    return index < pattern_.size() ? pattern_[index] : '\0';
  }
  // Returns the index after the single-character class that starts at `index`.
  std::size_t find_class_end(std::size_t index) const;
  bool matches_class(std::size_t offset, std::size_t index, std::size_t class_end);
  bool is_in_set(unsigned char byte, std::size_t index, std::size_t class_end) const;

  lua_State* lua_;
  Sandbox& sandbox_;
  std::string_view subject_;
  bool is_anchored_;
  std::string_view pattern_;
  int depth_ = 0;
  int capture_count_ = 0;
  std::array<Capture, LUA_MAXCAPTURES> captures_;
};

}  // namespace keelkv::commands::scripting
