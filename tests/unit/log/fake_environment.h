#pragma once

#include "log/protocol/environment.h"

namespace keelkv::log {

class FakeEnvironment : public Environment {
 public:
  MonotonicTime get_time() const override { return {}; }
  UnixMilliseconds get_unix_time() const override { return 0; }
  ConnectionId connect(const NodeAddress& node) override { return node.port; }
  std::uint64_t count_unanswered_attempts(ConnectionId /*connection*/) const override { return 0; }
  void disconnect(ConnectionId /*connection*/) override {}
  void send(ConnectionId /*connection*/, std::string_view /*head*/,
            std::string_view /*payload*/) override {}
  std::size_t get_queued_bytes(ConnectionId /*connection*/) const override { return 0; }
  void request_poll() override {}
};

}  // namespace keelkv::log
