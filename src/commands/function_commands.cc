// This file implements FCALL and FUNCTION.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include <bit>
#include <string>
#include <vector>

#include "base/glob.h"
#include "commands/argument_parsing.h"
#include "commands/families.h"
#include "commands/help.h"
#include "commands/script_engine.h"
#include "commands/scripting/script_header.h"
#include "commands/scripting/stored_code.h"
#include "commands/slot_scope.h"
#include "rdb/dump_payload.h"
#include "store/keyspace_reader.h"

namespace keelkv::commands {
namespace {

using scripting::CompiledFunction;
using scripting::FunctionLibrary;

template <bool kIsReadOnly>
void execute_fcall(CommandContext& context) {
  const std::string name = absl::AsciiStrToLower(std::string(context.arguments[1]));
  const auto stored = scripting::find_stored_function(context.transaction, name);
  if (!stored) {
    context.environment.count_script_refusal();
    throw_error("ERR Function not found");
  }
  parse_integer(context.arguments[2], "ERR Bad number of keys provided");
  const auto invocation = ScriptEngine::parse_invocation(context.arguments, kIsReadOnly);
  ScriptEngine& engine = context.environment.get_script_engine();
  FunctionLibrary* library = engine.find_library(context.environment, stored->library_sha);
  if (library == nullptr) {
    library = &engine.compile_library(
        context.environment,
        scripting::find_stored_library(context.transaction, stored->library_name).value_or(""));
  }
  const auto function = library->functions.find(name);
  if (function == library->functions.end()) {
    throw_error("ERR Library '{}' did not register function {} when it was loaded again",
                stored->library_name, name);
  }
  engine.run_function(context, *library, function->second, invocation);
}

// Makes the changes of one command. For an endpoint, it gives them the time that all shards use.
class LibraryEditor {
 public:
  explicit LibraryEditor(CommandContext& context) : context_(context) {
    if (context.scope == nullptr) return;
    context.add_work(store::KeyspaceReader(transaction_).count_metadata_keys());
    is_repeated_ = context.scope->value != 0;
    time_ms_ = is_repeated_ ? context.scope->value : scripting::choose_change_time(transaction_);
  }

  // Returns whether the first shard has accepted the command, so that it must replace what is here.
  bool is_repeated() const { return is_repeated_; }

  // Returns the library's name.
  std::string_view load_library(std::string_view source, bool may_replace) {
    const std::string_view name = scripting::parse_library_name(source);
    if (is_superseded(name)) return name;
    if (!may_replace && !is_repeated_ && is_name_taken(name, source))
      throw_error("ERR Library '{}' already exists", name);
    const FunctionLibrary& library =
        context_.environment.get_script_engine().compile_library(context_.environment, source);
    for (const auto& [function_name, function] : library.functions) {
      const auto stored = scripting::find_stored_function(transaction_, function_name);
      if (stored && stored->library_name != name) {
        throw_error("ERR Function {} already exists", function.name);
      }
    }
    scripting::delete_stored_library(transaction_, name);
    scripting::store_library(transaction_, name, source, library);
    if (time_ms_) scripting::set_change_time(transaction_, name, *time_ms_);
    return name;
  }

  // Returns whether the library existed.
  bool delete_library(std::string_view name) {
    if (!time_ms_) return scripting::delete_stored_library(transaction_, name);
    if (is_superseded(name)) return false;
    const bool is_stored = scripting::find_stored_library(transaction_, name).has_value();
    scripting::delete_stored_library(transaction_, name);
    scripting::set_change_time(transaction_, name, *time_ms_);
    return is_stored;
  }

  void delete_all_libraries() {
    time_ms_ ? scripting::delete_libraries_before(transaction_, *time_ms_)
             : scripting::delete_stored_libraries(transaction_);
  }

  // Call this once the command can no longer be undone.
  void report_change() {
    if (time_ms_) context_.scope->value = *time_ms_;
    context_.environment.use_session([](Environment& session) { session.report_library_change(); });
  }

 private:
  bool is_superseded(std::string_view name) const {
    return is_repeated_ && scripting::has_later_change(transaction_, name, *time_ms_);
  }

  bool is_name_taken(std::string_view name, std::string_view source) const {
    return time_ms_ ? scripting::find_stored_library(transaction_, name).has_value()
                    : scripting::is_library_name_taken(transaction_, name, source);
  }

