// Asks the peers of one data node for reservations, renews them and counts the answers. It performs
// no I/O, so the simulator runs it too. See journal/remote-reservations.md.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/remote_reservation.h"
#include "io/reservation_service.h"

namespace keelkv::io {

class ReservationRequester {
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
    // The requester's thread calls this with the size of each grant, and with 0 after a refusal.
    std::function<void(std::uint64_t granted_bytes)> handle_decision = [](std::uint64_t) {};
  };

  virtual ~ReservationRequester() = default;

  // Thread-safe. The result may outlive this object.
  std::unique_ptr<RemoteReservation> open_reservation(Options options);

 protected:
  using TaskPoster = std::function<void(Task)>;

  // Each tick repeats all requests, which renews them and retries those that were contended.
  static constexpr Duration kTickInterval = 25ms;

  // --- On the requester's thread ---

  void handle_reply(const PeerAddress& address, const ReservationReply& reply);
  // Call this every kTickInterval, from start_ticks() on and for as long as has_reservations().
  void renew_reservations();
  bool has_reservations() const { return !reservations_.empty(); }
  // The next reservation waits for this peer, even if it was silent.
  void forget_peer(const PeerAddress& address) { silent_peers_.erase(address); }

 private:
  class Handle;
  struct Reservation;

  // These two are thread-safe. The first sets the ID and the start time. The poster runs a task on
  // the requester's thread, or drops it after the requester's destruction.
  virtual ReservationRequest make_request() = 0;
  virtual TaskPoster make_poster() = 0;
  // The request or its reply may be lost.
  virtual void send_request(const PeerAddress& address, const ReservationRequest& request) = 0;
  virtual void start_ticks() = 0;
  virtual MonotonicTime read_clock() const = 0;

  void extend_reservation(const std::shared_ptr<Reservation>& reservation,
                          std::uint64_t total_bytes);
  void close_reservation(Reservation& reservation, ReservationRequest::Action action);
  void send_requests(Reservation& reservation);
  void count_replies(Reservation& reservation);

  std::set<PeerAddress> silent_peers_;
  std::map<std::uint64_t, std::shared_ptr<Reservation>> reservations_;
};

}  // namespace keelkv::io
