#include "shard/fork_coordinator.h"

#include "base/injection.h"

namespace keelkv::shard {
namespace {

constexpr Duration kSnapshotReservationDuration = 100ms;
constexpr Duration kLockWaiterTurnDuration = 1ms;

}  // namespace

bool ForkCoordinator::can_start(const ForkKeys& keys, MonotonicTime now) const {
  return scheduler_.can_start(keys) &&
         (keys.locked.empty() || (!replayer_.has_open_group() && now >= snapshot_reservation_end_));
}

bool ForkCoordinator::run_step(bool has_task_ended) {
  if (has_task_ended) replayer_.continue_assembly();
  if (lock_waiter_turn_end_ != MonotonicTime::min() &&
      context_.host.read_monotonic_clock() >= lock_waiter_turn_end_) {
    lock_waiter_turn_end_ = MonotonicTime::min();
  }
  if (is_feed_held_) update_feed_hold();
  if (!scheduler_.is_active()) return lock_waiter_turn_end_ != MonotonicTime::min();
  context_.refresh_time();
  if (scheduler_.run_step(context_.host.read_monotonic_clock()))
    context_.tracker->wake_state_waiters();
  return scheduler_.has_work();
}

// Returns whether the operator gives the group up, and no member can continue it.
bool ForkCoordinator::is_open_group_lost() const {
  const std::vector<log::MemberStatus>& members = context_.session->get_status().members;
  return accepted_loss_lsn_ == context_.applied_lsn && members.size() == log::kMemberCount &&
         context_.primary_node.empty() &&
         std::ranges::all_of(members, [this](const log::MemberStatus& member) {
           return member.health != log::MemberHealth::kUnreachable &&
                  member.end < context_.session->get_commit_position();
         });
}

// A copy that loads a snapshot from inside the group does not know the group, so the log has no
// abort record.
void ForkCoordinator::discard_lost_group() {
  const Lsn snapshot_lsn = context_.session->get_status().snapshot.lsn;
  if (!replayer_.has_open_group() || snapshot_lsn < group_start_lsn_ ||
      snapshot_lsn > context_.applied_lsn)
    return;
  replayer_.discard_group();
  context_.tracker->wake_state_waiters();
}

void ForkCoordinator::tick() {
  discard_lost_group();
  if (scheduler_.is_active() || is_feed_held_) context_.host.schedule_background_work();
}

bool ForkCoordinator::reserve_snapshot_position() {
  const bool is_inside_group = scheduler_.find_open_group() != nullptr ||
                               (replayer_.has_open_group() && !is_open_group_lost());
  const bool may_start = !is_inside_group || reach_injection_point("bug_snapshot_inside_group");
  snapshot_reservation_end_ =
      may_start ? MonotonicTime::min()
                : context_.host.read_monotonic_clock() + kSnapshotReservationDuration;
  if (is_feed_held_) context_.host.schedule_background_work();
  return may_start;
}

bool ForkCoordinator::has_locked_key_in(const SlotSet& slots) const {
  return replayer_.has_open_group() || scheduler_.has_open_group_in(slots);
}

Status ForkCoordinator::apply_group_record(std::string_view record) {
  discard_lost_group();
  if (!replayer_.has_open_group()) group_start_lsn_ = context_.applied_lsn + 1;
  KEELKV_RETURN_IF_ERROR(replayer_.apply_record(*context_.database, record));
  if (replayer_.has_open_group()) return {};
  if (std::exchange(has_lock_waiter_, false)) {
    lock_waiter_turn_end_ = context_.host.read_monotonic_clock() + kLockWaiterTurnDuration;
    context_.host.schedule_background_work();
  }
  context_.tracker->wake_state_waiters();
  return {};
}

// A replica takes no entry while its assembly is behind, or between two groups until a waiting
// snapshot has started and the readers of the unlocked keys have had their turn.
void ForkCoordinator::update_feed_hold() {
  const bool delays_next_group = lock_waiter_turn_end_ != MonotonicTime::min() ||
                                 (snapshot_reservation_end_ != MonotonicTime::min() &&
                                  context_.host.read_monotonic_clock() < snapshot_reservation_end_);
  const bool must_hold = replayer_.has_open_group() ? replayer_.is_behind() : delays_next_group;
  const bool was_held = std::exchange(is_feed_held_, must_hold);
  if (must_hold) {
    context_.session->pause_feed();
  } else if (was_held && context_.rebuild_state == RebuildState::kNone) {
    context_.session->resume_feed();
  }
}

// The group stays open until that record commits, because this term may end first.
void ForkCoordinator::abort_inherited_group() {
  discard_lost_group();
  if (!replayer_.has_open_group() || !context_.session->is_leader()) return;
  reach_injection_point("shard_group_inherited");
  group_abort_lsn_ = context_.session->append(encode_group_record(RecordType::kGroupAbort));
}

void ForkCoordinator::handle_commit(Lsn commit_lsn) {
  if (scheduler_.is_active()) context_.host.schedule_background_work();
  if (group_abort_lsn_ == 0 || commit_lsn < group_abort_lsn_) return;
  group_abort_lsn_ = 0;
  replayer_.discard_group();
  context_.tracker->wake_state_waiters();
}

void ForkCoordinator::interrupt_requests(Lsn commit_lsn) {
  group_abort_lsn_ = 0;
  if (auto group = scheduler_.interrupt_requests(commit_lsn)) {
    replayer_.adopt_group(std::move(group));
    group_start_lsn_ = commit_lsn;
  }
}

}  // namespace keelkv::shard
