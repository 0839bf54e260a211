#include "commands/scripting/reply_conversion.h"

#include <cmath>
#include <string>

#include "resp/numbers.h"
#include "resp/reply_parser.h"

namespace keelkv::commands::scripting {
namespace {

constexpr std::size_t kStepsPerValue = 24;
using resp::ReplyType;

// The Lua stack slots that one level of a nested reply needs.
constexpr int kSlotsPerLevel = 6;

// Replaces the value on top of the stack with {[name] = value}.
void wrap_in_table(lua_State* lua, std::string_view name) {
  lua_createtable(lua, 0, 1);
  lua_insert(lua, -2);
  push_string(lua, name);
  lua_insert(lua, -2);
  lua_rawset(lua, -3);
}

void push_aggregate(lua_State* lua, const resp::ReplyToken& token, std::string_view& bytes,
                    resp::Protocol protocol) {
  luaL_checkstack(lua, kSlotsPerLevel, "the reply is nested too deeply");
  const int count = static_cast<int>(token.element_count);
  if (token.type != ReplyType::kMap && token.type != ReplyType::kSet) {
    lua_createtable(lua, count, 0);
    for (int key = 1; key <= count; ++key) {
      push_reply(lua, bytes, protocol);
      lua_rawseti(lua, -2, key);
    }
    return;
  }
  const bool is_map = token.type == ReplyType::kMap;
  const int entry_count = is_map ? count / 2 : count;
  lua_createtable(lua, 0, entry_count);
  for (int index = 0; index < entry_count; ++index) {
    push_reply(lua, bytes, protocol);
    is_map ? push_reply(lua, bytes, protocol) : lua_pushboolean(lua, 1);
    lua_rawset(lua, -3);
  }
  wrap_in_table(lua, is_map ? "map" : "set");
}

class ValueWriter {
 public:
  ValueWriter(lua_State* lua, resp::Protocol script_protocol, resp::ReplyWriter& reply)
      : lua_(lua), script_protocol_(script_protocol), reply_(reply) {}

  // Writes and pops the value on top of the stack.
  void write_top_value(int depth) {
    const int index = lua_gettop(lua_);
    switch (lua_type(lua_, index)) {
      case LUA_TSTRING:
        reply_.write_bulk_string(get_string(lua_, index));
        break;
      case LUA_TNUMBER:
        reply_.write_integer(truncate_to_integer(lua_tonumber(lua_, index)));
        break;
      case LUA_TBOOLEAN:
        write_boolean(lua_toboolean(lua_, index) != 0);
        break;
      case LUA_TTABLE:
        write_table(index, depth);
        break;
      default:
        reply_.write_null();
    }
    lua_settop(lua_, index - 1);
  }

 private:
  void write_boolean(bool value) {
    if (script_protocol_ == resp::Protocol::kResp3) {
      reply_.write_boolean(value);
    } else {
      value ? reply_.write_integer(1) : reply_.write_null();
    }
  }

  void write_table(int index, int depth) {
    Sandbox::get_instance(lua_).count_steps(lua_, kStepsPerValue);
    if (depth >= kMaxNestingDepth || lua_checkstack(lua_, kSlotsPerLevel) == 0) {
      reply_.write_error("ERR reached lua stack limit");
    } else if (!write_tagged_table(index, depth)) {
      write_array(index, depth);
    }
  }

  // Leaves the field on top of the stack if it has `type`.
  bool push_typed_field(int index, std::string_view name, int type) {
    if (push_raw_field(lua_, index, name) == type) return true;
    lua_pop(lua_, 1);
    return false;
  }

  // Returns false unless the table has a field that names a RESP type.
  bool write_tagged_table(int index, int depth) {
    if (push_typed_field(index, "err", LUA_TSTRING)) {
      reply_.write_error(get_string(lua_, -1));
    } else if (push_typed_field(index, "ok", LUA_TSTRING)) {
      reply_.write_simple_string(get_string(lua_, -1));
    } else if (push_typed_field(index, "double", LUA_TNUMBER)) {
      reply_.write_double(lua_tonumber(lua_, -1));
    } else if (push_typed_field(index, "big_number", LUA_TSTRING)) {
      reply_.write_big_number(get_string(lua_, -1));
    } else if (push_typed_field(index, "verbatim_string", LUA_TTABLE)) {
      return write_verbatim_string(lua_gettop(lua_));
    } else if (push_typed_field(index, "map", LUA_TTABLE)) {
      write_entries(lua_gettop(lua_), true, depth);
    } else if (push_typed_field(index, "set", LUA_TTABLE)) {
      write_entries(lua_gettop(lua_), false, depth);
    } else {
      return false;
    }
    return true;
  }

