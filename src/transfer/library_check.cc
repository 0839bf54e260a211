#include "transfer/library_check.h"

#include <lua.hpp>
#include <memory>

#include "commands/scripting/script_header.h"

namespace keelkv::transfer {
namespace {

// Its arguments are the compiled library, and whether the server is Valkey.
constexpr std::string_view kLoader = R"(
  local library, is_valkey = ...
  local function refuse_missing_names(names)
    return setmetatable(names, {__index = function(_, name)
      error("its top-level code uses '" .. tostring(name) .. "'", 0)
    end})
  end
  local function ignore_call() end
  local api = {register_function = ignore_call, log = ignore_call,
               LOG_DEBUG = 0, LOG_VERBOSE = 1, LOG_NOTICE = 2, LOG_WARNING = 3,
               REDIS_VERSION = '7.2.4', REDIS_VERSION_NUM = 0x070204}
  local globals = {redis = api}
  if is_valkey then
    api.VALKEY_VERSION, api.VALKEY_VERSION_NUM, api.SERVER_NAME = '9.1.0', 0x090100, 'valkey'
    globals.server = api
    -- Valkey 9.1 aborts on this call.
    api.log = function() error("its top-level code calls 'log'", 0) end
  end
  refuse_missing_names(api)
  setfenv(library, refuse_missing_names(globals))()
)";

}  // namespace

Status check_library_loads(std::string_view source, rdb::Dialect dialect) {
  const bool is_valkey = dialect == rdb::Dialect::kValkey;
  // Even if that prefix compiles, it lacks some of the library.
  if (const std::size_t offset = source.find('\0'); is_valkey && offset != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "Valkey would compile the function library {:?} only up to its zero byte at "
                      "offset {}; write that byte as \\0, or delete the library",
                      commands::scripting::parse_library_name(source), offset);
  }
  const std::unique_ptr<lua_State, decltype(&lua_close)> state(luaL_newstate(), lua_close);
  lua_State* lua = state.get();
  for (const lua_CFunction open_library : {luaopen_base, luaopen_string}) {
    lua_pushcfunction(lua, open_library);
    lua_call(lua, 0, 0);
  }
  const std::string_view code = commands::scripting::remove_header(source);
  if (luaL_loadbuffer(lua, kLoader.data(), kLoader.size(), "@loader") == 0 &&
      luaL_loadbuffer(lua, code.data(), code.size(), "@user_function") == 0) {
    lua_pushboolean(lua, is_valkey ? 1 : 0);
    if (lua_pcall(lua, 2, 0, 0) == 0) return {};
  }
  const char* cause = lua_tostring(lua, -1);
  return make_error(ErrorCode::kInvalidArgument,
                    "{} would refuse the file because of the function library {:?}: {}; move that "
                    "into its functions, or delete the library",
                    is_valkey ? "Valkey" : "Redis", commands::scripting::parse_library_name(source),
                    cause != nullptr ? cause : "an error without a message");
}

}  // namespace keelkv::transfer
