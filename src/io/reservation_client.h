// Reserves space for the large writes of one data node, at the reservation services of its peers.
#pragma once

#include <map>
#include <memory>
#include <thread>
#include <vector>

#include "base/remote_reservation.h"
#include "io/reservation_service.h"

namespace keelkv::io {

// Has its own thread, so that a busy worker does not let a reservation expire.
class ReservationClient {
 public:
  // A peer that has not answered for this long delays no reservation until it answers again.
  static constexpr Duration kReplyTimeout = 500ms;
  // ReservationDecision::kContended counts as a refusal after this time.
  static constexpr Duration kContentionTimeout = 1s;

  struct Options {
    std::vector<PeerAddress> peers;
    // This many grants suffice whatever the other peers answer. Fewer do if no peer refuses.
    std::size_t sufficient_grant_count = 0;
    bool is_removal = false;
    // The client's thread calls this after each grant, and after a refusal.
    std::function<void()> handle_decision = [] {};
  };

  explicit ReservationClient(PeerContext context);
  ~ReservationClient();

  // Thread-safe. The result may outlive this object.
  std::unique_ptr<RemoteReservation> open_reservation(Options options);

 private:
  class Handle;
  struct Reservation;

  struct Peer {
    std::unique_ptr<PeerChannel> channel;
    bool is_silent = false;
    MonotonicTime last_use_time;
  };

  void extend_reservation(const std::shared_ptr<Reservation>& reservation,
                          std::uint64_t total_bytes);
  void close_reservation(Reservation& reservation, ReservationRequest::Action action);
  void send_request(Reservation& reservation);
  PeerChannel& open_channel(const PeerAddress& address);
  void handle_reply(const PeerAddress& address, std::string_view frame);
  void count_replies(Reservation& reservation);
  void run_tick();

  const PeerContext context_;
  EventLoop loop_;
  Timer tick_timer_{loop_, [this] { run_tick(); }};
  std::map<PeerAddress, Peer> peers_;
  std::map<std::uint64_t, std::shared_ptr<Reservation>> reservations_;
  std::jthread thread_;
};

}  // namespace keelkv::io
