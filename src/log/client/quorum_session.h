// This file defines the implementation of LogSession: the transitions between its roles.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <variant>

#include "log/client/candidacy.h"
#include "log/client/election_guard.h"
#include "log/client/feed_reader.h"
#include "log/client/force_request.h"
#include "log/client/leadership.h"
#include "log/client/log_session.h"
#include "log/client/member_clocks.h"
#include "log/client/member_tracker.h"

namespace keelkv::log {

class QuorumSession;

// The LogClient implements this interface.
class SessionOwner {
 public:
  virtual ~SessionOwner() = default;
  virtual void schedule_poll(QuorumSession& session) = 0;
  virtual void remove_session(QuorumSession& session) = 0;
};

class QuorumSession final : public LogSession {
 public:
  QuorumSession(ClientContext& context, SessionOwner& owner, SessionOptions options,
                SessionListener& listener);
  ~QuorumSession() override;

  ShardId get_shard_id() const { return shard_id_; }
  void handle_message(ConnectionId connection, const Message& message);
  void handle_connection_change(ConnectionId connection);
  void handle_confirmation_result(MonotonicTime now);
  void handle_acknowledgement(const Acknowledgement& acknowledgement);
  void handle_clock_sample(ConnectionId connection, const LeaseResult& result,
                           const WallClockSample& sample);
  void request_poll();
  // Returns when to call it again.
  MonotonicTime poll(MonotonicTime now);

  bool is_leader() const override { return std::holds_alternative<Leader>(role_); }
  Position get_commit_position() const override { return applied_; }
  Lsn get_last_lsn() const override;
  Epoch get_epoch() const override;
  const SessionStatus& get_status() const override { return status_; }
  Lsn append_prefixed(std::string_view prefix, std::string_view record) override;
  Position seal_entry() override;
  std::string encode_lineage() const override;
  std::uint64_t get_backlog_bytes() const override;
  bool is_backlog_full() const override;
  void set_backlog_limit(std::uint64_t byte_count) override;
  std::optional<Offer> make_offer(std::string_view gateway_site, Lsn max_lsn) override;
  Lsn get_offered_lsn() const override;
  void set_gateway(bool is_gateway) override;
  void set_needs_acknowledgements(bool needs_acknowledgements) override;
  Lsn get_durable_lsn(const Offer& offer) const override;
  ReadRound get_read_round() const override { return context_.get_read_round(); }
  ReadRound get_confirmed_round(MonotonicTime now) override;
  void request_confirmation(ReadRound round) override;
  bool has_local_reads() const override { return context_.get_options().has_local_reads; }
  void set_commit_limit(Lsn lsn) override;
  Duration get_commit_delay(MonotonicTime now) const override;
  MemberClocks* find_member_clocks() override { return &member_clocks_; }
  const ShardClock& get_clock() const override { return clock_; }
  void request_clock_samples() override;
  void release_leadership(std::string successor_name) override;
  void set_eligible(bool is_eligible) override;
  void set_election_rank(std::uint32_t election_rank) override;
  void set_seeds(std::vector<NodeAddress> seeds) override;
  void pause_feed() override;
  void resume_feed() override;
  void restart_from(Position position) override;
  void replace_member(NodeAddress node) override;
  void discard_former_member(NodeAddress node) override;
  void force_recover(const std::vector<std::string>& required_nodes) override;

 private:
  // A new copy waits this long for the first status of each log node.
  static constexpr Duration kFirstStatusTimeout = 1s;

  struct Handover {
    std::string successor_name;
    MonotonicTime deadline;
  };

  // The roles, in the order in which an election passes through them.
  struct Follower {
    // At this time, it next checks its feed and the lease.
    MonotonicTime next_check_time;
    // An election has been possible since this time.
    MonotonicTime leaderless_since = MonotonicTime::max();
  };
  // Waits for promises.
  struct Candidate {
    std::unique_ptr<Candidacy> candidacy;
    MonotonicTime deadline;
  };
  // Has won, and reads the rest of the adopted log from the source member.
  struct Adopter {
    // This holds the entries from the first uncommitted one. It is null until there is one.
    std::unique_ptr<Replicator> entries;
    std::unique_ptr<Candidacy> candidacy;
    std::unique_ptr<Leadership> leadership;
    MonotonicTime deadline;
  };
  // Waits for its epoch record to commit.
  struct StartingLeader {
    std::unique_ptr<Leadership> leadership;
  };
  struct Leader {
    std::unique_ptr<Leadership> leadership;
    std::optional<Handover> handover;
  };
  using Role = std::variant<Follower, Candidate, Adopter, StartingLeader, Leader>;

