// This file defines one copy of one shard: its data, its session with the shard's log, and its
// role. Performs no I/O and reads time only through its host. Not thread-safe.
//
// To serve a batch of commands from one connection:
//
//   shard.refresh_time();
//   for each command:
//     if (shard.admit(gate, request) == Admission::kExecute)
//       shard.execute(gate, request, write_reply);
//   gate.release_replies(output);
#pragma once

#include <string>

#include "log/client/log_client.h"
#include "shard/log_listener.h"
#include "shard/slow_command_runner.h"

namespace keelkv::shard {

class Shard final {
 public:
  // `log_client` and `host` must outlive the shard.
  Shard(ShardOptions options, log::LogClient& log_client, ShardHost& host);
  ~Shard();

  // --- Commands ---

  // Reads the clocks for the commands that follow. Call it after those commands were received.
  void refresh_time() { context_.refresh_time(); }
  Admission admit(ReplyGate& gate, const Operation& request) {
    return admission_.admit(gate, request);
  }
  void wait_for_clock_sample(ReplyGate& gate) { admission_.wait_for_clock_sample(gate); }
  // Wakes the owner of `gate` at the next tick, or at an earlier change of the shard's state.
  void wait_for_tick(ReplyGate& gate) { admission_.wait_for_tick(gate); }
  // Wakes the owner of `gate` when the term commits `lsn` or ends.
  void wait_for_commit(ReplyGate& gate, Lsn lsn) { admission_.wait_for_commit(gate, lsn); }
  void pause_other_writers(const ReplyGate& gate, Slot slot, Duration duration) {
    admission_.pause_other_writers(gate, slot, duration);
  }

  LockQueue& get_lock_queue() const { return admission_.get_lock_queue(); }
  bool try_continue_lock_wait(ReplyGate& gate) { return admission_.try_continue_lock_wait(gate); }
  void wake_lock_waiters() { admission_.wake_lock_waiters(); }

  // Runs `command(store::Transaction&)`, which appends its reply to the gate's buffer, and logs its
  // writes as one record. Precondition: admit() has just returned kExecute.
  template <typename Command>
  Dependency execute(ReplyGate& gate, const Operation& request, Command&& command) {
    Dependency dependency;
    commands_.execute(gate, request, command, dependency);
    return dependency;
  }

  // Runs `action` once a reply with `dependency` could be released, in the order of the calls, or
  // drops it if that never happens. For notifications and messages published by a transaction.
  // It runs from run_background_step(), so it may call the Shard.
  void run_when_released(const Dependency& dependency, std::move_only_function<void()> action) {
    context_.gated_actions.add(dependency, std::move(action));
  }

  // Logs the record that starts a gateway's stream. The result has no term if this copy cannot
  // append now.
  Dependency try_log_fence(std::string_view gateway_node);

  // --- Work on other threads ---

  // While this holds, the database and its snapshot writers belong to another thread.
  bool is_offloaded() const { return context_.is_offloaded(); }
  // With a runner, the shard offloads the replay of a slow record. Its tasks must have
  // finished before the shard is destroyed.
  void set_offload_runner(OffloadRunner runner) { listener_.set_offload_runner(std::move(runner)); }
  // Handles what has arrived from the log while a request was offloaded.
  void resume_after_offload() { listener_.resume_after_offload(); }
  // Ends every request that runs on a fork. A port that will not outlive the shard calls this.
  void end_forked_requests();

  // --- Maintenance ---

  // Returns whether a snapshot may start now, which it may not inside a record group. While the
  // caller asks again every tick or sooner, the shard stays outside the next group.
  bool reserve_snapshot_position() { return forks_.reserve_snapshot_position(); }
  // Lets a snapshot start inside the open record group, if all members have lost that part of the
  // log. Such a snapshot ends the group.
  void accept_loss_of_open_group() { forks_.accept_loss_of_open_group(); }

  static constexpr Duration kTickInterval = 50ms;
  void tick() { maintenance_.tick(); }
  // Works for about 100 microseconds, and returns whether more is left.
  bool run_background_step() { return maintenance_.run_background_step(); }
  // This is the part of a background step that clients wait for, so a host may run it earlier.
  void run_released_actions() { maintenance_.run_released_actions(); }

  // Stops executing, lets the backlog commit and releases the lease. `successor_node` may be empty.
  // The role is no longer kPrimary once that is done.
  void hand_over(std::string successor_node) { context_.hand_over(std::move(successor_node)); }
  // An ineligible copy, such as one that is shutting down, never stands for election.
  void set_eligible(bool is_eligible) { get_log_session().set_eligible(is_eligible); }

  // --- Slot moves ---

