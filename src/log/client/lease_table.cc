#include "log/client/lease_table.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/injection.h"

namespace keelkv::log {
namespace {

// The holder counts this share of a lease, which allows for clock rates that differ by 10%.
constexpr int kUsableLeasePercent = 90;

Duration get_usable_duration(ReadMode read_mode, Duration lease_duration) {
  const Duration duration =
      read_mode == ReadMode::kLease ? lease_duration : get_observed_duration(lease_duration);
  return duration * kUsableLeasePercent / 100;
}

// Returns the highest value that a majority of `values` has reached.
template <typename Value>
Value get_majority_value(std::array<Value, kMemberCount> values) {
  std::ranges::sort(values, std::greater{});
  return values[kQuorumSize - 1];
}

}  // namespace

Lease::Lease(Options options, MonotonicTime election_time)
    : options_(options),
      majority_contact_time_(election_time),
      worker_progress_time_(election_time),
      binding_{.duration = options.lease_duration} {}

void Lease::set_membership(Epoch epoch, const Membership& membership) {
  const std::lock_guard lock(mutex_);
  KEELKV_CHECK(epoch > epoch_, "the lease would go from epoch {} to {}", epoch_, epoch);
  epoch_ = epoch;
  membership_ = membership;
  discard_grants();
  granted_rounds_.fill(0);
  clock_readings_.fill({});
  contact_times_.fill(MonotonicTime::min());
}

std::array<NodeAddress, kMemberCount> Lease::get_nodes() const {
  const std::lock_guard lock(mutex_);
  std::array<NodeAddress, kMemberCount> nodes;
  std::ranges::transform(membership_, nodes.begin(), &Member::node);
  return nodes;
}

void Lease::bind_confirmer(const ConfirmerReading& reading) {
  KEELKV_CHECK(options_.read_mode != ReadMode::kLease, "lease reads would outlast a revocation");
  const std::lock_guard lock(mutex_);
  binding_ = {binding_.version + 1, reading, binding_.duration};
  if (!reach_injection_point("bug_confirm_after_revocation")) discard_grants();
}

void Lease::set_duration(Duration duration) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(binding_.duration, duration) == duration) return;
  ++binding_.version;
  if (!reach_injection_point("bug_keep_grants_of_longer_lease")) discard_grants();
}

std::optional<LeaseClaim> Lease::make_claim(MonotonicTime now) const {
  if (now - worker_progress_time_.load() > options_.worker_stall_timeout) return std::nullopt;
  // A leader that can send but not receive must let its lease expire, or it would block failover.
  const bool is_majority_responsive = now - get_majority_contact_time() < options_.lease_duration;
  const std::lock_guard lock(mutex_);
  return LeaseClaim{options_.shard_id, epoch_, options_.proposer, is_majority_responsive, binding_};
}

void Lease::record_grant(const LeaseResult& result, const LeaseClaim& claim) {
  const std::lock_guard lock(mutex_);
  const auto member = std::ranges::find(membership_, result.incarnation, &Member::incarnation);
  if (claim.epoch != epoch_ || member == membership_.end()) return;
  const auto index = static_cast<std::size_t>(member - membership_.begin());

  contact_times_[index] = std::max(contact_times_[index], result.send_time);
  majority_contact_time_ =
      std::max(get_majority_contact_time(), get_majority_value(contact_times_));
  record_reading(result.reading);
  if (!claim.is_binding || is_grantor_ignored_[index].load() || has_missed_time()) return;

  granted_rounds_[index] = std::max(granted_rounds_[index], result.round);
  quorum_round_ = std::max(get_quorum_round(), get_majority_value(granted_rounds_));
  if (claim.confirmer.version != binding_.version) return;

  const Duration duration = get_usable_duration(
      options_.read_mode, std::min(result.lease_duration, claim.confirmer.duration));
  local_expiries_[index] = std::max(local_expiries_[index], result.send_time + duration);
  confirmer_expiries_[index] =
      std::max(confirmer_expiries_[index], claim.confirmer.reading.time + duration);
  expiry_ = get_majority_value(local_expiries_);
  confirmer_expiry_ = get_majority_value(confirmer_expiries_);
}

