#include "server/executor/move_check.h"

#include "commands/command_error.h"
#include "server/executor/idempotency_token.h"
#include "server/executor/session_row.h"

namespace keelkv::server {
namespace {

using commands::Arguments;
using commands::CommandSpec;

// Clients send SCRIPT LOAD by themselves, and repeat it after NOSCRIPT.
constexpr auto kCodeCommands = std::to_array<std::string_view>(
    {"function|delete", "function|flush", "function|load", "function|restore", "script|flush"});

void add_command(const CommandSpec& spec, Arguments arguments, ShardScope& scope) {
  if (spec.handler == nullptr) return;
  if (spec.has_keys()) {
    scope.has_keyless_script |=
        (spec.categories & commands::kScriptingCategory) != 0 && arguments[2] == "0";
  } else if (covers_keyspace(spec)) {
    if (scope.keyspace_command.empty()) scope.keyspace_command = spec.name;
  } else {
    scope.changes_code |= std::ranges::count(kCodeCommands, spec.name) > 0;
  }
}

// Returns no arguments for an invalid request, and with IFWATCHED, which detects moves by itself.
Arguments find_wrapped_command(Arguments arguments) {
  try {
    const TokenRequest token = parse_token_request(arguments);
    return token.watched_key ? Arguments() : token.command;
  } catch (const commands::CommandError&) {
    return {};
  }
}

}  // namespace

ShardScope find_shard_scope(const commands::CommandTable& table, const CommandSpec& spec,
                            Arguments arguments, const CommandQueue* queue) {
  ShardScope scope;
  if (queue != nullptr && spec.has_flag(kExecutesQueue)) {
    if (queue->has_rejected_command) return scope;
    for (const QueuedCommand& command : queue->commands)
      add_command(*command.spec, command.arguments.get(), scope);
    return scope;
  }
  const CommandSpec* command = &spec;
  if (spec.has_flag(kHasToken)) {
    arguments = find_wrapped_command(arguments);
    command = arguments.empty() ? nullptr : table.resolve_command(arguments);
    if (command == nullptr) return scope;
  }
  add_command(*command, arguments, scope);
  scope.continues_scan = scope.keyspace_command == "scan" && arguments[1] != "0";
  return scope;
}

}  // namespace keelkv::server
