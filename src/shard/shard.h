// One copy of one shard: its data, its session with the shard's log, and its role. Performs no I/O
// and reads time only through its host. Not thread-safe.
//
// To serve a batch of commands from one connection:
//
//   shard.refresh_time();
//   for each command:
//     if (shard.admit(gate, request) == Admission::kExecute)
//       shard.execute(gate, request, [&](store::Transaction& transaction) { /* write the reply */
//       });
//   gate.release_replies(output);
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/histogram.h"
#include "base/slot.h"
#include "log/client/log_client.h"
#include "shard/divergence_monitor.h"
#include "shard/entry_replayer.h"
#include "shard/expiry_scheduler.h"
#include "shard/fork_coordinator.h"
#include "shard/gated_actions.h"
#include "shard/move_coordinator.h"
#include "shard/offload_state.h"
#include "shard/receipt.h"
#include "shard/reply_gate.h"
#include "shard/shard_host.h"
#include "shard/slot_ownership.h"
#include "store/database.h"

namespace keelkv::shard {

enum class Role : std::uint8_t { kLoading, kReplica, kPrimary };

enum class Access : std::uint8_t {
  kWrite,        // May write.
  kRead,         // Needs the primary.
  kReplicaRead,  // A read of a READONLY connection, which a replica serves too.
};

struct Request {
  Access access = Access::kWrite;
  std::optional<Slot> slot;  // Empty for a command without keys.
  // Whether a read may answer from the last committed version of its keys instead of waiting. It
  // may then be executed twice. False for anything that keeps state: WATCH, EXEC, blocking.
  bool may_read_committed = false;
  const store::KeyLocation* located_key = nullptr;  // See store::TransactionOptions.
  // Only a postponed request has a reason: its transaction could not complete.
  store::WaitReason wait_reason = store::WaitReason::kNone;
};

// Only kExecute lets the command run. After the others it is not and never will be in the log.
enum class Admission : std::uint8_t {
  kExecute,
  kWait,         // Ask again after the gate's wakeup: an election, a handover or a full backlog.
  kNotPrimary,   // Reply MOVED to get_primary_node().
  kSlotMoved,    // Another shard owns the slot: SlotOwnership::find_new_owner(), or the map's.
  kUnavailable,  // The wait timed out. Reply CLUSTERDOWN.
  kOverloaded,   // Other writes have kept the backlog full. Reply CLUSTERDOWN.
};

struct ShardOptions {
  std::string node_name;  // Of this data node, as in log::LogClientOptions.
  log::SessionOptions session;
  std::vector<SlotRange> initial_slots;  // Owned at LSN 0.
  // Bounds both a command's wait for admission and a reply's wait in the gate.
  Duration reply_timeout = 1500ms;
  // A fragment of a record group holds about this much, before compression.
  std::size_t fragment_bytes = 64 * kKiB;
};

class Shard final : private log::SessionListener,
                    private MoveContext,
                    private ForkContext,
                    private ExpiryContext {
 public:
  // `log_client` and `host` must outlive the shard.
  Shard(ShardOptions options, log::LogClient& log_client, ShardHost& host);
  ~Shard() override;

  // Ends every request that runs on a fork. A port that will not outlive the shard calls this.
  void end_forked_requests();

  // --- Commands ---

  // Reads the clocks for the commands that follow. Call it after those commands were received.
  void refresh_time() override;
  // Returns how far the shard's time is ahead of the local wall clock. Inside execute(), this
  // counts as a use of the transaction's time. While is_offloaded(), only that request may call it.
  std::chrono::milliseconds get_clock_correction() const;
  // Returns the shard's time now, for a timestamp.
  UnixMilliseconds read_unix_time() const;

  Admission admit(ReplyGate& gate, const Request& request) {
    if (is_accepting_commands_ && !is_offloaded() &&
        request.wait_reason == store::WaitReason::kNone &&
        slots_.is_admitted(request.slot, request.access == Access::kWrite) &&
        !gate.holds_reply_of_ended_term(*tracker_) &&
        (request.access != Access::kWrite || !session_->is_backlog_full())) [[likely]] {
      return Admission::kExecute;
    }
    return admit_slow_path(gate, request);
  }

  // Runs `command(store::Transaction&)`, which appends its reply to the gate's buffer, and logs its
  // writes as one record. Precondition: admit() has just returned kExecute.
  template <typename Command>
  Dependency execute(ReplyGate& gate, const Request& request, Command&& command) {
    Dependency dependency;
    execute(gate, request, command, dependency);
    return dependency;
  }
  // Sets the fields of a default `dependency`. Copying a result would wait for those stores, and so
  // for the earlier ones into the reply buffer, which miss the cache.
  template <typename Command>
  void execute(ReplyGate& gate, const Request& request, Command&& command, Dependency& dependency) {
    const std::size_t reply_begin = gate.get_buffer().size();
    store::TransactionMode mode = select_mode(gate, request);
    while (true) {
      store::Transaction& transaction = begin_command(gate, request, mode);
      command(transaction);
      if (finish_command(gate, request, reply_begin, transaction, dependency)) return;
      mode = store::TransactionMode::kLatest;
    }
  }

  // Admits a command that a script calls inside execute(), whose keys admit() could not know. After
  // kWait, execute() undoes the whole request and holds no reply; see take_postponed_request().
  Admission admit_script_command(const Request& request);
  // Returns the request, or the script's command, for which the last execute() was undone, if any.
  // Pass it to admit(), which does not return kExecute, and after kWait execute the whole request
  // again.
  std::optional<Request> take_postponed_request() { return std::exchange(postponed_request_, {}); }
  bool has_postponed_request() const { return postponed_request_.has_value(); }

  // Runs `action` once a reply with `dependency` could be released, in the order of the calls, or
  // drops it if that never happens. For notifications and messages published by a transaction.
  // It runs from run_background_step(), so it may call the Shard.
  void run_when_released(const Dependency& dependency,
                         std::move_only_function<void()> action) override {
    gated_actions_.add(dependency, std::move(action));
  }

  // --- Executing a command on another thread ---

  // Opens a transaction like execute(), and gives the database to the thread that will use it.
  // Commands and background work then wait. `observer` stands in for the key observer.
  store::Transaction& begin_offload(ReplyGate& gate, const Request& request,
                                    store::KeyObserver& observer);
  // While this holds, get_database() and the database's snapshot writers must not be used.
  bool is_offloaded() const { return database_ == nullptr; }
  // Returns false once the transaction can no longer be logged.
  bool may_finish_offload() const;
  // Both take the database back. The reply is in the gate's buffer from `reply_begin`. An abandoned
  // transaction has been rolled back.
  Dependency finish_offload(ReplyGate& gate, const Request& request, std::size_t reply_begin);
  void abandon_offload();
  // Follows one of those two, and handles what has arrived from the log meanwhile.
  void resume_after_offload();
  // With a runner, the shard also offloads the replay of a slow record. Its tasks must have
  // finished before the shard is destroyed.
  void set_offload_runner(OffloadRunner runner) { offload_runner_ = std::move(runner); }

  // --- Executing a command on a fork, while the shard continues ---

  // Starts `forked_request`, which takes effect as of this call, unless it is postponed as in
  // execute(). Returns the dependency of opening the keys, which are in the slot of `request`.
  // Precondition: admit() has just returned kExecute.
  Dependency start_fork(ReplyGate& gate, const Request& request, const ForkKeys& keys,
                        std::shared_ptr<ForkedRequest> forked_request);
  // Gates the reply from `reply_begin` on, with the `dependency` of ForkedRequest::finish().
  void hold_forked_reply(ReplyGate& gate, const Request& request, std::size_t reply_begin,
                         const Dependency& dependency);

  // --- Forwarding ---

  // `listener` may be null.
  void set_receipt_listener(ReceiptListener* listener) { replayer_.set_receipt_listener(listener); }
  // Logs the record that starts a gateway's stream. The result has no term if this copy cannot
  // append now.
  Dependency try_log_fence(std::string_view gateway_node);
  CommitTracker& get_commit_tracker() { return *tracker_; }
  // Returns the last committed record that the database reflects. It is behind get_commit_lsn()
  // while a slow read defers entries.
  Lsn get_committed_state_lsn() const { return applied_lsn_; }

  // --- Maintenance ---

  // Returns whether a snapshot may start now, which it may not inside a record group. While the
  // caller asks again every tick or sooner, the shard stays outside the next group.
  bool reserve_snapshot_position() { return forks_.reserve_snapshot_position(); }

  static constexpr Duration kTickInterval = 50ms;
  void tick();
  // Works for about 100 microseconds, and returns whether more is left.
  bool run_background_step();
  // This is the part of a background step that clients wait for, so a host may run it earlier.
  void run_released_actions() {
    if (!is_offloaded()) gated_actions_.run_released();
  }

  // Stops executing, lets the backlog commit and releases the lease. `successor_node` may be empty.
  // The role is no longer kPrimary once that is done.
  void hand_over(std::string successor_node);
  // An ineligible copy never stands for election. For shutdown.
  void set_eligible(bool is_eligible) { session_->set_eligible(is_eligible); }

  // Rebuilds this copy, after a handover if it is the primary, because its memory is damaged.
  void report_corruption(const Error& cause);

  // An unloaded copy frees its data, after a handover if it is the primary, and is rebuilt once
  // this is cleared. The host must first cancel the load of a snapshot.
  void set_unloaded(bool is_unloaded);
  bool is_unloaded() const { return is_unloaded_; }

  // Answers ShardHost::load_snapshot(): continues from `database`, the state at `position`.
  void install_database(std::unique_ptr<store::Database> database, log::Position position);

  // --- Slot moves ---

  // On the source's primary. The move is complete once get_slot_ownership() lists it as finished.
  // Until then, call this again after every change of primary.
  void start_slot_move(SlotMove move) { moves_.start_move(std::move(move)); }
  // Takes what another shard passed to ShardHost::send_to_shard().
  void handle_move_message(std::string_view bytes) { moves_.handle_message(bytes); }
  // Returns why the move from this shard makes no progress, or an empty string.
  std::string describe_move_problem() const { return moves_.get_source().describe_problem(now_); }

  // --- State ---

  ClusterVersion get_cluster_version() const override { return host_.get_cluster_version(); }
  ShardId get_id() const override { return options_.session.shard_id; }
  const ShardOptions& get_options() const { return options_; }
  Role get_role() const { return role_; }
  Epoch get_epoch() const override { return session_->get_epoch(); }
  Lsn get_applied_lsn() const { return session_->get_last_lsn(); }
  Lsn get_commit_lsn() const { return session_->get_commit_lsn(); }
  // The data node of the primary, or an empty string while none is known.
  const std::string& get_primary_node() const { return primary_node_; }
  bool is_local_clock_stopped() const { return time_.is_local_clock_stopped; }
  const SlotOwnership& get_slot_ownership() const override { return slots_; }
  const DivergenceMonitor& get_divergence_monitor() const { return divergence_; }
  // Nanoseconds from a sampled record's execution to its commit. The caller may reset it.
  Histogram& get_commit_latency() { return commit_latency_; }

  // For status, membership changes and snapshots. Only the shard appends and restarts.
  log::LogSession& get_log_session() override { return *session_; }

  // For prefetching, statistics and snapshots. Changes when the copy is rebuilt.
  store::Database& get_database() override { return *database_; }
  // Also applies to a database that replaces the present one.
  void set_key_observer(store::KeyObserver* observer);

 private:
  enum class RebuildState : std::uint8_t { kNone, kScheduled, kLoading, kUnloaded };

  struct LatencySample {
    Lsn lsn = 0;
    MonotonicTime executed_at;
  };

  // log::SessionListener
  void prefetch_entries(std::string_view entries) override {
    if (!is_offloaded()) replayer_.prefetch_entries(*database_, entries, applied_lsn_);
  }
  void apply_entry(const log::EntryView& entry, bool is_own) override;
  void handle_leadership_started() override;
  void handle_commit(Lsn commit_lsn) override;
  void handle_confirmation() override;
  void handle_offer_available(Lsn lsn) override { tracker_->advance_offer(lsn); }
  void handle_member_acknowledgement() override {
    if (ReceiptListener* listener = replayer_.find_receipt_listener())
      listener->handle_member_acknowledgement();
  }
  void handle_leadership_ended() override;
  void handle_snapshot_required(bool has_diverged) override;
  void handle_clock_sample() override;
  void handle_status_changed() override {
    if (!is_offloaded()) update_role();
  }

  // MoveContext
  bool is_accepting_commands() const override { return is_accepting_commands_; }
  Dependency execute_internal(absl::FunctionRef<void(store::Transaction&)> write,
                              const SlotState* slot_state) override;
  bool has_locked_key_in(const SlotSet& slots) const override {
    return forks_.has_locked_key_in(slots);
  }
  void pause_writes(const SlotSet& slots) override;
  void pause_keyless_commands(bool is_paused) override;
  void send_message(ShardId destination, const SlotMoveMessage& message) override;

  Admission admit_slow_path(ReplyGate& gate, const Request& request);
  Admission wait_for_admission(ReplyGate& gate, std::optional<MonotonicTime>& waiting_since);
  Admission wait_for_backlog(ReplyGate& gate);
  store::TransactionMode select_mode(const ReplyGate& gate, const Request& request) const;
  Admission wait_for_time(ReplyGate& gate, store::WaitReason reason);
  store::Transaction& begin_command(ReplyGate& gate, const Request& request,
                                    store::TransactionMode mode);
  // Begins a transaction of the primary that never has to wait.
  store::Transaction& begin_internal_transaction() override;
  // Returns false if the command must be executed again. These two set the fields of a default
  // `dependency`, because copying a returned one would stall on its narrower stores.
  bool finish_command(ReplyGate& gate, const Request& request, std::size_t reply_begin,
                      store::Transaction& transaction, Dependency& dependency);
  void log_transaction(const store::TransactionResult& result, Dependency& dependency);

  Admission wait_for_offload(ReplyGate& gate);
  void offload_replay(std::vector<std::string> records, const log::EntryView& entry, bool is_own,
                      Lsn next_lsn);
  void reclaim_database();
  void defer_event(std::move_only_function<void()> event);
  void defer_entry(const log::EntryView& entry, bool is_own);
  void defer_commit(Lsn commit_lsn);
  void defer_leadership_end();
  void pause_feed_during_offload();

  bool can_fork(const Request& request, const ForkKeys& keys) const;
  Admission wait_for_lock(ReplyGate& gate);
  store::TaskRunner make_task_runner(TaskLength length) override;
  bool is_rebuilding() const override { return rebuild_state_ != RebuildState::kNone; }

  void apply_entry_from(const log::EntryView& entry, bool is_own, Lsn first_lsn);
  void finish_entry(Lsn last_lsn, bool is_own, bool may_have_changed_metadata);
  void discard_copy();
  void schedule_rebuild();
  void start_rebuild();
  void replace_database(std::unique_ptr<store::Database> database);
  void reload_slots();
  void handle_slot_change();
  void update_served_slots();
  void wake_slot_waiters();
  void update_role();
  void schedule_database_work();

  const ShardOptions options_;
  ShardHost& host_;
  std::unique_ptr<store::Database> database_;
  std::unique_ptr<OffloadState> offload_;
  OffloadRunner offload_runner_;
  store::KeyObserver* key_observer_ = nullptr;
  std::shared_ptr<CommitTracker> tracker_;
  GatedActions gated_actions_;
  SlotOwnership slots_;
  DivergenceMonitor divergence_;
  MoveCoordinator moves_{*this, host_};
  std::optional<Request> postponed_request_;
  store::Transaction* command_transaction_ = nullptr;  // This is null outside execute().

  const std::shared_ptr<std::atomic<bool>> has_task_ended_ = std::make_shared<std::atomic<bool>>();
  ForkCoordinator forks_{*this, host_, *tracker_, options_.fragment_bytes};
  EntryReplayer replayer_{forks_, divergence_};

  Role role_ = Role::kLoading;
  bool is_accepting_commands_ = false;  // A primary that is not handing over.
  bool has_unresolved_term_ = false;    // The log has yet to show which of its records committed.
  bool is_backlog_blocking_ = false;
  bool must_rebuild_after_term_ = false;
  bool is_unloaded_ = false;
  bool is_waiting_for_clock_sample_ = false;
  RebuildState rebuild_state_ = RebuildState::kNone;
  Lsn applied_lsn_ = 0;      // This is the last record of the committed state.
  Lsn min_serving_lsn_ = 0;  // This copy had shown this much before it was rebuilt.
  Epoch announced_epoch_ = 0;
  std::string primary_node_;
  MonotonicTime now_;
  UnixMilliseconds wall_time_ = 0;
  log::ShardTime time_;
  store::TimeBounds time_bounds_;
  ExpiryScheduler expiry_{*this, host_, now_, time_};
  MonotonicTime next_rebuild_time_ = MonotonicTime::min();
  std::optional<MonotonicTime> unavailable_since_;
  std::optional<MonotonicTime> frozen_since_;
  std::optional<LatencySample> latency_sample_;
  BacklogLimit backlog_limit_{options_.reply_timeout / 8};
  std::int64_t last_backlog_ticket_ = 0;
  Histogram commit_latency_;
  std::string record_buffer_;  // This joins a receipt and its effects.

  std::unique_ptr<log::LogSession> session_;
};

}  // namespace keelkv::shard
