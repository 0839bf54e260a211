// cjson, with guards. It builds its output outside the Lua heap, in a buffer with int sizes
// (CVE-2022-24834), ends the process if that buffer cannot grow, and recurses as deep as told.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "commands/scripting/libraries.h"

struct strbuf_t;

namespace {

// cjson's encode() and decode() each own one buffer, which only their own errors free.
constinit thread_local bool is_in_conversion = false;
constinit thread_local strbuf_t* conversion_buffer = nullptr;

}  // namespace

// The linker's --wrap option sends cjson's calls here.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

int luaopen_cjson(lua_State* lua);
strbuf_t* __real_strbuf_new(std::size_t size);
void __real_strbuf_init(strbuf_t* buffer, std::size_t size);
void __real_strbuf_free(strbuf_t* buffer);

strbuf_t* __wrap_strbuf_new(std::size_t size) {
  strbuf_t* const buffer = __real_strbuf_new(size);
  if (is_in_conversion) conversion_buffer = buffer;
  return buffer;
}

void __wrap_strbuf_init(strbuf_t* buffer, std::size_t size) {
  __real_strbuf_init(buffer, size);
  if (is_in_conversion) conversion_buffer = buffer;
}

void __wrap_strbuf_free(strbuf_t* buffer) {
  if (buffer == conversion_buffer) conversion_buffer = nullptr;
  __real_strbuf_free(buffer);
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace keelkv::commands::scripting {
namespace {

// Upper bounds of the encoded size of one byte ("\u0000"), one array hole ("null,") and any other
// value with its punctuation.
constexpr std::size_t kBytesPerStringByte = 6;
constexpr std::size_t kBytesPerHole = 5;
constexpr std::size_t kBytesPerValue = 32;
// This is the largest `ratio` and `safe` of encode_sparse_array(). It bounds the holes for each
// element.
constexpr int kMaxSparseness = 1000;

// Adds an upper bound of the encoded size of the value on top of the stack to `byte_count`.
// Returns false at a nesting depth that cjson refuses, where its encoding ends too.
bool measure_value(lua_State* lua, int depth, std::size_t& byte_count) {
  const auto measure_scalar = [&](int index) {
    const bool is_string = lua_type(lua, index) == LUA_TSTRING;
    const std::size_t string_bytes = is_string ? lua_objlen(lua, index) : 0;
    byte_count += kBytesPerValue + (kBytesPerStringByte * string_bytes);
    check_encoded_size(lua, byte_count);
    Sandbox::get_instance(lua).count_steps(lua, 8 + (string_bytes / 4));
  };
  measure_scalar(-1);
  if (!lua_istable(lua, -1)) return true;
  if (depth > kMaxNestingDepth) return false;
  luaL_checkstack(lua, 2, "too many nested tables");
  double element_count = 0;
  double largest_index = 0;
  for (lua_pushnil(lua); lua_next(lua, -2) != 0; lua_pop(lua, 1)) {
    ++element_count;
    if (lua_type(lua, -2) == LUA_TNUMBER)
      largest_index = std::max(largest_index, lua_tonumber(lua, -2));
    measure_scalar(-2);
    if (!measure_value(lua, depth + 1, byte_count)) return false;
  }
  if (largest_index <= element_count * kMaxSparseness) {
    byte_count += kBytesPerHole * static_cast<std::size_t>(largest_index);
  }
  check_encoded_size(lua, byte_count);
  return true;
}

void check_encode_argument(lua_State* lua) {
  if (lua_gettop(lua) != 1) return;
  std::size_t byte_count = 0;
  if (!measure_value(lua, 1, byte_count)) {
    luaL_error(lua, "Cannot serialise, excessive nesting (%d)", kMaxNestingDepth + 1);
  }
}

void check_setting(lua_State* lua, int index, int maximum) {
  if (lua_isnoneornil(lua, index)) return;
  const double value = luaL_checknumber(lua, index);
  if (value >= 1 && value <= maximum) return;
  luaL_argerror(lua, index, lua_pushfstring(lua, "expected integer between 1 and %d", maximum));
}

void record_setting_change(lua_State* lua) {
  Sandbox::get_instance(lua).has_changed_json_settings = true;
}

void check_depth_setting(lua_State* lua) {
  record_setting_change(lua);
  check_setting(lua, 1, kMaxNestingDepth);
}

void check_sparseness_settings(lua_State* lua) {
  record_setting_change(lua);
  check_setting(lua, 2, kMaxSparseness);
  if (lua_tonumber(lua, 3) != 0) check_setting(lua, 3, kMaxSparseness);
}

// A kept buffer would stay as large as the largest result.
void disable_buffer_reuse(lua_State* lua) {
  lua_settop(lua, 0);
  lua_pushboolean(lua, 0);
}

// Calls the function that add_guard() has replaced, and tracks its buffer meanwhile.
int run_conversion(lua_State* lua) {
  is_in_conversion = true;
  const absl::Cleanup end_conversion = [] {
    is_in_conversion = false;
    conversion_buffer = nullptr;
  };
  return call_guarded_function(lua);
}

void accept_any_argument(lua_State* /*lua*/) {}

}  // namespace

void free_json_buffer() {
  if (conversion_buffer != nullptr) __real_strbuf_free(std::exchange(conversion_buffer, nullptr));
}

void push_json_library(lua_State* lua) {
  lua_pushcfunction(lua, luaopen_cjson);
  lua_call(lua, 0, 1);
  add_guard<check_encode_argument, run_conversion>(lua, "encode");
  add_guard<accept_any_argument, run_conversion>(lua, "decode");
  add_guard<check_depth_setting>(lua, "encode_max_depth");
  add_guard<check_depth_setting>(lua, "decode_max_depth");
  add_guard<check_sparseness_settings>(lua, "encode_sparse_array");
  for (const char* name :
       {"encode_number_precision", "encode_invalid_numbers", "decode_invalid_numbers"}) {
    add_guard<record_setting_change>(lua, name);
  }
  add_guard<disable_buffer_reuse>(lua, "encode_keep_buffer");
  lua_getfield(lua, -1, "encode_keep_buffer");
  lua_call(lua, 0, 0);
  // cjson.new() must return a guarded module too.
  add_functions(lua, {{"new", [](lua_State* state) {
                         push_json_library(state);
                         return 1;
                       }}});
}

// Without arguments, each of these functions returns its setting, here that of a new module.
void restore_json_settings(lua_State* lua) {
  lua_getglobal(lua, "cjson");
  const int module_index = lua_gettop(lua);
  push_json_library(lua);
  for (const char* name :
       {"encode_sparse_array", "encode_max_depth", "decode_max_depth", "encode_number_precision",
        "encode_invalid_numbers", "decode_invalid_numbers"}) {
    lua_getfield(lua, module_index, name);
    lua_getfield(lua, module_index + 1, name);
    lua_call(lua, 0, LUA_MULTRET);
    lua_call(lua, lua_gettop(lua) - (module_index + 2), 0);
  }
  lua_pop(lua, 2);
}

}  // namespace keelkv::commands::scripting
