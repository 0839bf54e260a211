#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <memory>
#include <string>
#include <string_view>

#include "commands/command_context.h"
#include "commands/scripting/compiled_code.h"

namespace keelkv::commands {

inline constexpr std::string_view kNonLocalKeyError =
    "ERR Script attempted to access a non local key in a cluster node";

namespace scripting {
class Sandbox;
}

// The Lua interpreter of one thread, with its compiled scripts and function libraries. They are
// only a cache: the sources are in each shard's metadata keyspace. Not thread-safe.
//
// Methods throw CommandError and RequestInterruption. Any non-const method may empty the cache,
// which invalidates the results of earlier calls.
class ScriptEngine {
 public:
  // Holds what follows the script or the function name in EVAL and FCALL.
  struct Invocation {
    Arguments keys;
    Arguments arguments;
    bool is_read_only = false;
  };

  static Invocation parse_invocation(Arguments arguments, bool is_read_only);

  ScriptEngine();
  ~ScriptEngine();

  // The find methods return null if the code is not cached. `sha` is lowercase.
  scripting::CompiledScript& compile_script(Environment& environment, std::string_view source);
  scripting::CompiledScript* find_script(std::string_view sha) const;
  // Both run the top-level code again if a call has changed the library's variables.
  scripting::FunctionLibrary& compile_library(Environment& environment, std::string_view source);
  scripting::FunctionLibrary* find_library(Environment& environment, std::string_view sha);

  // These write the reply. A script that exceeds a limit is stopped and undone. One that raises an
  // error keeps its writes, as in Valkey.
  void run_script(CommandContext& context, const scripting::CompiledScript& script,
                  const Invocation& invocation);
  void run_function(CommandContext& context, scripting::FunctionLibrary& library,
                    const scripting::CompiledFunction& function, const Invocation& invocation);

  // Empties the cache and frees the interpreter.
  void clear_cache(Environment& environment);

  // INFO reports this value.
  std::size_t get_heap_bytes() const;
  std::size_t get_script_count() const { return scripts_by_sha_.size(); }

  // Bounds the sources in the cache from the next compilation on. Any thread may call it.
  void set_max_source_bytes(std::size_t byte_count) {
    max_source_bytes_.store(std::min(byte_count, kMaxSourceBytes), std::memory_order_relaxed);
  }

 private:
  static constexpr std::size_t kMaxSourceBytes = std::size_t{64} << 20;

  void reset_interpreter();
  // Starts a new interpreter if there is none, or if the cache has no room for `source`.
  void prepare_for_source(Environment& environment, std::string_view source);
  // Runs the top-level code, after compiling it if `source` is given.
  void initialize_library(Environment& environment, scripting::FunctionLibrary& library,
                          std::optional<std::string_view> source);
  void run_code(CommandContext& context, int reference, std::uint32_t flags, bool is_function,
                const Invocation& invocation);

  std::unique_ptr<scripting::Sandbox> sandbox_;
  // The keys point into the values.
  absl::flat_hash_map<std::string_view, std::unique_ptr<scripting::CompiledScript>> scripts_by_sha_;
  absl::flat_hash_map<std::string_view, scripting::CompiledScript*> scripts_by_source_;
  absl::flat_hash_map<std::string_view, std::unique_ptr<scripting::FunctionLibrary>>
      libraries_by_sha_;
  // Includes failed compilations, which can leave references behind.
  std::size_t compilation_count_ = 0;
  std::size_t compiled_source_bytes_ = 0;
  std::atomic<std::size_t> max_source_bytes_ = kMaxSourceBytes;
  std::string command_reply_buffer_;
};

}  // namespace keelkv::commands
