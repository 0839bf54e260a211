// Carries the reservations of one data node to the reservation services of its peers.
#pragma once

#include <map>
#include <memory>
#include <thread>

#include "io/reservation_requester.h"

namespace keelkv::io {

// Has its own thread, so that a busy worker does not let a reservation expire.
class ReservationClient final : public ReservationRequester {
 public:
  explicit ReservationClient(PeerContext context);
  ~ReservationClient() override;

 private:
  struct Peer {
    std::unique_ptr<PeerChannel> channel;
    MonotonicTime last_use_time;
  };

  // ReservationRequester
  ReservationRequest make_request() override;
  TaskPoster make_poster() override;
  void send_request(const PeerAddress& address, const ReservationRequest& request) override;
  void start_ticks() override { tick_timer_.start_after(kTickInterval); }
  MonotonicTime read_clock() const override { return MonotonicClock::now(); }

  PeerChannel& open_channel(const PeerAddress& address);
  void run_tick();

  const PeerContext context_;
  EventLoop loop_;
  Timer tick_timer_{loop_, [this] { run_tick(); }};
  std::map<PeerAddress, Peer> peers_;
  std::jthread thread_;
};

}  // namespace keelkv::io
