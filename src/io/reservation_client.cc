#include "io/reservation_client.h"

#include "base/random.h"
#include "io/thread_pool.h"

namespace keelkv::io {
namespace {

// Each tick repeats all requests, which renews them and retries those that were contended.
constexpr Duration kTickInterval = 25ms;
constexpr Duration kUnusedPeerTimeout = 60s;

}  // namespace

struct ReservationClient::Reservation {
  // The client's thread owns these members.
  Options options;
  ReservationRequest request;
  MonotonicTime request_time;
  std::map<PeerAddress, ReservationDecision> decisions;  // These answer `request`.

  std::atomic<std::uint64_t> used_bytes = 0;
  std::atomic<std::uint64_t> granted_bytes = 0;
  std::atomic<bool> is_refused = false;
};

class ReservationClient::Handle final : public RemoteReservation {
 public:
  Handle(ReservationClient& client, Options options)
      : client_(&client), mailbox_(client.loop_.get_mailbox()) {
    reservation_->request = {.id = generate_random_integer(),
                             .start_time = get_unix_milliseconds(),
                             .is_removal = options.is_removal};
    reservation_->options = std::move(options);
  }
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;

  ~Handle() override {
    mailbox_->post([client = client_, reservation = reservation_, action = final_action_] {
      client->close_reservation(*reservation, action);
    });
  }

  void request_bytes(std::uint64_t total_bytes) override {
    if (total_bytes <= requested_bytes_) return;
    requested_bytes_ = total_bytes;
    mailbox_->post([client = client_, reservation = reservation_, total_bytes] {
      client->extend_reservation(reservation, total_bytes);
    });
  }

  void set_used_bytes(std::uint64_t used_bytes) override { reservation_->used_bytes = used_bytes; }
  std::uint64_t get_requested_bytes() const override { return requested_bytes_; }
  std::uint64_t get_granted_bytes() const override { return reservation_->granted_bytes; }
  bool is_refused() const override { return reservation_->is_refused; }
  void mark_committed() override { final_action_ = ReservationRequest::Action::kCommit; }

 private:
  ReservationClient* const client_;  // Only tasks use this, and none runs after its destruction.
  const std::shared_ptr<Mailbox> mailbox_;
  const std::shared_ptr<Reservation> reservation_ = std::make_shared<Reservation>();
  std::uint64_t requested_bytes_ = 0;
  ReservationRequest::Action final_action_ = ReservationRequest::Action::kAbort;
};

ReservationClient::ReservationClient(PeerContext context)
    : context_(std::move(context)), thread_([this] {
        configure_new_thread("reservations", ThreadPriority::kNormal);
        loop_.run();
      }) {}

ReservationClient::~ReservationClient() { loop_.stop(); }

std::unique_ptr<RemoteReservation> ReservationClient::open_reservation(Options options) {
  return std::make_unique<Handle>(*this, std::move(options));
}

void ReservationClient::extend_reservation(const std::shared_ptr<Reservation>& reservation,
                                           std::uint64_t total_bytes) {
  if (reservations_.empty()) tick_timer_.start_after(kTickInterval);
  reservations_[reservation->request.id] = reservation;
  reservation->request.total_bytes = total_bytes;
  reservation->request_time = MonotonicClock::now();
  reservation->decisions.clear();
  send_request(*reservation);
}

void ReservationClient::close_reservation(Reservation& reservation,
                                          ReservationRequest::Action action) {
  reservation.request.action = action;
  if (reservations_.erase(reservation.request.id) > 0) send_request(reservation);
}

void ReservationClient::send_request(Reservation& reservation) {
  reservation.request.used_bytes = reservation.used_bytes;
  for (const PeerAddress& address : reservation.options.peers) {
    open_channel(address).send_message(reservation.request);
  }
}

PeerChannel& ReservationClient::open_channel(const PeerAddress& address) {
  Peer& peer = peers_[address];
  peer.last_use_time = MonotonicClock::now();
  if (peer.channel) return *peer.channel;
  PeerChannel::Callbacks callbacks{
      .handle_frame = [this, address](std::string_view frame) { handle_reply(address, frame); },
      .handle_close = [&peer](const Error&) { peer.channel.reset(); }};
  peer.channel = std::make_unique<PeerChannel>(loop_, context_, address, kReservationServiceName,
                                               std::move(callbacks));
  return *peer.channel;
}

void ReservationClient::handle_reply(const PeerAddress& address, std::string_view frame) {
  const Result<ReservationReply> reply = decode<ReservationReply>(frame);
  if (!reply) return;
  peers_.at(address).is_silent = false;
  const auto found = reservations_.find(reply->id);
  if (found == reservations_.end()) return;
  Reservation& reservation = *found->second;
  if (reply->total_bytes != reservation.request.total_bytes) return;
  reservation.decisions[address] = reply->decision;
  count_replies(reservation);
}

// A peer that was silent can still refuse a reservation that has been granted without it.
void ReservationClient::count_replies(Reservation& reservation) {
  const Duration elapsed = MonotonicClock::now() - reservation.request_time;
  std::size_t grant_count = 0;
  std::size_t pending_count = 0;
  bool has_refusal = false;
  for (const PeerAddress& address : reservation.options.peers) {
    const auto decision = reservation.decisions.find(address);
    if (decision == reservation.decisions.end()) {
      Peer& peer = peers_[address];
      peer.is_silent |= elapsed >= kReplyTimeout;
      pending_count += peer.is_silent ? 0 : 1;
    } else if (decision->second == ReservationDecision::kGranted) {
      ++grant_count;
    } else if (decision->second == ReservationDecision::kContended &&
               elapsed < kContentionTimeout) {
      ++pending_count;
    } else {
      has_refusal = true;
    }
  }
  const std::size_t sufficient_count = reservation.options.sufficient_grant_count;
  if (grant_count >= sufficient_count || (pending_count == 0 && !has_refusal)) {
    const std::uint64_t total_bytes = reservation.request.total_bytes;
    if (reservation.granted_bytes.exchange(total_bytes) != total_bytes) {
      reservation.options.handle_decision();
    }
  } else if (has_refusal && grant_count + pending_count < sufficient_count) {
    if (!reservation.is_refused.exchange(true)) reservation.options.handle_decision();
  }
}

void ReservationClient::run_tick() {
  for (const auto& [id, reservation] : reservations_) {
    send_request(*reservation);
    count_replies(*reservation);
  }
  std::erase_if(peers_, [now = MonotonicClock::now()](const auto& item) {
    return now - item.second.last_use_time >= kUnusedPeerTimeout;
  });
  if (peers_.empty()) return;
  tick_timer_.start_after(reservations_.empty() ? kUnusedPeerTimeout : kTickInterval);
}

}  // namespace keelkv::io
