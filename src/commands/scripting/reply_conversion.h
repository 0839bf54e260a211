// Conversions between RESP replies and Lua values, with Valkey's rules.
#pragma once

#include <string_view>

#include "commands/scripting/sandbox.h"
#include "resp/reply_writer.h"

namespace keelkv::commands::scripting {

// Pushes the first reply of `bytes`, which is valid RESP in `protocol`, and removes it from
// `bytes`.
void push_reply(lua_State* lua, std::string_view& bytes, resp::Protocol protocol);

// Writes and pops the value on top of the stack. `script_protocol` is what server.setresp() chose.
// Runs no metamethods.
void write_value(lua_State* lua, resp::Protocol script_protocol, resp::ReplyWriter& reply);

// Pushes {[name] = text}, such as {err = "ERR cause"}.
void push_single_field_table(lua_State* lua, std::string_view name, std::string_view text);

}  // namespace keelkv::commands::scripting
