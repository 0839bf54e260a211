// Code that is loaded into a Sandbox. References are indexes of the Lua registry.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <string>

namespace keelkv::commands::scripting {

struct CompiledScript {
  std::string source;
  std::string sha;
  // A mask of ScriptFlag.
  std::uint32_t flags = 0;
  int reference = 0;
  // It was sent where it cannot be stored, as on a replica, so EVALSHA accepts the cached copy.
  bool is_local = false;
};

struct CompiledFunction {
  std::string name;
  std::optional<std::string> description;
  // A mask of ScriptFlag.
  std::uint32_t flags = 0;
  int reference = 0;
};

struct FunctionLibrary {
  // Of the source.
  std::string sha;
  // By lowercase name.
  absl::btree_map<std::string, CompiledFunction> functions;
};

}  // namespace keelkv::commands::scripting
