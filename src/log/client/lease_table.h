// The leases of a data node's primaries, shared between its workers and its LeaseKeeper.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "log/client/clock_reading.h"
#include "log/client/path_monitor.h"
#include "log/protocol/messages.h"

namespace keelkv::log {

// Represents the lease of one leadership. Thread-safe.
class Lease {
 public:
  struct Options {
    ShardId shard_id = 0;
    ProposerId proposer = 0;
    ReadMode read_mode = ReadMode::kConfirmed;
    Duration lease_duration{};
    Duration worker_stall_timeout{};
  };

  // `election_time` is when a majority's promises had arrived.
  Lease(Options options, MonotonicTime election_time);

  ProposerId get_proposer() const { return options_.proposer; }

  // From now on, only grants for `epoch` from these members count.
  void set_membership(Epoch epoch, const Membership& membership);
  std::array<NodeAddress, kMemberCount> get_nodes() const;
  // While `is_ignored`, new grants from the member at `index` do not count.
  void set_grantor_ignored(std::size_t index, bool is_ignored) {
    is_grantor_ignored_[index].store(is_ignored);
  }

  // From now on, only grants that are bound to `reading.id`, which may be invalid, count.
  void bind_confirmer(const ConfirmerReading& reading);
  // From now on, only grants that were requested with `duration` count.
  void set_duration(Duration duration);

  // The worker shows that it is running. Renewal stops when it does not.
  void record_worker_progress(MonotonicTime now) { worker_progress_time_.store(now); }

  // Returns what to request at `now`, or nothing if the worker has stalled.
  std::optional<LeaseClaim> make_claim(MonotonicTime now) const;
  void record_grant(const LeaseResult& result, const LeaseClaim& claim);
  // Call this before record_grant(), with the time at which `result` has arrived.
  void compare_clocks(const LeaseResult& result, MonotonicTime now);
  // Returns true once a member's clock has shown that the local one has missed time. The holder
  // would have timed out by then, so no further grant counts.
  bool has_missed_time() const { return has_missed_time_.load(); }

  // Returns until when a majority's grants hold, if the local clock is correct.
  MonotonicTime get_expiry() const { return expiry_.load(); }
  // Returns the highest round in which a majority has granted the lease.
  ReadRound get_quorum_round() const { return quorum_round_.load(); }
  // Returns true if the lease held on the local clock when the request of `result` was sent, and on
  // the bound confirmer's clock when it answered. Later renewals count from that answer.
  bool check_confirmation(const ConfirmationResult& result);

  // Returns the send time of the newest request that a majority has answered.
  MonotonicTime get_majority_contact_time() const { return majority_contact_time_.load(); }

 private:
  using MemberTimes = std::array<MonotonicTime, kMemberCount>;

  // These require `mutex_`.
  void discard_grants();
  void record_reading(const ConfirmerReading& reading);

  const Options options_;
  std::atomic<MonotonicTime> expiry_{MonotonicTime::min()};
  std::atomic<ReadRound> quorum_round_{0};
  std::atomic<MonotonicTime> majority_contact_time_;
  std::atomic<MonotonicTime> worker_progress_time_;
  std::array<std::atomic<bool>, kMemberCount> is_grantor_ignored_{};
  std::atomic<bool> has_missed_time_ = false;

  mutable std::mutex mutex_;
  Epoch epoch_ = 0;
  Membership membership_;
  ConfirmerBinding binding_;
  MemberTimes local_expiries_{};
  MemberTimes confirmer_expiries_{};  // These times are on the confirmer's clock.
  MonotonicTime confirmer_expiry_ = MonotonicTime::min();
  std::array<ReadRound, kMemberCount> granted_rounds_{};
  std::array<ClockReading, kMemberCount> clock_readings_;
  MemberTimes contact_times_{};
};

// Thread-safe.
class LeaseTable {
 public:
  void add_lease(std::shared_ptr<Lease> lease);
  void remove_lease(ProposerId proposer);
  std::vector<std::shared_ptr<Lease>> list_leases() const;

  // Passes each claim of `result` to its lease, if that still exists.
  void record_grants(const LeaseResult& result, MonotonicTime now) const;

  // The LeaseKeeper times its paths to these nodes, in addition to those that grant a lease.
  void set_probed_nodes(std::vector<NodeAddress> nodes);
  std::vector<NodeAddress> list_probed_nodes() const;
  void set_path_delays(std::vector<PathDelay> delays);
  std::vector<PathDelay> list_path_delays() const;

  // A pause is a time in which the LeaseKeeper has sent no renewals for `lease_duration`.
  void record_renewals(MonotonicTime now, Duration lease_duration);
  // Returns `now` until the LeaseKeeper has resumed, because other threads can resume before it.
  MonotonicTime get_last_pause_time(MonotonicTime now) const;

 private:
  mutable std::mutex mutex_;
  std::map<ProposerId, std::shared_ptr<Lease>> leases_;
  std::vector<NodeAddress> probed_nodes_;
  std::vector<PathDelay> path_delays_;
  MonotonicTime renewal_deadline_ = MonotonicTime::max();
  MonotonicTime last_pause_time_ = MonotonicTime::min();
};

}  // namespace keelkv::log
