// This file implements string.find, string.match, string.gmatch and string.gsub, on top of
// PatternMatcher.
#include <algorithm>
#include <cstring>
#include <limits>

#include "commands/scripting/libraries.h"
#include "commands/scripting/pattern_matcher.h"

namespace keelkv::commands::scripting {
namespace {

using Match = PatternMatcher::Match;

constexpr int kSubjectIndex = 1;
constexpr int kPatternIndex = 2;
constexpr int kReplacementIndex = 3;

// Converts the optional argument `init`, which counts from 1 or from the end.
std::size_t get_start_offset(lua_State* lua, std::string_view subject) {
  const lua_Integer position = luaL_optinteger(lua, 3, 1);
  const lua_Integer size = std::ssize(subject);
  return std::clamp<lua_Integer>(position < 0 ? size + position : position - 1, 0, size);
}

std::optional<Match> find_literal(lua_State* lua, std::string_view subject, std::string_view text,
                                  std::size_t offset) {
  // memmem() takes linear time.
  const auto* found = static_cast<const char*>(
      memmem(subject.data() + offset, subject.size() - offset, text.data(), text.size()));
  const std::size_t begin = found == nullptr ? subject.size() : found - subject.data();
  Sandbox::get_instance(lua).count_steps(lua, begin - offset);
  if (found == nullptr) return std::nullopt;
  return Match{.begin = begin, .end = begin + text.size()};
}

int push_nil(lua_State* lua) {
  lua_pushnil(lua);
  return 1;
}

int find_pattern(lua_State* lua) {
  const std::string_view subject = check_string(lua, kSubjectIndex);
  const std::string_view pattern = check_string(lua, kPatternIndex);
  const std::size_t offset = get_start_offset(lua, subject);
  const bool is_literal =
      lua_toboolean(lua, 4) != 0 || pattern.find_first_of("^$*+?.([%-") == std::string_view::npos;
  PatternMatcher matcher(lua, subject, pattern, true);
  const std::optional<Match> match =
      is_literal ? find_literal(lua, subject, pattern, offset) : matcher.find_match(offset);
  if (!match) return push_nil(lua);
  lua_pushnumber(lua, static_cast<double>(match->begin + 1));
  lua_pushnumber(lua, static_cast<double>(match->end));
  return 2 + (matcher.get_capture_count() > 0 ? matcher.push_captures(*match) : 0);
}

int match_pattern(lua_State* lua) {
  const std::string_view subject = check_string(lua, kSubjectIndex);
  PatternMatcher matcher(lua, subject, check_string(lua, kPatternIndex), true);
  const std::optional<Match> match = matcher.find_match(get_start_offset(lua, subject));
  return match ? matcher.push_captures(*match) : push_nil(lua);
}

// After an empty match, the search resumes one byte later.
std::size_t get_next_offset(Match match) { return std::max(match.end, match.begin + 1); }

// The upvalues are the subject, the pattern and the next offset.
int push_next_match(lua_State* lua) {
  PatternMatcher matcher(lua, get_string(lua, lua_upvalueindex(1)),
                         get_string(lua, lua_upvalueindex(2)), false);
  const std::optional<Match> match = matcher.find_match(lua_tointeger(lua, lua_upvalueindex(3)));
  if (!match) return 0;
  lua_pushnumber(lua, static_cast<double>(get_next_offset(*match)));
  lua_replace(lua, lua_upvalueindex(3));
  return matcher.push_captures(*match);
}

int make_match_iterator(lua_State* lua) {
  check_string(lua, kSubjectIndex);
  check_string(lua, kPatternIndex);
  lua_settop(lua, kPatternIndex);
  lua_pushinteger(lua, 0);
  lua_pushcclosure(lua, push_next_match, 3);
  return 1;
}

void append_text(luaL_Buffer& output, std::string_view text) {
  luaL_addlstring(&output, text.data(), text.size());
}

// Expands %0 to %9 in the replacement string.
void append_template(lua_State* lua, const PatternMatcher& matcher, Match match,
                     std::string_view matched_text, luaL_Buffer& output) {
  const std::string_view replacement = get_string(lua, kReplacementIndex);
  Sandbox::get_instance(lua).count_steps(lua, 1 + replacement.size());
  for (std::size_t index = 0; index < replacement.size(); ++index) {
    const bool is_escape = replacement[index] == '%';
    // Lua's strings end with a zero byte, which a trailing '%' escapes.
    const char byte = replacement.data()[is_escape ? ++index : index];
    if (!is_escape || byte < '0' || byte > '9') {
      luaL_addchar(&output, byte);
    } else if (byte == '0') {
      append_text(output, matched_text);
    } else {
      matcher.push_capture(byte - '1', match);
      luaL_addvalue(&output);
    }
  }
}

// Calls the replacement function or indexes the replacement table. False or nil keeps the match.
void append_computed_value(lua_State* lua, const PatternMatcher& matcher, Match match,
                           std::string_view matched_text, luaL_Buffer& output) {
  if (lua_isfunction(lua, kReplacementIndex)) {
    lua_pushvalue(lua, kReplacementIndex);
    lua_call(lua, matcher.push_captures(match), 1);
  } else {
    matcher.push_capture(0, match);
    lua_gettable(lua, kReplacementIndex);
  }
  if (lua_toboolean(lua, -1) == 0) {
    lua_pop(lua, 1);
    append_text(output, matched_text);
    return;
  }
  if (lua_isstring(lua, -1) == 0)
    luaL_error(lua, "invalid replacement value (a %s)", luaL_typename(lua, -1));
  luaL_addvalue(&output);
}

int substitute_pattern(lua_State* lua) {
  const std::string_view subject = check_string(lua, kSubjectIndex);
  PatternMatcher matcher(lua, subject, check_string(lua, kPatternIndex), true);
  const lua_Integer max_count = luaL_optinteger(lua, 4, std::numeric_limits<lua_Integer>::max());
  const bool is_template = lua_isstring(lua, kReplacementIndex) != 0;
  luaL_argcheck(
      lua,
      is_template || lua_isfunction(lua, kReplacementIndex) || lua_istable(lua, kReplacementIndex),
      kReplacementIndex, "string/function/table expected");
  luaL_Buffer output;
  luaL_buffinit(lua, &output);
  std::size_t copied_end = 0;
  lua_Integer count = 0;
  for (std::size_t offset = 0; count < max_count && !(count > 0 && matcher.is_anchored());
       ++count) {
    const std::optional<Match> match = matcher.find_match(offset);
    if (!match) break;
    Sandbox::get_instance(lua).count_steps(lua);
    append_text(output, subject.substr(copied_end, match->begin - copied_end));
    (is_template ? append_template : append_computed_value)(
        lua, matcher, *match, subject.substr(match->begin, match->end - match->begin), output);
    copied_end = match->end;
    offset = get_next_offset(*match);
  }
  append_text(output, subject.substr(copied_end));
  luaL_pushresult(&output);
  lua_pushinteger(lua, count);
  return 2;
}

}  // namespace

void replace_pattern_functions(lua_State* lua) {
  add_functions(lua, {{"find", find_pattern},
                      {"match", match_pattern},
                      {"gmatch", make_match_iterator},
                      {"gfind", make_match_iterator},
                      {"gsub", substitute_pattern}});
}

}  // namespace keelkv::commands::scripting
