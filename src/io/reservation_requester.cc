#include "io/reservation_requester.h"

#include "base/injection.h"

namespace keelkv::io {

struct ReservationRequester::Reservation {
  // The requester's thread owns these members.
  Options options;
  ReservationRequest request;
  MonotonicTime request_time;
  std::map<PeerAddress, ReservationDecision> decisions;  // These answer `request`.

  std::atomic<std::uint64_t> used_bytes = 0;
  std::atomic<std::uint64_t> granted_bytes = 0;
  std::atomic<bool> is_refused = false;
};

class ReservationRequester::Handle final : public RemoteReservation {
 public:
  Handle(ReservationRequester& requester, Options options)
      : requester_(&requester), post_(requester.make_poster()) {
    reservation_->request = requester.make_request();
    reservation_->request.is_removal = options.is_removal;
    reservation_->options = std::move(options);
  }
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;

  ~Handle() override {
    post_([requester = requester_, reservation = reservation_, action = final_action_] {
      requester->close_reservation(*reservation, action);
    });
  }

  void request_bytes(std::uint64_t total_bytes) override {
    if (total_bytes <= requested_bytes_) return;
    requested_bytes_ = total_bytes;
    post_([requester = requester_, reservation = reservation_, total_bytes] {
      requester->extend_reservation(reservation, total_bytes);
    });
  }

  void set_used_bytes(std::uint64_t used_bytes) override { reservation_->used_bytes = used_bytes; }
  std::uint64_t get_requested_bytes() const override { return requested_bytes_; }
  std::uint64_t get_granted_bytes() const override { return reservation_->granted_bytes; }
  bool is_refused() const override { return reservation_->is_refused; }
  void mark_committed() override { final_action_ = ReservationRequest::Action::kCommit; }

 private:
  // Only tasks use this, and none runs after its destruction.
  ReservationRequester* const requester_;
  const TaskPoster post_;
  const std::shared_ptr<Reservation> reservation_ = std::make_shared<Reservation>();
  std::uint64_t requested_bytes_ = 0;
  ReservationRequest::Action final_action_ = ReservationRequest::Action::kAbort;
};

std::unique_ptr<RemoteReservation> ReservationRequester::open_reservation(Options options) {
  return std::make_unique<Handle>(*this, std::move(options));
}

void ReservationRequester::extend_reservation(const std::shared_ptr<Reservation>& reservation,
                                              std::uint64_t total_bytes) {
  if (reservations_.empty()) start_ticks();
  reservations_[reservation->request.id] = reservation;
  reservation->request.total_bytes = total_bytes;
  reservation->request_time = read_clock();
  reservation->decisions.clear();
  send_requests(*reservation);
}

void ReservationRequester::close_reservation(Reservation& reservation,
                                             ReservationRequest::Action action) {
  if (reach_injection_point("bug_keep_closed_reservation")) return;
  reservation.request.action = action;
  if (reservations_.erase(reservation.request.id) > 0) send_requests(reservation);
}

void ReservationRequester::send_requests(Reservation& reservation) {
  reservation.request.used_bytes = reservation.used_bytes;
  for (const PeerAddress& address : reservation.options.peers) {
    send_request(address, reservation.request);
  }
}

void ReservationRequester::handle_reply(const PeerAddress& address, const ReservationReply& reply) {
  silent_peers_.erase(address);
  const auto found = reservations_.find(reply.id);
  if (found == reservations_.end()) return;
  Reservation& reservation = *found->second;
  if (reply.total_bytes != reservation.request.total_bytes) return;
  reservation.decisions[address] = reply.decision;
  count_replies(reservation);
}

// A peer that was silent can still refuse a reservation that has been granted without it.
void ReservationRequester::count_replies(Reservation& reservation) {
  const Duration elapsed = read_clock() - reservation.request_time;
  std::size_t grant_count = 0;
  std::size_t pending_count = 0;
  bool has_refusal = false;
  for (const PeerAddress& address : reservation.options.peers) {
    const auto decision = reservation.decisions.find(address);
    if (decision == reservation.decisions.end()) {
      if (elapsed >= kReplyTimeout) silent_peers_.insert(address);
      pending_count += silent_peers_.contains(address) ? 0 : 1;
    } else if (decision->second == ReservationDecision::kGranted) {
      ++grant_count;
    } else if (decision->second == ReservationDecision::kContended &&
               elapsed < kContentionTimeout) {
      ++pending_count;
    } else {
      has_refusal = !reach_injection_point("bug_ignore_refused_reservation");
    }
  }
  const std::size_t sufficient_count = reservation.options.sufficient_grant_count;
  if (grant_count >= sufficient_count || (pending_count == 0 && !has_refusal)) {
    const std::uint64_t total_bytes = reservation.request.total_bytes;
    if (reservation.granted_bytes.exchange(total_bytes) != total_bytes) {
      reservation.options.handle_decision(total_bytes);
    }
  } else if (has_refusal && grant_count + pending_count < sufficient_count) {
    if (!reservation.is_refused.exchange(true)) reservation.options.handle_decision(0);
  }
}

void ReservationRequester::renew_reservations() {
  for (const auto& [id, reservation] : reservations_) {
    send_requests(*reservation);
    count_replies(*reservation);
  }
}

}  // namespace keelkv::io
