#pragma once

#include <memory>

namespace keelkv::commands {

// The Lua interpreters of one thread, with their compiled scripts and function libraries. They are
// only a cache: the sources are in each shard's metadata keyspace. Not thread-safe.
class ScriptEngine {
 public:
  ScriptEngine() = default;
};

}  // namespace keelkv::commands
