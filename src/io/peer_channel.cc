#include "io/peer_channel.h"

#include "base/check.h"

namespace keelkv::io {
namespace {

// Frame sizes that stand for a frame without payload, which the channel handles itself.
constexpr FrameSize kPingFrame = 0xFFFF'FFFF;
constexpr FrameSize kPongFrame = 0xFFFF'FFFE;

constexpr int kTicksPerIdleTimeout = 4;
// Copying less is cheaper than a system call that other frames might have shared.
constexpr std::size_t kMinUnbufferedBytes = 48 * kKiB;

bool is_relayed(const PeerContext& context, const PeerAddress& peer) {
  return context.relay && !context.site.empty() && context.site != peer.site;
}

StreamOptions make_stream_options(const PeerContext& context, const PeerAddress& peer) {
  StreamOptions options{.tls = context.tls, .is_urgent = true};
  if (is_relayed(context, peer)) {
    options.preamble =
        encode_relay_frame({context.site, peer.site, peer.endpoint}, {context.node, peer.node});
  }
  return options;
}

}  // namespace

PeerChannel::PeerChannel(EventLoop& loop, const PeerContext& context, const PeerAddress& peer,
                         std::string_view service, Callbacks callbacks, Duration idle_timeout)
    : callbacks_(std::make_shared<Callbacks>(std::move(callbacks))),
      stream_(loop, is_relayed(context, peer) ? *context.relay : peer.endpoint, *this,
              make_stream_options(context, peer)),
      idle_timer_(loop, [this] { check_idle_time(); }),
      idle_timeout_(idle_timeout),
      versions_(context.versions),
      is_awaiting_hello_reply_(true) {
  send_message(PeerHello{.oldest_version = versions_->get_required_version(),
                         .cluster = context.cluster,
                         .source_node = context.node,
                         .source_site = context.site,
                         .destination_node = peer.node,
                         .service = std::string(service)});
  set_idle_check_enabled(true);
}

PeerChannel::PeerChannel(EventLoop& loop, const PeerContext& context, FileDescriptor socket,
                         Callbacks callbacks)
    : callbacks_(std::make_shared<Callbacks>(std::move(callbacks))),
      stream_(loop, std::move(socket), *this, {.tls = context.tls, .is_urgent = true}),
      idle_timer_(loop, nullptr),
      versions_(context.versions) {}

PeerChannel::PeerChannel(EventLoop& loop, ReleasedStream released, Callbacks callbacks,
                         Duration idle_timeout)
    : callbacks_(std::make_shared<Callbacks>(std::move(callbacks))),
      stream_(loop, std::move(released), *this, /*is_urgent=*/true),
      idle_timer_(loop, [this] { check_idle_time(); }),
      idle_timeout_(idle_timeout),
      max_frame_bytes_(kMaxFrameBytes) {
  set_idle_check_enabled(true);
}

PeerChannel::~PeerChannel() { *is_active_ = false; }

void PeerChannel::set_callbacks(Callbacks callbacks) {
  callbacks_ = std::make_shared<Callbacks>(std::move(callbacks));
}

void PeerChannel::pause_input() {
  is_input_paused_ = true;
  stream_.pause_input();
}

void PeerChannel::resume_input() {
  if (std::exchange(is_input_paused_, false)) stream_.resume_input();
}

void PeerChannel::set_idle_check_enabled(bool is_enabled) {
  idle_tick_count_ = 0;
  idle_timer_.cancel();
  if (is_enabled && idle_timeout_ > Duration::zero()) {
    idle_timer_.start_periodic(idle_timeout_ / kTicksPerIdleTimeout);
  }
}

inline void PeerChannel::write_frame_head(std::string_view head, std::size_t body_bytes) {
  std::string& output = stream_.get_output();
  const std::size_t start = begin_frame(output);
  end_frame(output.append(head), start, body_bytes);
}

void PeerChannel::send_shared_frame(std::string_view head,
                                    std::shared_ptr<const std::string> body) {
  write_frame_head(head, body->size());
  stream_.write_shared(std::move(body));
}

void PeerChannel::send_frame(std::string_view head, std::string_view body) {
  write_frame_head(head, body.size());
  body.size() < kMinUnbufferedBytes ? stream_.write(body) : stream_.write_unbuffered(body);
}

std::size_t PeerChannel::begin_frame(std::string& output) {
  output.append(sizeof(FrameSize), '\0');
  return output.size();
}

void PeerChannel::end_frame(std::string& output, std::size_t start, std::size_t unbuffered_bytes) {
  const std::size_t size = output.size() - start + unbuffered_bytes;
  KEELKV_CHECK(size <= kMaxFrameBytes, "frame has {} bytes", size);
  store_unaligned(output.data() + start - sizeof(FrameSize), static_cast<FrameSize>(size));
}

std::size_t PeerChannel::handle_input(std::string_view input) {
  idle_tick_count_ = 0;
  const std::shared_ptr<bool> is_active = is_active_;
  std::string_view remaining = input;
  while (*is_active && !is_input_paused_ && remaining.size() >= sizeof(FrameSize)) {
    const auto size = load_unaligned<FrameSize>(remaining.data());
    if (size >= kPongFrame && max_frame_bytes_ == kMaxFrameBytes) {
      if (size == kPingFrame) ByteWriter(stream_.get_output()).write_fixed(kPongFrame);
      remaining.remove_prefix(sizeof(FrameSize));
    } else if (size > max_frame_bytes_) {
      handle_close({ErrorCode::kCorruption,
                    fmt::format("frame size {} exceeds {}: the peer is not a KeelKV node, or only "
                                "one side uses TLS",
                                size, max_frame_bytes_)});
    } else if (remaining.size() - sizeof(FrameSize) >= size) {
      handle_frame(remaining.substr(sizeof(FrameSize), size));
      remaining.remove_prefix(sizeof(FrameSize) + size);
    } else {
      break;
    }
  }
  return *is_active ? input.size() - remaining.size() : input.size();
}

void PeerChannel::handle_frame(std::string_view frame) {
  // A channel that another loop has released has no `versions_`. Its service checks the version.
  if (versions_ && version_ < versions_->get_required_version()) [[unlikely]] {
    return handle_close({ErrorCode::kPermissionDenied,
                         "the upgrade is finalized, and the peer runs an older release"});
  }
  const std::shared_ptr<Callbacks> callbacks = callbacks_;
  if (!std::exchange(is_awaiting_hello_reply_, false)) [[likely]] {
    callbacks->handle_frame(frame);
    return;
  }
  const Result<PeerHelloReply> reply = decode<PeerHelloReply>(frame);
  if (!reply) {
    handle_close(reply.error());
  } else if (!reply->refusal.empty()) {
    handle_close({ErrorCode::kPermissionDenied, "connection refused: " + reply->refusal});
  } else {
    version_ = reply->version;
    max_frame_bytes_ = kMaxFrameBytes;
    if (callbacks->handle_open) callbacks->handle_open();
  }
}

void PeerChannel::handle_close(const Error& error) {
  if (!std::exchange(*is_active_, false)) return;
  idle_timer_.cancel();
  stream_.close_after_flush();
  std::shared_ptr(callbacks_)->handle_close(error);
}

void PeerChannel::handle_output_drained() {
  const std::shared_ptr<Callbacks> callbacks = callbacks_;
  if (*is_active_ && callbacks->handle_output_drained) callbacks->handle_output_drained();
}

void PeerChannel::check_idle_time() {
  // A ping waits behind queued output, so a peer that takes output counts as responding.
  const std::uint64_t sent_bytes = stream_.get_total_sent_bytes();
  const bool is_draining_backlog =
      std::exchange(sent_bytes_at_last_tick_, sent_bytes) != sent_bytes && get_queued_bytes() > 0;
  if (is_input_paused_ || is_draining_backlog) idle_tick_count_ = 0;
  if (++idle_tick_count_ > kTicksPerIdleTimeout) {
    handle_close({ErrorCode::kTimeout, "the peer does not respond"});
  } else if (idle_tick_count_ == 2 && !is_awaiting_hello_reply_) {
    ByteWriter(stream_.get_output()).write_fixed(kPingFrame);
  }
}

}  // namespace keelkv::io
