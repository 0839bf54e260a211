// This file provides a log whose every event the test triggers, and a shard connected to it.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "shard/shard.h"

namespace keelkv::shard {

class ScriptedSession final : public log::LogSession {
 public:
  explicit ScriptedSession(log::SessionListener& listener) : listener_(listener) {
    // The members are on this copy's machine, so the shard's time is exactly the host's.
    for (std::size_t index = 0; index < log::kMemberCount; ++index) {
      clock_.record_sample(index, {.machine_id = kMachineId});
      status.members.emplace_back().health = log::MemberHealth::kVoting;
    }
  }

  void become_leader() {
    ++status.leader_epoch;
    deliver({""}, false);
    is_leader_ = true;
    last_lsn_ = commit_position_.lsn;
    uncommitted_records.clear();
    listener_.handle_leadership_started();
  }

  // Returns the records that it committed.
  std::vector<std::string> commit(std::size_t record_count = SIZE_MAX) {
    std::vector<std::string> records;
    while (records.size() < record_count && !uncommitted_records.empty()) {
      records.push_back(std::move(uncommitted_records.front()));
      uncommitted_records.pop_front();
    }
    commit_position_ = {status.leader_epoch, commit_position_.lsn + records.size()};
    listener_.handle_commit(commit_position_.lsn);
    return records;
  }

  void confirm_until(MonotonicTime time) {
    confirmed_until_ = time;
    listener_.handle_confirmation();
  }

  void depose() {
    is_leader_ = false;
    listener_.handle_leadership_ended();
  }

  void announce_leader(std::string name) {
    ++status.leader_epoch;
    status.leader_name = std::move(name);
    status.has_live_leader = status.is_caught_up = true;
    listener_.handle_status_changed();
  }

  void deliver(const std::vector<std::string>& records, bool is_own) {
    const std::vector<std::string_view> views(records.begin(), records.end());
    const std::string bytes =
        log::encode_entry(status.leader_epoch, commit_position_.lsn + 1, 0, views);
    const log::EntryView entry = log::parse_entry(bytes).value();
    commit_position_ = entry.get_end();
    listener_.apply_entry(entry, is_own);
  }

  void require_snapshot(Lsn lsn) {
    status.snapshot = {status.leader_epoch, lsn};
    listener_.handle_snapshot_required(false);
  }

  bool is_leader() const override { return is_leader_; }
  log::Position get_commit_position() const override { return commit_position_; }
  Lsn get_last_lsn() const override { return is_leader_ ? last_lsn_ : commit_position_.lsn; }
  Epoch get_epoch() const override { return status.leader_epoch; }
  const log::SessionStatus& get_status() const override { return status; }
  Lsn append_prefixed(std::string_view prefix, std::string_view record) override {
    uncommitted_records.emplace_back(prefix).append(record);
    return ++last_lsn_;
  }
  log::Position seal_entry() override { return {get_epoch(), get_last_lsn()}; }
  std::uint64_t get_backlog_bytes() const override { return 0; }
  bool is_backlog_full() const override { return has_full_backlog; }
  void set_backlog_limit(std::uint64_t /*byte_count*/) override {}
  ReadRound get_read_round() const override { return confirmed_round_ + 1; }
  ReadRound get_confirmed_round(MonotonicTime now) override {
    return now <= confirmed_until_ ? ++confirmed_round_ : confirmed_round_;
  }
  void request_confirmation(ReadRound /*round*/) override { was_confirmation_requested = true; }
  void release_leadership(std::string successor_name) override {
    successor = std::move(successor_name);
  }
  void restart_from(log::Position position) override { commit_position_ = position; }
  void set_eligible(bool /*is_eligible*/) override {}
  void set_election_rank(std::uint32_t /*election_rank*/) override {}
  void set_seeds(std::vector<log::NodeAddress> /*seeds*/) override {}
  const log::ShardClock& get_clock() const override { return clock_; }
  void request_clock_samples() override {}
  void pause_feed() override {}
  void resume_feed() override {}
  void replace_member(log::NodeAddress /*node*/) override {}
  void discard_former_member(log::NodeAddress /*node*/) override {}
  std::optional<log::Offer> make_offer(std::string_view /*gateway_site*/,
                                       Lsn /*max_lsn*/) override {
    return std::nullopt;
  }
  Lsn get_offered_lsn() const override { return 0; }
  void set_needs_acknowledgements(bool /*needs_acknowledgements*/) override {}
  Lsn get_durable_lsn(const log::Offer& /*offer*/) const override { return 0; }
  void force_recover(const std::vector<std::string>& /*required_nodes*/) override {}

  log::SessionStatus status;
  std::deque<std::string> uncommitted_records;
  std::optional<std::string> successor;
  bool has_full_backlog = false;
  bool was_confirmation_requested = false;

 private:
  static constexpr MachineId kMachineId = 1;

