// The messages of the log protocol. Those with kHasSchema are encoded as messages.proto defines,
// and the frequent ones compactly, by base/codec.h. Append, FeedData and ReadResult are followed by
// a payload of encoded entries. docs/contributors/log-protocol.md describes the exchanges.
#pragma once

#include <boost/mp11/algorithm.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/clock.h"
#include "base/read_mode.h"
#include "base/space_level.h"
#include "log/protocol/entry.h"
#include "log/protocol/environment.h"
#include "log/protocol/epoch_history.h"
#include "log/protocol/exclusion.h"
#include "log/protocol/lease.h"
#include "log/protocol/membership.h"

namespace keelkv::log {

// This is the service name in the peer handshake.
inline constexpr std::string_view kLogServiceName = "log";

// Holds what an acceptor persists about a log, besides its entries.
struct AcceptorState {
  static constexpr std::size_t kReleasedFieldCount = 7;
  Epoch promised_epoch = 0;
  ProposerId promised_proposer = 0;
  Membership membership = Membership();  // g++ 12 crashes in Boost.PFR without this initializer.
  // This node last caught up under this incarnation and generation. It votes while both match.
  Incarnation voting_incarnation = 0;
  Epoch voting_generation = 0;
  Epoch followed_epoch = 0;  // This is the epoch of the last leader that this node has accepted.
  bool is_damaged = false;   // It has lost data, or never had it, and has not caught up since.

  // A former member keeps an empty log with the epoch and the members that replaced it. If it
  // forgot them, it could form a quorum of an old membership with another former member.
  bool is_tombstone() const { return promised_epoch > 0 && promised_proposer == 0; }
  // This is the latest position beyond its own log that a leader or a copy has reported as
  // committed.
  Position reported_commit;
  std::optional<Exclusion> exclusion;  // The leader of followed_epoch has this exclusion.
  // This is the last epoch with that exclusion whose epoch record is known to have committed. It is
  // 0 once the node has promised an epoch with any other exclusion, or with none.
  Epoch exclusion_commit_epoch = 0;
  Epoch read_promise_epoch = 0;  // This is the highest Lead::read_promise_epoch.

  bool operator==(const AcceptorState&) const = default;
};

// Returns true if the node with `state` and `incarnation` is the predecessor of `successor`, has
// lost nothing since it voted, and has promised for no other successor.
bool can_vote_for(const AcceptorState& state, Incarnation incarnation, const Member& successor);

// One log as one log node sees it.
struct LogStatus {
  static constexpr bool kHasSchema = true;
  Incarnation incarnation = 0;
  std::uint64_t sequence = 0;  // Orders the statuses of one incarnation.
  bool exists = false;
  AcceptorState state;
  Position start;
  Position end;
  Position snapshot;
  Lsn commit_lsn = 0;
  std::uint64_t size_bytes = 0;
  LeaseStatus lease;  // Until it ends, the node promises no proposer but state.promised_proposer.
  // This is the last elected leader that the node has heard from since it started.
  Epoch leader_epoch = 0;
  std::string leader_name;
  std::string successor_name;  // The leader named this node when it released its lease.
  Position latest_commit;  // This is the latest committed position that it has stored or heard of.
  std::uint64_t synced_sequence = 0;
  TieBreaker tie_breaker;  // This is one of the watchers that have offered to be one.
  SpaceLevel space_level = SpaceLevel::kAvailable;
  Epoch watcher_epoch = 0;  // This is the highest Watch::leader_epoch among its watchers.
  std::string cluster_id;   // See LogStorage::get_cluster_id().
  bool is_snapshot_corrupt = false;
  bool has_explicit_machine = false;  // The node's configuration sets `machine`.
  // This is the last Watch::shard_time plus the node's elapsed time since, or its wall clock if it
  // has received none and follows no leader.
  UnixMilliseconds shard_time = 0;
  // The node has acknowledged no later position. It is {0, 0} if that is unknown.
  Position acknowledged_end;
  Position witnessed_commit;  // This is the highest Watch::witnessed_commit among its watchers.
  // This is the highest get_epoch_time() of a forced recovery that any log of the node has
  // followed, or 0. Release 0.5 reports nothing.
  std::optional<std::uint64_t> last_recovery_time;
};

// Asks for the status once.
struct StatusRequest {
  static constexpr bool kHasSchema = true;
  std::uint64_t request_id = 0;
  bool is_identity_check = false;  // A node answers this even during its own IdentityCheck.
};

struct StatusResult {
  static constexpr bool kHasSchema = true;
  std::uint64_t request_id = 0;
  LogStatus status;
  MonotonicTime node_time = {};  // This is the log node's elapsed-time clock when it answered.
  bool is_cluster_id_required = false;  // See LogStorage::is_cluster_id_required().
};

// Represents the last journal record that a log node has reported as synced.
struct SyncMark {
  Incarnation incarnation = 0;
  std::uint64_t synced_sequence = 0;
  std::uint64_t nonce = 0;  // It is random. It seeds the next incarnation of a reverted node.
  // This is LogStatus::last_recovery_time when the node reported `synced_sequence`.
  std::optional<std::uint64_t> last_recovery_time;

