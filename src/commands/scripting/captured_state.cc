#include "commands/scripting/captured_state.h"

#include <bit>

#include "commands/scripting/sandbox.h"

namespace keelkv::commands::scripting {
namespace {

CapturedState::Value read_value(lua_State* lua, int index) {
  const int type = lua_type(lua, index);
  switch (type) {
    case LUA_TBOOLEAN:
      return {type, static_cast<std::uint64_t>(lua_toboolean(lua, index))};
    case LUA_TNUMBER:
      return {type, std::bit_cast<std::uint64_t>(lua_tonumber(lua, index))};
    case LUA_TSTRING:
      // Lua 5.1 interns every string.
      return {type, reinterpret_cast<std::uintptr_t>(lua_tostring(lua, index))};
    default:
      return {type, reinterpret_cast<std::uintptr_t>(lua_topointer(lua, index))};
  }
}

// Calls `visit(stack_index)` for each upvalue of the closure on top of the stack, or for each key,
// each value and the metatable of the table there.
void visit_contents(lua_State* lua, const auto& visit) {
  const int container_index = lua_gettop(lua);
  if (lua_isfunction(lua, container_index)) {
    for (int number = 1; lua_getupvalue(lua, container_index, number) != nullptr; ++number) {
      visit(container_index + 1);
      lua_pop(lua, 1);
    }
    return;
  }
  for (lua_pushnil(lua); lua_next(lua, container_index) != 0; lua_pop(lua, 1)) {
    visit(container_index + 1);
    visit(container_index + 2);
  }
  if (lua_getmetatable(lua, container_index) == 0) lua_pushnil(lua);
  visit(container_index + 1);
  lua_pop(lua, 1);
}

bool is_mutable_container(lua_State* lua, int index) {
  if (!lua_istable(lua, index)) return lua_isfunction(lua, index);
  if (!push_proxied_table(lua, index)) return true;
  lua_pop(lua, 1);
  return false;
}

// Makes the object at `index` a key of the table at `set_index`. Returns whether it is new there.
bool insert_object(lua_State* lua, int set_index, int index) {
  lua_pushvalue(lua, index);
  lua_rawget(lua, set_index);
  const bool is_new = lua_isnil(lua, -1);
  lua_pop(lua, 1);
  lua_pushvalue(lua, index);
  lua_pushboolean(lua, 1);
  lua_rawset(lua, set_index);
  return is_new;
}

}  // namespace

CapturedState::CapturedState(lua_State* lua) {
  lua_newtable(lua);
  lua_insert(lua, -2);
  const int objects_index = lua_gettop(lua) - 1;
  lua_rawseti(lua, objects_index, ++container_count_);
  for (int number = 1; number <= container_count_; ++number) {
    lua_rawgeti(lua, objects_index, number);
    visit_contents(lua, [&](int index) {
      Sandbox::get_instance(lua).count_steps(lua);
      const int type = values_.emplace_back(read_value(lua, index)).type;
      has_coroutine_ |= type == LUA_TTHREAD;
      const bool is_object = type >= LUA_TSTRING;
      if (is_object && insert_object(lua, objects_index, index) &&
          is_mutable_container(lua, index)) {
        lua_pushvalue(lua, index);
        lua_rawseti(lua, objects_index, ++container_count_);
      }
    });
    lua_pop(lua, 1);
  }
  objects_reference_ = luaL_ref(lua, LUA_REGISTRYINDEX);
}

bool CapturedState::has_changed(lua_State* lua) const {
  bool differs = has_coroutine_;
  std::size_t value_index = 0;
  lua_rawgeti(lua, LUA_REGISTRYINDEX, objects_reference_);
  for (int number = 1; number <= container_count_ && !differs; ++number) {
    lua_rawgeti(lua, -1, number);
    visit_contents(lua, [&](int index) {
      differs = differs || value_index == values_.size() ||
                values_[value_index++] != read_value(lua, index);
    });
    lua_pop(lua, 1);
  }
  lua_pop(lua, 1);
  return differs || value_index != values_.size();
}

void CapturedState::release(lua_State* lua) const {
  luaL_unref(lua, LUA_REGISTRYINDEX, objects_reference_);
}

}  // namespace keelkv::commands::scripting
