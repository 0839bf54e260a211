// Collects the evidence with which a candidate ends the members' leases. A grantor's clock may have
// jumped, so its lease lapses only once a second machine has timed it too. That machine is this
// one or, for a member that runs on this one, another member's. The grantor's clock may also have
// stopped, so its lease ends as well once two other machines have timed it.
#pragma once

#include <array>

#include "log/client/client_context.h"
#include "log/client/quorum_rules.h"

namespace keelkv::log {

class LeaseObserver {
 public:
  struct Report {
    ConnectionId connection = 0;
    const LeaseStatus* lease = nullptr;  // It is null while the member is unreachable.
    std::uint64_t sequence = 0;          // This is the LogStatus::sequence of `lease`.
  };
  using Reports = std::array<Report, kParticipantCount>;  // The array is indexed by participant.

  LeaseObserver(ClientContext& context, ShardId shard_id)
      : context_(context), shard_id_(shard_id) {}

  // `now` must have been read after `reports` arrived. Returns when to call it again.
  MonotonicTime update_evidence(const Reports& reports, MonotonicTime now);
  const LeaseEvidence& get_evidence() const { return evidence_; }

 private:
  struct Observation {
    RenewalId renewal_id = 0;
    // When `renewal_id` was first reported: on the local clock, and as a round of requests.
    MonotonicTime start_time;
    ReadRound start_round = 0;
    // Each member's first clock reading from `start_round` on.
    std::array<ConfirmerReading, kParticipantCount> start_readings{};
    bool has_lapsed = false;
  };

  // Represents a renewal that its grantor keeps reporting as unexpired.
  struct Stall {
    RenewalId renewal_id = 0;
    std::uint64_t sequence = 0;
    MonotonicTime first_report_time;
    std::optional<Observation> observation;  // It starts with a report that is a lease later.
  };

  // Both add the evidence about the lease at `index`, and return when to call them again.
  MonotonicTime observe_lapse(const Reports& reports, std::size_t index, MonotonicTime now);
  MonotonicTime observe_stall(const Reports& reports, std::size_t index, MonotonicTime now);

  // Both return the time that remains of `duration`, or a shorter time after which to ask again.
  Duration measure_remaining_time(const Reports& reports, std::size_t index, MonotonicTime now);
  Duration measure_on_member(ConnectionId connection, ReadRound start_round,
                             ConfirmerReading& start, Duration duration, MonotonicTime now);

  ClientContext& context_;
  const ShardId shard_id_;
  std::array<Observation, kParticipantCount> observations_;
  std::array<Stall, kParticipantCount> stalls_;
  // Each member's last revocation, which stays true after that member has become unreachable.
  std::array<ConfirmerId, kParticipantCount> revoked_ids_;
  LeaseEvidence evidence_;
};

}  // namespace keelkv::log
