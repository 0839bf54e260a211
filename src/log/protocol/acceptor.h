// The rules by which a log node promises, grants leases and stores entries for one log. It sends
// nothing: the caller answers, and waits for the storage to sync where a method says so.
#pragma once

#include <optional>
#include <string>

#include "log/protocol/lease_grant.h"
#include "log/protocol/log_storage.h"
#include "log/protocol/messages.h"

namespace keelkv::log {

class Acceptor {
 public:
  // The referenced arguments must outlive the acceptor, whose log is absent until load().
  Acceptor(ShardId shard_id, const std::string& node_name, LeaseGrantor& lease_grantor,
           LogStorage& storage);

  // Resumes the stored log after a start of the node at `now`.
  Status load(MonotonicTime now);

  // Returns nullptr if the log is absent.
  StoredLog* get_log() const { return log_; }
  // Changes whenever the log is deleted, which invalidates reads in progress.
  std::uint64_t get_deletion_count() const { return deletion_count_; }
  const AcceptorState& get_state() const { return state_; }
  LogStatus get_status(MonotonicTime now) const;
  bool is_voting() const;
  bool contains(Position position) const;

  // The epoch whose appends are accepted, or 0.
  Epoch get_accepted_epoch() const {
    return leader_epoch_ == state_.promised_epoch ? leader_epoch_ : Epoch();
  }
  Lsn get_commit_lsn() const { return commit_lsn_; }
  // The log is known to equal that of the accepted epoch's leader up to here.
  Lsn get_matched_lsn() const { return matched_lsn_; }
  // The leader cannot send the entries up to here, so they have to come from a peer.
  Lsn get_catch_up_lsn() const { return get_accepted_epoch() == 0 ? Lsn() : catch_up_lsn_; }
  const LeaseGrant& get_lease() const { return lease_; }

  void create_log(const Membership& membership);
  void delete_log(const DeleteLog& request);
  void mark_damaged();
  // Truncates the log before the entry at `first_lsn`, which no member can read, and marks it as
  // damaged. Returns false if that entry is known to be committed, or a leader may still send it.
  bool discard_unreadable_entries(Lsn first_lsn);
  // Remembers that `position` is committed, so that no election adopts a log that ends before it.
  void record_reported_commit(Position position);

  // Returns whether it has promised. The promise may be reported only after a sync.
  bool promise(const Prepare& prepare, MonotonicTime now);

  // These return whether they accepted. get_matched_lsn() may be acknowledged only after a sync.
  bool accept_leader(const Lead& lead, MonotonicTime now);
  bool append(const Append& request, std::string_view entries);
  bool append_from_peer(std::string_view entries);

  // Call after entries of the leader's log were appended to the storage, right after the matched
  // LSN.
  void match_appended_segment();

  // Skips to the stored snapshot if that helps the catch-up.
  void install_snapshot();

  // Returns the claim to report back, or nothing if its proposer has lost the promise.
  std::optional<LeaseClaim> renew_lease(LeaseClaim claim, MonotonicTime now);
  bool release_lease(const Release& release);
  bool revoke_lease(const ConfirmerId& confirmer_id) { return lease_.revoke(confirmer_id); }

 private:
  const Member* find_own_member(const Membership& membership) const;
  bool is_predecessor_in(const Membership& membership) const;
  void write_state(const AcceptorState& state);
  bool reconcile_with_leader(const Lead& lead, bool is_obsolete);
  // Deletes the log, or quarantines it if the leader's log may lack an acknowledged write.
  void discard_log(const Membership& leader_membership, const EpochHistory& leader_history);
  void record_promise(Epoch epoch, ProposerId proposer, const Membership& membership,
                      const std::optional<Exclusion>& exclusion, bool is_elected);
  void record_read_promise_epoch(Epoch epoch);
  void extend_lease(MonotonicTime now);
  void skip_to_snapshot();
  void match_position(Position position);
  bool store_entries(std::string_view entries, Lsn max_lsn);
  void apply_match_progress();
  bool has_caught_up() const;
  void record_exclusion_commit();

  const ShardId shard_id_;
  const std::string& node_name_;
  LogStorage& storage_;
  StoredLog* log_ = nullptr;
  std::uint64_t deletion_count_ = 0;
  AcceptorState state_;
  Lsn commit_lsn_ = 0;

  Epoch leader_epoch_ = 0;
  std::string leader_name_;
  SpaceLevel leader_space_level_ = SpaceLevel::kAvailable;
  Lsn leader_commit_lsn_ = 0;
  Lsn matched_lsn_ = 0;
  Lsn catch_up_lsn_ = 0;
  std::optional<Lsn> acknowledged_lsn_;  // The Lead message of leader_epoch_ carried this LSN.

  LeaseGrant lease_;
  // Every promise from this epoch on went to state_.promised_proposer.
  Epoch term_start_epoch_ = 0;
  Epoch released_epoch_ = 0;  // state_.promised_proposer has released this epoch.
  std::string successor_name_;
};

}  // namespace keelkv::log
