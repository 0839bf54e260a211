#include "shard/admission_control.h"

#include "base/injection.h"
#include "log/protocol/membership.h"
#include "shard/lock_queue.h"
#include "store/key_locks.h"

namespace keelkv::shard {
namespace {

// Returns the highest end of the intact members, if they are a quorum.
std::optional<log::Position> find_quorum_end(const log::SessionStatus& status) {
  log::Position end;
  std::size_t intact_count = 0;
  for (const log::MemberStatus& member : status.members) {
    if (member.health <= log::MemberHealth::kDamaged || member.has_conflicting_log) continue;
    end = std::max(end, member.end);
    ++intact_count;
  }
  return intact_count >= log::kQuorumSize ? std::optional(end) : std::nullopt;
}

}  // namespace

AdmissionControl::AdmissionControl(ShardContext& context, ForkCoordinator& forks)
    : context_(context), forks_(forks), lock_queue_(std::make_shared<LockQueue>()) {}

Admission AdmissionControl::admit_slow_path(ReplyGate& gate, const Operation& request) {
  if (request.wait_reason == store::WaitReason::kLock) return wait_for_lock(gate);
  if (request.wait_reason != store::WaitReason::kNone)
    return wait_for_time(gate, request.wait_reason);
  // A loading copy executes nothing, so its requests need not wait for its replays.
  if (context_.is_offloaded() && context_.role != Role::kLoading) return wait_for_offload(gate);
  if (gate.holds_reply_of_ended_term(*context_.tracker)) {
    context_.tracker->wait_for_state_change(gate.admission_waiter_);
    return Admission::kWait;
  }
  const bool is_replica_read =
      context_.role == Role::kReplica && request.access == Access::kReplicaRead;
  if (context_.role != Role::kPrimary && !is_replica_read) {
    return context_.primary_node.empty() ? wait_for_admission(gate, unavailable_since_)
                                         : Admission::kNotPrimary;
  }
  if (request.slot && !context_.slots.is_owned(*request.slot)) {
    // A source redirects here as soon as the primary has committed ownership.
    const bool may_be_behind = is_replica_read && !context_.primary_node.empty() &&
                               !context_.slots.find_new_owner(*request.slot);
    return may_be_behind ? Admission::kNotPrimary : Admission::kSlotMoved;
  }
  if (is_replica_read) return admit_replica_read(gate);
  if (!context_.slots.is_admitted(request.slot, request.access == Access::kWrite)) {
    has_paused_keyless_command_ |= !request.slot;
    return wait_for_admission(gate, frozen_since_);
  }
  return context_.is_accepting_commands ? wait_for_backlog(gate)
                                        : wait_for_admission(gate, unavailable_since_);
}

// WAIT may have counted this copy before it restarted.
Admission AdmissionControl::admit_replica_read(ReplyGate& gate) {
  return has_reached_initial_end() ? Admission::kExecute
                                   : wait_for_admission(gate, behind_initial_end_since_);
}

// If the end is never committed, the first entry of the next epoch has a higher position.
bool AdmissionControl::has_reached_initial_end() const {
  return initial_end_ && context_.session->get_commit_position() >= *initial_end_;
}

void AdmissionControl::handle_log_progress() {
  wake_lock_waiters();
  if (!initial_end_) [[unlikely]] {
    initial_end_ = find_quorum_end(context_.session->get_status());
  }
  if (behind_initial_end_since_ && has_reached_initial_end()) [[unlikely]] {
    behind_initial_end_since_.reset();
    context_.tracker->wake_state_waiters();
  }
}

// The timeout counts from the first command that had to wait, so that a connection's later commands
// are refused at once instead of waiting one after another.
Admission AdmissionControl::wait_for_admission(ReplyGate& gate,
                                               std::optional<MonotonicTime>& waiting_since) {
  if (!waiting_since) waiting_since = context_.now;
  if (context_.now - *waiting_since >= context_.options.reply_timeout)
    return Admission::kUnavailable;
  context_.tracker->wait_for_state_change(gate.admission_waiter_);
  return Admission::kWait;
}

Admission AdmissionControl::wait_for_backlog(ReplyGate& gate) {
  is_backlog_blocking_ = true;
  backlog_limit_.record_full_backlog();
  BacklogWait& wait = gate.backlog_wait_;
  if (wait.ticket == 0) wait = {++last_backlog_ticket_, context_.session->get_last_lsn()};
  if (wait.initial_lsn != context_.session->get_last_lsn()) {
    wait.deadline = std::min(wait.deadline, context_.now + context_.options.reply_timeout / 3);
  }
  const Admission admission = context_.now >= wait.deadline
                                  ? Admission::kOverloaded
                                  : wait_for_admission(gate, unavailable_since_);
  if (admission == Admission::kWait) {
    context_.tracker->wait_for_state_change(gate.admission_waiter_, wait.ticket);
  } else {
    wait.ticket = 0;
  }
  return admission;
}

Admission AdmissionControl::wait_for_time(ReplyGate& gate, store::WaitReason reason) {
  const bool is_primary = context_.role == Role::kPrimary;
  const TimeWait::Action action = gate.time_wait_.record_failed_attempt(
      reason, context_.time, context_.now, is_primary, context_.options.reply_timeout);
  if (action == TimeWait::Action::kRefuse) {
    reach_injection_point("shard_time_wait_refused");
    return is_primary || context_.primary_node.empty() ? Admission::kUnavailable
                                                       : Admission::kNotPrimary;
  }
  if (action == TimeWait::Action::kRequestSamples) context_.session->request_clock_samples();
  is_waiting_for_clock_sample_ |= action != TimeWait::Action::kWait;
  context_.tracker->wait_for_state_change(gate.admission_waiter_);
  return Admission::kWait;
}

void AdmissionControl::wait_for_clock_sample(ReplyGate& gate) {
  if (!gate.time_wait_.has_arrival_time()) context_.session->request_clock_samples();
  gate.time_wait_.record_arrival_time(context_.now);
  is_waiting_for_clock_sample_ = true;
  context_.tracker->wait_for_state_change(gate.admission_waiter_);
}

// A lock lasts as long as its write, so the wait times out only while no primary can end that.
Admission AdmissionControl::wait_for_lock(ReplyGate& gate) {
  reach_injection_point("shard_lock_awaited");
  store::LockConflict conflict;
  if (!context_.is_offloaded())
    std::swap(conflict, context_.database->get_key_locks().get_conflict());
  if (conflict.is_empty() || conflict.oldest_age == store::AttemptId()) forks_.add_lock_waiter();
  if (!conflict.is_empty()) {
    if (!gate.lock_wait_) {
      gate.lock_wait_ = std::make_unique<LockWait>(lock_queue_, gate.admission_waiter_,
                                                   context_.session->get_last_lsn());
    }
    lock_queue_->add_claims(*gate.lock_wait_, conflict, context_.now);
  }
  gate.time_wait_.record_completed_attempt();
  if (context_.role == Role::kPrimary) gate.time_wait_.forget_effective_time();
  if (context_.primary_node.empty()) return wait_for_admission(gate, unavailable_since_);
  context_.tracker->wait_for_state_change(gate.admission_waiter_);
  return Admission::kWait;
}

bool AdmissionControl::try_continue_lock_wait(ReplyGate& gate) {
  if (!gate.lock_wait_ || reach_injection_point("bug_repeat_slow_request_at_lock")) return false;
  const std::string& lock_name = gate.lock_wait_->get_lock_name();
  if (lock_name.empty() ? !gate.lock_wait_->is_retry_futile(context_.now)
                        : !context_.database->get_key_locks().get_parts().contains(lock_name)) {
    return false;
  }
  gate.lock_wait_->renew_claims(context_.now);
  context_.tracker->wait_for_state_change(gate.admission_waiter_);
  return true;
}

void AdmissionControl::wake_lock_waiters() {
  if (context_.is_offloaded()) return;
  store::KeyLocks& locks = context_.database->get_key_locks();
  if (!locks.has_released_hashes()) [[likely]] {
    return;
  }
  for (const std::uint64_t hash : locks.take_released_hashes()) lock_queue_->wake_waiters(hash);
}

Admission AdmissionControl::wait_for_offload(ReplyGate& gate) {
  std::optional<MonotonicTime> waiting_since = context_.offload->start_time;
  return wait_for_admission(gate, waiting_since);
}

void AdmissionControl::pause_other_writers(const ReplyGate& gate, Slot slot, Duration duration) {
  const MonotonicTime now = context_.now;
  if (duration > Duration() && now - pause_end_time_ >= pause_end_time_ - pause_start_time_) {
    exclusive_writer_ = &gate;
    exclusive_slots_.reset();
    pause_start_time_ = now;
    pause_end_time_ = now + std::min(duration, context_.options.reply_timeout / 3);
  }
  if (exclusive_writer_ != &gate) return;
  exclusive_slots_[slot] = duration > Duration();
  if (exclusive_slots_.any()) return;
  exclusive_writer_ = nullptr;
  pause_end_time_ = std::min(pause_end_time_, now);
  context_.tracker->wake_state_waiters();
}

bool AdmissionControl::wait_for_exclusive_writer(ReplyGate& gate, const Operation& request) {
  if (context_.now >= pause_end_time_) exclusive_writer_ = nullptr;
  if (!is_paused_by_other_writer(gate, request)) return false;
  context_.tracker->wait_for_state_change(gate.admission_waiter_);
  return true;
}

void AdmissionControl::pause_writes(const SlotSet& slots) {
  context_.slots.pause_writes(slots);
  if (slots.none()) wake_slot_waiters();
}

void AdmissionControl::pause_keyless_commands(bool is_paused) {
  // A command that has waited for an earlier move does not count.
  has_paused_keyless_command_ &= context_.slots.is_keyless_paused();
  context_.slots.pause_keyless_commands(is_paused);
  if (!is_paused) wake_slot_waiters();
}

void AdmissionControl::begin_term() {
  context_.latency_sample.reset();
  context_.session->set_backlog_limit(backlog_limit_.get_bytes());
}

void AdmissionControl::handle_commit(Lsn commit_lsn) {
  unavailable_since_.reset();
  if (std::exchange(is_backlog_blocking_, false)) context_.tracker->wake_state_waiters();
  if (context_.latency_sample && context_.latency_sample->lsn <= commit_lsn) {
    const Duration latency =
        context_.host.read_monotonic_clock() - context_.latency_sample->executed_at;
    commit_latency_.record(latency.count());
    backlog_limit_.record_commit_latency(latency);
    // The members must take the whole backlog, however little space it leaves them.
    constexpr std::uint64_t kMaxBacklogBytesOnFullDisks = 256 * kKiB;
    const bool has_space = context_.session->get_status().space_level == SpaceLevel::kAvailable;
    context_.session->set_backlog_limit(std::min<std::uint64_t>(
        backlog_limit_.get_bytes(), has_space ? UINT64_MAX : kMaxBacklogBytesOnFullDisks));
    context_.latency_sample.reset();
  }
}

void AdmissionControl::handle_clock_sample() {
  if (std::exchange(is_waiting_for_clock_sample_, false)) context_.tracker->wake_state_waiters();
}

void AdmissionControl::wake_slot_waiters() {
  frozen_since_.reset();
  context_.tracker->wake_state_waiters();
}

}  // namespace keelkv::shard
