#include "io/reservation_client.h"

#include "base/random.h"
#include "io/thread_pool.h"

namespace keelkv::io {
namespace {

constexpr Duration kUnusedPeerTimeout = 60s;

}  // namespace

ReservationClient::ReservationClient(PeerContext context)
    : context_(std::move(context)), thread_([this] {
        configure_new_thread("reservations", ThreadPriority::kNormal);
        loop_.run();
      }) {}

ReservationClient::~ReservationClient() { loop_.stop(); }

ReservationRequest ReservationClient::make_request() {
  return {.id = generate_random_integer(), .start_time = get_unix_milliseconds()};
}

ReservationClient::TaskPoster ReservationClient::make_poster() {
  return [mailbox = loop_.get_mailbox()](Task task) { mailbox->post(std::move(task)); };
}

void ReservationClient::send_request(const PeerAddress& address,
                                     const ReservationRequest& request) {
  open_channel(address).send_message(request);
}

PeerChannel& ReservationClient::open_channel(const PeerAddress& address) {
  Peer& peer = peers_[address];
  peer.last_use_time = MonotonicClock::now();
  if (peer.channel) return *peer.channel;
  const auto handle_frame = [this, address](std::string_view frame) {
    if (const auto reply = decode<ReservationReply>(frame)) handle_reply(address, *reply);
  };
  PeerChannel::Callbacks callbacks{.handle_frame = handle_frame,
                                   .handle_close = [&peer](const Error&) { peer.channel.reset(); }};
  peer.channel = std::make_unique<PeerChannel>(loop_, context_, address, kReservationServiceName,
                                               std::move(callbacks));
  return *peer.channel;
}

void ReservationClient::run_tick() {
  renew_reservations();
  std::erase_if(peers_, [this, now = MonotonicClock::now()](const auto& item) {
    const bool is_unused = now - item.second.last_use_time >= kUnusedPeerTimeout;
    if (is_unused) forget_peer(item.first);
    return is_unused;
  });
  if (peers_.empty()) return;
  tick_timer_.start_after(has_reservations() ? kTickInterval : kUnusedPeerTimeout);
}

}  // namespace keelkv::io
