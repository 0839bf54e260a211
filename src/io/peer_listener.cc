#include "io/peer_listener.h"

#include "base/logging.h"

namespace keelkv::io {
namespace {

constexpr Duration kHandshakeTimeout = 10s;
constexpr std::size_t kMaxPendingHandshakes = 4096;

}  // namespace

Result<std::unique_ptr<PeerListener>> PeerListener::open(EventLoop& loop,
                                                         const PeerContext& context,
                                                         const Endpoint& endpoint) {
  auto result = std::make_unique<PeerListener>(loop, context);
  const auto accept = [self = result.get()](FileDescriptor socket) {
    self->start_handshake(std::move(socket));
  };
  KEELKV_ASSIGN_OR_RETURN(result->listener_, Listener::open(loop, endpoint, accept));
  return result;
}

void PeerListener::add_service(std::string name, Service service) {
  services_.insert_or_assign(std::move(name), std::move(service));
}

void PeerListener::start_handshake(FileDescriptor socket) {
  if (handshakes_.size() >= kMaxPendingHandshakes) handshakes_.pop_front();
  const auto handshake = handshakes_.emplace(handshakes_.end());
  handshake->timeout.emplace(loop_, [this, handshake] { handshakes_.erase(handshake); });
  handshake->timeout->start_after(kHandshakeTimeout);
  PeerChannel::Callbacks callbacks{
      .handle_frame = [this,
                       handshake](std::string_view frame) { finish_handshake(handshake, frame); },
      .handle_close =
          [this, handshake](const Error& error) {
            if (error.code == ErrorCode::kPermissionDenied ||
                error.code == ErrorCode::kCorruption) {
              log_warning("refused a peer connection: {}", error.message);
            }
            handshakes_.erase(handshake);
          }};
  handshake->channel =
      std::make_unique<PeerChannel>(loop_, context_, std::move(socket), std::move(callbacks));
}

void PeerListener::finish_handshake(HandshakeIterator handshake, std::string_view frame) {
  const Result<PeerHello> hello = decode<PeerHello>(frame);
  if (const Status status = check_hello(hello); !status) {
    log_warning("refused a peer connection: {}", status.error().message);
    if (hello && hello->cluster == context_.cluster)
      context_.versions->record_refusal(*hello, MonotonicClock::now());
    handshake->channel->send_message(PeerHelloReply{.refusal = status.error().message});
    handshake->channel->is_input_paused_ = true;
    handshake->channel->close_after_flush();
    return;
  }
  std::unique_ptr<PeerChannel> channel = std::move(handshake->channel);
  handshakes_.erase(handshake);
  channel->max_frame_bytes_ = kMaxFrameBytes;
  channel->version_ = std::min(hello->newest_version, kNewestProtocolVersion);
  context_.versions->record_handshake(*hello, MonotonicClock::now());
  channel->send_message(PeerHelloReply{.version = channel->version_});
  services_.at(hello->service)(*hello, std::move(channel));
}

Status PeerListener::check_hello(const Result<PeerHello>& hello) const {
  constexpr ErrorCode kRefused = ErrorCode::kPermissionDenied;
  if (!hello || hello->magic != kPeerMagic) return make_error(kRefused, "malformed handshake");
  const std::uint32_t required_version = context_.versions->get_required_version();
  if (hello->oldest_version > kNewestProtocolVersion || hello->newest_version < required_version) {
    return make_error(kRefused,
                      "node {:?} has protocol versions {}-{}, and node {:?} has {}-{}: upgrade "
                      "the one with the lower versions",
                      hello->source_node, hello->oldest_version, hello->newest_version,
                      context_.node, required_version, kNewestProtocolVersion);
  }
  if (hello->cluster != context_.cluster) {
    return make_error(kRefused, "node {:?} belongs to cluster {:?}, not {:?}", context_.node,
                      context_.cluster, hello->cluster);
  }
  if (!hello->destination_node.empty() && hello->destination_node != context_.node) {
    return make_error(kRefused, "the node at this address is {:?}, not {:?}", context_.node,
                      hello->destination_node);
  }
  if (!services_.contains(hello->service)) {
    return make_error(kRefused, "node {:?} has no service {:?}", context_.node, hello->service);
  }
  return {};
}

}  // namespace keelkv::io
