// This file defines one log on a log node: its acceptor, and the connections of its leader and its
// watchers.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "log/protocol/acceptor.h"
#include "log/protocol/feed_sender.h"
#include "log/protocol/service_context.h"

namespace keelkv::log {

// It is owned by a shared_ptr. Handlers only record what is due; the service then calls the send_
// methods once per iteration, so that one acknowledgement covers all appends of a sync.
class HostedLog : public std::enable_shared_from_this<HostedLog> {
 public:
  HostedLog(ServiceContext& context, ShardId shard_id);

  ShardId get_shard_id() const { return shard_id_; }
  Acceptor& get_acceptor() { return acceptor_; }
  const Acceptor& get_acceptor() const { return acceptor_; }
  bool is_unused() const { return acceptor_.get_log() == nullptr && watchers_.empty(); }
  // Returns true if the log is absent although a watcher counts this node among its members.
  bool is_missing() const;
  bool is_behind() const { return acceptor_.get_matched_lsn() < acceptor_.get_catch_up_lsn(); }

  // Precondition: the log exists.
  ReadRequest make_catch_up_request() const;
  // Returns the last LSN that `request` may read, if it can be served.
  std::optional<Lsn> admit_read(const ReadRequest& request);

  // Handles any message that a proposer, a follower or a lagging peer sends about one log.
  void handle_message(ConnectionId connection, const Message& message);
  void remove_watcher(ConnectionId connection);

  // Call after the acceptor's matched LSN may have advanced.
  void schedule_acknowledgement();
  void schedule_status() { is_status_due_ = true; }
  bool is_status_due() const { return is_status_due_; }

  // Sends the promises and the acknowledgement that the synced sequence covers.
  void send_synced_replies();
  bool has_unsequenced_match() const { return has_unsequenced_match_; }
  bool is_waiting_for_sync() const {
    return has_unsequenced_match_ || !unsynced_matches_.empty() || unsynced_promise_ ||
           !deferred_status_requests_.empty();
  }

  bool has_unsent_commits() const { return acceptor_.get_commit_lsn() != fed_commit_lsn_; }
  void send_feeds();
  bool has_reader_before(Lsn lsn) const;

  // Tells the watchers if the status has changed in a way that can start or end an election.
  void send_status_if_changed(MonotonicTime now);
  bool has_lease_changed(MonotonicTime now) const {
    return acceptor_.get_lease().get_status(now) != reported_lease_;
  }
  // Returns when the lease leaves the phase that the watchers know of, or MonotonicTime::max().
  MonotonicTime get_lease_check_time() const {
    return acceptor_.get_lease().get_phase_end(reported_lease_.phase);
  }

 private:
  struct Watcher {
    ConnectionId connection = 0;
    std::shared_ptr<FeedSender> feed;
    MonotonicTime watch_time;
    Lsn gateway_lsn = 0;  // This is what the copy has applied if it is a gateway, and otherwise 0.
    bool is_member = false;
    bool needs_acknowledgements = false;
    Epoch leader_epoch = 0;
    Position witnessed_commit;
    TieBreaker tie_breaker;
  };
  struct CatchUpRead {
    Lsn previous_lsn = 0;
    MonotonicTime time;
  };
  struct UnsyncedMatch {
    std::uint64_t write_sequence = 0;
    Lsn matched_lsn = 0;
  };
  struct UnsyncedPromise {
    std::uint64_t write_sequence = 0;
    ConnectionId connection = 0;
    Epoch epoch = 0;
  };

  void handle_creation(const CreateLog& request);
  void handle_status_request(ConnectionId connection, const StatusRequest& request);
  void handle_append(ConnectionId connection, const Append& request, std::string_view entries);
  void handle_lead(ConnectionId connection, const Lead& lead);
  void handle_prepare(ConnectionId connection, const Prepare& prepare);
  void handle_watch(ConnectionId connection, const Watch& watch);
  void handle_feed_credit(ConnectionId connection, const FeedCredit& credit);
  void handle_read(ConnectionId connection, ReadRequest request);
  void finish_disk_read(ConnectionId connection, ReadRequest request,
                        const Result<std::string>& entries);
  bool send_read_entries(ConnectionId connection, ReadRequest& request, std::string_view entries);
  void record_reader(const ReadRequest& request);
  bool verify_read(ConnectionId connection, const ReadRequest& request);
  Lsn get_last_readable_lsn(const ReadRequest& request) const;
  ReadOutcome check_read(const ReadRequest& request) const;
  void send_feed(FeedSender& feed);
  void send_append_result(AppendOutcome outcome);
  void report_acknowledgement(const Watcher& watcher);
  LogStatus make_status();

  ServiceContext& context_;
  const ShardId shard_id_;
  Acceptor acceptor_;

  ConnectionId leader_connection_ = 0;
  Epoch acknowledged_epoch_ = 0;  // The following three belong to this epoch.
  std::deque<UnsyncedMatch> unsynced_matches_;
  Lsn scheduled_lsn_ = 0;
  Lsn durable_lsn_ = 0;
  Position acknowledged_end_;           // See LogStatus::acknowledged_end.
  bool has_unsequenced_match_ = false;  // See StoredLog::get_sequenced_lsn().
  std::optional<UnsyncedPromise> unsynced_promise_;
  std::uint64_t creation_sequence_ = 0;
  std::map<ConnectionId, StatusRequest> deferred_status_requests_;

  std::vector<Watcher> watchers_;
  // This is the last Watch::shard_time minus the elapsed-time clock at its arrival.
  std::optional<std::int64_t> shard_time_offset_ms_;
  // This is the wall clock minus the elapsed-time clock at construction.
  const std::int64_t initial_wall_offset_ms_;
  std::optional<CatchUpRead> last_catch_up_read_;
  Lsn fed_commit_lsn_ = 0;
  bool is_status_due_ = false;
  LeaseStatus reported_lease_;
  bool is_reported_voting_ = false;
  Epoch reported_exclusion_epoch_ = 0;
};

}  // namespace keelkv::log
