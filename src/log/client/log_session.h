// This file defines one shard copy's view of its log. It follows the committed entries, campaigns
// when the lease is vacant, and as leader replicates the copy's records. Performs no I/O. Not
// thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/read_mode.h"
#include "base/space_level.h"
#include "log/client/shard_clock.h"
#include "log/protocol/entry.h"
#include "log/protocol/membership.h"

namespace keelkv::log {

class MemberClocks;

inline constexpr Lsn kNoCommitLimit = UINT64_MAX;

// A leader's statement to a gateway: the records up to `lsn` are durable in two sites, and will
// commit, once the member with `incarnation` has acknowledged them in `epoch`.
struct Offer {
  Epoch epoch = 0;
  Incarnation incarnation = 0;
  Lsn lsn = 0;

  bool operator==(const Offer&) const = default;
};

// These methods are called only from the LogClient's handle_message() and poll(), never from a
// LogSession method. The callback rule of docs/contributors/architecture.md applies. Every
// LogSession method satisfies it.
class SessionListener {
 public:
  virtual ~SessionListener() = default;

  // Precedes apply_entry() with that entry and those received behind it, which are unverified.
  virtual void prefetch_entries(std::string_view /*entries*/) {}

  // Applies the next committed entry, completely. It is not called while this copy is the leader.
  //
  // `is_own` tells a deposed leader the outcome of its uncommitted records: those in an entry with
  // `is_own` have committed, and at the first entry without it all remaining ones are lost.
  virtual void apply_entry(const EntryView& entry, bool is_own) = 0;

  // This copy has applied the whole log and committed its epoch record. It may now append.
  virtual void handle_leadership_started() = 0;

  // The leader's records up to `commit_lsn` are durable in two sites. Replicas learn that only
  // after this call returns.
  virtual void handle_commit(Lsn commit_lsn) = 0;

  // The member in the leader's site has acknowledged the uncommitted records up to `lsn`, so
  // make_offer() may cover them.
  virtual void handle_offer_available(Lsn /*lsn*/) {}

  // get_confirmed_round() has advanced toward the round passed to request_confirmation().
  virtual void handle_confirmation() = 0;

  // This copy is a follower again. It must undo its records after get_commit_lsn(). Those that
  // commit nevertheless return through apply_entry.
  virtual void handle_leadership_ended() = 0;

  // The feed cannot continue from this copy's state, and stops until restart_from(). The copy loads
  // the newest snapshot, or starts empty if get_status().snapshot.lsn is 0. If `has_diverged`,
  // the log has lost records that the copy applied, and its LSN may move backwards.
  virtual void handle_snapshot_required(bool has_diverged) = 0;

  // get_durable_lsn() may have advanced.
  virtual void handle_member_acknowledgement() {}

  // get_status() has changed.
  virtual void handle_status_changed() {}

  // get_clock() has received a sample.
  virtual void handle_clock_sample() {}
};

enum class MemberHealth : std::uint8_t {
  kUnreachable,
  kDamaged,  // Its disk was empty, corrupt or rolled back, and it has not caught up yet.
  // It could not prove its disk current, and has not yet caught up or been readmitted.
  kRecovering,
  kVoting,
};

struct MemberStatus {
  NodeAddress node;
  MemberHealth health = MemberHealth::kUnreachable;
  Position end;  // The report is up to a second old. On the leader, it covers only the synced part.
  Lsn snapshot_lsn = 0;      // It is 0 unless a copy may load the member's snapshot.
  bool is_excluded = false;  // Each of the other two members knows that it has every commit.
  // It follows another forced recovery than another member, and neither is known to be the later.
  bool has_conflicting_log = false;
  bool is_unreadable = false;  // It keeps failing to read the next entry that this copy needs.
  bool is_snapshot_corrupt = false;  // It refers to the snapshot at `snapshot_lsn`.
  bool is_promise_required = false;  // This copy can win no election without it.
  bool is_following_leader = false;  // It honors the unexpired lease of an elected leader.
  // There is no live leader, and this copy can win with such members once the leases have ended.
  bool is_in_quorum = false;

