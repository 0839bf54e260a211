#include "shard/slow_command_runner.h"

#include "base/check.h"
#include "base/injection.h"
#include "store/part_locks.h"

namespace keelkv::shard {

bool SlowCommandRunner::can_fork(const ForkKeys& keys) const {
  // The target of a move gets only the effects of ordinary records.
  return forks_.can_start(keys, context_.now) &&
         (keys.locked.empty() ||
          !move_source_.is_exporting(keys.get_pinned_slots(), context_.now) ||
          reach_injection_point("bug_fork_write_during_move"));
}

Dependency SlowCommandRunner::start_fork(ReplyGate& gate, const Operation& request,
                                         const ForkKeys& keys,
                                         std::shared_ptr<ForkedRequest> forked_request) {
  if (!can_fork(keys)) {
    commands_.set_postponed_request(
        {.access = request.access, .slot = request.slot, .wait_reason = store::WaitReason::kLock});
    return {};
  }
  const auto open_keys = [&](store::Transaction& transaction) {
    for (const store::KeyName& key : keys.shared) {
      key.table < kSlotCount ? transaction.open_without_value(key.name)
                             : transaction.open_token(key.table % kSlotCount, key.name);
    }
    for (const store::KeyName& key : keys.locked)
      store::PartLocks(transaction).wait_for_key(key.locate(), /*is_write=*/true);
    // The fork cannot wait for the clock sample that a short lifetime needs.
    if (!keys.locked.empty() && !transaction.must_wait()) transaction.get_lifetime_start(1);
  };
  Dependency dependency;
  commands_.execute(gate, {.access = request.access, .slot = request.slot}, open_keys, dependency);
  if (!commands_.has_postponed_request())
    forks_.get_scheduler().start_request(keys, std::move(forked_request), dependency, context_.now);
  return dependency;
}

void SlowCommandRunner::hold_forked_reply(ReplyGate& gate, const Operation& request,
                                          std::size_t reply_begin, const Dependency& dependency) {
  if (dependency.term_id == 0) return;
  gate.hold_reply(context_.tracker, reply_begin, dependency, request.slot,
                  request.access == Access::kWrite);
}

store::Transaction& SlowCommandRunner::begin_offload(ReplyGate& gate, const Operation& request,
                                                     store::KeyObserver& observer) {
  KEELKV_CHECK(!context_.is_offloaded() && !request.may_read_committed);
  if (context_.key_observer != nullptr) context_.database->set_observer(&observer);
  store::Transaction& transaction =
      commands_.begin_command(gate, request, commands_.select_mode(gate, request));
  context_.offload =
      std::make_unique<OffloadState>(OffloadState{.database = std::move(context_.database),
                                                  .transaction = &transaction,
                                                  .start_time = context_.now,
                                                  .last_lsn = context_.session->get_last_lsn()});
  return transaction;
}

// A leader that raises its epoch takes the next LSN for that.
bool SlowCommandRunner::may_finish_offload() const {
  // The read of a replica that has been elected must not delay the failover.
  if (context_.role != Role::kPrimary) return !context_.session->is_leader();
  return context_.is_accepting_commands &&
         (context_.session->get_last_lsn() == context_.offload->last_lsn ||
          reach_injection_point("bug_keep_lsn_of_offloaded_request"));
}

Dependency SlowCommandRunner::finish_offload(ReplyGate& gate, const Operation& request,
                                             std::size_t reply_begin) {
  KEELKV_CHECK(may_finish_offload());
  context_.reclaim_database();
  Dependency dependency;
  const bool is_finished = commands_.finish_command(gate, request, reply_begin,
                                                    *context_.offload->transaction, dependency);
  KEELKV_CHECK(is_finished);
  return dependency;
}

void SlowCommandRunner::abandon_offload() {
  context_.reclaim_database();
  commands_.take_postponed_request();
  const store::TransactionResult result = context_.offload->transaction->finish();
  KEELKV_CHECK(result.effects.empty(), "{} bytes of effects remain", result.effects.size());
}

}  // namespace keelkv::shard