  // Returns true if the node has followed a forced recovery since it reported this mark.
  bool precedes_recovery(std::optional<std::uint64_t> recovery_time) const {
    return last_recovery_time && last_recovery_time < recovery_time;
  }
};

// Asks for a LogStatus now and after every important change. It is repeated periodically.
struct Watch {
  static constexpr bool kHasSchema = true;
  // Identifies a feed of the committed entries after `position`. 0 ends the feed.
  std::uint64_t feed_id = 0;
  Position position;
  // The node stops sending once the feed's payloads add up to this.
  std::uint64_t byte_limit = 0;
  Position commit;  // This is the last position that the copy has applied.
  // A node that is behind this mark has been reverted together with its restart proof.
  SyncMark sync_mark;
  bool is_member = false;    // The copy counts the node among the members.
  TieBreaker tie_breaker;    // This is the copy itself, if it is eligible and in the node's site.
  MachineId machine_id = 0;  // The copy runs on this machine.
  bool needs_acknowledgements = false;  // The copy asks for an AcknowledgementReport per sync.
  // The highest epoch that the copy knows to have been won. It recognizes no leader of a lower one.
  Epoch leader_epoch = 0;
  std::string cluster_id;   // The copy belongs to this cluster. It is empty if that is unknown.
  bool is_gateway = false;  // The copy forwards requests, and needs their receipts from the log.
  UnixMilliseconds shard_time = 0;  // It is 0 unless the copy leads and has verified the member.
  // The member advances its LogStatus::shard_time to this. It is 0 unless this connection shows
  // that the member's clock has fallen behind without a revert.
  UnixMilliseconds min_shard_time = 0;
  // The copy has applied this position before a restart, and not since. Unlike `commit` it is not
  // stored, because it may belong to an earlier log with the same shard ID.
  Position witnessed_commit;
};

struct Unwatch {
  static constexpr bool kHasSchema = true;
};

struct FeedCredit {
  std::uint64_t feed_id = 0;
  std::uint64_t byte_limit = 0;
};

enum class FeedState : std::uint8_t {
  kBehind,      // More committed entries follow.
  kCurrent,     // The feed has reached the node's commit LSN.
  kTrimmed,     // The next entry was trimmed.
  kDiverged,    // The log does not contain Watch::position.
  kUnreadable,  // The next entry could not be read from disk.
};

struct FeedData {
  std::uint64_t feed_id = 0;
  Lsn previous_lsn = 0;
  FeedState state = FeedState::kBehind;
};

// Asks for a promise. It is answered with PrepareResult.
struct Prepare {
  static constexpr bool kHasSchema = true;
  Epoch epoch = 0;
  ProposerId proposer = 0;
  // An acceptor that knows a newer member refuses the request.
  Membership known_membership = Membership();
  Membership proposed_membership = Membership();
  LeaseEvidence lease_evidence;
  std::optional<Exclusion> exclusion;
  // `known_membership` includes the members of this won epoch. It therefore overrules what an
  // acceptor has promised up to that epoch, as that epoch's Lead would.
  Epoch elected_epoch = 0;
};

struct PrepareResult {
  static constexpr bool kHasSchema = true;
  Epoch epoch = 0;
  bool is_promised = false;
  LogStatus status;      // A promise and the log that it describes are durable.
  EpochHistory history;  // This is the history of that log. It is empty in a refusal.
};

// Announces an elected leader, and starts or restarts its stream of appends.
struct Lead {
  static constexpr bool kHasSchema = true;
  Epoch epoch = 0;
  ProposerId proposer = 0;
  std::string leader_name;
  Membership membership = Membership();
  Incarnation learner = 0;  // A future member, which copies the log and does not vote.
  Position base;            // The leader can send what follows. The rest comes from a peer.
  Position commit;
  EpochHistory history;
  std::optional<Exclusion> exclusion;
  // The highest LSN that any incarnation of the member has acknowledged in earlier epochs of this
  // leader's term, or may have acknowledged to a gateway. It is empty in the term's first epoch.
  std::optional<Lsn> acknowledged_lsn;
  // The leader admits only the writes that this level allows, so a member up to it takes them all.
  SpaceLevel space_level = SpaceLevel::kAvailable;
  // This is the latest epoch whose leader may let replicas answer reads, or 0. Unless a later epoch
  // has a commit, a successor must wait for kReadPromiseDuration.
  Epoch read_promise_epoch = 0;
};

// Represents the conditional append. Without a payload it only announces `commit_lsn`.
struct Append {
  Epoch epoch = 0;
  Position previous;
  Lsn commit_lsn = 0;
  Duration max_sync_delay{};  // Version 0.2 sets this hint, and members ignore it.
};

enum class AppendOutcome : std::uint8_t {
  kAcknowledged,  // `durable_lsn` or, during catch-up, `matched_lsn` has advanced.
  kLeadAccepted,
  kRejected,  // The append did not continue the log, or the disk is busy.
};

struct AppendResult {
  Epoch epoch = 0;
  Incarnation incarnation = 0;
  AppendOutcome outcome = AppendOutcome::kAcknowledged;
  Lsn matched_lsn = 0;  // The log is known to equal the leader's up to here.
  Lsn durable_lsn = 0;  // This is the synced part of that.
};

// An AppendResult as a gateway receives it.
struct Acknowledgement {
  ShardId shard_id = 0;
  Epoch epoch = 0;
  Incarnation incarnation = 0;
  Lsn durable_lsn = 0;
};

struct AcknowledgementReport {
  std::vector<Acknowledgement> acknowledgements;
};

// Gives up the lease of all of the proposer's epochs up to `epoch`.
struct Release {
  static constexpr bool kHasSchema = true;
  Epoch epoch = 0;
  ProposerId proposer = 0;
  std::string successor_name;
};

// Reads entries. An election's winner reads the log that it adopts, and a member that lags reads
// committed entries from a peer. It is answered only while `epoch` is the promised one.
struct ReadRequest {
  static constexpr bool kHasSchema = true;
  Epoch epoch = 0;
  Position previous;
  Lsn last_lsn = 0;
  bool is_catch_up = false;
  // Further results follow the first until their payloads add up to this.
  std::uint64_t max_bytes = 0;
};

enum class ReadOutcome : std::uint8_t { kSucceeded, kTrimmed, kDiverged, kUnavailable };

struct ReadResult {
  Epoch epoch = 0;
  Lsn previous_lsn = 0;
  ReadOutcome outcome = ReadOutcome::kUnavailable;
  bool is_last = true;  // No further result follows for this request.
};

struct LeaseClaim {
  ShardId shard_id = 0;
  Epoch epoch = 0;
  ProposerId proposer = 0;
  // In a request: false only tests the connection, and extends nothing. In a result: the lease was
  // extended by a voting member.
  bool is_binding = false;
  ConfirmerBinding confirmer;
};

// Renews the leases of many shards. With no claims it is a ping.
struct LeaseRequest {
  MonotonicTime send_time;
  std::vector<LeaseClaim> claims;
  ReadRound round = 0;  // The reads that a quorum of grants confirms. It is 0 if there are none.
};

struct LeaseResult {
  MonotonicTime send_time;
  Incarnation incarnation = 0;
  Duration lease_duration{};
  std::vector<LeaseClaim> claims;  // These are those whose proposer still holds the node's promise.
  MachineId machine_id = 0;
  UnixMilliseconds unix_time = 0;  // This is the node's wall clock when it answered.
  ReadRound round = 0;
  ConfirmerReading reading;
};

// Asks for a reading of the node's elapsed-time clock. One request serves all shards of a worker,
// and the node answers it without looking at any log.
struct ConfirmationRequest {
  ReadRound round = 0;
  MonotonicTime send_time;
};

struct ConfirmationResult {
  ReadRound round = 0;
  MonotonicTime send_time;
  ConfirmerReading reading;
  MachineId machine_id = 0;
};

// Creates a log. The incarnations that `membership` names vote at once.
struct CreateLog {
  static constexpr bool kHasSchema = true;
  Membership membership = Membership();
};

struct DeleteLog {
  static constexpr bool kHasSchema = true;
  // This is not 0 if the sender is a leader whose `membership` does not include the node. Unless
  // the node knows a later epoch, it then replaces the log with a tombstone.
  Epoch leader_epoch = 0;
  Membership membership = Membership();
  EpochHistory history;  // This is the history of the leader's log.

