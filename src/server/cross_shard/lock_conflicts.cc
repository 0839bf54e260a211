#include "server/cross_shard/lock_conflicts.h"

#include "base/injection.h"
#include "server/cross_shard/part_run.h"
#include "server/session.h"
#include "store/part_locks.h"

namespace keelkv::server::cross_shard {

UnixMilliseconds get_shard_time(const commands::CommandContext& context) {
  UnixMilliseconds time = 0;
  use_session(context, [&](Session& session) {
    time = session.get_port_executor().find_shard()->read_unix_time();
  });
  return time;
}

std::optional<std::string> refuse_if_deadlock_prone(const commands::CommandContext& context,
                                                    const AttemptId& age, bool holds_no_locks) {
  store::PartLocks locks(context.transaction);
  store::LockConflict* const conflict = locks.find_conflict();
  if (conflict == nullptr) return std::nullopt;
  conflict->waiter_age = age;
  // Every later transaction would overtake one whose age is in the future. After a refusal, its
  // front learns the time.
  const auto age_ms = static_cast<UnixMilliseconds>(age.number / 1000);
  const bool may_wait_for_any_lock =
      holds_no_locks && (age_ms <= get_shard_time(context) + (3 * kMaxFrontClockErrorMs) ||
                         reach_injection_point("bug_wait_with_future_age"));
  // A lock of the same age belongs to an attempt that has ended, and waits for nothing.
  if (may_wait_for_any_lock || conflict->oldest_age >= age ||
      reach_injection_point("bug_wait_for_older_lock")) {
    return std::nullopt;
  }
  std::string key = std::move(conflict->oldest_key.name);
  locks.cancel_wait();
  context.environment.discard_command_messages();
  return key;
}

}  // namespace keelkv::server::cross_shard
