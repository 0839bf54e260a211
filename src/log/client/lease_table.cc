#include "log/client/lease_table.h"

#include <algorithm>

namespace keelkv::log {
namespace {

// The holder counts this share of a lease, which allows for clock rates that differ by 10%.
constexpr int kUsableLeasePercent = 90;

// Returns the latest time that a majority of `times` has reached.
MonotonicTime get_majority_time(std::array<MonotonicTime, kMemberCount> times) {
  std::ranges::sort(times, std::greater{});
  return times[kQuorumSize - 1];
}

}  // namespace

Lease::Lease(Options options, MonotonicTime election_time)
    : options_(options),
      majority_contact_time_(election_time),
      worker_progress_time_(election_time) {}

void Lease::set_membership(Epoch epoch, const Membership& membership) {
  const std::lock_guard lock(mutex_);
  epoch_ = epoch;
  membership_ = membership;
  granted_until_.fill(MonotonicTime::min());
  contact_times_.fill(MonotonicTime::min());
}

std::array<NodeAddress, kMemberCount> Lease::get_nodes() const {
  const std::lock_guard lock(mutex_);
  std::array<NodeAddress, kMemberCount> nodes;
  std::ranges::transform(membership_, nodes.begin(), &Member::node);
  return nodes;
}

std::optional<LeaseClaim> Lease::make_claim(MonotonicTime now) const {
  if (now - worker_progress_time_.load() > options_.worker_stall_timeout) return std::nullopt;
  // A leader that can send but not receive must let its lease expire, or it would block failover.
  const bool hears_majority = now - get_majority_contact_time() < options_.lease_duration;
  const std::lock_guard lock(mutex_);
  return LeaseClaim{options_.shard_id, epoch_, options_.proposer, hears_majority};
}

void Lease::record_grant(const LeaseResult& result, const LeaseClaim& claim) {
  const std::lock_guard lock(mutex_);
  const auto member = std::ranges::find(membership_, result.incarnation, &Member::incarnation);
  if (claim.epoch != epoch_ || member == membership_.end()) return;
  const auto index = static_cast<std::size_t>(member - membership_.begin());

  contact_times_[index] = std::max(contact_times_[index], result.send_time);
  majority_contact_time_ = std::max(get_majority_contact_time(), get_majority_time(contact_times_));
  if (!claim.is_binding) return;

  const Duration usable_duration =
      options_.use_quorum_reads ? Duration{} : result.lease_duration * kUsableLeasePercent / 100;
  granted_until_[index] = std::max(granted_until_[index], result.send_time + usable_duration);
  confirmed_until_ = std::max(get_confirmed_until(), get_majority_time(granted_until_));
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

void LeaseTable::record_grants(const LeaseResult& result) const {
  const std::lock_guard lock(mutex_);
  for (const LeaseClaim& claim : result.claims) {
    const auto iterator = leases_.find(claim.proposer);
    if (iterator != leases_.end()) iterator->second->record_grant(result, claim);
  }
}

}  // namespace keelkv::log
