// This file implements code that is loaded into a Sandbox. References are indexes of the Lua
// registry.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <string>

#include "commands/scripting/captured_state.h"

namespace keelkv::commands::scripting {

struct CompiledScript {
  std::string source;
  std::string sha;
  // This is a mask of ScriptFlag.
  std::uint32_t flags = 0;
  int reference = 0;
  // It was sent where it cannot be stored, as on a replica, so EVALSHA accepts the cached copy.
  bool is_local = false;
};

struct CompiledFunction {
  std::string name;
  std::optional<std::string> description;
  // This is a mask of ScriptFlag.
  std::uint32_t flags = 0;
  int reference = 0;
  CapturedState captured_state = {};
};

struct FunctionLibrary {
  // This is the SHA-1 of the source.
  std::string sha;
  // This is the top-level code, which registers the functions.
  int reference = 0;
  // No call has changed a variable of the library since its top-level code ran.
  bool has_initial_state = false;
  // The keys are lowercase function names.
  absl::btree_map<std::string, CompiledFunction> functions;
};

}  // namespace keelkv::commands::scripting
