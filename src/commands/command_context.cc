#include "commands/command_context.h"

#include "commands/command_error.h"
#include "store/transaction.h"

namespace keelkv::commands {

void execute_command(const CommandSpec& spec, CommandContext& context) {
  resp::ReplyWriter& reply = context.reply;
  if (spec.handler == nullptr) [[unlikely]] {
    execute_session_command(spec, context.environment, context.arguments, reply);
    return;
  }
  const std::size_t max_reply_bytes = context.environment.get_settings().max_reply_bytes;
  const store::Transaction::Savepoint savepoint = context.transaction.get_savepoint();
  const std::size_t reply_position = reply.get_position();
  const std::size_t outer_limit = reply.set_position_limit(reply_position + max_reply_bytes);
  const auto replace_reply = [&](std::string_view error) {
    reply.set_position_limit(outer_limit);
    reply.truncate(reply_position);
    reply.write_error(error);
  };
  try {
    spec.handler(context);
    reply.set_position_limit(outer_limit);
  } catch (const CommandError& error) {
    // No rollback: the error may depend on the deletion of an expired key, which must be logged.
    replace_reply(error.what());
  } catch (const resp::ReplyLimitError&) {
    context.transaction.roll_back(savepoint);
    if (!context.is_script_call) context.environment.discard_command_messages();
    replace_reply(fmt::format("ERR the reply exceeds the limit of {} bytes", max_reply_bytes));
  }
}

void execute_session_command(const CommandSpec& spec, Environment& environment, Arguments arguments,
                             resp::ReplyWriter& reply) {
  const std::size_t reply_position = reply.get_position();
  try {
    spec.session_handler(environment, arguments, reply);
  } catch (const CommandError& error) {
    reply.truncate(reply_position);
    reply.write_error(error.what());
  }
}

}  // namespace keelkv::commands
