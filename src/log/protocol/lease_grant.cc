#include "log/protocol/lease_grant.h"

#include <algorithm>

#include "base/check.h"

namespace keelkv::log {

LeaseStatus LeaseGrant::get_status(MonotonicTime now) const {
  LeaseStatus status{.duration = duration_, .machine_id = grantor_.machine_id};
  if (expiry_ == MonotonicTime::min()) return status;
  status.confirmer_id = confirmer_id_;
  status.is_revoked = is_revoked_;
  if (now < get_phase_end(LeasePhase::kCurrent)) {
    status.phase = LeasePhase::kCurrent;
  } else {
    status.phase = now < expiry_ ? LeasePhase::kOverdue : LeasePhase::kExpired;
    status.renewal_id = renewal_id_;
  }
  return status;
}

MonotonicTime LeaseGrant::get_phase_end(LeasePhase phase) const {
  if (phase != LeasePhase::kCurrent && phase != LeasePhase::kOverdue) return MonotonicTime::max();
  if (phase == LeasePhase::kOverdue || expiry_ == MonotonicTime::min()) return expiry_;
  return expiry_ - get_observed_duration(duration_);
}

void LeaseGrant::extend(MonotonicTime now) {
  const bool may_replace_earlier_lease = now < grantor_.earlier_expiry;
  duration_ =
      std::min(may_replace_earlier_lease ? grantor_.earlier_duration : grantor_.lease_duration,
               requested_duration_);
  expiry_ = now + duration_;
  renewal_id_ = ++grantor_.last_renewal_id;
}

void LeaseGrant::release() {
  expiry_ = MonotonicTime::min();
  confirmer_id_ = {};
  is_revoked_ = false;
}

void LeaseGrant::bind_confirmer(Epoch epoch, const ConfirmerBinding& binding) {
  const std::pair version(epoch, binding.version);
  if (version <= binding_version_) return;
  binding_version_ = version;
  is_revoked_ = is_revoked_ && confirmer_id_ == binding.reading.id;
  confirmer_id_ = binding.reading.id;
  requested_duration_ = binding.duration;
}

bool LeaseGrant::revoke(const ConfirmerId& confirmer_id) {
  KEELKV_CHECK(confirmer_id.is_valid(), "a lease without a confirmer cannot be revoked");
  if (confirmer_id != confirmer_id_) return false;
  is_revoked_ = true;
  return true;
}

}  // namespace keelkv::log
