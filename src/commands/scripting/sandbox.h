#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <chrono>
#include <cstddef>
#include <exception>
#include <lua.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/clock.h"
#include "commands/environment.h"
#include "commands/interruption.h"
#include "commands/scripting/large_block_counter.h"

namespace keelkv::commands::scripting {

// This limit also keeps every string below the sizes at which Lua 5.1 and cjson overflow an int.
inline constexpr std::size_t kMaxHeapBytes = std::size_t{512} << 20;
// This limits the source of a script and the argument of loadstring().
inline constexpr std::size_t kMaxSourceBytes = std::size_t{16} << 20;
// The limit is for the result of one cjson, cmsgpack or struct call, which is built outside the Lua
// heap.
inline constexpr std::size_t kMaxEncodedBytes = std::size_t{256} << 20;
// For tables converted to or from replies, JSON and MessagePack.
inline constexpr int kMaxNestingDepth = 1000;

class ScriptCall;
struct FunctionLibrary;

// Represents one Lua 5.1 state with read-only globals, a memory limit and a time limit. Scripts
// reach no file, process, native library or bytecode loader. Lua is built as C++, so its errors
// unwind the stack; but no other exception may leave a function that Lua calls.
class Sandbox {
 public:
  Sandbox();
  Sandbox(const Sandbox&) = delete;
  Sandbox& operator=(const Sandbox&) = delete;
  ~Sandbox();

  // Returns the sandbox of `lua`, which may be a coroutine.
  static Sandbox& get_instance(lua_State* lua) {
    void* sandbox = nullptr;
    lua_getallocf(lua, &sandbox);
    return *static_cast<Sandbox*>(sandbox);
  }

  struct ScriptError {
    // Starts with an error code.
    std::string message;
    // This is "chunk name:line", if Lua code was running.
    std::string location;
  };

  // Calls `operation` with an empty stack. All use of the Lua API goes through here, because it
  // can raise errors. Exceptions of `operation` itself and of `environment` propagate.
  std::optional<ScriptError> run_protected(Environment& environment,
                                           std::chrono::milliseconds timeout,
                                           absl::FunctionRef<void(lua_State*)> operation);

  // Stops the running script with an error that it cannot catch. Afterwards the sandbox may only
  // be destroyed.
  void abort_script(std::string_view cause);
  // A function that Lua calls must use the Environment only inside `action`. A RequestInterruption
  // stops the script in the same way. run_protected() then throws it, and the sandbox stays usable.
  void call_environment(const auto& action) {
    try {
      action();
    } catch (const RequestInterruption&) {
      interruption_ = std::current_exception();
    }
  }
  bool is_aborted() const { return !abort_cause_.empty() || interruption_; }
  // Raises the error of abort_script(), also if the time limit has passed.
  void raise_if_aborted(lua_State* lua);

  // Native loops call this, because the instruction hook cannot interrupt them.
  void count_steps(lua_State* lua, std::size_t step_count = 1) {
    step_count_ += step_count;
    if (step_count_ >= kStepsPerClockRead) [[unlikely]]
      raise_if_aborted(lua);
  }

  // Pushes the writable table behind the read-only globals.
  void push_globals(lua_State* lua) const {
    lua_rawgeti(lua, LUA_REGISTRYINDEX, globals_reference_);
  }

  // A new coroutine inherits the hook of `lua`, so call this before creating one.
  static void prepare_for_coroutine(lua_State* lua);

  std::size_t get_heap_bytes() const { return heap_bytes_; }

  // Returns the growth of the heap in this run, which reveals nothing about earlier runs.
  std::size_t measure_heap_growth() {
    min_heap_bytes_ = std::min(min_heap_bytes_, heap_bytes_);
    return heap_bytes_ - min_heap_bytes_;
  }

  // This is the state of math.random(). It is empty at the start of each run.
  std::optional<std::array<unsigned short, 3>> random_state;
  // The present or the last run has changed a setting of cjson. The next run restores them.
  bool has_changed_json_settings = false;
  // It is null unless a script or function is running.
  ScriptCall* current_call = nullptr;
  // It is null unless a library is registering its functions.
  FunctionLibrary* loading_library = nullptr;

 private:
  static constexpr std::size_t kStepsPerClockRead = 4096;

  static void* allocate_memory(void* sandbox, void* block, std::size_t old_size, std::size_t size);
  static void handle_hook(lua_State* lua, lua_Debug* event);
  static int initialize_state(lua_State* lua);
  static int run_operation(lua_State* lua);
  static int describe_error(lua_State* lua);
  bool may_grow_heap(std::size_t byte_count);
  void check_limits();
  bool exceeds_inline_duration(Duration elapsed_duration);
  void collect_garbage();
  void update_hook(lua_State* lua) const;

  std::size_t heap_bytes_ = 0;
  std::size_t min_heap_bytes_ = 0;
  std::size_t step_count_ = 0;
  // One instruction or library call can traverse the largest string or table without allocating.
  LargeBlockCounter large_blocks_;
  std::size_t traversed_bytes_ = 0;  // This is an upper bound, since the last clock read.
  std::size_t max_traversed_bytes_ = 0;
  Environment* environment_ = nullptr;
  std::exception_ptr interruption_;
  std::chrono::milliseconds timeout_{0};
  // It is set by the first clock read of a run, so that a short script reads no clock.
  std::optional<MonotonicTime> start_time_;
  // The thread had used this much CPU time when a quarter of the inline duration had elapsed.
  std::optional<Duration> start_cpu_time_;
  std::string abort_cause_;
  const absl::FunctionRef<void(lua_State*)>* operation_ = nullptr;
  std::exception_ptr operation_exception_;
  std::string error_location_;
  int globals_reference_ = LUA_NOREF;
  lua_State* lua_ = nullptr;
};

// Compiles `source` and pushes the function, or pushes a message and returns false. Refuses
// bytecode.
bool load_source(lua_State* lua, std::string_view source, const char* chunk_name);

// Replaces the table on top of the stack with an empty proxy that reads from it and refuses writes.
void make_read_only(lua_State* lua);
// If the value at `index` is such a proxy, pushes the table behind it and returns true.
bool push_proxied_table(lua_State* lua, int index);
int raise_read_only_error(lua_State* lua);

inline void push_string(lua_State* lua, std::string_view text) {
  lua_pushlstring(lua, text.empty() ? "" : text.data(), text.size());
}

// The value at `index` is a string or a number, which this converts in place.
inline std::string_view get_string(lua_State* lua, int index) {
  std::size_t size = 0;
  const char* data = lua_tolstring(lua, index, &size);
  return {data, size};
}

inline std::string_view check_string(lua_State* lua, int index) {
  std::size_t size = 0;
  const char* data = luaL_checklstring(lua, index, &size);
  return {data, size};
}

// Pushes table[name] without metamethods, and returns its type. `index` is positive.
inline int push_raw_field(lua_State* lua, int index, std::string_view name) {
  push_string(lua, name);
  lua_rawget(lua, index);
  return lua_type(lua, -1);
}

// Raises a Lua error that starts with the script's position.
[[noreturn]] void raise_error(lua_State* lua, std::string_view message);

// Truncates toward zero. Like Valkey on x86-64, maps NaN and values out of range to INT64_MIN.
inline std::int64_t truncate_to_integer(double value) {
  return value >= -0x1p63 && value < 0x1p63 ? static_cast<std::int64_t>(value) : INT64_MIN;
}

}  // namespace keelkv::commands::scripting
