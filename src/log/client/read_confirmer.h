// Decides up to which round a leader may answer reads, and sends what is needed to advance that:
// a request to the confirmer, the member in the leader's own site, or else a quorum round.
#pragma once

#include <vector>

#include "log/client/client_context.h"

namespace keelkv::log {

class ReadConfirmer {
 public:
  // `context` and `lease` must outlive this object.
  ReadConfirmer(ClientContext& context, ShardId shard_id, Lease& lease);

  void set_members(const Membership& membership);
  // `status` is that of the member in this copy's site.
  void record_confirmer_status(const LogStatus& status);

  // No other leader had served when the reads up to the returned round arrived. `now` must have
  // been read after the last arrival.
  ReadRound get_confirmed_round(MonotonicTime now);

  // Works toward the confirmation of `round`. Returns true if poll() has to be called.
  bool request_round(ReadRound round);
  bool is_pending() const { return confirmed_round_ < requested_round_; }
  // Returns whether the confirmed round has advanced toward a request since the last call.
  bool take_progress(MonotonicTime now);

  // Has the next poll() renew the lease, ahead of the LeaseKeeper.
  void schedule_renewal() { is_renewal_due_ = true; }

  // Returns when to call it again.
  MonotonicTime poll(MonotonicTime now);

 private:
  void update_binding();
  MonotonicTime continue_request(MonotonicTime now);
  void start_quorum_round(MonotonicTime now);

  ClientContext& context_;
  const ShardId shard_id_;
  const ReadMode mode_;
  Lease& lease_;
  std::vector<ConnectionHandle> connections_;  // These connect to the members.
  // This connects to the confirmer. It is null with ReadMode::kLease.
  ConfirmationChannel* channel_ = nullptr;
  ConfirmerId bound_id_;
  MachineId explicit_machine_id_ = 0;  // The configuration of the confirmer names this machine.
  bool can_use_confirmer_ = false;

  ReadRound requested_round_ = 0;
  ReadRound confirmed_round_ = 0;
  ReadRound reported_round_ = 0;
  ReadRound last_quorum_round_ = 0;
  MonotonicTime quorum_retry_time_;
  bool is_renewal_due_ = false;
};

}  // namespace keelkv::log
