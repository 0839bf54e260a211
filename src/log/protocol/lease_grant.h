#pragma once

#include <utility>

#include "log/protocol/lease.h"

namespace keelkv::log {

// Holds what the leases of all logs of one log node share.
struct LeaseGrantor {
  Duration lease_duration{};  // A holder may request a shorter one.
  MachineId machine_id = 0;
  RenewalId last_renewal_id = 0;  // Starts at a random value in each run.
  // An earlier run may have granted longer leases. Until they have all expired, a lease lasts as
  // long as those, because its holder may still rely on one of them.
  Duration earlier_duration{};
  MonotonicTime earlier_expiry = MonotonicTime::min();
};

// Represents the lease that a member has granted for one log. None of this is stored: after a
// restart the member grants a whole new lease, which is bound to no confirmer.
class LeaseGrant {
 public:
  // `grantor` must outlive the grant.
  explicit LeaseGrant(LeaseGrantor& grantor) : grantor_(grantor) {}

  LeaseStatus get_status(MonotonicTime now) const;
  RenewalId get_last_renewal_id() const { return renewal_id_; }
  // Returns when `phase` ends without a renewal, or MonotonicTime::max() if it does not.
  MonotonicTime get_phase_end(LeasePhase phase) const;

  void extend(MonotonicTime now);
  void release();

  // Ignores `binding` unless it is newer than the present one, because renewals can overtake each
  // other. An empty `binding` makes the lease irrevocable until a renewal for `epoch` arrives.
  void bind_confirmer(Epoch epoch, const ConfirmerBinding& binding);

  // Call once the connection of `confirmer_id` has closed. Returns whether the lease is bound to
  // it.
  bool revoke(const ConfirmerId& confirmer_id);

 private:
  LeaseGrantor& grantor_;
  MonotonicTime expiry_ = MonotonicTime::min();  // This is min() while the lease is released.
  RenewalId renewal_id_ = 0;
  Duration duration_ = grantor_.lease_duration;  // The last renewal had this duration.
  Duration requested_duration_ = Duration::max();
  std::pair<Epoch, std::uint64_t> binding_version_;
  ConfirmerId confirmer_id_;
  bool is_revoked_ = false;
};

}  // namespace keelkv::log
