#include "commands/scripting/script_call.h"

#include "commands/command_error.h"
#include "commands/command_table.h"
#include "commands/log_space.h"
#include "commands/scripting/script_header.h"
#include "store/transaction.h"

namespace keelkv::commands::scripting {
namespace {

// Returns `error`.
std::string refuse_write(CommandContext& context, Outcome outcome, std::string_view error) {
  if (outcome == Outcome::kOutOfSpace) {
    context.transaction.mark_refused_write();
    context.environment.count_script_refusal();
  }
  context.environment.record_refusal(outcome, error);
  return std::string(error);
}

}  // namespace

ScriptCall::ScriptCall(CommandContext& context, std::uint32_t flags, bool is_read_only_command,
                       std::string& reply_buffer)
    : context_(context),
      reply_buffer_(reply_buffer),
      is_read_only_(is_read_only_command || (flags & kNoWrites) != 0),
      is_subject_to_memory_limit_((flags & kUndeclaredFlags) != 0) {
  if ((flags & kNoCluster) != 0) {
    throw_error("ERR Can not run script on cluster, 'no-cluster' flag is set.");
  }
  if ((flags & (kUndeclaredFlags | kNoWrites)) != 0) return;
  if (is_read_only_command) {
    throw_error("ERR Can not execute a script with write flag using *_ro command.");
  }
  if (context.transaction.is_read_only()) {
    throw CommandError(
        refuse_write(context, Outcome::kReadOnly,
                     "READONLY Can not run script with write flag on readonly replica"));
  }
  if ((flags & kAllowOom) == 0 && context.environment.is_memory_limit_reached()) {
    throw CommandError(refuse_write(context, Outcome::kOutOfSpace, kOutOfMemoryError));
  }
}

std::string_view ScriptCall::execute_request(Arguments arguments) {
  reply_buffer_.clear();
  resp::ReplyWriter reply(reply_buffer_, protocol);
  const CommandSpec* spec = context_.environment.get_command_table().resolve_command(arguments);
  if (const std::optional<std::string> error = find_refusal(spec, arguments)) {
    reply.write_error(*error);
    return reply_buffer_;
  }
  if (spec->has_flag(kWrite)) is_subject_to_memory_limit_ = false;
  CommandContext context{context_.transaction, arguments, reply, context_.environment, true};
  for (const std::string_view argument : arguments) context.add_byte_work(argument.size());
  execute_command(*spec, context);
  return reply_buffer_;
}

bool ScriptCall::is_record_too_large() const {
  return context_.transaction.get_effects_bytes() >
         context_.environment.get_settings().max_effects_bytes;
}

std::optional<std::string> ScriptCall::find_refusal(const CommandSpec* spec, Arguments arguments) {
  Environment& environment = context_.environment;
  if (spec == nullptr) {
    return environment.get_command_table().find_named_command(arguments) == nullptr
               ? "ERR Unknown command called from script"
               : "ERR Wrong number of args calling command from script";
  }
  if (spec->has_flag(kNoScript)) return "ERR This command is not allowed from script";
  if (is_read_only_ && spec->has_flag(kWrite | kMayWrite)) {
    return "ERR Write commands are not allowed from read-only scripts.";
  }
  if (std::optional<ScriptDenial> denial = environment.check_script_command(*spec, arguments)) {
    has_used_non_local_key_ |= denial->cause == ScriptDenial::Cause::kNonLocalKey;
    if (denial->cause == ScriptDenial::Cause::kPermission) environment.count_script_refusal();
    return std::move(denial->error);
  }
  if (spec->has_flag(kWrite) && context_.transaction.is_read_only()) {
    return refuse_write(context_, Outcome::kReadOnly,
                        "READONLY You can't write against a read only replica.");
  }
  // Deletions are refused too, so that a script is never stopped between two of its writes.
  if (spec->has_flag(kWrite) && environment.get_log_space_level() != SpaceLevel::kAvailable) {
    return refuse_write(context_, Outcome::kOutOfSpace, kLogSpaceError);
  }
  if (is_subject_to_memory_limit_ && spec->has_flag(kDenyOom) &&
      environment.is_memory_limit_reached()) {
    return refuse_write(context_, Outcome::kOutOfSpace, kOutOfMemoryError);
  }
  return std::nullopt;
}

}  // namespace keelkv::commands::scripting
