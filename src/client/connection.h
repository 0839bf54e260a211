// One pipelining RESP connection to KeelKV, Redis or Valkey.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "client/channel.h"

namespace keelkv::client {

// Returns the message of an error without the `endpoint` with which a Connection starts it.
std::string_view get_cause(const Error& error, const io::Endpoint& endpoint);

// Error replies are returned as errors. ErrorCode::kUnavailable means that the command may or may
// not have been applied, and that repeating it later may succeed.
class Connection final : private io::StreamHandler {
 public:
  Connection(io::EventLoop& loop, const io::Endpoint& endpoint, const ConnectionOptions& options);

  bool is_closed() const { return !status_; }
  // Returns the error that closed the connection, if any.
  const Status& get_status() const { return status_; }
  bool is_idle() const { return destinations_.empty(); }
  std::uint64_t get_transferred_bytes() const {
    return channel_.get_stream().get_total_sent_bytes() + consumed_bytes_ + buffered_bytes_;
  }

  // `destination` must stay valid until is_idle().
  void send_command(const Command& command, Result<resp::Reply>& destination);
  void send_without_reply(const Command& command) { channel_.send_command(command); }
  // Calls `callback` once, when all outstanding requests have their results. It must not destroy
  // the connection.
  void call_when_idle(std::function<void()> callback) { idle_callback_ = std::move(callback); }
  // `handler` gets the input that arrives while no reply is expected, such as a replication stream.
  void set_raw_input_handler(std::function<void(std::string_view)> handler) {
    raw_input_handler_ = std::move(handler);
  }

  void handle_close(const Error& error) override;

 private:
  std::size_t handle_input(std::string_view input) override;
  void fail_requests(const Error& error);

  io::Endpoint endpoint_;
  const bool uses_tls_;
  Channel channel_;
  Result<resp::Reply> handshake_reply_;
  std::deque<Result<resp::Reply>*> destinations_;
  std::function<void(std::string_view)> raw_input_handler_;
  std::function<void()> idle_callback_;
  std::uint64_t consumed_bytes_ = 0;
  std::size_t buffered_bytes_ = 0;
  Status status_;
};

}  // namespace keelkv::client
