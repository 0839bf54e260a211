#include "log/client/lease_observer.h"

#include "base/injection.h"

namespace keelkv::log {
namespace {

constexpr Duration kAnswerPollInterval = 2ms;

}  // namespace

MonotonicTime LeaseObserver::update_evidence(const Reports& reports, MonotonicTime now) {
  evidence_ = {};
  MonotonicTime deadline = MonotonicTime::max();
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const LeaseStatus* lease = reports[index].lease;
    ConfirmerId& revoked_id = revoked_ids_[index];
    if (lease != nullptr && lease->is_revoked) revoked_id = lease->confirmer_id;
    if (revoked_id.is_valid()) evidence_.revoked_confirmer_ids.push_back(revoked_id);
    if (lease == nullptr || lease->renewal_id == 0) continue;

    Observation& observation = observations_[index];
    if (observation.renewal_id != lease->renewal_id) {
      observation = {lease->renewal_id, now, context_.get_read_round()};
    }
    if (!observation.has_lapsed) {
      const Duration remaining_time = measure_remaining_time(reports, index, now);
      observation.has_lapsed = remaining_time <= Duration::zero();
      if (!observation.has_lapsed) deadline = std::min(deadline, now + remaining_time);
    }
    if (observation.has_lapsed) evidence_.lapsed_renewal_ids.push_back(observation.renewal_id);
  }
  return deadline;
}

Duration LeaseObserver::measure_remaining_time(const Reports& reports, std::size_t index,
                                               MonotonicTime now) {
  const LeaseStatus& lease = *reports[index].lease;
  Observation& observation = observations_[index];
  const Duration duration = get_observed_duration(lease.duration);
  // A machine with two members is a quorum by itself, and cannot be checked against another one.
  const bool is_machine_quorum = std::ranges::any_of(reports, [&lease](const Report& report) {
    return report.lease != nullptr && report.lease != &lease &&
           report.lease->machine_id == lease.machine_id;
  });
  if (are_different_machines(lease.machine_id, context_.get_options().machine_id) ||
      is_machine_quorum || reach_injection_point("bug_time_lapse_on_grantor_machine")) {
    return duration - (now - observation.start_time);
  }
  Duration remaining_time = duration;
  for (std::size_t other = 0; other < kMemberCount; ++other) {
    if (other == index || reports[other].lease == nullptr) continue;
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
