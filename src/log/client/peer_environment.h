// Runs a log protocol ProtocolHandler on an event loop, over peer channels and the real clocks.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>

#include "io/event_loop.h"
#include "io/peer_link.h"
#include "log/protocol/environment.h"

namespace keelkv::log {

class PeerEnvironment final : public Environment {
 public:
  // Unless `batch_interval` is zero, try_send_batch() succeeds only in an io::BatchHook.
  PeerEnvironment(io::EventLoop& loop, io::PeerContext context, Duration batch_interval = {});

  // Must be called before the loop runs again. `handler` is not called during destruction.
  void set_handler(ProtocolHandler& handler);

  // Takes over an incoming channel of the service kLogServiceName.
  void accept_channel(std::unique_ptr<io::PeerChannel> channel);

  MonotonicTime get_time() const override { return MonotonicClock::now(); }
  UnixMilliseconds get_unix_time() const override { return get_unix_milliseconds(); }
  ConnectionId connect(const NodeAddress& node) override;
  std::uint64_t count_unanswered_attempts(ConnectionId connection) const override;
  void disconnect(ConnectionId connection) override;
  void send(ConnectionId connection, std::string_view head, std::string_view payload) override;
  std::size_t get_queued_bytes(ConnectionId connection) const override;
  void request_poll() override { poll_hook_.schedule(); }
  bool try_send_batch() override;

 private:
  // Exactly one of the two is set.
  struct Connection {
    std::unique_ptr<io::PeerLink> outgoing_link;
    std::unique_ptr<io::PeerChannel> incoming_channel;
  };

  io::PeerChannel::Callbacks make_callbacks(ConnectionId connection);
  io::PeerChannel* find_channel(ConnectionId connection) const;
  void handle_close(ConnectionId connection);
  void poll_handler();

  io::EventLoop& loop_;
  const io::PeerContext context_;
  ProtocolHandler* handler_ = nullptr;
  absl::flat_hash_map<ConnectionId, Connection> connections_;
  std::map<NodeAddress, ConnectionId> outgoing_ids_;
  std::weak_ptr<const std::string> last_shared_payload_;
  ConnectionId next_id_ = 1;
  io::IterationHook poll_hook_;
  io::Timer poll_timer_;
  io::BatchHook batch_hook_;
  bool may_send_batch_;
};

}  // namespace keelkv::log
