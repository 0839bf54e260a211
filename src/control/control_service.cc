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

void ControlService::send_status(const std::set<std::string>& subscribers, NodeStatus status) {
  std::erase_if(peers_, [](const auto& entry) {
    return entry.second.channel->get_queued_bytes() > kMaxQueuedStatusBytes;
  });
  const std::string frame = encode(ServerMessage(std::move(status)));
  for (const auto& [id, peer] : peers_) {
    if (subscribers.contains(peer.node)) peer.channel->send_frame(frame);
  }
}

void ControlService::accept_channel(const std::string& node,
                                    std::unique_ptr<io::PeerChannel> channel) {
  // The node's previous channel may be half open, after a power loss or a partition.
  std::erase_if(peers_, [&node](const auto& entry) { return entry.second.node == node; });
  const ChannelId id = next_channel_id_++;
  last_accept_time_ = MonotonicClock::now();
  channel->set_callbacks(
      {.handle_frame = [this, id](std::string_view frame) { handle_frame(id, frame); },
       .handle_close = [this, id](const Error&) { close_channel(id); }});
  peers_[id] = {node, std::move(channel)};
  // The same may be true of this node's own link.
  exchange_.request_status(node);
}

void ControlService::close_channel(ChannelId id) {
  exchange_.remove_subscriber(peers_.at(id).node);
  peers_.erase(id);
}

void ControlService::handle_frame(ChannelId id, std::string_view frame) {
  Result<ClientMessage> message = decode<ClientMessage>(frame);
  if (!message) {
    log_warning("closing the control channel from node {:?}: {}", peers_.at(id).node,
                message.error().message);
    return close_channel(id);
  }
  const auto handle_request = [this, id](Request& request) {
    const bool includes_status = std::holds_alternative<PublishMap>(request.body);
    callbacks_.handle_request(
        request.target_node, std::move(request.body),
        std::bind_front(&ControlService::send_reply, this, id, request.id, includes_status));
  };
  std::visit(
      Overloaded{handle_request,
                 [this, id](StatusSubscription& subscription) {
                   exchange_.add_subscriber(std::string(peers_.at(id).node), subscription.level);
                 },
                 [this](FailureReport& report) {
                   exchange_.handle_failure_report(report, MonotonicClock::now());
                 },
                 [this](CopyCommand& command) { callbacks_.handle_command(std::move(command)); },
                 [this](Broadcast& sent) { callbacks_.handle_broadcast(std::move(sent)); }},
      *message);
}

void ControlService::send_reply(ChannelId id, std::uint64_t request_id, bool includes_status,
                                const Result<RequestResult>& result) {
  exchange_.publish_status();
  if (includes_status && peers_.contains(id)) exchange_.send_complete_status(peers_.at(id).node);
  const auto peer = peers_.find(id);
  if (peer == peers_.end()) return;
  Reply reply{.request_id = request_id, .result = result.value_or(RequestResult())};
  if (!result) reply.error = result.error();
  peer->second.channel->send_message(ServerMessage(std::move(reply)));
}

}  // namespace keelkv::control
