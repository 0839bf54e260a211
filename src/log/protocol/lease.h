// Describes what the holder of a lease, its grantors and a candidate tell each other about it.
// docs/contributors/log-protocol.md has the rules, and spec/leases.pml checks them.
#pragma once

#include <cstdint>
#include <vector>

#include "base/clock.h"
#include "base/machine_id.h"
#include "base/types.h"

namespace keelkv::log {

inline constexpr int kRenewalsPerLease = 6;

// A grantor reports a lease as overdue for this last part of it, after two missed renewals. A
// second machine times that part again, so confirmed reads may rely on a lease for only this long.
inline Duration get_observed_duration(Duration lease_duration) {
  return lease_duration - 2 * lease_duration / kRenewalsPerLease;
}

// Identifies one connection to one run of a log node. The node answers under this ID only on that
// connection, so the ID confirms nothing once the connection has closed.
struct ConfirmerId {
  std::uint64_t run_id = 0;  // 0 stands for no confirmer.
  std::uint64_t connection = 0;

  bool is_valid() const { return run_id != 0; }
  bool operator==(const ConfirmerId&) const = default;
};

// Represents a reading of a log node's elapsed-time clock. Readings with the same run_id are
// comparable.
struct ConfirmerReading {
  ConfirmerId id;
  MonotonicTime time;
};

// The holder's undertaking to rely on a grant only together with answers under `reading.id`.
struct ConfirmerBinding {
  std::uint64_t version = 0;  // Rises whenever the holder changes its confirmer or `duration`.
  ConfirmerReading reading;   // This is the last one that it received before it sent the renewal.
  // The holder relies on no longer lease than this, so a grantor may shorten its own to it.
  Duration duration = Duration::max();
};

// Identifies one extension of a lease among those of all log nodes and their runs.
using RenewalId = std::uint64_t;

// The grantor's own clock determines the phase.
enum class LeasePhase : std::uint8_t { kReleased, kCurrent, kOverdue, kExpired };

// Represents one member's lease for the proposer that it has promised.
struct LeaseStatus {
  LeasePhase phase = LeasePhase::kReleased;
  RenewalId renewal_id = 0;  // This is the last one. 0 unless the lease is overdue or expired.
  Duration duration{};
  MachineId machine_id = 0;  // This is the grantor's machine.
  ConfirmerId confirmer_id;  // The holder's newest binding names this confirmer.
  bool is_revoked = false;   // The grantor is that confirmer, and the connection has closed.
  // Works like renewal_id, in any phase. It is 0 in a status that nobody has asked for.
  RenewalId last_renewal_id = 0;

  bool is_unexpired() const {
    return phase == LeasePhase::kCurrent || phase == LeasePhase::kOverdue;
  }
  bool operator==(const LeaseStatus&) const = default;
};

// Holds what a candidate knows about leases from other machines than their grantors.
struct LeaseEvidence {
  // A second machine has timed get_observed_duration() since each of these was reported.
  std::vector<RenewalId> lapsed_renewal_ids;
  std::vector<ConfirmerId> revoked_confirmer_ids;
  // Two machines other than the grantor have timed a whole lease since each of these was reported.
  std::vector<RenewalId> expired_renewal_ids;
};

bool is_lease_revoked(const LeaseStatus& lease, const LeaseEvidence& evidence);

// Returns true if the grantor of `lease` may promise another proposer.
bool has_lease_ended(const LeaseStatus& lease, const LeaseEvidence& evidence);

}  // namespace keelkv::log
