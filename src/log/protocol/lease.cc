#include "log/protocol/lease.h"

#include <algorithm>

#include "base/injection.h"

namespace keelkv::log {

bool is_lease_revoked(const LeaseStatus& lease, const LeaseEvidence& evidence) {
  return std::ranges::any_of(evidence.revoked_confirmer_ids, [&lease](const ConfirmerId& id) {
    return id == lease.confirmer_id || reach_injection_point("bug_revoke_any_confirmer");
  });
}

bool has_lease_ended(const LeaseStatus& lease, const LeaseEvidence& evidence) {
  if (lease.phase == LeasePhase::kReleased || is_lease_revoked(lease, evidence)) return true;
  if (std::ranges::count(evidence.expired_renewal_ids, lease.last_renewal_id) > 0) return true;
  if (lease.phase != LeasePhase::kExpired) return false;
  return std::ranges::count(evidence.lapsed_renewal_ids, lease.renewal_id) > 0 ||
         reach_injection_point("bug_trust_grantor_clock");
}

}  // namespace keelkv::log