  // The history says nothing about a member that has followed a later leader.
  bool covers_epoch(Epoch followed_epoch) const {
    return !history.starts.empty() && followed_epoch <= history.starts.back().epoch;
  }
};

// New alternatives go at the end.
using MessageBody =
    std::variant<Append, AppendResult, FeedData, FeedCredit, LeaseRequest, LeaseResult, Watch,
                 Unwatch, StatusRequest, LogStatus, Prepare, PrepareResult, Lead, Release,
                 ReadRequest, ReadResult, CreateLog, DeleteLog, StatusResult, ConfirmationRequest,
                 ConfirmationResult, AcknowledgementReport>;

struct Message {
  // An implicit constructor would clear all 2 KiB of `body`.
  Message();

  ShardId shard_id = 0;  // A message that concerns many shards leaves it 0.
  MessageBody body;
  std::string_view payload;
};

// Returns nothing if `bytes` is malformed. The payload points into `bytes`.
std::optional<Message> decode_message(std::string_view bytes);

struct MessageHeader {
  ShardId shard_id = 0;
  std::size_t body_index = 0;

  template <typename Body>
  bool has_body() const {
    return body_index == boost::mp11::mp_find<MessageBody, Body>::value;
  }
};

// Decodes only the start of a message, whose body may still be malformed.
std::optional<MessageHeader> decode_message_header(std::string_view bytes);

// Encodes messages into a reused buffer and sends them.
class MessageSender {
 public:
  explicit MessageSender(Environment& environment) : environment_(environment) {}

  void send(ConnectionId connection, ShardId shard_id, const MessageBody& body,
            std::string_view payload = {});

 private:
  Environment& environment_;
  std::string head_;
};

}  // namespace keelkv::log
