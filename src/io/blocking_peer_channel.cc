#include "io/blocking_peer_channel.h"

#include <algorithm>

namespace keelkv::io {
namespace {

constexpr Duration kCancellationPollInterval = 5ms;

}  // namespace

BlockingPeerChannel::BlockingPeerChannel(const PeerContext& context, const PeerAddress& peer,
                                         std::string_view service, Duration timeout)
    : node_(peer.node),
      should_cancel_(context.should_cancel),
      timeout_(timeout),
      channel_(loop_, context, peer, service,
               {.handle_frame = [this](std::string_view frame) { frames_.emplace_back(frame); },
                .handle_close = [this](const Error& error) { error_ = error; }},
               /*idle_timeout=*/{}) {}

Status BlockingPeerChannel::send_frame(std::string_view payload) {
  channel_.send_frame(payload);
  return wait_until_sent();
}

Result<std::string> BlockingPeerChannel::receive_frame() {
  KEELKV_RETURN_IF_ERROR(wait_until([this] { return !frames_.empty(); }));
  std::string frame = std::move(frames_.front());
  frames_.pop_front();
  return frame;
}

Status BlockingPeerChannel::wait_until_sent() {
  return wait_until([this] { return channel_.get_queued_bytes() == 0; });
}

Status BlockingPeerChannel::wait_until(const std::function<bool()>& condition) {
  const MonotonicTime deadline = MonotonicClock::now() + timeout_;
  const Duration step = should_cancel_ ? std::min(timeout_, kCancellationPollInterval) : timeout_;
  while (!loop_.run_until([&] { return error_ || condition(); }, MonotonicClock::now() + step)) {
    if (should_cancel_ && should_cancel_()) {
      error_ = {ErrorCode::kCancelled, "cancelled"};
    } else if (MonotonicClock::now() >= deadline) {
      error_ = {ErrorCode::kTimeout, fmt::format("no response in {:g} s", to_seconds(timeout_))};
    }
  }
  if (condition()) return {};
  return make_error(error_->code, "node {:?}: {}", node_, error_->message);
}

}  // namespace keelkv::io
