#include "client/channel.h"

#include "resp/reply_writer.h"

namespace keelkv::client {

Channel::Channel(io::EventLoop& loop, const io::Endpoint& endpoint, io::StreamHandler& handler,
                 const ConnectionOptions& options)
    : stream_(loop, options.relay.value_or(endpoint), handler,
              {.tls = options.credentials.tls, .preamble = options.relay_preamble}) {
  if (const io::Credentials& credentials = options.credentials; !credentials.password.empty()) {
    Command command = options.authentication_command;
    command.insert(command.end(), {credentials.user, credentials.password});
    send_command(command);
    ++handshake_reply_count_;
  }
  if (options.database != 0) {
    send_command({"SELECT", std::to_string(options.database)});
    ++handshake_reply_count_;
  }
}

void Channel::send_command(const Command& command) {
  resp::ReplyWriter(stream_.get_output()).write_bulk_string_array(command);
}

}  // namespace keelkv::client
