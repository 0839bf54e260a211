// Lua's own libraries, without what leaves the sandbox, and with guards against the known faults of
// an unpatched Lua 5.1.5. journal/script-sandbox.md lists the advisories.
#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <limits>

#include "base/random.h"
#include "commands/scripting/libraries.h"

extern "C" int luaopen_bit(lua_State* lua);

namespace keelkv::commands::scripting {
namespace {

// No real array is longer. A sparse table can claim a larger length, to make native loops endless.
constexpr std::size_t kMaxArrayLength = kMaxHeapBytes / 16;

constexpr const char* kBaseNames[] = {
    "_VERSION", "assert", "collectgarbage", "error",  "gcinfo",       "getmetatable",
    "ipairs",   "load",   "loadstring",     "next",   "pairs",        "pcall",
    "rawequal", "rawget", "rawset",         "select", "setmetatable", "tonumber",
    "tostring", "type",   "unpack",         "xpcall"};

void refuse_read_only_table(lua_State* lua) {
  if (push_proxied_table(lua, 1)) raise_read_only_error(lua);
}

void unwrap_read_only_table(lua_State* lua) {
  if (push_proxied_table(lua, 1)) lua_replace(lua, 1);
}

// CVE-2025-46817: the size of the range overflows an int.
void check_unpack_range(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  const std::int64_t first = luaL_optint(lua, 2, 1);
  const std::int64_t last = luaL_opt(lua, luaL_checkint, 3, static_cast<int>(lua_objlen(lua, 1)));
  if (last - first >= LUAI_MAXCSTACK) raise_error(lua, "too many results to unpack");
}

int report_heap_kibibytes(lua_State* lua) {
  lua_pushnumber(lua, static_cast<double>(Sandbox::get_instance(lua).measure_heap_growth()) / 1024);
  return 1;
}

// All scripts share the collector, so the options that would stop or retune it have no effect.
int collect_garbage(lua_State* lua) {
  static constexpr const char* kOptions[] = {"collect", "count",    "step",       "stop",
                                             "restart", "setpause", "setstepmul", nullptr};
  const std::string_view option = kOptions[luaL_checkoption(lua, 1, "collect", kOptions)];
  if (option == "count") return report_heap_kibibytes(lua);
  if (option == "collect" || option == "step") {
    Sandbox& sandbox = Sandbox::get_instance(lua);
    sandbox.count_steps(lua, sandbox.get_heap_bytes() / 16);
  }
  if (option == "step") {
    lua_pushboolean(lua, lua_gc(lua, LUA_GCSTEP, luaL_optint(lua, 2, 0)));
  } else {
    lua_pushinteger(lua, option == "collect" ? lua_gc(lua, LUA_GCCOLLECT, 0) : 0);
  }
  return 1;
}

// Lua calls a message handler for the hook's error with hooks disabled, so an aborted script must
// not get there.
int call_message_handler(lua_State* lua) {
  if (Sandbox::get_instance(lua).is_aborted()) return 1;
  lua_pushvalue(lua, lua_upvalueindex(1));
  lua_insert(lua, 1);
  lua_call(lua, lua_gettop(lua) - 1, 1);
  return 1;
}

void wrap_message_handler(lua_State* lua) {
  luaL_checkany(lua, 2);
  lua_settop(lua, 2);
  lua_pushcclosure(lua, call_message_handler, 1);
}

// Works like pcall(), but returns the message of an error table.
int call_protected(lua_State* lua) {
  luaL_checkany(lua, 1);
  const bool has_succeeded = lua_pcall(lua, lua_gettop(lua) - 1, LUA_MULTRET, 0) == 0;
  if (!has_succeeded && lua_istable(lua, 1)) {
    push_raw_field(lua, 1, "err") == LUA_TSTRING ? lua_replace(lua, 1) : lua_pop(lua, 1);
  }
  luaL_checkstack(lua, 1, "too many results");
  lua_pushboolean(lua, has_succeeded ? 1 : 0);
  lua_insert(lua, 1);
  return lua_gettop(lua);
}

int push_loaded_chunk(lua_State* lua, std::string_view source, const char* chunk_name) {
  if (load_source(lua, source, chunk_name)) return 1;
  lua_pushnil(lua);
  lua_insert(lua, -2);
  return 2;
}

int load_string(lua_State* lua) {
  const std::string_view source = check_string(lua, 1);
  return push_loaded_chunk(lua, source, luaL_optstring(lua, 2, source.data()));
}

// Collects the whole source first, so that no script code runs inside the parser.
int load_from_reader(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TFUNCTION);
  const char* chunk_name = luaL_optstring(lua, 2, "=(load)");
  std::string source;
  while (source.size() <= kMaxSourceBytes) {
    lua_pushvalue(lua, 1);
    lua_call(lua, 0, 1);
    if (lua_isstring(lua, -1) == 0 || get_string(lua, -1).empty()) break;
    source += get_string(lua, -1);
    lua_pop(lua, 1);
  }
  return push_loaded_chunk(lua, source, chunk_name);
}

void check_array(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  refuse_read_only_table(lua);
  if (lua_objlen(lua, 1) > kMaxArrayLength) luaL_argerror(lua, 1, "the array is too long");
}

// Shifting elements is native work, so it counts toward the time limit.
void check_shifted_array(lua_State* lua, int position_argument_count) {
  check_array(lua);
  if (lua_gettop(lua) < position_argument_count) return;
  const std::int64_t distance =
      static_cast<std::int64_t>(lua_objlen(lua, 1)) - luaL_optint(lua, 2, 0);
  if (std::cmp_greater(distance, kMaxArrayLength)) luaL_argerror(lua, 2, "position out of bounds");
  Sandbox::get_instance(lua).count_steps(lua, std::max<std::int64_t>(distance, 0));
}

void check_insert_arguments(lua_State* lua) { check_shifted_array(lua, 3); }

void check_remove_arguments(lua_State* lua) { check_shifted_array(lua, 2); }

void check_traversed_array(lua_State* lua) {
  check_array(lua);
  Sandbox::get_instance(lua).count_steps(lua, lua_objlen(lua, 1));
}

int compare_values(lua_State* lua) {
  const bool is_string = lua_type(lua, 1) == LUA_TSTRING;
  Sandbox::get_instance(lua).count_steps(lua, 8 + (is_string ? lua_objlen(lua, 1) / 64 : 0));
  if (lua_isnil(lua, lua_upvalueindex(1))) {
    lua_pushboolean(lua, lua_lessthan(lua, 1, 2));
  } else {
    lua_pushvalue(lua, lua_upvalueindex(1));
    lua_insert(lua, 1);
    lua_call(lua, 2, 1);
  }
  return 1;
}

// A comparison executes no instruction, and so reaches no hook, unless a Lua function makes it.
void count_sort_comparisons(lua_State* lua) {
  check_array(lua);
  lua_settop(lua, 2);
  if (lua_isnil(lua, 2) || lua_iscfunction(lua, 2) != 0) lua_pushcclosure(lua, compare_values, 1);
}

// Lua copies byte by byte. It would also repeat an empty string as often as it is told.
void count_repeated_bytes(lua_State* lua) {
  const std::size_t count = std::max(luaL_checkint(lua, 2), 0);
  const std::size_t size = check_string(lua, 1).size();
  if (size > 0)
    return Sandbox::get_instance(lua).count_steps(lua, std::min(size * count, kMaxHeapBytes) / 4);
  lua_pushinteger(lua, 0);
  lua_replace(lua, 2);
}

// CVE-2024-31449: negating the digit count overflows.
void clamp_digit_count(lua_State* lua) {
  if (lua_gettop(lua) < 2) return;
  lua_pushnumber(lua, std::clamp(luaL_checknumber(lua, 2), -8.0, 8.0));
  lua_replace(lua, 2);
}

std::array<unsigned short, 3> split_random_state(std::uint64_t bits) {
  return {static_cast<unsigned short>(bits), static_cast<unsigned short>(bits >> 16),
          static_cast<unsigned short>(bits >> 32)};
}

// Uses the 48-bit generator of POSIX, as Valkey does, so that a seed gives the same sequence.
int generate_random(lua_State* lua) {
  constexpr long kModulus = std::numeric_limits<std::int32_t>::max();
  auto& state = Sandbox::get_instance(lua).random_state;
  if (!state) state = split_random_state(generate_random_integer());
  const long integer = nrand48(state->data()) % kModulus;
  const double fraction = static_cast<double>(integer) / kModulus;
  const int argument_count = lua_gettop(lua);
  if (argument_count > 2) raise_error(lua, "wrong number of arguments");
  if (argument_count == 0) {
    lua_pushnumber(lua, fraction);
    return 1;
  }
  const double minimum = argument_count == 2 ? luaL_checkint(lua, 1) : 1;
  const double maximum = luaL_checkint(lua, argument_count);
  luaL_argcheck(lua, minimum <= maximum, argument_count, "interval is empty");
  lua_pushnumber(lua, std::floor(fraction * (maximum - minimum + 1)) + minimum);
  return 1;
}

int set_random_seed(lua_State* lua) {
  const auto seed = static_cast<std::uint32_t>(luaL_checkint(lua, 1));
  Sandbox::get_instance(lua).random_state = split_random_state(std::uint64_t{seed} << 16 | 0x330E);
  return 0;
}

int read_clock(lua_State* lua) {
  lua_pushnumber(lua, to_seconds(MonotonicClock::now().time_since_epoch()));
  return 1;
}

// The openers define their libraries in the state's original globals, which scripts never see.
void push_opened_library(lua_State* lua, lua_CFunction open_library, const char* name) {
  lua_pushcfunction(lua, open_library);
  lua_call(lua, 0, 0);
  lua_getglobal(lua, name);
}

void add_base_functions(lua_State* lua, int globals_index) {
  push_opened_library(lua, luaopen_base, "_G");
  add_functions(lua, {{"collectgarbage", collect_garbage},
                      {"gcinfo", report_heap_kibibytes},
                      {"load", load_from_reader},
                      {"loadstring", load_string},
                      {"pcall", call_protected}});
  add_guard<unwrap_read_only_table>(lua, "next");
  add_guard<unwrap_read_only_table>(lua, "rawget");
  add_guard<refuse_read_only_table>(lua, "rawset");
  add_guard<refuse_read_only_table>(lua, "setmetatable");
  add_guard<check_unpack_range>(lua, "unpack");
  add_guard<wrap_message_handler>(lua, "xpcall");
  // pairs() returns its upvalue as the iterator.
  lua_getfield(lua, -1, "pairs");
  lua_getfield(lua, -2, "next");
  lua_setupvalue(lua, -2, 1);
  lua_pop(lua, 1);
  for (const char* name : kBaseNames) {
    lua_getfield(lua, -1, name);
    lua_setfield(lua, globals_index, name);
  }
  lua_pop(lua, 1);
}

}  // namespace

