#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>

#include "io/listener.h"
#include "io/peer_channel.h"

namespace keelkv::io {

// Accepts channels from other nodes, checks their handshake and hands them to a service.
class PeerListener {
 public:
  // Takes over `channel` and calls its set_callbacks() before returning.
  using Service = std::function<void(const PeerHello& hello, std::unique_ptr<PeerChannel> channel)>;

  static Result<std::unique_ptr<PeerListener>> open(EventLoop& loop, const PeerContext& context,
                                                    const Endpoint& endpoint);

  PeerListener(EventLoop& loop, PeerContext context) : loop_(loop), context_(std::move(context)) {}

  void add_service(std::string name, Service service);
  Endpoint get_endpoint() const { return listener_->get_endpoint(); }

 private:
  struct Handshake {
    std::unique_ptr<PeerChannel> channel;
    std::optional<Timer> timeout;
  };
  using HandshakeIterator = std::list<Handshake>::iterator;

  void start_handshake(FileDescriptor socket);
  void finish_handshake(HandshakeIterator handshake, std::string_view frame);
  Status check_hello(const Result<PeerHello>& hello) const;

  EventLoop& loop_;
  const PeerContext context_;
  std::map<std::string, Service> services_;
  std::list<Handshake> handshakes_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace keelkv::io
