#pragma once

#include <functional>
#include <memory>

#include "support/test_port.h"

namespace keelkv::simulation {

// Represents a client's connection to a port or a router. Destroying it closes the connection.
class ClientSocket {
 public:
  using Command = server::TestConnection::Command;
  using ReplyHandler = server::TestConnection::ReplyHandler;

  virtual ~ClientSocket() = default;

  virtual void send_command(const Command& command) = 0;
  // Returns whether the server has closed the connection.
  virtual bool is_closed() const = 0;
};

using Connector = std::function<std::unique_ptr<ClientSocket>(ClientSocket::ReplyHandler)>;

class PortSocket final : public ClientSocket {
 public:
  PortSocket(server::TestPort& port, std::uint64_t id, ReplyHandler handle_reply)
      : connection_(port, id, std::move(handle_reply)) {}

  void send_command(const Command& command) override { connection_.send_command(command); }
  bool is_closed() const override { return connection_.is_closed(); }
  server::ClientConnection& get_connection() { return connection_.get_connection(); }

 private:
  server::TestConnection connection_;
};

}  // namespace keelkv::simulation
