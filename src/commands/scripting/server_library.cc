// This file implements the `server` table, also named `redis`: the interface between scripts and
// the database.
#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <utility>

#include "base/logging.h"
#include "commands/argument_parsing.h"
#include "commands/command_table.h"
#include "commands/scripting/compiled_code.h"
#include "commands/scripting/libraries.h"
#include "commands/scripting/reply_conversion.h"
#include "commands/scripting/script_call.h"
#include "commands/scripting/script_header.h"

namespace keelkv::commands::scripting {
namespace {

enum ScriptLogLevel : std::uint8_t { kLogDebug, kLogVerbose, kLogNotice, kLogWarning };

constexpr std::size_t kMaxLogMessageBytes = 1024;
// This is the cost of the call itself. A slow command reports its own work.
constexpr std::size_t kStepsPerCommand = 64;

using CallArguments = absl::InlinedVector<std::string_view, 16>;

// Raises {err = "ERR cause"}.
[[noreturn]] void raise_api_error(lua_State* lua, std::string_view cause) {
  push_single_field_table(lua, "err", fmt::format("ERR {}", cause));
  lua_error(lua);
  std::unreachable();
}

ScriptCall& get_current_call(lua_State* lua) {
  ScriptCall* call = Sandbox::get_instance(lua).current_call;
  if (call == nullptr)
    raise_api_error(lua, "commands are not available while a library is loading");
  return *call;
}

// Views the arguments on the Lua stack as `request`. Returns the error if they are invalid.
std::optional<std::string_view> read_request(lua_State* lua, CallArguments& request) {
  const int argument_count = lua_gettop(lua);
  if (argument_count == 0) return "Please specify at least one argument for this call";
  for (int index = 1; index <= argument_count; ++index) {
    const int type = lua_type(lua, index);
    if (type == LUA_TNUMBER) {
      // Lua's own conversion keeps only 14 digits. Adding zero turns -0 into 0.
      resp::NumberBuffer buffer;
      push_string(lua, resp::format_double(lua_tonumber(lua, index) + 0.0, buffer));
      lua_replace(lua, index);
    } else if (type != LUA_TSTRING) {
      return "Command arguments must be strings or integers";
    }
    request.push_back(get_string(lua, index));
  }
  return std::nullopt;
}

// Pushes the reply, and returns whether it is an error.
bool push_command_reply(lua_State* lua) {
  Sandbox& sandbox = Sandbox::get_instance(lua);
  ScriptCall& call = get_current_call(lua);
  CallArguments request;
  if (const std::optional<std::string_view> error = read_request(lua, request)) {
    push_single_field_table(lua, "err", fmt::format("ERR {}", *error));
    return true;
  }
  std::string_view reply;
  sandbox.call_environment([&] { reply = call.execute_request(request); });
  if (call.is_record_too_large()) {
    sandbox.abort_script(fmt::format("its log record exceeds {} bytes",
                                     call.get_environment().get_settings().max_effects_bytes));
  }
  sandbox.is_aborted() ? sandbox.raise_if_aborted(lua)
                       : sandbox.count_steps(lua, kStepsPerCommand + (reply.size() / 16));
  const bool is_error = reply.starts_with('-');
  push_reply(lua, reply, call.protocol);
  return is_error;
}

int call_command(lua_State* lua) { return push_command_reply(lua) ? lua_error(lua) : 1; }

int call_command_protected(lua_State* lua) {
  push_command_reply(lua);
  return 1;
}

int check_command_permissions(lua_State* lua) {
  Environment& environment = get_current_call(lua).get_environment();
  CallArguments request;
  if (const auto error = read_request(lua, request)) raise_api_error(lua, *error);
  const CommandSpec* spec = environment.get_command_table().resolve_command(request);
  if (spec == nullptr) raise_api_error(lua, "Invalid command passed to server.acl_check_cmd()");
  Sandbox& sandbox = Sandbox::get_instance(lua);
  bool is_allowed = false;
  sandbox.call_environment([&] { is_allowed = !environment.check_permissions(*spec, request); });
  if (sandbox.is_aborted()) sandbox.raise_if_aborted(lua);
  lua_pushboolean(lua, is_allowed ? 1 : 0);
  return 1;
}

int set_protocol(lua_State* lua) {
  if (lua_gettop(lua) != 1) raise_api_error(lua, "server.setresp() requires one argument.");
  const double version = lua_tonumber(lua, 1);
  if (version != 2 && version != 3) raise_api_error(lua, "RESP version must be 2 or 3.");
  get_current_call(lua).protocol = version == 2 ? resp::Protocol::kResp2 : resp::Protocol::kResp3;
  return 0;
}

// Every write is logged, so the argument has no effect.
int set_replication(lua_State* lua) {
  if (lua_gettop(lua) != 1) raise_api_error(lua, "server.set_repl() requires one argument.");
  if (lua_tonumber(lua, 1) < 0 || lua_tonumber(lua, 1) > 3) {
    raise_api_error(
        lua, "Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE.");
  }
  return 0;
}

int push_true(lua_State* lua) {
  lua_pushboolean(lua, 1);
  return 1;
}

int log_message(lua_State* lua) {
  if (lua_gettop(lua) < 2) raise_api_error(lua, "server.log() requires two arguments or more.");
  if (lua_isnumber(lua, 1) == 0)
    raise_api_error(lua, "First argument must be a number (log level).");
  const lua_Integer level = lua_tointeger(lua, 1);
  if (level < kLogDebug || level > kLogWarning) raise_api_error(lua, "Invalid log level.");
  std::string message;
  for (int index = 2; index <= lua_gettop(lua) && message.size() < kMaxLogMessageBytes; ++index) {
    if (lua_isstring(lua, index) == 0) continue;
    message.append(index > 2 ? " " : "")
        .append(get_string(lua, index).substr(0, kMaxLogMessageBytes));
  }
  if (level == kLogWarning) {
    log_warning("script: {:?}", message);
  } else if (level == kLogNotice) {
    log_info("script: {:?}", message);
  }
  return 0;
}

int compute_sha1(lua_State* lua) {
  if (lua_gettop(lua) != 1) raise_api_error(lua, "wrong number of arguments");
  const std::string_view bytes = get_string(lua, 1);
  Sandbox::get_instance(lua).count_steps(lua, bytes.size());
  push_string(lua, compute_sha1_hex(bytes));
  return 1;
}

// Pushes an error table and returns false unless the only argument is a string.
bool check_reply_argument(lua_State* lua) {
  if (lua_gettop(lua) == 1 && lua_type(lua, 1) == LUA_TSTRING) return true;
  push_single_field_table(lua, "err", "ERR wrong number or type of arguments");
  return false;
}

int make_status_reply(lua_State* lua) {
  if (check_reply_argument(lua)) push_single_field_table(lua, "ok", get_string(lua, 1));
  return 1;
}

// The first word is the error code. A single word gets the code ERR.
int make_error_reply(lua_State* lua) {
  if (!check_reply_argument(lua)) return 1;
  std::string_view message = get_string(lua, 1);
  if (message.starts_with('-')) message.remove_prefix(1);
  message = message.substr(0, message.find_last_not_of("\r\n") + 1);
  push_single_field_table(lua, "err",
                          fmt::format("{}{}", message.contains(' ') ? "" : "ERR ", message));
  return 1;
}

std::uint32_t read_function_flags(lua_State* lua, int index) {
  std::uint32_t flags = 0;
  for (int key = 1;; ++key, lua_pop(lua, 1)) {
    lua_rawgeti(lua, index, key);
    if (lua_isnil(lua, -1)) break;
    const auto flag =
        lua_isstring(lua, -1) != 0 ? find_script_flag(get_string(lua, -1)) : std::nullopt;
    if (!flag) raise_api_error(lua, "unknown flag given");
    flags |= *flag;
  }
  lua_pop(lua, 1);
  return flags;
}

// Checks the named argument whose key and value are on top of the stack.
void check_named_argument(lua_State* lua) {
  struct Parameter {
    std::string_view name;
    int type;
  };
  static constexpr Parameter kParameters[] = {{"function_name", LUA_TSTRING},
                                              {"description", LUA_TSTRING},
                                              {"callback", LUA_TFUNCTION},
                                              {"flags", LUA_TTABLE}};
  if (lua_type(lua, -2) != LUA_TSTRING) {
    raise_api_error(lua, "named argument key given to server.register_function is not a string");
  }
  for (const auto& [name, type] : kParameters) {
    if (get_string(lua, -2) != name) continue;
    if (lua_type(lua, -1) == type) return;
    raise_api_error(lua, fmt::format("{} argument given to server.register_function must be a {}",
                                     name, lua_typename(lua, type)));
  }
  raise_api_error(lua, "unknown argument given to server.register_function");
}

// Reads {function_name, callback, [description], [flags]} and leaves the callback on the stack.
CompiledFunction read_named_arguments(lua_State* lua) {
  if (!lua_istable(lua, 1)) {
    raise_api_error(lua,
                    "calling server.register_function with a single argument is only applicable to "
                    "Lua table (representing named arguments).");
  }
  for (lua_pushnil(lua); lua_next(lua, 1) != 0; lua_pop(lua, 1)) check_named_argument(lua);
  if (push_raw_field(lua, 1, "function_name") == LUA_TNIL) {
    raise_api_error(lua, "server.register_function must get a function name argument");
  }
  CompiledFunction function{.name = std::string(get_string(lua, -1))};
  if (push_raw_field(lua, 1, "description") != LUA_TNIL) function.description = get_string(lua, -1);
  if (push_raw_field(lua, 1, "flags") != LUA_TNIL)
    function.flags = read_function_flags(lua, lua_gettop(lua));
  if (push_raw_field(lua, 1, "callback") == LUA_TNIL) {
    raise_api_error(lua, "server.register_function must get a callback argument");
  }
  return function;
}

// Reads (name, callback).
CompiledFunction read_positional_arguments(lua_State* lua) {
  if (lua_gettop(lua) != 2)
    raise_api_error(lua, "wrong number of arguments to server.register_function");
  if (lua_isstring(lua, 1) == 0) {
    raise_api_error(lua, "first argument to server.register_function must be a string");
  }
  if (!lua_isfunction(lua, 2)) {
    raise_api_error(lua, "second argument to server.register_function must be a function");
  }
  return {.name = std::string(get_string(lua, 1))};
}

int register_function(lua_State* lua) {
  FunctionLibrary* library = Sandbox::get_instance(lua).loading_library;
  if (library == nullptr) {
    raise_api_error(lua, "server.register_function can only be called on FUNCTION LOAD command");
  }
  CompiledFunction function =
      lua_gettop(lua) == 1 ? read_named_arguments(lua) : read_positional_arguments(lua);
  if (!is_valid_name(function.name)) {
    raise_api_error(
        lua,
        "Function names can only contain letters, numbers, or underscores(_) and must be "
        "at least one character long");
  }
  std::string key = absl::AsciiStrToLower(function.name);
  if (library->functions.contains(key))
    raise_api_error(lua, "Function already exists in the library");
  function.reference = luaL_ref(lua, LUA_REGISTRYINDEX);
  library->functions.emplace(std::move(key), std::move(function));
  return 0;
}

void add_constants(lua_State* lua) {
  static constexpr std::pair<const char*, int> kNumbers[] = {{"LOG_DEBUG", kLogDebug},
                                                             {"LOG_VERBOSE", kLogVerbose},
                                                             {"LOG_NOTICE", kLogNotice},
                                                             {"LOG_WARNING", kLogWarning},
                                                             {"REPL_NONE", 0},
                                                             {"REPL_AOF", 1},
                                                             {"REPL_SLAVE", 2},
                                                             {"REPL_REPLICA", 2},
                                                             {"REPL_ALL", 3},
                                                             {"REDIS_VERSION_NUM", 0x070204},
                                                             {"VALKEY_VERSION_NUM", 0x090100}};
  static constexpr std::pair<const char*, const char*> kStrings[] = {
      {"REDIS_VERSION", "7.2.4"}, {"VALKEY_VERSION", "9.1.0"}, {"SERVER_NAME", "keelkv"}};
  for (const auto& [name, value] : kNumbers) {
    lua_pushinteger(lua, value);
    lua_setfield(lua, -2, name);
  }
  for (const auto& [name, value] : kStrings) {
    lua_pushstring(lua, value);
    lua_setfield(lua, -2, name);
  }
}

}  // namespace

void add_server_library(lua_State* lua, int globals_index) {
  lua_newtable(lua);
  add_functions(lua, {{"acl_check_cmd", check_command_permissions},
                      {"call", call_command},
                      {"error_reply", make_error_reply},
                      {"log", log_message},
                      {"pcall", call_command_protected},
                      {"register_function", register_function},
                      {"replicate_commands", push_true},
                      {"set_repl", set_replication},
                      {"setresp", set_protocol},
                      {"sha1hex", compute_sha1},
                      {"status_reply", make_status_reply}});
  add_constants(lua);
  make_read_only(lua);
  lua_pushvalue(lua, -1);
  lua_setfield(lua, globals_index, "server");
  lua_setfield(lua, globals_index, "redis");
}

}  // namespace keelkv::commands::scripting
