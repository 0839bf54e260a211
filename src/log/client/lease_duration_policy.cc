#include "log/client/lease_duration_policy.h"

#include <algorithm>

#include "base/check.h"
#include "log/protocol/lease.h"

namespace keelkv::log {

LeaseDurationPolicy::LeaseDurationPolicy(LeaseDurationRange range, MonotonicTime now)
    : range_(range), bounds_{{range.max, now + kWarmUpDuration}} {
  KEELKV_CHECK(Duration::zero() < range.min && range.min <= range.max,
               "the lease durations range from {} to {} ms", to_milliseconds(range.min),
               to_milliseconds(range.max));
}

Duration LeaseDurationPolicy::get_renewal_interval() const {
  return range_.min / kRenewalsPerLease;
}

void LeaseDurationPolicy::record_delay(Duration delay, MonotonicTime now) {
  while (!bounds_.empty() && bounds_.front().expiry <= now) bounds_.pop_front();
  // No lease outlasts this delay, so a longer one would only make the next such outage longer.
  if (delay >= range_.max) {
    const MonotonicTime outage_start_time = now - delay;
    while (!bounds_.empty() && bounds_.back().expiry >= outage_start_time + kDelayRetention) {
      bounds_.pop_back();
    }
    return;
  }
  // Whole intervals keep changes rare, because each one discards the grants.
  const Duration interval = get_renewal_interval();
  const Duration duration = std::min(kSafetyFactor * delay / interval * interval, range_.max);
  if (duration <= range_.min) return;
  while (!bounds_.empty() && bounds_.back().duration <= duration) bounds_.pop_back();
  bounds_.push_back({duration, now + kDelayRetention});
}

}  // namespace keelkv::log
