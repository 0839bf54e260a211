#pragma once

#include <cstdint>
#include <lua.hpp>
#include <vector>

namespace keelkv::commands::scripting {

// Records the upvalues and tables that one function of a library can reach, to detect that a call
// has changed them. The methods can raise Lua errors.
class CapturedState {
 public:
  CapturedState() = default;
  // Records the state of the function on top of the stack, and pops it.
  explicit CapturedState(lua_State* lua);

  // Takes time in proportion to the number of recorded values.
  bool has_changed(lua_State* lua) const;
  std::size_t get_value_count() const { return values_.size(); }

  // Lets Lua collect the recorded objects.
  void release(lua_State* lua) const;

  // Equal values are the same number, boolean or object.
  struct Value {
    int type = LUA_TNIL;
    std::uint64_t bits = 0;

    bool operator==(const Value&) const = default;
  };

 private:
  // The registry holds an array of the tables and closures. The same table has all other recorded
  // objects as keys, so that no new object can get the address of a recorded one.
  int objects_reference_ = LUA_NOREF;
  int container_count_ = 0;
  // These are the contents of the containers, in order.
  std::vector<Value> values_;
  // The state of a coroutine cannot be compared.
  bool has_coroutine_ = false;
};

}  // namespace keelkv::commands::scripting
