#pragma once

#include <optional>

#include "base/histogram.h"
#include "shard/fork_coordinator.h"
#include "shard/reply_gate.h"
#include "shard/shard_context.h"

namespace keelkv::shard {

class LockQueue;

enum class Access : std::uint8_t {
  kWrite,        // May write.
  kRead,         // Needs the primary.
  kReplicaRead,  // This is a read of a READONLY connection, which a replica serves too.
};

// Describes what a client's request needs of the shard.
struct Operation {
  Access access = Access::kWrite;
  std::optional<Slot> slot;  // It is empty for a command without keys.
  // This says whether a read may answer from the last committed version of its keys instead of
  // waiting. It may then be executed twice. It is false for anything that keeps state: WATCH, EXEC,
  // blocking.
  bool may_read_committed = false;
  const store::KeyLocation* located_key = nullptr;  // See store::TransactionOptions.
  // Only a postponed request has a reason: its transaction could not complete.
  store::WaitReason wait_reason = store::WaitReason::kNone;
};

// Only kExecute lets the command run. After the others it is not and never will be in the log.
enum class Admission : std::uint8_t {
  kExecute,
  kWait,         // Ask again after the gate's wakeup: an election, a handover or a full backlog.
  kNotPrimary,   // Reply MOVED to Shard::get_primary_node().
  kSlotMoved,    // Another shard owns the slot: SlotOwnership::find_new_owner(), or the map's.
  kUnavailable,  // The wait timed out. Reply CLUSTERDOWN.
  kOverloaded,   // Other writes have kept the backlog full. Reply CLUSTERDOWN.
};

// Decides whether a request executes now, waits or is refused, and limits the backlog of writes.
class AdmissionControl {
 public:
  AdmissionControl(ShardContext& context, ForkCoordinator& forks);

  Admission admit(ReplyGate& gate, const Operation& request) {
    if (exclusive_writer_ != nullptr && wait_for_exclusive_writer(gate, request)) [[unlikely]] {
      return Admission::kWait;
    }
    if (context_.is_accepting_commands && !context_.is_offloaded() &&
        request.wait_reason == store::WaitReason::kNone &&
        context_.slots.is_admitted(request.slot, request.access == Access::kWrite) &&
        !gate.holds_reply_of_ended_term(*context_.tracker) &&
        (request.access != Access::kWrite ||
         (!context_.session->is_backlog_full() &&
          !context_.database->is_expansion_backlog_full(gate.holds_uncommitted_reply()))))
        [[likely]] {
      return Admission::kExecute;
    }
    return admit_slow_path(gate, request);
  }

  // Wakes the owner of `gate` at the next clock sample or tick. The first call for a request asks
  // the log's members for samples.
  void wait_for_clock_sample(ReplyGate& gate);
  void wait_for_tick(ReplyGate& gate) const {
    context_.tracker->wait_for_state_change(gate.admission_waiter_);
  }
  void wait_for_commit(ReplyGate& gate, Lsn lsn) const {
    context_.tracker->wait_for_commit(gate.admission_waiter_, lsn);
  }

  // Returns true, and wakes the owner of `gate` later, if the lock or claim at which its request
  // has waited still exists. Precondition: admit() has just returned kExecute.
  bool try_continue_lock_wait(ReplyGate& gate);

  // Makes the writes of other gates to `slot` wait for `duration`. With 0, they continue. A call
  // has no effect if it would pause writes for more than half of the time.
  void pause_other_writers(const ReplyGate& gate, Slot slot, Duration duration);
  // Returns whether that pause applies. A write without a slot may have keys of any.
  bool is_paused_by_other_writer(const ReplyGate& gate, const Operation& request) const {
    return exclusive_writer_ != nullptr && exclusive_writer_ != &gate &&
           context_.now < pause_end_time_ && request.access == Access::kWrite &&
           (!request.slot || exclusive_slots_[*request.slot]);
  }

  // Both make requests wait for a slot move, until the next call lifts the pause.
  void pause_writes(const SlotSet& slots);
  void pause_keyless_commands(bool is_paused);
  // Returns whether a command without keys has had to wait during the current pause.
  bool has_paused_keyless_command() const { return has_paused_keyless_command_; }

  // These events end waits.
  void begin_term();
  void handle_commit(Lsn commit_lsn);
  void handle_known_primary() { unavailable_since_.reset(); }
  void handle_clock_sample();
  // Call this after the copy has applied an entry, and after the log's status has changed.
  void handle_log_progress();
  void wake_slot_waiters();
  // Call this after a write that may have deleted a lock record.
  void wake_lock_waiters();

  LockQueue& get_lock_queue() const { return *lock_queue_; }

  // Holds the nanoseconds from a sampled record's execution to its commit. The caller may reset it.
  Histogram& get_commit_latency() { return commit_latency_; }

 private:
  // Returns whether `request` waits.
  bool wait_for_exclusive_writer(ReplyGate& gate, const Operation& request);
  Admission admit_slow_path(ReplyGate& gate, const Operation& request);
  Admission admit_replica_read(ReplyGate& gate);
  bool has_reached_initial_end() const;
  Admission wait_for_admission(ReplyGate& gate, std::optional<MonotonicTime>& waiting_since);
  Admission wait_for_backlog(ReplyGate& gate);
  Admission wait_for_time(ReplyGate& gate, store::WaitReason reason);
  Admission wait_for_lock(ReplyGate& gate);
  Admission wait_for_offload(ReplyGate& gate);

  ShardContext& context_;
  ForkCoordinator& forks_;
  const std::shared_ptr<LockQueue> lock_queue_;
  bool is_backlog_blocking_ = false;
  bool has_paused_keyless_command_ = false;
  bool is_waiting_for_clock_sample_ = false;
  std::optional<MonotonicTime> unavailable_since_;
  std::optional<MonotonicTime> frozen_since_;
  // This is the highest end in the first reports of a quorum. Unlike the members' commit LSNs, it
  // covers every write that an earlier process of this copy has applied.
  std::optional<log::Position> initial_end_;
  std::optional<MonotonicTime> behind_initial_end_since_;
  BacklogLimit backlog_limit_{context_.options.reply_timeout / 8};
  std::int64_t last_backlog_ticket_ = 0;
  Histogram commit_latency_;
  // These belong to pause_other_writers(). The pointer is only compared, and may dangle.
  const ReplyGate* exclusive_writer_ = nullptr;
  SlotSet exclusive_slots_;
  MonotonicTime pause_start_time_;
  MonotonicTime pause_end_time_;
};

}  // namespace keelkv::shard
