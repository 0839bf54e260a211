// The leases of a data node's primaries, shared between its workers and its LeaseKeeper.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "log/protocol/messages.h"

namespace keelkv::log {

inline constexpr int kRenewalsPerLease = 6;

// The lease of one leadership. Thread-safe.
class Lease {
 public:
  struct Options {
    ShardId shard_id = 0;
    ProposerId proposer = 0;
    bool use_quorum_reads = false;
    Duration lease_duration{};
    Duration worker_stall_timeout{};
  };

  // `election_time` is when a majority's promises had arrived.
  Lease(Options options, MonotonicTime election_time);

  ProposerId get_proposer() const { return options_.proposer; }

  // From now on, only grants for `epoch` from these members count.
  void set_membership(Epoch epoch, const Membership& membership);
  std::array<NodeAddress, kMemberCount> get_nodes() const;

  // The worker shows that it is running. Renewal stops when it does not.
  void record_worker_progress(MonotonicTime now) { worker_progress_time_.store(now); }

  // Returns what to request at `now`, or nothing if the worker has stalled.
  std::optional<LeaseClaim> make_claim(MonotonicTime now) const;
  void record_grant(const LeaseResult& result, const LeaseClaim& claim);

  MonotonicTime get_confirmed_until() const { return confirmed_until_.load(); }
  // Send time of the newest request that a majority has answered.
  MonotonicTime get_majority_contact_time() const { return majority_contact_time_.load(); }

 private:
  using MemberTimes = std::array<MonotonicTime, kMemberCount>;

  const Options options_;
  std::atomic<MonotonicTime> confirmed_until_{MonotonicTime::min()};
  std::atomic<MonotonicTime> majority_contact_time_;
  std::atomic<MonotonicTime> worker_progress_time_;

  mutable std::mutex mutex_;
  Epoch epoch_ = 0;
  Membership membership_;
  MemberTimes granted_until_{};
  MemberTimes contact_times_{};
};

// Thread-safe.
class LeaseTable {
 public:
  void add_lease(std::shared_ptr<Lease> lease);
  void remove_lease(ProposerId proposer);
  std::vector<std::shared_ptr<Lease>> list_leases() const;

  // Passes each claim of `result` to its lease, if that still exists.
  void record_grants(const LeaseResult& result) const;

 private:
  mutable std::mutex mutex_;
  std::map<ProposerId, std::shared_ptr<Lease>> leases_;
};

}  // namespace keelkv::log
