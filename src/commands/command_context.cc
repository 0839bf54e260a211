#include "commands/command_context.h"

#include "commands/command_error.h"

namespace keelkv::commands {
namespace {

template <typename Handler>
void run_with_error_reply(resp::ReplyWriter& reply, Handler handler) {
  const std::size_t reply_position = reply.get_position();
  try {
    handler();
  } catch (const CommandError& error) {
    reply.truncate(reply_position);
    reply.write_error(error.what());
  }
}

}  // namespace

void execute_command(const CommandSpec& spec, CommandContext& context) {
  if (spec.handler == nullptr) [[unlikely]] {
    execute_session_command(spec, context.environment, context.arguments, context.reply);
    return;
  }
  run_with_error_reply(context.reply, [&] { spec.handler(context); });
}

void execute_session_command(const CommandSpec& spec, Environment& environment, Arguments arguments,
                             resp::ReplyWriter& reply) {
  run_with_error_reply(reply, [&] { spec.session_handler(environment, arguments, reply); });
}

}  // namespace keelkv::commands
