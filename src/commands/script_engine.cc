#include "commands/script_engine.h"

#include <absl/cleanup/cleanup.h>

#include "commands/argument_parsing.h"
#include "commands/scripting/reply_conversion.h"
#include "commands/scripting/sandbox.h"
#include "commands/scripting/script_call.h"
#include "commands/scripting/script_header.h"
#include "store/transaction.h"

namespace keelkv::commands {
namespace {

using scripting::CompiledScript;
using scripting::FunctionLibrary;
using scripting::Sandbox;

// Beyond this or `max_source_bytes_`, the interpreter is replaced, and code is compiled again when
// it is used.
constexpr std::size_t kMaxCompilationCount = 10'000;

constexpr std::chrono::milliseconds kCompilationTimeout{500};
// Lua collects once its heap has doubled, so a larger heap could make a later script, which only
// adds garbage, hit the memory limit.
constexpr std::size_t kMaxRetainedHeapBytes = scripting::kMaxHeapBytes / 4;
constexpr std::size_t kMaxRetainedBufferBytes = std::size_t{1} << 20;
constexpr std::size_t kHashedBytesPerWorkUnit = 32;
constexpr std::size_t kFreedBytesPerWorkUnit = 64;

void push_array(lua_State* lua, Arguments elements) {
  lua_createtable(lua, static_cast<int>(elements.size()), 0);
  int key = 0;
  for (const std::string_view element : elements) {
    scripting::push_string(lua, element);
    lua_rawseti(lua, -2, ++key);
  }
}

// Passes the keys and arguments in the globals KEYS and ARGV, or as a function's parameters.
void call_code(lua_State* lua, int reference, bool is_function,
               const ScriptEngine::Invocation& invocation) {
  Sandbox::get_instance(lua).push_globals(lua);
  const int globals_index = lua_gettop(lua);
  lua_rawgeti(lua, LUA_REGISTRYINDEX, reference);
  for (const auto& [name, elements] :
       {std::pair<std::string_view, Arguments>{"KEYS", invocation.keys},
        {"ARGV", invocation.arguments}}) {
    if (is_function) push_array(lua, elements);
    scripting::push_string(lua, name);
    is_function ? lua_pushnil(lua) : push_array(lua, elements);
    lua_rawset(lua, globals_index);
  }
  lua_call(lua, is_function ? 2 : 0, 1);
}

// Pushes the compiled code of a script or library.
void compile_source(lua_State* lua, std::string_view source, const char* chunk_name,
                    std::string_view error_prefix) {
  if (!scripting::load_source(lua, scripting::remove_header(source), chunk_name)) {
    throw_error("ERR {}: {}", error_prefix, scripting::get_string(lua, -1));
  }
}

// Runs the top-level code of `library`, whose functions replace those of an earlier run.
void register_functions(lua_State* lua, FunctionLibrary& library) {
  for (const auto& [name, function] : std::exchange(library.functions, {})) {
    luaL_unref(lua, LUA_REGISTRYINDEX, function.reference);
    function.captured_state.release(lua);
  }
  Sandbox& sandbox = Sandbox::get_instance(lua);
  sandbox.loading_library = &library;
  const absl::Cleanup finish_loading = [&] { sandbox.loading_library = nullptr; };
  // This also removes the previous script's KEYS and ARGV.
  call_code(lua, library.reference, /*is_function=*/true, {});
  for (auto& [name, function] : library.functions) {
    lua_rawgeti(lua, LUA_REGISTRYINDEX, function.reference);
    function.captured_state = scripting::CapturedState(lua);
  }
}

}  // namespace

ScriptEngine::Invocation ScriptEngine::parse_invocation(Arguments arguments, bool is_read_only) {
  const std::int64_t key_count = parse_integer(arguments[2]);
  const Arguments remaining = arguments.subspan(3);
  if (key_count < 0) throw_error("ERR Number of keys can't be negative");
  if (key_count > std::ssize(remaining)) {
    throw_error("ERR Number of keys can't be greater than number of args");
  }
  return {remaining.first(key_count), remaining.subspan(key_count), is_read_only};
}

ScriptEngine::ScriptEngine() = default;
ScriptEngine::~ScriptEngine() = default;

CompiledScript& ScriptEngine::compile_script(Environment& environment, std::string_view source) {
  environment.add_byte_work(source.size());
  if (const auto found = scripts_by_source_.find(source); found != scripts_by_source_.end()) {
    return *found->second;
  }
  auto script = std::make_unique<CompiledScript>();
  script->flags = scripting::parse_script_flags(source);
  prepare_for_source(environment, source);
  const auto error = sandbox_->run_protected(environment, kCompilationTimeout, [&](lua_State* lua) {
    compile_source(lua, source, "@user_script", "Error compiling script (new function)");
    script->reference = luaL_ref(lua, LUA_REGISTRYINDEX);
  });
  if (sandbox_->is_aborted()) reset_interpreter();
  if (error) throw_error("{}", error->message);
  script->source = source;
  script->sha = scripting::compute_sha1_hex(source);
  const auto [entry, is_new] = scripts_by_sha_.try_emplace(script->sha, std::move(script));
  if (!is_new) throw_error("ERR another script has the SHA-1 {}", entry->first);
  return *(scripts_by_source_[entry->second->source] = entry->second.get());
}

CompiledScript* ScriptEngine::find_script(std::string_view sha) const {
  const auto found = scripts_by_sha_.find(sha);
  return found == scripts_by_sha_.end() ? nullptr : found->second.get();
}

FunctionLibrary& ScriptEngine::compile_library(Environment& environment, std::string_view source) {
  environment.add_work(source.size() / kHashedBytesPerWorkUnit);
  auto library = std::make_unique<FunctionLibrary>();
  library->sha = scripting::compute_sha1_hex(source);
  if (FunctionLibrary* cached = find_library(environment, library->sha)) return *cached;
  prepare_for_source(environment, source);
  initialize_library(environment, *library, source);
  const std::string_view sha = library->sha;
  return *(libraries_by_sha_[sha] = std::move(library));
}

FunctionLibrary* ScriptEngine::find_library(Environment& environment, std::string_view sha) {
  const auto found = libraries_by_sha_.find(sha);
  if (found == libraries_by_sha_.end()) return nullptr;
  if (!found->second->has_initial_state)
    initialize_library(environment, *found->second, std::nullopt);
  return found->second.get();
}

void ScriptEngine::initialize_library(Environment& environment, FunctionLibrary& library,
                                      std::optional<std::string_view> source) {
  const auto error = sandbox_->run_protected(environment, kCompilationTimeout, [&](lua_State* lua) {
    if (source) {
      compile_source(lua, *source, "@user_function", "Error compiling function");
      library.reference = luaL_ref(lua, LUA_REGISTRYINDEX);
    }
    register_functions(lua, library);
  });
  if (sandbox_->is_aborted()) reset_interpreter();
  if (error) throw_error("ERR Error registering functions: {}", error->message);
  if (library.functions.empty()) throw_error("ERR No functions registered");
  library.has_initial_state = true;
}

void ScriptEngine::run_script(CommandContext& context, const CompiledScript& script,
                              const Invocation& invocation) {
  run_code(context, script.reference, script.flags, false, invocation);
}

void ScriptEngine::run_function(CommandContext& context, FunctionLibrary& library,
                                const scripting::CompiledFunction& function,
                                const Invocation& invocation) {
  context.add_work(function.captured_state.get_value_count() / 2);
  // This stays false if the function raises an error.
  library.has_initial_state = function.captured_state.get_value_count() == 0;
  run_code(context, function.reference, function.flags, true, invocation);
  if (!sandbox_ || library.has_initial_state || sandbox_->has_changed_json_settings) return;
  sandbox_->run_protected(context.environment, kCompilationTimeout, [&](lua_State* lua) {
    library.has_initial_state = !function.captured_state.has_changed(lua);
  });
  if (sandbox_->is_aborted()) reset_interpreter();
}

void ScriptEngine::run_code(CommandContext& context, int reference, std::uint32_t flags,
                            bool is_function, const Invocation& invocation) {
  scripting::ScriptCall call(context, flags, invocation.is_read_only, command_reply_buffer_);
  for (const std::string_view argument : context.arguments) context.add_byte_work(argument.size());
  const store::Transaction::Savepoint savepoint = context.transaction.get_savepoint();
  const auto error = sandbox_->run_protected(
      context.environment, context.environment.get_settings().script_timeout, [&](lua_State* lua) {
        sandbox_->current_call = &call;
        const absl::Cleanup finish_call = [&] { sandbox_->current_call = nullptr; };
        call_code(lua, reference, is_function, invocation);
        scripting::write_value(lua, call.protocol, context.reply);
      });
  if (command_reply_buffer_.capacity() > kMaxRetainedBufferBytes)
    std::string().swap(command_reply_buffer_);
  if (sandbox_->is_aborted() || (error && call.has_used_non_local_key())) {
    context.transaction.roll_back(savepoint);
    context.environment.discard_command_messages();
  }
  if (sandbox_->is_aborted() || sandbox_->get_heap_bytes() > kMaxRetainedHeapBytes)
    reset_interpreter();
  if (!error) return;
  if (error->location.empty()) throw_error("{}", error->message);
  throw_error("{} script: on {}.", error->message, error->location);
}

std::size_t ScriptEngine::get_heap_bytes() const {
  return sandbox_ ? sandbox_->get_heap_bytes() : 0;
}

void ScriptEngine::prepare_for_source(Environment& environment, std::string_view source) {
  if (compilation_count_ >= kMaxCompilationCount ||
      compiled_source_bytes_ + source.size() > max_source_bytes_.load(std::memory_order_relaxed)) {
    clear_cache(environment);
  }
  if (!sandbox_) sandbox_ = std::make_unique<Sandbox>();
  ++compilation_count_;
  compiled_source_bytes_ += source.size();
}

void ScriptEngine::clear_cache(Environment& environment) {
  environment.add_work(get_heap_bytes() / kFreedBytesPerWorkUnit);
  reset_interpreter();
}

void ScriptEngine::reset_interpreter() {
  scripts_by_source_.clear();
  scripts_by_sha_.clear();
  libraries_by_sha_.clear();
  sandbox_.reset();
  compilation_count_ = 0;
  compiled_source_bytes_ = 0;
}

}  // namespace keelkv::commands