  CommandContext& context_;
  store::Transaction& transaction_ = context_.transaction;
  std::optional<UnixMilliseconds> time_ms_;
  bool is_repeated_ = false;
};

// An interrupted command may have reached only the first shard. So an endpoint passes on a load of
// the same source, and any deletion, although the client gets an error.
void execute_function_load(CommandContext& context) {
  const Arguments options = context.arguments.subspan(2, context.arguments.size() - 3);
  for (const std::string_view option : options) {
    if (!is_keyword(option, "replace")) throw_error("ERR Unknown option given: {}", option);
  }
  const std::string_view source = context.arguments.back();
  LibraryEditor editor(context);
  const bool is_duplicate =
      context.scope != nullptr && !editor.is_repeated() && options.empty() &&
      scripting::find_stored_library(context.transaction, scripting::parse_library_name(source)) ==
          source;
  const std::string_view name = editor.load_library(source, !options.empty() || is_duplicate);
  editor.report_change();
  if (is_duplicate) throw_error("ERR Library '{}' already exists", name);
  context.reply.write_bulk_string(name);
}

void execute_function_delete(CommandContext& context) {
  LibraryEditor editor(context);
  const bool is_deleted = editor.delete_library(context.arguments[2]);
  if (is_deleted || context.scope != nullptr) editor.report_change();
  if (!is_deleted && !editor.is_repeated()) throw_error("ERR Library not found");
  context.reply.write_ok();
}

void execute_function_flush(CommandContext& context) {
  ArgumentReader reader(context.arguments, 2);
  if (!reader.accept_keyword("sync")) reader.accept_keyword("async");
  if (reader.has_next()) throw_error("ERR FUNCTION FLUSH only supports SYNC|ASYNC option");
  LibraryEditor editor(context);
  editor.delete_all_libraries();
  editor.report_change();
  context.reply.write_ok();
}

void execute_function_dump(CommandContext& context) {
  std::vector<std::string_view> sources;
  for (const std::string& name : scripting::list_stored_libraries(context.transaction)) {
    sources.push_back(*scripting::find_stored_library(context.transaction, name));
    context.add_work(sources.back().size() / 16);
  }
  context.reply.write_bulk_string(rdb::dump_libraries(sources));
}

std::vector<std::string> decode_libraries(const CommandContext& context, std::string_view payload) {
  // The payload can be compressed.
  context.add_work(payload.size());
  const Result<rdb::PayloadContents> contents = rdb::open_payload(payload);
  if (!contents) throw_error("ERR DUMP payload version or checksum are wrong");
  auto sources =
      rdb::restore_libraries(*contents, context.environment.get_settings().max_effects_bytes);
  if (!sources) throw_error("ERR {}", sources.error().message);
  return *std::move(sources);
}

void execute_function_restore(CommandContext& context) {
  if (context.arguments.size() > 4) throw_arity_error("function|restore");
  const std::string_view policy = context.arguments.size() == 4 ? context.arguments[3] : "append";
  if (!is_keyword(policy, "append") && !is_keyword(policy, "replace") &&
      !is_keyword(policy, "flush")) {
    throw_error("ERR Wrong restore policy given, value should be either FLUSH, APPEND or REPLACE.");
  }
  const std::vector<std::string> sources = decode_libraries(context, context.arguments[2]);
  store::Transaction& transaction = context.transaction;
  const store::Transaction::Savepoint savepoint = transaction.get_savepoint();
  absl::Cleanup undo_changes = [&] { transaction.roll_back(savepoint); };
  LibraryEditor editor(context);
  if (is_keyword(policy, "flush")) editor.delete_all_libraries();
  // All replaced libraries go first, because a function may move from one to another.
  if (is_keyword(policy, "replace") || editor.is_repeated()) {
    for (const std::string& source : sources) {
      editor.delete_library(scripting::parse_library_name(source));
    }
  }
  for (const std::string& source : sources) editor.load_library(source, false);
  std::move(undo_changes).Cancel();
  editor.report_change();
  context.reply.write_ok();
}

void write_function(const CompiledFunction& function, resp::ReplyWriter& reply) {
  reply.write_map_header(3);
  reply.write_bulk_string("name");
  reply.write_bulk_string(function.name);
  reply.write_bulk_string("description");
  reply.write_bulk_string_or_null(function.description);
  reply.write_bulk_string("flags");
  reply.write_set_header(std::popcount(function.flags));
  for (std::size_t bit = 0; bit < std::size(scripting::kScriptFlagNames); ++bit) {
    if (((function.flags >> bit) & 1) != 0)
      reply.write_simple_string(scripting::kScriptFlagNames[bit]);
  }
}

void write_library(CommandContext& context, std::string_view name, bool includes_source) {
  resp::ReplyWriter& reply = context.reply;
  const std::string_view source = *scripting::find_stored_library(context.transaction, name);
  const FunctionLibrary& library =
      context.environment.get_script_engine().compile_library(context.environment, source);
  reply.write_map_header(includes_source ? 4 : 3);
  for (const std::string_view text : std::initializer_list<std::string_view>{
           "library_name", name, "engine", "LUA", "functions"}) {
    reply.write_bulk_string(text);
  }
  reply.write_array_header(library.functions.size());
  for (const auto& [key, function] : library.functions) write_function(function, reply);
  if (!includes_source) return;
  reply.write_bulk_string("library_code");
  reply.write_bulk_string(source);
}

void execute_function_list(CommandContext& context) {
  bool includes_source = false;
  std::optional<std::string_view> pattern;
  for (ArgumentReader reader(context.arguments, 2); reader.has_next();) {
    if (!includes_source && reader.accept_keyword("withcode")) {
      includes_source = true;
    } else if (!pattern && reader.accept_keyword("libraryname")) {
      if (!reader.has_next()) throw_error("ERR library name argument was not given");
      pattern = reader.read_next();
    } else {
      throw_error("ERR Unknown argument {}", reader.read_next());
    }
  }
  std::vector<std::string> names = scripting::list_stored_libraries(context.transaction);
  std::erase_if(names, [&](const auto& name) {
    context.add_byte_work(name.size() * pattern.value_or("").size());
    return !match_glob(pattern.value_or("*"), name, true);
  });
  context.reply.write_array_header(names.size());
  for (const std::string& name : names) write_library(context, name, includes_source);
}

void execute_function_stats(CommandContext& context) {
  resp::ReplyWriter& reply = context.reply;
  reply.write_map_header(2);
  reply.write_bulk_string("running_script");
  reply.write_null();
  reply.write_bulk_string("engines");
  reply.write_map_header(1);
  reply.write_bulk_string("LUA");
  reply.write_map_header(2);
  reply.write_bulk_string("libraries_count");
  reply.write_integer(scripting::list_stored_libraries(context.transaction).size());
  reply.write_bulk_string("functions_count");
  reply.write_integer(scripting::count_stored_functions(context.transaction));
}

constexpr RowFactory make_row{kScriptingCategory};
constexpr KeySpec kFunctionKeys{.count_index = 2};
constexpr std::string_view kCallSyntax = "function numkeys [key ...] [argument ...]";

constexpr CommandSpec kCommands[] = {
    make_row("fcall", -3, kNoScript | kMayWrite, kFunctionKeys, execute_fcall<false>, kCallSyntax),
    make_row("fcall_ro", -3, kNoScript | kReadOnly, kFunctionKeys, execute_fcall<true>,
             kCallSyntax),
    make_row("function|delete", 3, kNoScript | kWrite, kNoKeys, execute_function_delete, "library"),
    mark_as_deleting(make_row("function|flush", -2, kNoScript | kWrite, kNoKeys,
                              execute_function_flush, "[ASYNC | SYNC]")),
    make_row("function|list", -2, kNoScript, kNoKeys, execute_function_list,
             "[LIBRARYNAME pattern] [WITHCODE]"),
    make_row("function|load", -3, kNoScript | kWrite | kDenyOom, kNoKeys, execute_function_load,
             "[REPLACE] code"),
    make_row("function|dump", 2, kNoScript, kNoKeys, execute_function_dump),
    make_row("function|restore", -3, kNoScript | kWrite | kDenyOom, kNoKeys,
             execute_function_restore, "payload [APPEND | REPLACE | FLUSH]"),
    make_row("function|stats", 2, kNoScript, kNoKeys, execute_function_stats),
    make_help_command("function|help", kScriptingCategory),
};

}  // namespace

std::span<const CommandSpec> get_function_commands() { return kCommands; }

}  // namespace keelkv::commands