  bool operator==(const MemberStatus&) const = default;
};

// Represents committed positions that the members have lost. Each is {0, 0} if there is none.
struct CommitLoss {
  Position missing;    // No reachable member has it, so no copy can be elected.
  Position discarded;  // The copy had applied it, and then found that the log continued without it.

  bool operator==(const CommitLoss&) const = default;
};

// Routing, scheduling and monitoring use this status. Sizes and positions are up to a second old.
struct SessionStatus {
  Epoch leader_epoch = 0;   // The highest epoch known to have been won.
  std::string leader_name;  // This is the data node that won it.
  bool has_live_leader = false;
  // The copy has reached an intact member's commit LSN since it was opened or restarted.
  bool is_caught_up = false;
  std::vector<MemberStatus> members;  // It is empty until a log node has reported the membership.
  Position snapshot;                  // This is the newest on any reachable member.
  Lsn trim_lsn = 0;                   // The lowest among the reachable voting members.
  Lsn known_commit_lsn = 0;           // This is the highest that a member has reported.
  std::uint64_t log_bytes = 0;        // The largest among the reachable members.
  std::uint64_t log_bytes_after_snapshot = 0;  // This is an estimate of the part after `snapshot`.
  CommitLoss commit_loss;
  // The copy has read the log of one site, and the other two store that of another cluster.
  bool has_misidentified_cluster = false;
  // The level of the two members with the most space. The leader must refuse writes accordingly.
  SpaceLevel space_level = SpaceLevel::kAvailable;

  bool operator==(const SessionStatus&) const = default;
};

struct SessionOptions {
  ShardId shard_id = 0;
  // Log nodes to ask for the membership. One current member is enough.
  std::vector<NodeAddress> seeds;
  bool is_eligible = true;
  // A copy waits in proportion to its rank before it campaigns. 0 campaigns first.
  std::uint32_t election_rank = 0;
};

// LogClient::open_session creates a session as a follower at LSN 0. Destroying a leader releases
// its lease and calls no listener.
class LogSession {
 public:
  virtual ~LogSession() = default;

  // Returns true from handle_leadership_started until handle_leadership_ended.
  virtual bool is_leader() const = 0;

  // Returns the last committed record that this copy has applied or, as leader, written. It is
  // always the end of an entry, so it is a valid snapshot position.
  virtual Position get_commit_position() const = 0;
  Lsn get_commit_lsn() const { return get_commit_position().lsn; }

  // Returns the leader's last appended record; get_commit_lsn() on a follower. It also advances
  // without an append when the leader raises its own epoch, so do not cache it across event loop
  // callbacks.
  virtual Lsn get_last_lsn() const = 0;

  // Returns the leader's current epoch, which can rise during one leadership. On a follower, the
  // highest epoch known to have been won.
  virtual Epoch get_epoch() const = 0;

  virtual const SessionStatus& get_status() const = 0;

  // Copies `record` into the open entry and returns its LSN, get_last_lsn() + 1. The entry is sent
  // at the end of the event loop iteration.
  // Preconditions: is_leader(), and record.size() <= kMaxRecordBytes.
  Lsn append(std::string_view record) { return append_prefixed({}, record); }
  // Appends the concatenation of both arguments as one record.
  virtual Lsn append_prefixed(std::string_view prefix, std::string_view record) = 0;

  // Ends the open entry and returns the position of get_last_lsn(), for a snapshot on the leader.
  virtual Position seal_entry() = 0;

  // Size of the uncommitted records. While the backlog is full, the caller refuses new writes
  // before it executes them. append() itself never refuses.
  virtual std::uint64_t get_backlog_bytes() const = 0;
  virtual bool is_backlog_full() const = 0;
  // The backlog is full at `byte_count`, or at LogClientOptions::max_backlog_bytes if that is less.
  virtual void set_backlog_limit(std::uint64_t byte_count) = 0;

