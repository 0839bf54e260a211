#include "io/peer_link.h"

#include "base/logging.h"

namespace keelkv::io {
namespace {

constexpr Duration kMinReconnectDelay = 5ms;
constexpr Duration kMaxReconnectDelay = 100ms;
// A refusal lasts until an operator acts.
constexpr Duration kRefusedReconnectDelay = 1s;

}  // namespace

PeerLink::PeerLink(EventLoop& loop, PeerContext context, PeerAddress peer, std::string service,
                   PeerChannel::Callbacks callbacks, Duration idle_timeout)
    : loop_(loop),
      context_(std::move(context)),
      peer_(std::move(peer)),
      service_(std::move(service)),
      callbacks_(std::move(callbacks)),
      idle_timeout_(idle_timeout),
      reconnect_timer_(loop, [this] { connect(); }),
      reconnect_delay_(kMinReconnectDelay) {
  connect();
}

void PeerLink::connect() {
  PeerChannel::Callbacks callbacks = callbacks_;
  callbacks.handle_open = [this] { handle_open(); };
  callbacks.handle_close = [this](const Error& error) { handle_close(error); };
  channel_ = std::make_unique<PeerChannel>(loop_, context_, peer_, service_, std::move(callbacks),
                                           idle_timeout_);
}

// The time since the previous attempt counts too, because this process may have been suspended.
void PeerLink::finish_attempt() {
  if (MonotonicClock::now() - last_close_time_ >= idle_timeout_) ++unanswered_attempt_count_;
}

void PeerLink::handle_open() {
  finish_attempt();
  is_open_ = true;
  reconnect_delay_ = kMinReconnectDelay;
  last_logged_error_.clear();
  if (const auto callback = callbacks_.handle_open) callback();
}

void PeerLink::handle_close(const Error& error) {
  if (!is_open_) finish_attempt();
  last_close_time_ = MonotonicClock::now();
  const bool is_refusal = error.code == ErrorCode::kPermissionDenied;
  if ((is_open_ || is_refusal) &&
      std::exchange(last_logged_error_, error.message) != error.message) {
    log_warning("{} connection to node {:?} closed: {}", service_, peer_.node, error.message);
  }
  const std::unique_ptr<PeerChannel> closed_channel = std::move(channel_);  // May own `error`.
  reconnect_timer_.start_after(is_refusal ? kRefusedReconnectDelay : reconnect_delay_);
  reconnect_delay_ = std::min(2 * reconnect_delay_, kMaxReconnectDelay);
  if (!std::exchange(is_open_, false)) return;
  if (const auto callback = callbacks_.handle_close) callback(error);
}

}  // namespace keelkv::io