  // Call this on the source's primary. The move is complete once get_slot_ownership() lists it as
  // finished. Until then, call this again after every change of primary.
  void start_slot_move(SlotMove move) { moves_.start_move(std::move(move)); }
  // Makes a primary own exactly `slots`, and deletes the keys of the others. It does nothing while
  // slots are frozen, or if a move other than `finished_move_id` was the last.
  void correct_slots(MoveId finished_move_id, const std::vector<SlotRange>& slots) {
    moves_.correct_slots(finished_move_id, slots);
  }
  // Takes what another shard passed to ShardHost::send_to_shard().
  void handle_move_message(std::string_view bytes) { moves_.handle_message(bytes); }
  // Returns why the move from this shard makes no progress, or an empty string.
  std::string describe_move_problem() const { return moves_.describe_problem(context_.now); }

  // --- State ---

  ShardId get_id() const { return context_.get_id(); }
  const ShardOptions& get_options() const { return context_.options; }
  Role get_role() const { return context_.role; }
  Epoch get_epoch() const { return context_.get_epoch(); }
  ClusterVersion get_cluster_version() const { return context_.host.get_cluster_version(); }
  // Release 0.5 would ignore their locks.
  bool supports_transactions_across_shards() const {
    return get_cluster_version() >= ClusterVersion::k5;
  }
  Lsn get_applied_lsn() const { return context_.session->get_last_lsn(); }
  // A replica that has applied this LSN has all of the primary's writes.
  Lsn get_last_write_lsn() const {
    const Dependency& digest = context_.last_digest_record;
    const bool ends_with_digest = digest.lsn != 0 && digest.lsn == get_applied_lsn() &&
                                  digest.term_id == context_.tracker->get_active_term_id();
    return ends_with_digest ? Lsn(digest.lsn - 1) : get_applied_lsn();
  }
  Lsn get_commit_lsn() const { return context_.session->get_commit_lsn(); }
  // Returns the last committed record that the database reflects. It is behind get_commit_lsn()
  // while a slow read defers entries.
  Lsn get_committed_state_lsn() const { return context_.applied_lsn; }
  // Returns the data node of the primary, or an empty string while none is known.
  const std::string& get_primary_node() const { return context_.primary_node; }
  // Returns the shard's time now, for a timestamp.
  UnixMilliseconds read_unix_time() const { return context_.read_unix_time(); }
  // Returns the time from which a primary treats every deadline as a future one now.
  UnixMilliseconds read_expiry_horizon() const;
  // Returns the level that limits writes. After each snapshot, kCritical counts as kLow until the
  // shard has logged an allowance, so that small deletions and deadlines proceed in portions.
  SpaceLevel get_log_space_level() const { return context_.get_log_space_level(); }
  // These two return the results of the last refresh_time().
  const log::ShardTime& get_time() const { return context_.time; }
  MonotonicTime get_refresh_time() const { return context_.now; }
  bool is_local_clock_stopped() const { return context_.time.is_local_clock_stopped; }
  // Returns the size of the data and the outcomes. Precondition: !is_offloaded().
  std::size_t get_memory_bytes() const;

  // --- Parts ---

  // Returns null while is_offloaded(). A rebuild of the copy replaces the database.
  store::Database* find_database() const { return context_.database.get(); }
  // Precondition: !is_offloaded().
  store::Database& get_database() const { return *context_.database; }
  // Only the shard appends to the session and restarts it.
  log::LogSession& get_log_session() const { return *context_.session; }
  CommitTracker& get_commit_tracker() const { return *context_.tracker; }
  const SlotOwnership& get_slot_ownership() const { return context_.slots; }
  OutcomeKeeper& get_outcomes() const { return *context_.outcomes; }
  const DivergenceMonitor& get_divergence_monitor() const { return context_.divergence; }
  Histogram& get_commit_latency() { return admission_.get_commit_latency(); }
  CommandRunner& get_command_runner() { return commands_; }
  SlowCommandRunner& get_slow_command_runner() { return slow_commands_; }
  CopyRebuilder& get_rebuilder() { return rebuilder_; }

  // Each may be null. The key observer also applies to a database that replaces the present one.
  void set_key_observer(store::KeyObserver* observer);
  void set_record_observer(RecordObserver* observer) { context_.record_observer = observer; }
  bool has_record_observer() const { return context_.record_observer != nullptr; }
  void set_receipt_listener(ReceiptListener* listener) { replayer_.set_receipt_listener(listener); }

 private:
  // Each part uses only those before it.
  ShardContext context_;
  ForkCoordinator forks_{context_};
  AdmissionControl admission_{context_, forks_};
  CommandRunner commands_{context_, admission_};
  MoveCoordinator moves_{context_, admission_, forks_};
  SlowCommandRunner slow_commands_{context_, commands_, forks_, moves_.get_source()};
  EntryReplayer replayer_{forks_, context_.divergence, *context_.outcomes};
  RoleTracker roles_{context_, admission_, forks_, moves_};
  CopyRebuilder rebuilder_{context_, roles_, forks_, replayer_};
  Maintenance maintenance_{context_, forks_, moves_, rebuilder_};
  LogListener listener_{context_, admission_, roles_, replayer_, rebuilder_, maintenance_};
};

}  // namespace keelkv::shard
