// Serves a node's ReservationLedger on its peer port.
#pragma once

#include <functional>

#include "base/reservation_ledger.h"
#include "io/peer_listener.h"

namespace keelkv::io {

inline constexpr std::string_view kReservationServiceName = "reservations";

struct ReservationReply {
  static constexpr bool kHasSchema = true;
  std::uint64_t id = 0;
  std::uint64_t total_bytes = 0;  // This repeats the request.
  ReservationDecision decision = ReservationDecision::kGranted;
};

// The functions run on the event loop of the listener. `free_memory` gets the bytes that a write
// is about to need.
// `reclaim_pages` runs before a refusal, and may raise the capacity.
PeerListener::Service make_reservation_service(
    std::function<ReservationLedger::Capacity()> get_capacity,
    std::function<void(std::uint64_t)> free_memory = nullptr,
    std::function<void()> reclaim_pages = nullptr);

}  // namespace keelkv::io
