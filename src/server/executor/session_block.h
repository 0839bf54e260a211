#pragma once

#include "server/session.h"

namespace keelkv::server {

// Executes the commands of a block that run outside a transaction. They can neither leave the
// worker nor be undone, so those after a limit get an error instead.
class SessionBlock {
 public:
  static constexpr std::size_t kMaxReplyBytes = 4 * kMiB;
  static constexpr Duration kMaxDuration = 100ms;
  // A short block has no time limit, so a pause of the process cannot make it fail.
  static constexpr std::size_t kUntimedCommandCount = 64;

  explicit SessionBlock(Session& session)
      : session_(session), deadline_(session.get_port_executor().read_clock() + kMaxDuration) {}

  void execute_command(const QueuedCommand& command) {
    resp::ReplyWriter& reply = session_.get_reply();
    if (reply_bytes_ > kMaxReplyBytes || (++command_count_ > kUntimedCommandCount &&
                                          session_.get_port_executor().read_clock() > deadline_)) {
      return reply.write_error(
          "ERR not executed; the block's server commands exceed 4 MiB or 100 ms");
    }
    const std::size_t reply_begin = reply.get_position();
    session_.get_executor().get_environment().execute_nested_command(
        *command.spec, command.arguments.get(), nullptr);
    reply_bytes_ += reply.get_position() - reply_begin;
  }

 private:
  Session& session_;
  const MonotonicTime deadline_;
  std::size_t command_count_ = 0;
  std::size_t reply_bytes_ = 0;
};

}  // namespace keelkv::server