void Lease::compare_clocks(const LeaseResult& result, MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  const auto member = std::ranges::find(membership_, result.incarnation, &Member::incarnation);
  if (member == membership_.end()) return;
  ClockReading& reading = clock_readings_[member - membership_.begin()];
  const ClockReading previous = std::exchange(reading, make_clock_reading(result));
  if (has_local_clock_missed_time(previous, reading, /*uses_wall_clock=*/false, now) &&
      !reach_injection_point("bug_ignore_missed_time_in_renewal")) {
    has_missed_time_ = true;
  }
}

bool Lease::check_confirmation(const ConfirmationResult& result) {
  const std::lock_guard lock(mutex_);
  if (result.reading.id != binding_.reading.id) return false;
  record_reading(result.reading);
  return (result.send_time <= get_expiry() || reach_injection_point("bug_trust_confirmer_clock")) &&
         (result.reading.time <= confirmer_expiry_ ||
          reach_injection_point("bug_trust_primary_clock"));
}

void Lease::discard_grants() {
  local_expiries_.fill(MonotonicTime::min());
  confirmer_expiries_.fill(MonotonicTime::min());
  expiry_ = MonotonicTime::min();
  confirmer_expiry_ = MonotonicTime::min();
}

void Lease::record_reading(const ConfirmerReading& reading) {
  if (reading.id.run_id != binding_.reading.id.run_id) return;
  binding_.reading.time = std::max(binding_.reading.time, reading.time);
}

void LeaseTable::add_lease(std::shared_ptr<Lease> lease) {
  const std::lock_guard lock(mutex_);
  const ProposerId proposer = lease->get_proposer();
  leases_[proposer] = std::move(lease);
}

void LeaseTable::remove_lease(ProposerId proposer) {
  const std::lock_guard lock(mutex_);
  leases_.erase(proposer);
}

std::vector<std::shared_ptr<Lease>> LeaseTable::list_leases() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<Lease>> leases;
  leases.reserve(leases_.size());
  for (const auto& [proposer, lease] : leases_) leases.push_back(lease);
  return leases;
}

void LeaseTable::record_grants(const LeaseResult& result, MonotonicTime now) const {
  const std::lock_guard lock(mutex_);
  for (const LeaseClaim& claim : result.claims) {
    const auto iterator = leases_.find(claim.proposer);
    if (iterator == leases_.end()) continue;
    iterator->second->compare_clocks(result, now);
    iterator->second->record_grant(result, claim);
  }
}

void LeaseTable::set_probed_nodes(std::vector<NodeAddress> nodes) {
  const std::lock_guard lock(mutex_);
  probed_nodes_ = std::move(nodes);
}

std::vector<NodeAddress> LeaseTable::list_probed_nodes() const {
  const std::lock_guard lock(mutex_);
  return probed_nodes_;
}

void LeaseTable::set_path_delays(std::vector<PathDelay> delays) {
  const std::lock_guard lock(mutex_);
  path_delays_ = std::move(delays);
}

std::vector<PathDelay> LeaseTable::list_path_delays() const {
  const std::lock_guard lock(mutex_);
  return path_delays_;
}

void LeaseTable::record_renewals(MonotonicTime now, Duration lease_duration) {
  const std::lock_guard lock(mutex_);
  if (now >= std::exchange(renewal_deadline_, now + lease_duration)) last_pause_time_ = now;
}

MonotonicTime LeaseTable::get_last_pause_time(MonotonicTime now) const {
  const std::lock_guard lock(mutex_);
  return now >= renewal_deadline_ ? now : last_pause_time_;
}

}  // namespace keelkv::log
