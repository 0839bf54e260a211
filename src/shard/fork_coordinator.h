#pragma once

#include "shard/fork_scheduler.h"
#include "shard/group_replayer.h"
#include "shard/shard_context.h"

namespace keelkv::shard {

// Keeps the record groups of one shard copy in order: those that it writes, those that it replays,
// and those that it inherits at a change of role. Snapshots and readers get a turn between two.
class ForkCoordinator {
 public:
  explicit ForkCoordinator(ShardContext& context)
      : context_(context),
        scheduler_(context, context.options.fragment_bytes),
        replayer_(context.make_task_runner(TaskLength::kShort), context.host.get_replay_limits()) {}

  ForkScheduler& get_scheduler() { return scheduler_; }
  bool can_start(const ForkKeys& keys, MonotonicTime now) const;
  // A request waits for a locked key.
  void add_lock_waiter() { has_lock_waiter_ = true; }
  bool has_open_group() const {
    return replayer_.has_open_group() || scheduler_.find_open_group() != nullptr;
  }
  // Returns whether a record group may still change a key or log a receipt of `slots`.
  bool has_locked_key_in(const SlotSet& slots) const;
  // See Shard::reserve_snapshot_position().
  bool reserve_snapshot_position();
  void accept_loss_of_open_group() { accepted_loss_lsn_ = context_.applied_lsn; }

  void tick();
  // Returns whether there is more to do at once.
  bool run_step(bool has_task_ended);

  // A replica calls the first for each record of a group, and the second after each entry.
  Status apply_group_record(std::string_view record);
  void update_feed_hold();

  // A primary calls the first when its term begins, and the second at each commit.
  void abort_inherited_group();
  void handle_commit(Lsn commit_lsn);
  // Interrupts all requests, after the records above `commit_lsn` were undone.
  void interrupt_requests(Lsn commit_lsn);
  // Follows interrupt_requests() before the database is replaced or destroyed.
  void discard_group() { replayer_.discard_group(); }

 private:
  bool is_open_group_lost() const;
  void discard_lost_group();

  ShardContext& context_;
  ForkScheduler scheduler_;
  GroupReplayer replayer_;
  Lsn group_abort_lsn_ = 0;  // This is 0 unless this primary is aborting a predecessor's group.
  Lsn group_start_lsn_ = 0;  // A snapshot from this LSN on is inside the open group of `replayer_`.
  Lsn accepted_loss_lsn_ = 0;
  MonotonicTime snapshot_reservation_end_ = MonotonicTime::min();
  MonotonicTime lock_waiter_turn_end_ = MonotonicTime::min();
  bool has_lock_waiter_ = false;
  bool is_feed_held_ = false;
};

}  // namespace keelkv::shard
