#include "store/transaction_clock.h"

#include "base/injection.h"
#include "store/database_state.h"

namespace keelkv::store {

void TransactionClock::reset_time(const DatabaseState& state, bool is_replica,
                                  UnixMilliseconds now_ms, const TimeBounds* bounds) {
  const UnixMilliseconds watermark = state.expiry_watermark;
  now_ms_ = std::max(now_ms, watermark);
  time_ = bounds != nullptr ? *bounds : TimeBounds{now_ms, now_ms};
  arrival_ms_ = time_.future_from_ms;
  // Only the log tells a replica that the primary has not extended a deadline.
  time_.passed_before_ms = is_replica ? watermark : std::max(time_.passed_before_ms, watermark);
  time_.future_from_ms = std::max(time_.future_from_ms, time_.passed_before_ms);
  if (is_replica && !time_.trusts_watermark) [[unlikely]]
    time_.passed_before_ms = 0;
  is_migrating_ = state.migrating_slots.has_served_slot();
  if (state.migrating_slots.suspends_expiry() &&
      !reach_injection_point("bug_expire_during_migration")) [[unlikely]] {
    time_ = {};
  }
  latest_passed_deadline_ = 0;
  has_provisional_lifetime_ = false;
  wait_reason_ = WaitReason::kNone;
}

UnixMilliseconds TransactionClock::get_lifetime_start(std::int64_t lifetime_ms) {
  if (lifetime_ms <= 0 && time_.passed_before_ms > 0) return time_.passed_before_ms;
  if (lifetime_ms < time_.min_lifetime_ms) wait_reason_ = WaitReason::kTime;
  has_provisional_lifetime_ = time_.min_lifetime_ms > 0 && !must_wait();
  return get_now_ms();
}

void TransactionClock::record_passed_deadline(UnixMilliseconds deadline) {
  latest_passed_deadline_ = std::max(latest_passed_deadline_, deadline);
}

bool TransactionClock::has_reached(UnixMilliseconds deadline) {
  if (deadline <= time_.passed_before_ms) {
    record_passed_deadline(deadline);
    return true;
  }
  if (deadline <= time_.future_from_ms) wait_reason_ = WaitReason::kTime;
  return false;
}

}  // namespace keelkv::store
