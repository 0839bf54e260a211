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
#include "rdb/dump_payload.h"

namespace keelkv::commands {
namespace {

using scripting::CompiledFunction;
using scripting::FunctionLibrary;

template <bool kIsReadOnly>
void execute_fcall(CommandContext& context) {
  const std::string name = absl::AsciiStrToLower(std::string(context.arguments[1]));
  const auto stored = scripting::find_stored_function(context.transaction, name);
  if (!stored) throw_error("ERR Function not found");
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

void report_library_change(CommandContext& context) {
  context.environment.use_session([](Environment& session) { session.report_library_change(); });
}

// Returns the library's name.
std::string_view load_library(CommandContext& context, std::string_view source, bool may_replace) {
  store::Transaction& transaction = context.transaction;
  const std::string_view name = scripting::parse_library_name(source);
  if (!may_replace && scripting::is_library_name_taken(transaction, name, source)) {
    throw_error("ERR Library '{}' already exists", name);
  }
  const FunctionLibrary& library =
      context.environment.get_script_engine().compile_library(context.environment, source);
  for (const auto& [function_name, function] : library.functions) {
    const auto stored = scripting::find_stored_function(transaction, function_name);
    if (stored && stored->library_name != name) {
      throw_error("ERR Function {} already exists", function.name);
    }
  }
  scripting::delete_stored_library(transaction, name);
  scripting::store_library(transaction, name, source, library);
  report_library_change(context);
  return name;
}

void execute_function_load(CommandContext& context) {
  const Arguments options = context.arguments.subspan(2, context.arguments.size() - 3);
  for (const std::string_view option : options) {
    if (!is_keyword(option, "replace")) throw_error("ERR Unknown option given: {}", option);
  }
  context.reply.write_bulk_string(
      load_library(context, context.arguments.back(), !options.empty()));
}

void execute_function_delete(CommandContext& context) {
  if (!scripting::delete_stored_library(context.transaction, context.arguments[2])) {
    throw_error("ERR Library not found");
  }
  report_library_change(context);
  context.reply.write_ok();
}

void execute_function_flush(CommandContext& context) {
  ArgumentReader reader(context.arguments, 2);
  if (!reader.accept_keyword("sync")) reader.accept_keyword("async");
  if (reader.has_next()) throw_error("ERR FUNCTION FLUSH only supports SYNC|ASYNC option");
  scripting::delete_stored_libraries(context.transaction);
  report_library_change(context);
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
  if (is_keyword(policy, "flush")) scripting::delete_stored_libraries(transaction);
  // All replaced libraries go first, because a function may move from one to another.
  if (is_keyword(policy, "replace")) {
    for (const std::string& source : sources) {
      scripting::delete_stored_library(transaction, scripting::parse_library_name(source));
    }
  }
  for (const std::string& source : sources) load_library(context, source, false);
  std::move(undo_changes).Cancel();
  report_library_change(context);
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