  // Returns an offer for as many uncommitted records up to `max_lsn` as the member in the leader's
  // site has acknowledged. Returns nothing if there are none, if `gateway_site` is the leader's
  // own, if either member counts toward no commit, or before the current epoch's record has
  // committed.
  virtual std::optional<Offer> make_offer(std::string_view gateway_site, Lsn max_lsn) = 0;
  // A client may know of the leader's records up to here, so no read may show an earlier state. It
  // is not a commit LSN. Returns 0 on a follower.
  virtual Lsn get_offered_lsn() const = 0;

  // A gateway needs its receipts from the log, so every member delays its trims for this copy.
  virtual void set_gateway(bool /*is_gateway*/) {}
  // Has the member in this copy's site report its acknowledgements to this copy. A report can be
  // lost, so a gateway must also learn of commits from the leader.
  virtual void set_needs_acknowledgements(bool needs_acknowledgements) = 0;
  // Returns the LSN up to which the condition of `offer` is known to hold, or 0.
  virtual Lsn get_durable_lsn(const Offer& offer) const = 0;

  // Returns the round of a read that has arrived by now.
  virtual ReadRound get_read_round() const = 0;

  // No other leader had served when the reads up to the returned round arrived, so they may be
  // answered. `now` must have been read after the last arrival. Returns 0 on a follower.
  virtual ReadRound get_confirmed_round(MonotonicTime now) = 0;

  // Confirms `round`, and keeps trying until that succeeds or leadership ends. This is cheap,
  // because the requests of all sessions in one iteration share their messages.
  virtual void request_confirmation(ReadRound round) = 0;

  // Returns whether LogClientOptions::has_local_reads is set.
  virtual bool has_local_reads() const { return false; }
  // The leader commits no record above `lsn`, until the next call or the end of its leadership.
  virtual void set_commit_limit(Lsn /*lsn*/) {}
  // Returns for how long that limit alone has prevented the next commit.
  virtual Duration get_commit_delay(MonotonicTime /*now*/) const { return {}; }
  // Returns null if the session has no members.
  virtual MemberClocks* find_member_clocks() { return nullptr; }

  // Every copy samples the wall clocks of the members periodically.
  virtual const ShardClock& get_clock() const = 0;
  // Samples them now. All requests of one iteration share a message to each member.
  virtual void request_clock_samples() = 0;

  // Starts a planned handover. The caller has stopped executing commands. Leadership ends once the
  // appended records have committed, or after one lease. The copy on data node `successor_name`, if
  // any, campaigns first.
  virtual void release_leadership(std::string successor_name) = 0;

  // An ineligible copy never campaigns. Does not end a leadership.
  virtual void set_eligible(bool is_eligible) = 0;
  virtual void set_election_rank(std::uint32_t election_rank) = 0;
  virtual void set_seeds(std::vector<NodeAddress> seeds) = 0;

  // A paused follower receives no entry and does not campaign.
  virtual void pause_feed() = 0;
  virtual void resume_feed() = 0;

  // Continues the feed, paused or not, after `position`: that of a loaded snapshot, or {0, 0}.
  // Precondition: !is_leader().
  virtual void restart_from(Position position) = 0;

  // Moves the member in node.site to `node`: copies the log there, switches, and deletes the old
  // copy. Only a leader acts, and forgets the request when its leadership ends. Idempotent; done
  // once get_status() lists `node` as voting.
  virtual void replace_member(NodeAddress node) = 0;

  // Deletes the copy of the log that an interrupted move has left on `node`, as soon as the member
  // in that site votes. Only a leader acts. Does nothing if `node` is a member or is becoming one.
  virtual void discard_former_member(NodeAddress node) = 0;

  // Returns what a log node needs to recognize records that this log has lost, for
  // LogClient::delete_log. The result is empty on a follower.
  virtual std::string encode_lineage() const { return {}; }

  // Lets this copy win an election during the next few seconds with any two reachable members,
  // whatever they have lost. Acknowledged writes may be discarded. The election waits for the log
  // nodes in `required_nodes`, and for every one that is connected.
  virtual void force_recover(const std::vector<std::string>& required_nodes) = 0;
};

}  // namespace keelkv::log
