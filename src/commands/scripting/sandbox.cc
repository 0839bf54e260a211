#include "commands/scripting/sandbox.h"

#include <fmt/format.h>

#include <cstdlib>
#include <utility>

#include "base/check.h"
#include "commands/scripting/libraries.h"

namespace keelkv::commands::scripting {
namespace {

constexpr int kInstructionsPerHook = 1000;
// The allocator cannot reach the hook of a running coroutine to shorten its interval.
constexpr int kInstructionsPerCoroutineHook = 16;
constexpr std::size_t kAllocatedBytesPerStep = 16;
constexpr std::size_t kStepsPerAllocation = 4;
constexpr std::size_t kStepsPerSourceByte = 4;
constexpr std::size_t kStepsPerWorkUnit = 8;
// The clock is read whenever a script may have traversed this much.
constexpr std::size_t kInlineTraversedBytes = std::size_t{16} << 20;
constexpr std::size_t kOffloadedTraversedBytes = std::size_t{256} << 20;
// A script that is not inline collects more garbage than this itself.
constexpr std::size_t kMaxResidualBytes = std::size_t{1} << 20;

// The main thread's stack holds these two values between runs.
constexpr int kErrorHandlerIndex = 1;
constexpr int kOperationRunnerIndex = 2;

// Its address is the key, in a proxy's metatable, of the table behind the proxy.
char proxied_table_key = 0;

Duration read_thread_cpu_time() {
  timespec value{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &value);
  return std::chrono::seconds(value.tv_sec) + Duration(value.tv_nsec);
}

int raise_missing_global_error(lua_State* lua) {
  raise_error(lua, fmt::format("Script attempted to access nonexistent global variable '{}'",
                               lua_isstring(lua, 2) != 0 ? get_string(lua, 2) : "?"));
}

// Replaces the table on top of the stack with a proxy. Unless `is_nested`, getmetatable() of the
// proxy returns a second, empty proxy instead of the real metatable.
void wrap_in_proxy(lua_State* lua, bool is_nested) {
  const int table_index = lua_gettop(lua);
  lua_newtable(lua);
  lua_createtable(lua, 0, 4);
  lua_pushlightuserdata(lua, &proxied_table_key);
  lua_pushvalue(lua, table_index);
  lua_rawset(lua, -3);
  lua_pushvalue(lua, table_index);
  lua_setfield(lua, -2, "__index");
  lua_pushcfunction(lua, raise_read_only_error);
  lua_setfield(lua, -2, "__newindex");
  if (is_nested) {
    lua_pushboolean(lua, 0);
  } else {
    lua_newtable(lua);
    wrap_in_proxy(lua, true);
  }
  lua_setfield(lua, -2, "__metatable");
  lua_setmetatable(lua, -2);
  lua_replace(lua, table_index);
}

// Every script shares the metatable of strings, so scripts see only a read-only copy.
void protect_string_metatable(lua_State* lua, int globals_index) {
  lua_pushliteral(lua, "");
  lua_getmetatable(lua, -1);
  lua_createtable(lua, 0, 1);
  lua_getfield(lua, globals_index, "string");
  lua_setfield(lua, -2, "__index");
  make_read_only(lua);
  lua_setfield(lua, -2, "__metatable");
  lua_pop(lua, 2);
}

}  // namespace

Sandbox::Sandbox() : lua_(lua_newstate(allocate_memory, this)) {
  KEELKV_CHECK(lua_ != nullptr);
  KEELKV_CHECK(lua_cpcall(lua_, initialize_state, nullptr) == 0, "{}", get_string(lua_, -1));
  lua_pushcfunction(lua_, describe_error);
  lua_pushcfunction(lua_, run_operation);
}

Sandbox::~Sandbox() { lua_close(lua_); }

int Sandbox::initialize_state(lua_State* lua) {
  lua_newtable(lua);
  const int globals_index = lua_gettop(lua);
  add_standard_libraries(lua, globals_index);
  add_server_library(lua, globals_index);
  for (const auto& [name, push_library] :
       {std::pair{"cjson", &push_json_library}, std::pair{"cmsgpack", &push_message_pack_library},
        std::pair{"struct", &push_struct_library}}) {
    push_library(lua);
    make_read_only(lua);
    lua_setfield(lua, globals_index, name);
  }
  protect_string_metatable(lua, globals_index);

  lua_createtable(lua, 0, 1);
  lua_pushcfunction(lua, raise_missing_global_error);
  lua_setfield(lua, -2, "__index");
  lua_setmetatable(lua, globals_index);
  lua_pushvalue(lua, globals_index);
  get_instance(lua).globals_reference_ = luaL_ref(lua, LUA_REGISTRYINDEX);

  lua_pushvalue(lua, globals_index);
  make_read_only(lua);
  lua_pushvalue(lua, -1);
  lua_setfield(lua, globals_index, "_G");
  lua_replace(lua, LUA_GLOBALSINDEX);
  return 0;
}

std::optional<Sandbox::ScriptError> Sandbox::run_protected(
    Environment& environment, std::chrono::milliseconds timeout,
    absl::FunctionRef<void(lua_State*)> operation) {
  KEELKV_CHECK(operation_ == nullptr && !is_aborted());
  operation_ = &operation;
  timeout_ = timeout;
  environment_ = &environment;
  start_time_.reset();
  start_cpu_time_.reset();
  step_count_ = traversed_bytes_ = 0;
  max_traversed_bytes_ = environment.is_inline() ? kInlineTraversedBytes : kOffloadedTraversedBytes;
  update_hook(lua_);
  random_state.reset();
  min_heap_bytes_ = heap_bytes_;
  lua_pushvalue(lua_, kOperationRunnerIndex);
  const int status = lua_pcall(lua_, 0, 0, kErrorHandlerIndex);
  operation_ = nullptr;
  if (interruption_ && abort_cause_.empty()) [[unlikely]] {
    lua_settop(lua_, kOperationRunnerIndex);
    operation_exception_ = nullptr;
    if (!environment.is_inline()) collect_garbage();
    std::rethrow_exception(std::exchange(interruption_, {}));
  }
  std::optional<ScriptError> error;
  if (is_aborted()) {
    error = {.message = abort_cause_};
  } else if (status == LUA_ERRRUN) {
    error = {.message = std::string(get_string(lua_, -1)), .location = error_location_};
  } else if (status != 0) {
    error = {.message =
                 status == LUA_ERRMEM ? "ERR not enough memory" : "ERR error in error handling"};
  }
  lua_settop(lua_, kOperationRunnerIndex);
  if (operation_exception_) [[unlikely]] {
    const std::exception_ptr exception = std::exchange(operation_exception_, {});
    if (!error) std::rethrow_exception(exception);
  }
  return error;
}

int Sandbox::run_operation(lua_State* lua) {
  Sandbox& sandbox = get_instance(lua);
  if (sandbox.has_changed_json_settings) [[unlikely]] {
    restore_json_settings(lua);
    sandbox.has_changed_json_settings = false;
  }
  try {
    (*sandbox.operation_)(lua);
  } catch (const std::exception& exception) {
    sandbox.operation_exception_ = std::current_exception();
    // The exception has skipped Lua frames, which only a Lua error removes from the call stack.
    if (lua_Debug frame{}; lua_getstack(lua, 1, &frame) != 0) {
      sandbox.abort_script(fmt::format("a library function has failed: {}", exception.what()));
      sandbox.raise_if_aborted(lua);
    }
  }
  if (sandbox.heap_bytes_ > sandbox.min_heap_bytes_ + kMaxResidualBytes &&
      !sandbox.environment_->is_inline()) {
    // No limit applies any longer, because the reply has been written.
    sandbox.operation_ = nullptr;
    sandbox.collect_garbage();
  }
  return 0;
}

void Sandbox::collect_garbage() {
  lua_sethook(lua_, nullptr, 0, 0);
  lua_gc(lua_, LUA_GCCOLLECT, 0);
}

// Converts an error value to a message with an error code, without running any script code.
int Sandbox::describe_error(lua_State* lua) {
  std::string& location = get_instance(lua).error_location_;
  location.clear();
  lua_Debug frame{};
  for (int level = 1; level <= 2 && location.empty() && lua_getstack(lua, level, &frame) != 0;
       ++level) {
    lua_getinfo(lua, "Sl", &frame);
    if (frame.currentline >= 0) location = fmt::format("{}:{}", frame.source, frame.currentline);
  }
  if (lua_istable(lua, 1)) {
    if (push_raw_field(lua, 1, "err") != LUA_TSTRING) lua_pushliteral(lua, "ERR unknown error");
  } else {
    const std::string_view text =
        lua_isstring(lua, 1) != 0 ? get_string(lua, 1) : luaL_typename(lua, 1);
    push_string(lua, fmt::format("ERR {}", text));
  }
  return 1;
}

void* Sandbox::allocate_memory(void* sandbox, void* block, std::size_t old_size, std::size_t size) {
  Sandbox& self = *static_cast<Sandbox*>(sandbox);
  void* result = nullptr;
  if (size == 0) {
    std::free(block);
  } else {
    if (size <= old_size || self.may_grow_heap(size - old_size))
      result = block == nullptr ? std::malloc(size) : std::realloc(block, size);
    if (result == nullptr) {
      free_json_buffer();
      return nullptr;
    }
  }
  self.heap_bytes_ += size - old_size;
  if ((size | old_size) >= LargeBlockCounter::kMinBlockBytes) [[unlikely]] {
    const bool is_largest = self.large_blocks_.record_resize(old_size, size);
    if (is_largest && self.operation_ != nullptr) self.update_hook(self.lua_);
  }
  return result;
}

// Also enforces the time limit, because few instructions can copy many bytes.
bool Sandbox::may_grow_heap(std::size_t byte_count) {
  step_count_ += kStepsPerAllocation + byte_count / kAllocatedBytesPerStep;
  if (step_count_ < kStepsPerClockRead && heap_bytes_ + byte_count <= kMaxHeapBytes) [[likely]] {
    return true;
  }
  if (operation_ == nullptr) return true;
  if (heap_bytes_ + byte_count > kMaxHeapBytes) {
    abort_script(fmt::format("it needs more than {} bytes of Lua memory", kMaxHeapBytes));
  }
  check_limits();
  return !is_aborted();
}

void Sandbox::check_limits() {
  if (is_aborted()) return;
  traversed_bytes_ = 0;
  const MonotonicTime now = environment_->read_clock();
  if (!start_time_) start_time_ = now;
  const Duration duration = now - *start_time_;
  call_environment([&] {
    environment_->add_work(std::exchange(step_count_, 0) / kStepsPerWorkUnit);
    if (environment_->is_inline() && (duration > timeout_ || exceeds_inline_duration(duration)))
      throw WorkLimitExceeded();
    if (duration > timeout_ && current_call != nullptr) environment_->handle_script_timeout();
  });
  if (duration > timeout_) abort_script(fmt::format("it ran longer than {} ms", timeout_.count()));
}

// A preempted worker must not make a short script slow. Reading the CPU time is a system call, so
// the first quarter of the limit counts as elapsed time.
bool Sandbox::exceeds_inline_duration(Duration elapsed_duration) {
  const Duration max_duration = environment_->get_settings().max_inline_script_duration;
  if (elapsed_duration <= max_duration / 4) return false;
  if (!start_cpu_time_) start_cpu_time_ = read_thread_cpu_time();
  return elapsed_duration > max_duration &&
         read_thread_cpu_time() - *start_cpu_time_ >= max_duration * 3 / 4;
}

// Calls count too while the heap has a large block, because native loops such as table.foreach()
// call native functions without executing an instruction.
void Sandbox::update_hook(lua_State* lua) const {
  std::size_t interval = lua == lua_ ? kInstructionsPerHook : kInstructionsPerCoroutineHook;
  int mask = LUA_MASKCOUNT;
  const std::size_t block_bytes = large_blocks_.get_largest_size();
  if (block_bytes * kInstructionsPerHook > max_traversed_bytes_) {
    interval = std::clamp<std::size_t>(max_traversed_bytes_ / block_bytes, 1, interval);
    mask |= LUA_MASKCALL;
  }
  lua_sethook(lua, handle_hook, mask, static_cast<int>(interval));
}

void Sandbox::prepare_for_coroutine(lua_State* lua) {
  const int interval = lua_gethookcount(lua);
  get_instance(lua).count_steps(lua, interval);
  lua_sethook(lua, handle_hook, lua_gethookmask(lua),
              std::min(interval, kInstructionsPerCoroutineHook));
}

void Sandbox::abort_script(std::string_view cause) {
  if (is_aborted()) return;
  abort_cause_ = fmt::format("ERR Script stopped and its writes undone, because {}", cause);
}

void Sandbox::raise_if_aborted(lua_State* lua) {
  check_limits();
  if (!is_aborted()) return;
  // Raises again at every instruction, so that the script cannot continue after a pcall().
  lua_sethook(lua, handle_hook, LUA_MASKCOUNT, 1);
  lua_sethook(lua_, handle_hook, LUA_MASKCOUNT, 1);
  lua_pushnil(lua);
  lua_error(lua);
}

void Sandbox::handle_hook(lua_State* lua, lua_Debug* event) {
  Sandbox& self = get_instance(lua);
  const bool is_call = event->event == LUA_HOOKCALL;
  const std::size_t step_count = is_call ? 1 : lua_gethookcount(lua);
  self.traversed_bytes_ += step_count * self.large_blocks_.get_largest_size();
  if (self.is_aborted() || self.traversed_bytes_ >= self.max_traversed_bytes_) {
    self.raise_if_aborted(lua);
  }
  self.count_steps(lua, step_count);
  if (!is_call) self.update_hook(lua);
}

bool load_source(lua_State* lua, std::string_view source, const char* chunk_name) {
  if (source.starts_with(LUA_SIGNATURE[0])) {
    lua_pushliteral(lua, "loading bytecode is not allowed");
    return false;
  }
  if (source.size() > kMaxSourceBytes) {
    push_string(lua, fmt::format("the source has {} bytes, the limit is {}", source.size(),
                                 kMaxSourceBytes));
    return false;
  }
  Sandbox::get_instance(lua).count_steps(lua, kStepsPerSourceByte * source.size());
  // The parser does not protect the name from the garbage collector (CVE-2025-49844).
  lua_pushstring(lua, chunk_name);
  const int status = luaL_loadbuffer(lua, source.data(), source.size(), chunk_name);
  lua_remove(lua, -2);
  return status == 0;
}

void make_read_only(lua_State* lua) { wrap_in_proxy(lua, false); }

bool push_proxied_table(lua_State* lua, int index) {
  if (lua_getmetatable(lua, index) == 0) return false;
  lua_pushlightuserdata(lua, &proxied_table_key);
  lua_rawget(lua, -2);
  lua_remove(lua, -2);
  if (lua_istable(lua, -1)) return true;
  lua_pop(lua, 1);
  return false;
}

int raise_read_only_error(lua_State* lua) {
  raise_error(lua, "Attempt to modify a readonly table");
}

void raise_error(lua_State* lua, std::string_view message) {
  luaL_where(lua, 1);
  push_string(lua, message);
  lua_concat(lua, 2);
  lua_error(lua);
  std::unreachable();
}

}  // namespace keelkv::commands::scripting
