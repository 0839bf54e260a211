// Streams a leader's entries to the members, and derives the commit position from their
// acknowledgements. A member that needs entries which have left the buffer reads them from a peer.
#pragma once

#include <optional>
#include <vector>

#include "log/client/client_context.h"
#include "log/client/entry_buffer.h"
#include "log/client/member_tracker.h"

namespace keelkv::log {

class Replicator {
 public:
  // `commit` is the end of the committed entries that the leader has applied.
  Replicator(ClientContext& context, ShardClock& clock, const MemberTracker& members,
             ShardId shard_id, ProposerId proposer, Position commit);

  const EntryBuffer& get_buffer() const { return buffer_; }
  Epoch get_epoch() const { return epoch_; }
  const Membership& get_membership() const { return membership_; }
  const EpochHistory& get_history() const { return history_; }
  Position get_commit_position() const { return commit_; }
  std::uint64_t get_backlog_bytes() const { return buffer_.get_size_bytes() - retained_bytes_; }
  // When a member last gained on another, or the log was last found fully committed.
  MonotonicTime get_progress_time() const { return progress_time_; }
  ConnectionId get_connection(std::size_t index) const {
    return streams_[index].connection.get_id();
  }

  // Returns what the member at `index` has acknowledged in this epoch, or 0.
  Lsn get_durable_lsn(std::size_t index) const { return streams_[index].durable_lsn; }

  // Returns the highest LSN that an offer can cover, or 0 if no offer is possible.
  Lsn get_offerable_lsn() const;
  // LogSession documents these two.
  std::optional<Offer> make_offer(std::string_view gateway_site, Lsn max_lsn);
  Lsn get_offered_lsn() const { return offered_lsn_; }

  // Adds an uncommitted entry of an earlier leader. Precondition: no epoch has started.
  void adopt_entry(const EntryView& entry) { buffer_.append_entry(entry); }

  // Sets the history of the adopted log. Precondition: no epoch has started.
  void adopt_history(EpochHistory history) { history_ = std::move(history); }

  // Returns the checksums of the uncommitted entries that may have been sent, the last one first.
  std::vector<std::uint64_t> list_uncommitted_checksums() const;
  // Returns true if a member holds records of this epoch that this leader has not written, which
  // shows that the leader's machine was reverted.
  bool has_lost_records() const { return has_lost_records_; }

  // Appends the record of a won epoch, and restarts the streams to the members.
  void start_epoch(Epoch epoch, const Membership& membership,
                   const std::optional<Exclusion>& exclusion, MonotonicTime now);

  Lsn append(std::string_view record, std::string_view prefix = {}) {
    buffer_.append_record(record, prefix);
    if (buffer_.get_open_entry_bytes() >= kTargetEntryBytes) [[unlikely]]
      seal_entry();
    return buffer_.get_last_lsn();
  }
  void seal_entry(bool disputes_earlier_times = false);

  // Takes note of a snapshot on a member. It can cover adopted entries, and a member may need it to
  // catch up before the epoch record can commit.
  void record_snapshot(Position position) {
    if (position > snapshot_ && buffer_.contains(position)) snapshot_ = position;
  }

  // Tells the members that the leader now admits only the writes that `level` allows.
  void set_space_level(SpaceLevel level);
  SpaceLevel get_space_level() const { return space_level_; }

  // A learner receives the log like a member, but does not count toward commits.
  void set_learner(const NodeAddress& node, Incarnation incarnation);
  bool is_learner_current() const;

  // Returns whether the commit position has advanced.
  bool handle_append_result(ConnectionId connection, const AppendResult& result, MonotonicTime now);
  // LogSession documents these two. A higher limit takes effect at the next advance_commit().
  void set_commit_limit(Lsn lsn) { commit_limit_ = lsn; }
  // Commits nothing until the next set_commit_limit(), because the leader of `epoch` may have made
  // promises. The members learn of `epoch`, so that one with an empty disk can report it too.
  void await_read_promises(Epoch epoch) {
    commit_limit_ = 0;
    earlier_read_promise_epoch_ = epoch;
  }
  Duration get_commit_delay(MonotonicTime now) const {
    return limited_since_ ? now - *limited_since_ : Duration();
  }
  // Returns whether the limit has kept durable records from committing.
  bool is_commit_limited() const { return limited_since_.has_value(); }
  // Returns whether the commit position has advanced.
  bool advance_commit(MonotonicTime now);
  void handle_connection_change(ConnectionId connection);
  // Starts the streams of members that have been verified, and stops those that no longer are.
  void apply_verifications();

