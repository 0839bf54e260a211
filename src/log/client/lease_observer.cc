#include "log/client/lease_observer.h"

#include "base/injection.h"

namespace keelkv::log {
namespace {

constexpr Duration kAnswerPollInterval = 2ms;

}  // namespace

MonotonicTime LeaseObserver::update_evidence(const Reports& reports, MonotonicTime now) {
  evidence_ = {};
  MonotonicTime deadline = MonotonicTime::max();
  for (std::size_t index = 0; index < kParticipantCount; ++index) {
    const LeaseStatus* lease = reports[index].lease;
    ConfirmerId& revoked_id = revoked_ids_[index];
    if (lease != nullptr && lease->is_revoked) revoked_id = lease->confirmer_id;
    if (revoked_id.is_valid()) evidence_.revoked_confirmer_ids.push_back(revoked_id);
    if (lease == nullptr) continue;
    deadline = std::min(
        {deadline, observe_lapse(reports, index, now), observe_stall(reports, index, now)});
  }
  return deadline;
}

MonotonicTime LeaseObserver::observe_lapse(const Reports& reports, std::size_t index,
                                           MonotonicTime now) {
  const RenewalId renewal_id = reports[index].lease->renewal_id;
  if (renewal_id == 0) return MonotonicTime::max();
  Observation& observation = observations_[index];
  if (observation.renewal_id != renewal_id)
    observation = {renewal_id, now, context_.get_read_round()};
  if (!observation.has_lapsed) {
    const Duration remaining_time = measure_remaining_time(reports, index, now);
    if (remaining_time > Duration::zero()) return now + remaining_time;
    observation.has_lapsed = true;
  }
  evidence_.lapsed_renewal_ids.push_back(renewal_id);
  return MonotonicTime::max();
}

MonotonicTime LeaseObserver::observe_stall(const Reports& reports, std::size_t index,
                                           MonotonicTime now) {
  const LeaseStatus& lease = *reports[index].lease;
  if (!lease.is_unexpired() || lease.last_renewal_id == 0) return MonotonicTime::max();
  Stall& stall = stalls_[index];
  if (stall.renewal_id != lease.last_renewal_id) stall = {lease.last_renewal_id, 0, now};
  const bool is_new_report =
      std::exchange(stall.sequence, reports[index].sequence) != reports[index].sequence;
  if (!stall.observation) {
    if (!is_new_report || now - stall.first_report_time < lease.duration)
      return MonotonicTime::max();
    stall.observation = Observation{stall.renewal_id, now, context_.get_read_round()};
  }

  Observation& observation = *stall.observation;
  // The clocks of these machines have advanced by a lease.
  std::vector<MachineId> machine_ids;
  const auto add_machine = [&](MachineId id) {
    if (!are_different_machines(id, lease.machine_id)) return;
    for (const MachineId other : machine_ids) {
      observation.has_lapsed |= are_different_machines(id, other);
    }
    observation.has_lapsed |= reach_injection_point("bug_expire_on_one_machine");
    machine_ids.push_back(id);
  };
  add_machine(context_.get_options().machine_id);
  MonotonicTime deadline = MonotonicTime::max();
  for (std::size_t other = 0; other < kMemberCount && !observation.has_lapsed; ++other) {
    if (other == index || reports[other].lease == nullptr) continue;
    const Duration remaining_time =
        measure_on_member(reports[other].connection, observation.start_round,
                          observation.start_readings[other], lease.duration, now);
    if (remaining_time > Duration::zero()) {
      deadline = std::min(deadline, now + remaining_time);
    } else {
      add_machine(reports[other].lease->machine_id);
    }
  }
  if (!observation.has_lapsed) return deadline;
  reach_injection_point("log_lease_expired_by_other_machines");
  evidence_.expired_renewal_ids.push_back(stall.renewal_id);
  return MonotonicTime::max();
}

Duration LeaseObserver::measure_remaining_time(const Reports& reports, std::size_t index,
                                               MonotonicTime now) {
  const LeaseStatus& lease = *reports[index].lease;
  Observation& observation = observations_[index];
  const Duration duration = get_observed_duration(lease.duration);
  // A machine with two members is a quorum by itself, and cannot be checked against another one.
  const auto is_on_same_machine = [&lease](const Report& report) {
    return report.lease != nullptr && report.lease->machine_id == lease.machine_id;
  };
  const bool is_machine_quorum =
      std::count_if(reports.begin(), reports.begin() + kMemberCount, is_on_same_machine) > 1;
  if (are_different_machines(lease.machine_id, context_.get_options().machine_id) ||
      is_machine_quorum || reach_injection_point("bug_time_lapse_on_grantor_machine")) {
    return duration - (now - observation.start_time);
  }
  Duration remaining_time = duration;
  for (std::size_t other = 0; other < kMemberCount; ++other) {
    if (reports[other].lease == nullptr || is_on_same_machine(reports[other])) continue;
    remaining_time = std::min(remaining_time,
                              measure_on_member(reports[other].connection, observation.start_round,
                                                observation.start_readings[other], duration, now));
  }
  if (remaining_time <= Duration::zero()) reach_injection_point("log_lapse_timed_by_other_member");
  return remaining_time;
}

Duration LeaseObserver::measure_on_member(ConnectionId connection, ReadRound start_round,
                                          ConfirmerReading& start, Duration duration,
                                          MonotonicTime now) {
  ConfirmationChannel& channel = context_.get_confirmation_channel(connection);
  const ConfirmationResult& result = channel.get_result();
  if (result.round >= start_round) {
    if (start.id.run_id != result.reading.id.run_id) start = result.reading;
    const Duration remaining_time = duration - (result.reading.time - start.time);
    if (remaining_time <= Duration::zero()) return remaining_time;
    // The local clock decides only when to ask again.
    const MonotonicTime request_time = result.send_time + remaining_time;
    if (now < request_time) return request_time - now;
  }
  channel.request_round(context_.get_read_round(), shard_id_);
  return kAnswerPollInterval;
}

}  // namespace keelkv::log
