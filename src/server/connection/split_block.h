#pragma once

#include <memory>
#include <optional>
#include <string>

#include "server/executor/command_queue.h"

namespace keelkv::server {

class Session;

// A MULTI block of a gateway's client that has both data commands and connection commands. The
// primary executes the former. If it has, the gateway executes the latter and inserts their
// replies.
class SplitBlock {
 public:
  explicit SplitBlock(std::shared_ptr<const CommandQueue> queue) : queue_(std::move(queue)) {}

  // AUTH and HELLO execute on both nodes, because they affect the block's later data commands.
  static bool executes_on_primary(const commands::CommandSpec& spec);

  void set_primary_reply(std::string reply) { primary_reply_ = std::move(reply); }
  bool has_primary_reply() const { return primary_reply_.has_value(); }
  // Writes the reply of EXEC. Precondition: has_primary_reply().
  void execute_connection_commands(Session& client);

 private:
  const std::shared_ptr<const CommandQueue> queue_;
  std::optional<std::string> primary_reply_;
};

}  // namespace keelkv::server
