// The accepting side of the channels between data nodes. It streams this node's status to every
// connected peer, and receives their requests.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "control/local_status.h"
#include "io/peer_listener.h"

namespace keelkv::control {

class ControlService {
 public:
  struct Callbacks {
    std::function<void(PeerRequest, RequestCallback)> handle_request;
    std::function<void(CopyCommand)> handle_command;
    std::function<void(std::string)> handle_broadcast;
  };

  ControlService(LocalStatus& status, Callbacks callbacks)
      : status_(status), callbacks_(std::move(callbacks)) {}

  Status listen(io::EventLoop& loop, const io::PeerContext& context, const io::Endpoint& endpoint);

  // Sends the changes of the local status to every peer.
  void publish_status();

 private:
  using ChannelId = std::uint64_t;

  struct Peer {
    std::string node;
    std::unique_ptr<io::PeerChannel> channel;
  };

  void accept_channel(const std::string& node, std::unique_ptr<io::PeerChannel> channel);
  void handle_frame(ChannelId id, std::string_view frame);
  void send_reply(ChannelId id, std::uint64_t request_id, const Result<RequestResult>& result);

  LocalStatus& status_;
  const Callbacks callbacks_;
  std::map<ChannelId, Peer> peers_;
  ChannelId next_channel_id_ = 0;
  std::unique_ptr<io::PeerListener> listener_;
};

}  // namespace keelkv::control