void add_standard_libraries(lua_State* lua, int globals_index) {
  const auto publish_library = [&](const char* name) {
    make_read_only(lua);
    lua_setfield(lua, globals_index, name);
  };
  add_base_functions(lua, globals_index);
  lua_getglobal(lua, "coroutine");
  add_guard<Sandbox::prepare_for_coroutine>(lua, "create");
  add_guard<Sandbox::prepare_for_coroutine>(lua, "wrap");
  publish_library("coroutine");

  push_opened_library(lua, luaopen_table, "table");
  add_guard<check_insert_arguments>(lua, "insert");
  add_guard<check_remove_arguments>(lua, "remove");
  add_guard<count_sort_comparisons>(lua, "sort");
  add_guard<check_traversed_array>(lua, "foreachi");
  publish_library("table");

  push_opened_library(lua, luaopen_string, "string");
  add_guard<count_repeated_bytes>(lua, "rep");
  replace_pattern_functions(lua);
  publish_library("string");

  push_opened_library(lua, luaopen_math, "math");
  add_functions(lua, {{"random", generate_random}, {"randomseed", set_random_seed}});
  publish_library("math");

  push_opened_library(lua, luaopen_bit, "bit");
  add_guard<clamp_digit_count>(lua, "tohex");
  publish_library("bit");

  lua_newtable(lua);
  add_functions(lua, {{"clock", read_clock}});
  publish_library("os");
}

}  // namespace keelkv::commands::scripting
