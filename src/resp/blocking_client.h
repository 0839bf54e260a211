#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "resp/reply_parser.h"

namespace keelkv::resp {

// A synchronous connection to one RESP server, for command-line tools and tests. An error reply is
// a successful Result whose Reply::is_error() holds. After a failed Result, connect again.
class BlockingClient {
 public:
  // `timeout` limits the connection attempt, and each later wait for the socket.
  static Result<BlockingClient> connect(const std::string& host, std::uint16_t port,
                                        std::chrono::milliseconds timeout);

  BlockingClient(BlockingClient&& other) noexcept;
  BlockingClient& operator=(BlockingClient&& other) noexcept;
  ~BlockingClient();

  // 0 waits forever.
  Status set_timeout(std::chrono::milliseconds timeout);

  // Sends the queued commands and `arguments`, then reads one reply.
  Result<Reply> execute(const std::vector<std::string>& arguments);

  // For pipelines: queue any number of commands, flush them, then read as many replies.
  void queue_command(const std::vector<std::string>& arguments);
  Status flush_commands();
  Result<Reply> read_reply();

 private:
  class Transport;

  explicit BlockingClient(std::unique_ptr<Transport> transport);

  std::unique_ptr<Transport> transport_;
  std::string output_;
  std::string input_;
  // The bytes of `input_` before this offset are consumed.
  std::size_t input_offset_ = 0;
};

}  // namespace keelkv::resp