  // Sends new entries, repeats what seems lost, and returns when to call it again.
  MonotonicTime poll(MonotonicTime now);

  // Sends the commit position, and any deferred entries up to it, to every member that lacks them.
  void announce_commit();
  // Call about once a second. Repeats announcements that may have been lost, and frees memory.
  void run_maintenance();

  // Drops the entries that no member needs. Adopted entries must have been applied first.
  void release_entries();

 private:
  enum class StreamState : std::uint8_t {
    kStreaming,
    kRestarting,  // Waits for the answer to a Lead.
    kCatchingUp,  // The member reads from a peer until it reaches the buffer.
  };

  struct Stream {
    ConnectionHandle connection;
    // It receives each Lead until the member votes, so that the member can catch up from it.
    std::optional<ConnectionHandle> predecessor_connection;
    Incarnation incarnation = 0;
    bool is_excluded = false;
    // This is never true for an excluded or unverified member, which receives nothing.
    bool is_connected = false;
    std::optional<Lsn> acknowledged_lsn;  // See Lead::acknowledged_lsn.
    StreamState state = StreamState::kRestarting;
    Lsn sent_lsn = 0;
    Lsn matched_lsn = 0;
    Lsn durable_lsn = 0;
    Lsn offered_lsn = 0;  // It was offered to a gateway in the member's site.
    Lsn announced_commit_lsn = 0;
    Lsn catch_up_lsn = 0;  // This is Lead::base as last sent.
    // While streaming, when the unacknowledged entries count as lost. Otherwise, the next Lead.
    MonotonicTime deadline = MonotonicTime::min();
    int restart_count = 0;  // Any progress resets the count.
  };

  bool is_learner(const Stream& stream) const { return &stream == streams_.data() + kMemberCount; }
  bool can_send(const Stream& stream) const;
  Stream make_stream(const NodeAddress& node, Incarnation incarnation);
  MonotonicTime poll_stream(Stream& stream, MonotonicTime now);
  bool send_entries(Stream& stream, MonotonicTime now);
  bool needs_announcement(const Stream& stream) const;
  void send_announcement(Stream& stream);
  void send_lead(Stream& stream, MonotonicTime now);
  void start_streaming(Stream& stream, Lsn lsn, MonotonicTime now);
  void update_stream(Stream& stream, const AppendResult& result, MonotonicTime now);

  ClientContext& context_;
  ShardClock& clock_;
  const MemberTracker& members_;
  const ShardId shard_id_;
  const ProposerId proposer_;
  EntryBuffer buffer_;
  Position commit_;
  Position snapshot_;
  std::uint64_t retained_bytes_ = 0;  // This is the size of the committed entries in the buffer.
  Epoch epoch_ = 0;
  Lsn epoch_record_lsn_ = 0;
  Lsn offered_lsn_ = 0;
  Lsn commit_limit_ = kNoCommitLimit;
  Epoch earlier_read_promise_epoch_ = 0;
  std::optional<MonotonicTime> limited_since_;
  std::optional<std::size_t> local_index_;  // It selects the member in the leader's site.
  Membership membership_;
  std::optional<Exclusion> exclusion_;
  EpochHistory history_;
  SpaceLevel space_level_ = SpaceLevel::kAvailable;
  bool has_lost_records_ = false;
  std::vector<Stream> streams_;  // The vector is indexed by member, and the learner comes last.
  MonotonicTime announcement_time_ = MonotonicTime::max();
  MonotonicTime progress_time_;
};

}  // namespace keelkv::log
