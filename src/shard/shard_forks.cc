// How a Shard starts a request on a fork, and how other requests wait for it.
#include "base/injection.h"
#include "shard/shard.h"

namespace keelkv::shard {

bool Shard::can_fork(const Request& request, const ForkKeys& keys) const {
  // The target of a move gets only the effects of ordinary records.
  return forks_.can_start(keys, now_) &&
         (keys.locked.empty() || !moves_.get_source().is_exporting(*request.slot, now_) ||
          reach_injection_point("bug_fork_write_during_move"));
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
    forks_.get_scheduler().start_request(keys, std::move(forked_request), dependency, now_);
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
  forks_.add_lock_waiter();
  gate.time_wait_.record_completed_attempt();
  if (primary_node_.empty()) return wait_for_admission(gate, unavailable_since_);
  tracker_->wait_for_state_change(gate.admission_waiter_);
  return Admission::kWait;
}

store::TaskRunner Shard::make_task_runner(TaskLength length) {
  return [this, length](store::BackgroundTask task) {
    host_.run_task(length, [task = std::move(task), has_ended = has_task_ended_]() mutable {
      std::exchange(task, nullptr)();
      *has_ended = true;
    });
  };
}

}  // namespace keelkv::shard
