// The input is a sequence of reservation messages, each after its size. The ledger must never
// extend a reservation unless the unused parts of all reservations fit its capacity.
#include <absl/numeric/int128.h>

#include "base/check.h"
#include "base/codec.h"
#include "io/reservation_service.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace keelkv;
  constexpr ReservationLedger::Capacity kCapacity{.free_bytes = 100, .removal_margin_bytes = 10};
  ReservationLedger ledger;
  std::map<std::uint64_t, ReservationRequest> granted_requests;
  for (ByteReader reader({reinterpret_cast<const char*>(data), size}); !reader.is_at_end();) {
    const std::string_view frame = reader.read_string();
    std::ignore = decode<io::ReservationReply>(frame);
    const Result<ReservationRequest> request = decode<ReservationRequest>(frame);
    if (!request) continue;
    const ReservationDecision decision = ledger.handle_request(*request, kCapacity, {});
    ReservationRequest& granted = granted_requests[request->id];
    const std::uint64_t old_bytes = std::exchange(granted, *request).total_bytes;
    if (request->action == ReservationRequest::Action::kAbort) {
      granted = {};
    } else if (decision != ReservationDecision::kGranted || request->total_bytes <= old_bytes ||
               request->action != ReservationRequest::Action::kHold) {
      granted.total_bytes = std::min(request->total_bytes, old_bytes);
    } else {
      absl::int128 unused_bytes = 0;
      for (const auto& [id, other] : granted_requests)
        unused_bytes += other.total_bytes - std::min(other.used_bytes, other.total_bytes);
      KEELKV_CHECK(unused_bytes <= kCapacity.free_bytes + kCapacity.removal_margin_bytes);
    }
  }
  return 0;
}
