// Lets an operator diagnose and repair a node that cannot confirm its users, and therefore accepts
// no password. The credential is the peer port's own, which grants full access anyway.
#pragma once

#include <map>
#include <memory>

#include "control/control_plane.h"
#include "io/peer_channel.h"

namespace keelkv::control {

class ControlNode;

class AdminService {
 public:
  explicit AdminService(ControlNode& node) : node_(node) {}

  // The channel carries one AdminRequest and its AdminReply.
  void accept_channel(std::unique_ptr<io::PeerChannel> channel);

 private:
  void handle_frame(std::uint64_t channel_id, std::string_view frame);
  void send_reply(std::uint64_t channel_id, const Result<std::string>& json);

  ControlNode& node_;
  std::map<std::uint64_t, std::unique_ptr<io::PeerChannel>> channels_;
  std::uint64_t next_channel_id_ = 0;
};

}  // namespace keelkv::control
