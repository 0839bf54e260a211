#include "server/forwarding/link_proxy.h"

#include "server/client_port.h"
#include "server/forwarding/worker_links.h"

namespace keelkv::server {
namespace {

constexpr std::size_t kMaxQueuedBytes = kMiB;

void pass_frame(std::string_view frame, io::PeerChannel& source, io::PeerChannel& destination) {
  destination.send_frame(frame);
  if (destination.get_queued_bytes() <= kMaxQueuedBytes) return;
  source.pause_input();
  destination.request_drain_notification();
}

}  // namespace

std::string make_forwarding_service_name(std::size_t worker_index) {
  return fmt::format("forwarding/{}", worker_index);
}

LinkProxy::LinkProxy(Worker& worker, io::ReleasedStream gateway_connection,
                     std::function<void(const LinkProxy*)> handle_close)
    : worker_(worker),
      handle_close_(std::move(handle_close)),
      gateway_channel_(
          worker.get_loop(), std::move(gateway_connection),
          {.handle_frame = std::bind_front(&LinkProxy::handle_gateway_frame, this),
           .handle_close = [this](const Error&) { close(); },
           .handle_output_drained = [this] { primary_link_->get_channel()->resume_input(); }},
          kLinkIdleTimeout) {}

void LinkProxy::handle_gateway_frame(std::string_view frame) {
  if (primary_link_) {
    // A gateway sends nothing further until the primary has answered.
    io::PeerChannel* const primary_channel = primary_link_->get_channel();
    return primary_channel == nullptr ? close()
                                      : pass_frame(frame, gateway_channel_, *primary_channel);
  }
  const Result<ProxyTarget> target = decode<ProxyTarget>(frame);
  if (!target) return close();
  const log::NodeAddress* const node = worker_.get_links().find_data_node(target->node_name);
  if (node == nullptr) return close();
  primary_link_.emplace(worker_.get_loop(), worker_.get_node().peer_context,
                        io::PeerAddress{node->name, node->site, {node->host, node->port}},
                        make_forwarding_service_name(target->worker_index),
                        io::PeerChannel::Callbacks{
                            .handle_frame =
                                [this](std::string_view reply) {
                                  pass_frame(reply, *primary_link_->get_channel(),
                                             gateway_channel_);
                                },
                            .handle_close = [this](const Error&) { close(); },
                            .handle_output_drained = [this] { gateway_channel_.resume_input(); }},
                        kLinkIdleTimeout);
}

// The call destroys `handle_close_`, so it goes through a copy.
void LinkProxy::close() const {
  const auto handle_close = handle_close_;
  handle_close(this);
}

}  // namespace keelkv::server