  bool is_follower() const { return std::holds_alternative<Follower>(role_); }
  // Returns null before the election is won.
  Leadership* find_leadership() const;
  // Returns null before the epoch has started.
  Replicator* find_replicator() const;
  // Both require is_leader().
  Leadership& get_leadership() const { return *std::get<Leader>(role_).leadership; }
  Replicator& get_replicator() const { return *get_leadership().get_replicator(); }

  // quorum_session_follower.cc
  MonotonicTime poll_role(Follower& follower, MonotonicTime now);
  bool apply_retained_data();
  void handle_feed_data(ConnectionId connection, const FeedData& data, std::string_view entries);
  bool apply_entry(const EntryView& entry);
  void require_snapshot(bool has_diverged);
  bool can_campaign() const { return is_eligible_ && !is_paused_ && !is_waiting_for_snapshot_; }
  MonotonicTime consider_election(Follower& follower, MonotonicTime now);
  MonotonicTime start_candidacy(Election election, bool needs_all_non_members, MonotonicTime now);
  void skip_unreadable_logs(ElectionInput& input);
  Duration get_election_delay() const;
  void interrupt();

  // quorum_session_proposer.cc
  MonotonicTime poll_role(Candidate& candidate, MonotonicTime now);
  MonotonicTime poll_role(Adopter& adopter, MonotonicTime now);
  MonotonicTime poll_role(StartingLeader& leader, MonotonicTime now);
  MonotonicTime poll_role(Leader& leader, MonotonicTime now);
  // Both return false if the copy has become a follower.
  bool check_election_deadline(MonotonicTime deadline, MonotonicTime now);
  bool check_leadership(const Leadership& leadership);
  void handle_prepare_result(ConnectionId connection, const PrepareResult& result);
  void handle_read_result(ConnectionId connection, const ReadResult& result,
                          std::string_view entries);
  void handle_append_result(ConnectionId connection, const AppendResult& result);
  void report_commit(const Replicator& replicator);
  void begin_wait_for_read_promises(MonotonicTime now);
  // Returns when to call it again.
  MonotonicTime continue_wait_for_read_promises(MonotonicTime now);
  void continue_adoption(Adopter& adopter, MonotonicTime now);
  Replicator& create_adopted_entries(Adopter& adopter);
  void start_serving();
  void release_leases(const std::string& successor_name);
  void become_follower(std::string_view reason, const std::string& successor_name = {});

  void set_applied(Position position);
  void report_confirmation(MonotonicTime now);
  Watch make_watch(const MemberTracker::Peer& peer) const;
  void update_status();
  bool is_commit_lsn_known() const;
  void sample_clocks(MonotonicTime now);
  void update_sampled_connections();
  void make_election_check_due();
  void schedule_election_check();

  ClientContext& context_;
  SessionOwner& owner_;
  SessionListener& listener_;
  const ShardId shard_id_;
  const ProposerId proposer_;
  Witness witness_{context_, shard_id_, proposer_};
  MemberTracker members_;
  FeedReader feed_;
  ElectionGuard guard_{context_, shard_id_, members_};
  SessionStatus status_;
  ShardClock clock_{context_.get_options().machine_id};
  std::array<ConnectionId, kMemberCount> sampled_connections_{};
  MonotonicTime next_clock_sample_time_;
  MemberClocks member_clocks_{context_, shard_id_};
  Epoch read_promise_epoch_ = 0;  // This is the highest that a PrepareResult has reported.
  // A new leader commits nothing until this has ended the read promises of its predecessors.
  std::optional<PromiseTimeout> earlier_promise_timeout_;
  Position applied_;
  bool is_gateway_ = false;
  bool needs_acknowledgements_ = false;
  Acknowledgement acknowledgement_;  // The member in this copy's site has reported it last.
  bool is_poll_scheduled_ = false;
  bool is_status_stale_ = false;
  MonotonicTime next_watch_time_;

  bool is_eligible_;
  std::uint32_t election_rank_;
  bool is_paused_ = false;
  bool is_waiting_for_snapshot_ = false;
  bool has_reached_feed_end_ = false;  // Its source may lag behind the other members.
  bool is_caught_up_ = false;
  // The copy's state or eligibility has changed, which ends a batch of entries and a candidacy.
  bool is_interrupted_ = false;

  const MonotonicTime open_time_;
  MonotonicTime backoff_end_;
  MonotonicTime non_member_deadline_ = MonotonicTime::max();
  std::optional<ForceRequest> force_request_;
  int failed_election_count_ = 0;
  int election_timeout_count_ = 0;
  Epoch last_used_epoch_ = 0;
  // The entries that were uncommitted when this copy last stepped down, the last one first. Their
  // positions would not identify them if the copy's machine was reverted.
  std::vector<std::uint64_t> own_checksums_;

  std::uint64_t backlog_limit_bytes_ = context_.get_options().max_backlog_bytes;
  // A change of role invalidates the references that the methods above take.
  Role role_ = Follower{};
};

}  // namespace keelkv::log