  log::SessionListener& listener_;
  log::ShardClock clock_{kMachineId};
  bool is_leader_ = false;
  log::Position commit_position_;
  Lsn last_lsn_ = 0;
  ReadRound confirmed_round_ = 0;
  MonotonicTime confirmed_until_ = MonotonicTime::max();
};

class ScriptedCopy final : private ShardHost, private log::LogClient {
 public:
  explicit ScriptedCopy(ShardId id = 0, std::vector<SlotRange> slots = {{0, kSlotCount - 1}})
      : shard({.node_name = "self",
               .session = {.shard_id = id},
               .initial_slots = std::move(slots),
               .max_outcome_bytes = 8 * kMiB},
              *this, *this) {}

  void advance_time(Duration duration) {
    now += duration;
    shard.tick();
    run_background_work();
  }

  void run_background_work() {
    while (shard.run_background_step() || std::exchange(is_step_due, false)) {
    }
  }

  MonotonicTime now{1h};
  bool is_step_due = false;
  int rollback_count = 0;
  std::uint64_t import_headroom_bytes = UINT64_MAX;
  std::uint64_t max_stored_reply_bytes = kGiB;
  std::optional<Lsn> requested_snapshot_lsn;
  std::deque<std::string> sent_messages;
  // If this is set, background tasks are added to it instead of running at once.
  std::optional<std::vector<store::BackgroundTask>> held_tasks;
  ScriptedSession* session = nullptr;
  Shard shard;

 private:
  MonotonicTime read_monotonic_clock() override { return now; }
  UnixMilliseconds read_wall_clock() override { return now.time_since_epoch() / 1ms; }
  std::uint64_t get_import_headroom_bytes() const override { return import_headroom_bytes; }
  std::uint64_t get_max_stored_reply_bytes() const override { return max_stored_reply_bytes; }
  void handle_state_change() override {}
  void handle_rollback() override { ++rollback_count; }
  void schedule_background_work() override {}
  void schedule_background_work_at(MonotonicTime time) override { is_step_due = time <= now; }
  void handle_expiry(const Dependency& /*dependency*/) override {}
  void load_snapshot(Lsn min_lsn) override { requested_snapshot_lsn = min_lsn; }
  void send_to_shard(ShardId /*shard_id*/, std::string message) override {
    sent_messages.push_back(std::move(message));
  }
  void run_task(TaskLength /*length*/, store::BackgroundTask task) override {
    held_tasks ? held_tasks->push_back(std::move(task)) : task();
  }
  void dispose_database(std::unique_ptr<store::Database> /*database*/) override {}

  std::unique_ptr<log::LogSession> open_session(log::SessionOptions /*options*/,
                                                log::SessionListener& listener) override {
    auto opened = std::make_unique<ScriptedSession>(listener);
    session = opened.get();
    return opened;
  }
  ReadRound get_read_round() const override { return session->get_read_round(); }
  void set_log_nodes(const std::vector<log::NodeAddress>& /*nodes*/) override {}
  void set_cluster_version(ClusterVersion /*version*/) override {}
  void set_cluster_id(const std::string&) override {}
  void create_log(ShardId, std::array<log::NodeAddress, log::kMemberCount>,
                  StatusCallback) override {}
  void delete_log(ShardId, log::NodeAddress, std::string_view, StatusCallback) override {}
  void query_log_end(ShardId, const std::vector<log::NodeAddress>&, PositionCallback) override {}
  void handle_connected(log::ConnectionId) override {}
  void handle_disconnected(log::ConnectionId) override {}
  void handle_message(log::ConnectionId, std::string_view) override {}
  MonotonicTime poll() override { return MonotonicTime::max(); }
};

// A connection whose replies are words followed by a space.
class TestClient final : private ReplyGate::Owner {
 public:
  explicit TestClient(ScriptedCopy& copy) : shard_(copy.shard) {}

  Admission set(const std::string& name, const std::string& value,
                UnixMilliseconds deadline = store::kNoDeadline) {
    return run({Access::kWrite, get_key_slot(name)}, [&](store::Transaction& transaction) {
      store::Key key = transaction.open(name);
      transaction.set_string(key, value, deadline);
      return "OK";
    });
  }

  Admission get(const std::string& name, Access access = Access::kRead) {
    return run({access, get_key_slot(name)}, [&](store::Transaction& transaction) {
      const store::Key key = transaction.open(name);
      return std::string(key.exists() ? key.get_string() : "nil");
    });
  }

  Admission run(const Operation& request,
                const std::function<std::string(store::Transaction&)>& command) {
    shard_.refresh_time();
    const Admission admission = shard_.admit(gate_, request);
    if (admission == Admission::kExecute) {
      last_dependency = shard_.execute(gate_, request, [&](store::Transaction& transaction) {
        gate_.get_buffer() += command(transaction) + " ";
      });
    }
    gate_.release_replies(output_);
    return admission;
  }

  // Like a real connection, it asks the gate again only after a wakeup.
  std::string take_replies() {
    if (std::exchange(was_woken, false)) gate_.release_replies(output_);
    return std::exchange(output_, {});
  }

  bool was_woken = false;
  Dependency last_dependency;

 private:
  void handle_gate_wakeup() override { was_woken = true; }
  void write_failed_reply(const FailedReply& reply, std::string& output) override {
    output += reply.is_uncertain ? fmt::format("-{}\r\n", kUncertainError) : "REFUSED ";
  }

  Shard& shard_;
  ReplyGate gate_{*this};
  std::string output_;
};

}  // namespace keelkv::shard
