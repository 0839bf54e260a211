// This file defines the libraries that scripts see.
#pragma once

#include "commands/scripting/sandbox.h"

namespace keelkv::commands::scripting {

// Adds the safe part of the base library, and coroutine, table, string, math, os and bit.
void add_standard_libraries(lua_State* lua, int globals_index);
// Adds `server` and its alias `redis`.
void add_server_library(lua_State* lua, int globals_index);

// Replaces find, match, gmatch and gsub in the table on top of the stack.
void replace_pattern_functions(lua_State* lua);

void push_json_library(lua_State* lua);
void push_message_pack_library(lua_State* lua);
void push_struct_library(lua_State* lua);

// Gives the global `cjson` its default settings.
void restore_json_settings(lua_State* lua);

// Frees the buffer of this thread's running cjson.encode() or cjson.decode(), if there is one. Call
// it only when a Lua allocation fails, which ends that function at once.
void free_json_buffer();

inline int call_guarded_function(lua_State* lua) {
  return lua_tocfunction(lua, lua_upvalueindex(2))(lua);
}

// Wraps the C function `name` of the table on top of the stack, which has at most one upvalue, so
// that kGuard checks or corrects its arguments first.
template <void (*kGuard)(lua_State*), lua_CFunction kCall = call_guarded_function>
void add_guard(lua_State* lua, const char* name) {
  lua_getfield(lua, -1, name);
  if (lua_getupvalue(lua, -1, 1) == nullptr) lua_pushnil(lua);
  lua_insert(lua, -2);
  const lua_CFunction call_with_guard = [](lua_State* state) {
    kGuard(state);
    return kCall(state);
  };
  lua_pushcclosure(lua, call_with_guard, 2);
  lua_setfield(lua, -2, name);
}

// Adds `functions` to the table on top of the stack.
inline void add_functions(lua_State* lua, std::initializer_list<luaL_Reg> functions) {
  for (const luaL_Reg& function : functions) {
    lua_pushcfunction(lua, function.func);
    lua_setfield(lua, -2, function.name);
  }
}

// Raises an error if an encoder's output of `byte_count` bytes exceeds kMaxEncodedBytes.
inline void check_encoded_size(lua_State* lua, std::size_t byte_count) {
  if (byte_count <= kMaxEncodedBytes) return;
  luaL_error(lua, "the encoded value may exceed %d bytes", static_cast<int>(kMaxEncodedBytes));
}

}  // namespace keelkv::commands::scripting
