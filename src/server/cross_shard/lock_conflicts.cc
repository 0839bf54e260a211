#include "server/cross_shard/lock_conflicts.h"

#include "base/injection.h"
#include "store/part_locks.h"

namespace keelkv::server::cross_shard {

std::optional<std::string> refuse_if_deadlock_prone(const commands::CommandContext& context,
                                                    const AttemptId& age, bool holds_no_locks) {
  store::PartLocks locks(context.transaction);
  store::LockConflict* const conflict = locks.find_conflict();
  if (conflict == nullptr) return std::nullopt;
  conflict->waiter_age = age;
  // A lock of the same age belongs to an attempt that has ended, and waits for nothing.
  if (holds_no_locks || conflict->oldest_age >= age ||
      reach_injection_point("bug_wait_for_older_lock")) {
    return std::nullopt;
  }
  std::string key = std::move(conflict->oldest_key.name);
  locks.cancel_wait();
  context.environment.discard_command_messages();
  return key;
}

}  // namespace keelkv::server::cross_shard
