// This file implements EVAL and SCRIPT.
#include <algorithm>
#include <array>

#include "commands/argument_parsing.h"
#include "commands/families.h"
#include "commands/help.h"
#include "commands/log_space.h"
#include "commands/script_engine.h"
#include "commands/scripting/stored_code.h"
#include "commands/slot_scope.h"
#include "commands/work_costs.h"
#include "store/keyspace_reader.h"

namespace keelkv::commands {
namespace {

using scripting::CompiledScript;

[[noreturn]] void throw_no_script_error(const CommandContext& context) {
  context.environment.count_script_refusal();
  throw_error("NOSCRIPT No matching script.");
}

// Returns null unless the shard stores the script, or it is local to this thread.
const CompiledScript* find_script(CommandContext& context, std::string_view argument) {
  std::array<char, scripting::kShaSize> digits;
  if (argument.size() != digits.size()) return nullptr;
  std::ranges::transform(argument, digits.begin(), [](char digit) {
    return digit >= 'A' && digit <= 'F' ? static_cast<char>(digit - 'A' + 'a') : digit;
  });
  const std::string_view sha(digits.data(), digits.size());
  ScriptEngine& engine = context.environment.get_script_engine();
  const CompiledScript* script = engine.find_script(sha);
  if (script != nullptr && script->is_local) return script;
  const std::optional<std::string_view> source =
      scripting::find_stored_script(context.transaction, sha);
  if (!source) return nullptr;
  return script != nullptr ? script : &engine.compile_script(context.environment, *source);
}

void keep_evaluated_script(CommandContext& context, CompiledScript& script, bool is_read_only) {
  if (scripting::find_stored_script(context.transaction, script.sha)) return;
  if (is_read_only || context.transaction.is_read_only() ||
      context.environment.is_memory_limit_reached() ||
      context.environment.get_log_space_level() != SpaceLevel::kAvailable) {
    script.is_local = true;
    return;
  }
  const store::Transaction::Savepoint savepoint = context.transaction.get_savepoint();
  scripting::store_evaluated_script(context.transaction, script);
  context.transaction.mark_incidental(savepoint);
}

template <bool kIsReadOnly>
void execute_eval(CommandContext& context) {
  const auto invocation = ScriptEngine::parse_invocation(context.arguments, kIsReadOnly);
  ScriptEngine& engine = context.environment.get_script_engine();
  CompiledScript& script = engine.compile_script(context.environment, context.arguments[1]);
  keep_evaluated_script(context, script, kIsReadOnly);
  engine.run_script(context, script, invocation);
}

template <bool kIsReadOnly>
void execute_evalsha(CommandContext& context) {
  if (context.arguments[1].size() != scripting::kShaSize) throw_no_script_error(context);
  const auto invocation = ScriptEngine::parse_invocation(context.arguments, kIsReadOnly);
  const CompiledScript* script = find_script(context, context.arguments[1]);
  if (script == nullptr) throw_no_script_error(context);
  context.environment.get_script_engine().run_script(context, *script, invocation);
}

void check_space_for_script(const CommandContext& context) {
  if (context.environment.get_log_space_level() != SpaceLevel::kAvailable) {
    context.transaction.mark_refused_write();
    context.environment.count_script_refusal();
    context.environment.record_refusal(Outcome::kOutOfSpace, kLogSpaceError);
    throw_error("{}", kLogSpaceError);
  }
  if (store::KeyspaceReader(context.transaction).count_metadata_keys() >=
      scripting::kMaxStoredCodeCount) {
    throw_error(
        "ERR the shard has reached its limit of about {} scripts and functions; use SCRIPT FLUSH",
        scripting::kMaxStoredCodeCount);
  }
}

void execute_script_load(CommandContext& context) {
  CompiledScript& script = context.environment.get_script_engine().compile_script(
      context.environment, context.arguments[2]);
  if (context.transaction.is_read_only()) {
    script.is_local = true;
  } else if (context.scope != nullptr && context.scope->value != 0) {
    keep_evaluated_script(context, script, /*is_read_only=*/false);
  } else {
    if (!scripting::find_stored_script(context.transaction, script.sha))
      check_space_for_script(context);
    scripting::store_loaded_script(context.transaction, script);
  }
  context.reply.write_bulk_string(script.sha);
}

void execute_script_exists(CommandContext& context) {
  context.reply.write_array_header(context.arguments.size() - 2);
  for (const std::string_view sha : context.arguments.subspan(2)) {
    context.reply.write_integer(find_script(context, sha) != nullptr);
  }
}

void execute_script_show(CommandContext& context) {
  const CompiledScript* script = find_script(context, context.arguments[2]);
  if (script == nullptr) throw_no_script_error(context);
  context.reply.write_bulk_string(script->source);
}

void execute_script_flush(CommandContext& context) {
  ArgumentReader reader(context.arguments, 2);
  if (!reader.accept_keyword("sync")) reader.accept_keyword("async");
  if (reader.has_next()) throw_error("ERR SCRIPT FLUSH only support SYNC|ASYNC option");
  ScriptEngine& engine = context.environment.get_script_engine();
  if (!context.transaction.is_read_only())
    context.add_work(kSortingWork *
                     store::KeyspaceReader(context.transaction).count_metadata_keys());
  engine.clear_cache(context.environment);
  if (!context.transaction.is_read_only()) scripting::delete_stored_scripts(context.transaction);
  context.reply.write_ok();
}

// A thread executes nothing else while a script runs; the time limit stops the script instead.
void execute_kill(CommandContext& /*context*/) {
  throw_error("NOTBUSY No scripts in execution right now.");
}

constexpr RowFactory make_row{kScriptingCategory};
constexpr KeySpec kScriptKeys{.count_index = 2};
constexpr std::string_view kEvalSyntax = "script numkeys [key ...] [argument ...]";
constexpr std::string_view kEvalShaSyntax = "sha1 numkeys [key ...] [argument ...]";

constexpr CommandSpec kCommands[] = {
    make_row("eval", -3, kNoScript | kMayWrite, kScriptKeys, execute_eval<false>, kEvalSyntax),
    make_row("eval_ro", -3, kNoScript | kReadOnly, kScriptKeys, execute_eval<true>, kEvalSyntax),
    make_row("evalsha", -3, kNoScript | kMayWrite, kScriptKeys, execute_evalsha<false>,
             kEvalShaSyntax),
    make_row("evalsha_ro", -3, kNoScript | kReadOnly, kScriptKeys, execute_evalsha<true>,
             kEvalShaSyntax),
    make_row("function|kill", 2, kNoScript, kNoKeys, execute_kill),
    make_row("script|exists", -3, kNoScript | kAllowReplica, kNoKeys, execute_script_exists,
             "sha1 ..."),
    mark_as_deleting(make_row("script|flush", -2, kNoScript | kAllowReplica | kMayWrite, kNoKeys,
                              execute_script_flush, "[ASYNC | SYNC]")),
    make_row("script|kill", 2, kNoScript | kAllowReplica, kNoKeys, execute_kill),
    make_row("script|load", 3, kNoScript | kAllowReplica | kMayWrite, kNoKeys, execute_script_load,
             "script"),
    make_row("script|show", 3, kNoScript | kAllowReplica, kNoKeys, execute_script_show, "sha1"),
    make_help_command("script|help", kScriptingCategory),
};

}  // namespace

std::span<const CommandSpec> get_script_commands() { return kCommands; }

}  // namespace keelkv::commands
