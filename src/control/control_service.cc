#include "control/control_service.h"

#include "base/logging.h"
#include "base/overloaded.h"

namespace keelkv::control {
namespace {

// A peer that falls further behind is disconnected, and gets the complete status when it returns.
constexpr std::size_t kMaxQueuedStatusBytes = 16 * kMiB;

}  // namespace

Status ControlService::listen(io::EventLoop& loop, const io::PeerContext& context,
                              const io::Endpoint& endpoint) {
  KEELKV_ASSIGN_OR_RETURN(listener_, io::PeerListener::open(loop, context, endpoint));
  listener_->add_service(kControlServiceName, [this](const io::PeerHello& hello,
                                                     std::unique_ptr<io::PeerChannel> channel) {
    accept_channel(hello.source_node, std::move(channel));
  });
  return {};
}

void ControlService::publish_status() {
  std::optional<NodeStatus> changes = status_.take_changes();
  if (!changes) return;
  std::erase_if(peers_, [](const auto& entry) {
    return entry.second.channel->get_queued_bytes() > kMaxQueuedStatusBytes;
  });
  const std::string frame = encode(ServerMessage(std::move(*changes)));
  for (const auto& [id, peer] : peers_) peer.channel->send_frame(frame);
}

void ControlService::accept_channel(const std::string& node,
                                    std::unique_ptr<io::PeerChannel> channel) {
  // The node's previous channel may be half open, after a power loss or a partition.
  std::erase_if(peers_, [&node](const auto& entry) { return entry.second.node == node; });
  const ChannelId id = next_channel_id_++;
  channel->set_callbacks(
      {.handle_frame = [this, id](std::string_view frame) { handle_frame(id, frame); },
       .handle_close = [this, id](const Error&) { peers_.erase(id); }});
  channel->send_message(ServerMessage(status_.make_complete_status()));
  peers_[id] = {node, std::move(channel)};
}

void ControlService::handle_frame(ChannelId id, std::string_view frame) {
  Result<ClientMessage> message = decode<ClientMessage>(frame);
  if (!message) {
    log_warning("closing the control channel from node {:?}: {}", peers_.at(id).node,
                message.error().message);
    peers_.erase(id);
    return;
  }
  const auto handle_request = [this, id](Request& request) {
    callbacks_.handle_request(std::move(request.body), [this, id, request_id = request.id](
                                                           const Result<RequestResult>& result) {
      send_reply(id, request_id, result);
    });
  };
  std::visit(
      Overloaded{handle_request,
                 [this](CopyCommand& command) { callbacks_.handle_command(std::move(command)); },
                 [this](Broadcast& sent) { callbacks_.handle_broadcast(std::move(sent.payload)); }},
      *message);
}

void ControlService::send_reply(ChannelId id, std::uint64_t request_id,
                                const Result<RequestResult>& result) {
  publish_status();
  const auto peer = peers_.find(id);
  if (peer == peers_.end()) return;
  Reply reply{.request_id = request_id, .result = result.value_or(RequestResult())};
  if (!result) reply.error = result.error();
  peer->second.channel->send_message(ServerMessage(std::move(reply)));
}

}  // namespace keelkv::control
