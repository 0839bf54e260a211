// The accepting side of the channels between data nodes. It receives the peers' requests and
// subscriptions, and carries this node's status to them.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "control/status_exchange.h"
#include "io/peer_listener.h"

namespace keelkv::control {

class ControlService {
 public:
  struct Callbacks {
    std::function<void(const std::string& target_node, PeerRequest, RequestCallback)>
        handle_request;
    std::function<void(CopyCommand)> handle_command;
    std::function<void(Broadcast)> handle_broadcast;
  };

  ControlService(StatusExchange& exchange, Callbacks callbacks)
      : exchange_(exchange), callbacks_(std::move(callbacks)) {}

  Status listen(io::EventLoop& loop, const io::PeerContext& context, const io::Endpoint& endpoint);

  // Precondition: listen() has succeeded.
  io::PeerListener& get_listener() { return *listener_; }

  void send_status(const std::set<std::string>& subscribers, NodeStatus status);

  MonotonicTime get_last_accept_time() const { return last_accept_time_; }

 private:
  using ChannelId = std::uint64_t;

  struct Peer {
    std::string node;
    std::unique_ptr<io::PeerChannel> channel;
  };

  void accept_channel(const std::string& node, std::unique_ptr<io::PeerChannel> channel);
  void close_channel(ChannelId id);
  void handle_frame(ChannelId id, std::string_view frame);
  void send_reply(ChannelId id, std::uint64_t request_id, bool includes_status,
                  const Result<RequestResult>& result);

  StatusExchange& exchange_;
  const Callbacks callbacks_;
  std::map<ChannelId, Peer> peers_;
  ChannelId next_channel_id_ = 0;
  MonotonicTime last_accept_time_ = MonotonicTime::min();
  std::unique_ptr<io::PeerListener> listener_;
};

}  // namespace keelkv::control
