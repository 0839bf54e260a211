#include "base/reservation_ledger.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace keelkv {
namespace {

std::uint64_t get_unused_bytes(const ReservationRequest& request) {
  return request.total_bytes - std::min(request.used_bytes, request.total_bytes);
}

}  // namespace

ReservationDecision ReservationLedger::handle_request(const ReservationRequest& request,
                                                      const Capacity& capacity, MonotonicTime now) {
  using enum ReservationRequest::Action;
  std::erase_if(entries_, [now](const auto& item) { return item.second.end_time <= now; });
  Entry& entry = entries_[request.id];
  const std::uint64_t old_bytes = entry.granted.total_bytes;
  const Duration duration = request.action == kHold ? kLeaseDuration : kSettlingDuration;
  entry = {request, request.action == kAbort ? now : now + duration, entry.preemption_end_time};
  entry.granted.total_bytes = std::min(request.total_bytes, old_bytes);
  if (request.action != kHold || request.total_bytes <= old_bytes) {
    return ReservationDecision::kGranted;
  }

  std::uint64_t needed_bytes = get_unused_bytes(request);
  std::uint64_t contended_bytes = 0;
  for (const auto& [id, other] : entries_) {
    if (id == request.id) continue;
    const bool has_priority =
        other.granted.action == kHold &&
        std::tie(other.granted.start_time, id) < std::tie(request.start_time, request.id);
    (has_priority ? needed_bytes : contended_bytes) += get_unused_bytes(other.granted);
  }
  const std::int64_t max_bytes = std::max<std::int64_t>(capacity.free_bytes, 0) +
                                 (request.is_removal ? capacity.removal_margin_bytes : 0);
  if (std::cmp_greater(needed_bytes, max_bytes)) return ReservationDecision::kRefused;
  if (std::cmp_greater(needed_bytes + contended_bytes + capacity.lent_bytes, max_bytes)) {
    entry.preemption_end_time = std::min(entry.preemption_end_time, now + kPreemptionTimeout);
    if (now < entry.preemption_end_time ||
        std::cmp_greater(needed_bytes + contended_bytes, max_bytes)) {
      return ReservationDecision::kContended;
    }
  } else {
    entry.preemption_end_time = MonotonicTime::max();
  }
  entry.granted.total_bytes = request.total_bytes;
  return ReservationDecision::kGranted;
}

}  // namespace keelkv
