#include "server/cross_shard/home_commands.h"

#include "base/injection.h"
#include "server/cross_shard/await_command.h"
#include "server/cross_shard/decision_table.h"
#include "server/cross_shard/home_execution.h"
#include "server/cross_shard/internal_message.h"

namespace keelkv::server::cross_shard {
namespace {

using commands::CommandContext;

DecisionTable open_decision_table(CommandContext& context, Slot home_slot) {
  if (home_slot >= kSlotCount) commands::throw_error("ERR home slot {} is invalid", home_slot);
  return {context.transaction, home_slot};
}

// The reply waits for the commit of the decision or the floor, like any read of its key.
void execute_resolve(CommandContext& context) {
  const auto request = parse_internal_header<ResolveRequest>(context);
  DecisionTable decisions = open_decision_table(context, request.home_slot);
  const std::optional<Decision> decision = decisions.find_decision(request.attempt);
  if (!decision && !reach_injection_point("bug_resolve_without_floor"))
    decisions.raise_floor(request.attempt.number);
  // The offload thread could refuse a large reply for its memory, and the locks would then stay.
  context.reply.set_position_limit(SIZE_MAX);
  write_internal_reply(context.reply, decision.value_or(Decision()));
}

void execute_forget(CommandContext& context) {
  const auto request = parse_internal_header<ForgetRequest>(context);
  DecisionTable decisions = open_decision_table(context, request.home_slot);
  bool has_removed = false;
  for (const AttemptId& attempt : request.attempts)
    has_removed |= decisions.remove_decision(attempt);
  if (has_removed && !reach_injection_point("bug_forget_without_causes")) {
    for (const LogPosition& position : request.release_positions)
      shard::record_cause(context.transaction, position);
  }
  context.reply.write_ok();
}

constexpr commands::RowFactory make_row{commands::kAdminCategory};

// RESOLVE and FORGET free locks and memory, so no limit on writes applies to them.
constexpr commands::CommandSpec kCommands[] = {
    make_row("keelkv|await", -4, kInternalFlags | commands::kBlocking, commands::kNoKeys,
             execute_await, "header key ..."),
    make_row("keelkv|execute", -3, kInternalFlags | commands::kMayWrite, commands::kNoKeys,
             execute_on_home, "header [word ...]"),
    make_row("keelkv|execute-read", -3, kInternalFlags, commands::kNoKeys, execute_on_home,
             "header [word ...]"),
    make_row("keelkv|forget", 3, kInternalFlags, commands::kNoKeys, execute_forget, "header"),
    make_row("keelkv|resolve", 3, kInternalFlags, commands::kNoKeys, execute_resolve, "header"),
};

}  // namespace

std::span<const commands::CommandSpec> get_home_commands() { return kCommands; }

}  // namespace keelkv::server::cross_shard