  bool write_verbatim_string(int index) {
    if (!push_typed_field(index, "format", LUA_TSTRING) ||
        !push_typed_field(index, "string", LUA_TSTRING)) {
      return false;
    }
    std::string format(get_string(lua_, -2).substr(0, 3));
    format.resize(3, ' ');
    reply_.write_verbatim_string(get_string(lua_, -1), format);
    return true;
  }

  void write_entries(int index, bool is_map, int depth) {
    std::size_t count = 0;
    for (lua_pushnil(lua_); lua_next(lua_, index) != 0; lua_pop(lua_, 1)) ++count;
    Sandbox::get_instance(lua_).count_steps(lua_, count);
    is_map ? reply_.write_map_header(count) : reply_.write_set_header(count);
    for (lua_pushnil(lua_); lua_next(lua_, index) != 0;) {
      lua_pushvalue(lua_, -2);
      write_top_value(depth + 1);
      is_map ? write_top_value(depth + 1) : lua_pop(lua_, 1);
    }
  }

  // The array ends at the first nil.
  void write_array(int index, int depth) {
    const std::size_t position = reply_.get_position();
    int count = 0;
    for (lua_rawgeti(lua_, index, 1); !lua_isnil(lua_, -1); lua_rawgeti(lua_, index, count + 1)) {
      write_top_value(depth + 1);
      ++count;
    }
    Sandbox::get_instance(lua_).count_steps(lua_, (reply_.get_position() - position) / 8);
    reply_.insert_array_header(position, count);
  }

  lua_State* lua_;
  resp::Protocol script_protocol_;
  resp::ReplyWriter& reply_;
};

}  // namespace

void push_reply(lua_State* lua, std::string_view& bytes, resp::Protocol protocol) {
  resp::ReplyToken token;
  const resp::ParseResult result = resp::parse_reply_token(bytes, token);
  if (result.status != resp::ParseStatus::kComplete) raise_error(lua, "the command sent no reply");
  bytes.remove_prefix(result.byte_count);
  switch (token.type) {
    case ReplyType::kNull:
      return protocol == resp::Protocol::kResp3 ? lua_pushnil(lua) : lua_pushboolean(lua, 0);
    case ReplyType::kSimpleString:
      return push_single_field_table(lua, "ok", token.text);
    case ReplyType::kError:
      return push_single_field_table(lua, "err", token.text);
    case ReplyType::kBigNumber:
      return push_single_field_table(lua, "big_number", token.text);
    case ReplyType::kInteger:
      return lua_pushnumber(lua, static_cast<double>(token.integer));
    case ReplyType::kBulkString:
      return push_string(lua, token.text);
    case ReplyType::kBoolean:
      return lua_pushboolean(lua, static_cast<int>(token.integer));
    case ReplyType::kDouble:
      lua_pushnumber(lua, resp::parse_double(token.text).value_or(NAN));
      return wrap_in_table(lua, "double");
    case ReplyType::kVerbatimString:
      push_single_field_table(lua, "format", token.text.substr(0, 3));
      push_string(lua, token.text.substr(4));
      lua_setfield(lua, -2, "string");
      return wrap_in_table(lua, "verbatim_string");
    default:
      return push_aggregate(lua, token, bytes, protocol);
  }
}

void write_value(lua_State* lua, resp::Protocol script_protocol, resp::ReplyWriter& reply) {
  ValueWriter(lua, script_protocol, reply).write_top_value(0);
}

void push_single_field_table(lua_State* lua, std::string_view name, std::string_view text) {
  lua_createtable(lua, 0, 1);
  push_string(lua, name);
  push_string(lua, text);
  lua_rawset(lua, -3);
}

}  // namespace keelkv::commands::scripting
