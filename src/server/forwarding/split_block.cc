#include "server/forwarding/split_block.h"

#include "resp/reply_parser.h"
#include "server/executor/session_block.h"

namespace keelkv::server {

bool SplitBlock::executes_on_primary(const commands::CommandSpec& spec) {
  return !is_connection_command(spec) || spec.has_flag(commands::kNoAuth);
}

void SplitBlock::execute_connection_commands(ClientExecutor& client) const {
  resp::ReplyWriter& output = client.get_reply();
  std::string_view replies = *primary_reply_;
  resp::ReplyToken header;
  const std::size_t header_bytes = resp::parse_reply_token(replies, header).byte_count;
  if (header.type != resp::ReplyType::kArray) return output.write_raw(replies);
  replies.remove_prefix(header_bytes);
  output.write_array_header(queue_->commands.size());
  SessionBlock session_block(client);
  for (const QueuedCommand& command : queue_->commands) {
    const commands::CommandSpec& spec = *command.spec;
    const std::size_t reply_bytes =
        executes_on_primary(spec) ? resp::ReplyFramer().find_reply_end(replies).byte_count : 0;
    // The reply of PING depends on the connection's subscriptions.
    is_connection_command(spec) || spec.name == "ping"
        ? session_block.execute_command(command)
        : output.write_raw(replies.substr(0, reply_bytes));
    replies.remove_prefix(reply_bytes);
  }
}

}  // namespace keelkv::server
