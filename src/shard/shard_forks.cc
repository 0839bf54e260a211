// Connects a Shard to its forked requests and to the record groups in its log.
#include "base/injection.h"
#include "shard/shard.h"

namespace keelkv::shard {
namespace {

constexpr Duration kSnapshotReservationDuration = 100ms;
constexpr Duration kLockWaiterTurnDuration = 1ms;

}  // namespace

bool Shard::can_fork(const Request& request, const ForkKeys& keys) const {
  if (!forks_.can_start(keys)) return false;
  // The target of a move gets only the effects of ordinary records.
  return keys.locked.empty() ||
         (!group_replayer_.has_open_group() && now_ >= snapshot_reservation_end_ &&
          (!move_source_.is_exporting(*request.slot, now_) ||
           reach_injection_point("bug_fork_write_during_move")));
}

Dependency Shard::start_fork(ReplyGate& gate, const Request& request, const ForkKeys& keys,
                             std::shared_ptr<ForkedRequest> forked_request) {
  if (!can_fork(request, keys)) {
    postponed_request_ = {
        .access = request.access, .slot = request.slot, .wait_reason = store::WaitReason::kLock};
    return {};
  }
  const auto open_keys = [&](store::Transaction& transaction) {
    for (const store::KeyName& key : keys.shared) {
      key.table < kSlotCount ? transaction.open(key.name)
                             : transaction.open_token(*request.slot, key.name);
    }
    // The fork cannot wait for the clock sample that a short lifetime needs.
    if (!keys.locked.empty() && !transaction.must_wait()) transaction.get_lifetime_start(1);
  };
  const Dependency dependency =
      execute(gate, {.access = request.access, .slot = request.slot}, open_keys);
  if (!has_postponed_request())
    forks_.start_request(keys, std::move(forked_request), dependency, now_);
  return dependency;
}

void Shard::hold_forked_reply(ReplyGate& gate, const Request& request, std::size_t reply_begin,
                              const Dependency& dependency) {
  if (dependency.term_id == 0) return;
  gate.hold_reply(tracker_, reply_begin, dependency, request.slot,
                  request.access == Access::kWrite);
}

// A lock lasts as long as its write, so the wait times out only while no primary can end that.
Admission Shard::wait_for_lock(ReplyGate& gate) {
  reach_injection_point("shard_lock_awaited");
  has_lock_waiter_ = true;
  gate.time_wait_.record_completed_attempt();
  if (primary_node_.empty()) return wait_for_admission(gate, unavailable_since_);
  tracker_->wait_for_state_change(gate.admission_waiter_);
  return Admission::kWait;
}

bool Shard::reserve_snapshot_position() {
  const bool is_inside_group =
      forks_.find_open_group() != nullptr || group_replayer_.has_open_group();
  const bool may_start = !is_inside_group || reach_injection_point("bug_snapshot_inside_group");
  snapshot_reservation_end_ = may_start
                                  ? MonotonicTime::min()
                                  : host_.read_monotonic_clock() + kSnapshotReservationDuration;
  if (is_feed_held_) host_.schedule_background_work();
  return may_start;
}

bool Shard::has_locked_key_in(const SlotSet& slots) const {
  const RecordGroup* group = forks_.find_open_group();
  return group_replayer_.has_open_group() ||
         (group != nullptr && slots[group->get_locked_keys().front().table % kSlotCount]);
}

store::TaskRunner Shard::make_task_runner(TaskLength length) {
  return [this, length](store::BackgroundTask task) {
    host_.run_task(length, [task = std::move(task), has_ended = has_task_ended_]() mutable {
      std::exchange(task, nullptr)();
      *has_ended = true;
    });
  };
}

// Returns whether there is more to do at once.
bool Shard::run_fork_step() {
  if (has_task_ended_->exchange(false)) {
    database_->resume_merging();
    group_replayer_.continue_assembly();
  }
  if (lock_waiter_turn_end_ != MonotonicTime::min() &&
      host_.read_monotonic_clock() >= lock_waiter_turn_end_) {
    lock_waiter_turn_end_ = MonotonicTime::min();
  }
  if (is_feed_held_) update_feed_hold();
  if (!forks_.is_active()) return lock_waiter_turn_end_ != MonotonicTime::min();
  refresh_time();
  if (forks_.run_step(now_)) tracker_->wake_state_waiters();
  return forks_.has_work();
}

Status Shard::apply_group_record(std::string_view record) {
  KEELKV_RETURN_IF_ERROR(group_replayer_.apply_record(*database_, record));
  if (group_replayer_.has_open_group()) return {};
  if (std::exchange(has_lock_waiter_, false)) {
    lock_waiter_turn_end_ = host_.read_monotonic_clock() + kLockWaiterTurnDuration;
    host_.schedule_background_work();
  }
  tracker_->wake_state_waiters();
  return {};
}

// A replica takes no entry while its assembly is behind, or between two groups until a waiting
// snapshot has started and the readers of the unlocked keys have had their turn.
void Shard::update_feed_hold() {
  const bool delays_next_group = lock_waiter_turn_end_ != MonotonicTime::min() ||
                                 (snapshot_reservation_end_ != MonotonicTime::min() &&
                                  host_.read_monotonic_clock() < snapshot_reservation_end_);
  const bool must_hold =
      group_replayer_.has_open_group() ? group_replayer_.is_behind() : delays_next_group;
  const bool was_held = std::exchange(is_feed_held_, must_hold);
  if (must_hold) {
    session_->pause_feed();
  } else if (was_held && rebuild_state_ == RebuildState::kNone) {
    session_->resume_feed();
  }
}

// The group stays open until that record commits, because this term may end first.
void Shard::abort_inherited_group() {
  if (!group_replayer_.has_open_group() || !session_->is_leader()) return;
  reach_injection_point("shard_group_inherited");
  group_abort_lsn_ = session_->append(encode_group_record(RecordType::kGroupAbort));
}

void Shard::advance_groups(Lsn commit_lsn) {
  if (forks_.is_active()) host_.schedule_background_work();
  if (group_abort_lsn_ == 0 || commit_lsn < group_abort_lsn_) return;
  group_abort_lsn_ = 0;
  group_replayer_.discard_group();
  tracker_->wake_state_waiters();
}

// The uncommitted records have been undone.
void Shard::interrupt_forks() {
  group_abort_lsn_ = 0;
  if (auto group = forks_.interrupt_requests(applied_lsn_))
    group_replayer_.adopt_group(std::move(group));
}

}  // namespace keelkv::shard
