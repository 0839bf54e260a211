#include "server/executor/move_check.h"

#include "commands/command_error.h"
#include "server/executor/idempotency_token.h"
#include "server/executor/port_executor.h"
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
    scope.reads_keyspace |= !spec.has_flag(commands::kWrite);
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

std::optional<shard::MoveId> find_last_move_id(const PortExecutor& port) {
  if (port.get_role() == shard::Role::kLoading) return std::nullopt;
  return port.find_shard()->get_slot_ownership().get_state().finished.attempt.move_id;
}

std::pair<std::size_t, ShardId> get_listed_shard_count_and_last_id(const PortExecutor& port) {
  std::pair<std::size_t, ShardId> result;
  for (const control::ShardRoute& route : port.get_topology().shards) {
    if (!route.slots.empty()) result = {result.first + 1, route.id};
  }
  return result;
}

const MoveCheck& MoveChecker::record_check(const MoveCheck& check) {
  if (std::exchange(has_check_, true)) return check_;
  check_ = check;
  awaits_only_moves_ = check_.last_move_id == find_last_move_id(port_);
  return check_;
}

// A move that has frozen its slots has waited for the clients that know both of its shards, but
// only for a limited time. Code reaches each known shard in any order.
bool MoveChecker::has_missed_move(const ShardScope& scope) {
  checks_scripts_ |= scope.has_keyless_script;
  const std::optional<shard::MoveId> move_id = find_last_move_id(port_);
  if (!move_id || !check_.last_move_id) return false;
  const bool has_moved = *move_id > *std::exchange(check_.last_move_id, move_id);
  const bool was_awaited = awaits_only_moves_;
  awaits_only_moves_ &=
      port_.get_role() != shard::Role::kPrimary ||
      !port_.find_shard()->get_slot_ownership().is_admitted({}, /*is_write=*/false);
  if (!has_moved) return false;
  const bool has_new_shard =
      get_listed_shard_count_and_last_id(port_).second > check_.last_listed_shard_id;
  if (scope.keyspace_command.empty()) return scope.changes_code && has_new_shard;
  const bool is_timely = scope.reads_keyspace ? check_.is_timely_read : check_.is_timely_flush;
  return !scope.continues_scan && (has_new_shard || !was_awaited || !is_timely);
}

bool MoveChecker::admit_keyspace_call() {
  if (!checks_scripts_ || !check_.known_move_id) return true;
  const shard::MoveId move_id =
      port_.find_shard()->get_slot_ownership().get_state().finished.attempt.move_id;
  if (move_id <= std::max(*check_.known_move_id, reported_move_id_)) return true;
  missed_move_id_ = move_id;
  return false;
}

bool MoveChecker::take_missed_move_of_script() {
  if (missed_move_id_) reported_move_id_ = *missed_move_id_;
  return std::exchange(missed_move_id_, {}).has_value();
}

}  // namespace keelkv::server
