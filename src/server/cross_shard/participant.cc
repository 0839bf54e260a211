#include "server/cross_shard/participant.h"

#include "base/injection.h"
#include "server/cross_shard/transaction_finisher.h"
#include "server/executor/port_executor.h"
#include "store/key_locks.h"

namespace keelkv::server::cross_shard {
namespace {

constexpr Duration kCheckInterval = 50ms;
constexpr Duration kRetryInterval = 250ms;

}  // namespace

void Participant::start_timer() {
  if (next_check_time_ != MonotonicTime::max()) return;
  next_check_time_ = port_.read_clock() + kCheckInterval;
  port_.schedule_next_timeout();
}

void Participant::resolve_old_locks(MonotonicTime now) {
  if (now < next_check_time_) return;
  next_check_time_ = now + kCheckInterval;
  const bool is_primary = port_.get_role() == shard::Role::kPrimary;
  if (is_primary && port_.find_shard()->is_offloaded()) return;
  const auto earlier_times = std::exchange(times_by_lock_name_, {});
  if (!is_primary || port_.find_shard()->get_database().get_key_locks().get_parts().empty()) {
    next_check_time_ = MonotonicTime::max();
    return;
  }
  const shard::Shard& shard = *port_.find_shard();
  for (const auto& [name, part] : shard.get_database().get_key_locks().get_parts()) {
    const auto earlier = earlier_times.find(name);
    LockTimes times = earlier != earlier_times.end()
                          ? earlier->second
                          : LockTimes{now, now + part.resolve_timeout_ms * 1ms};
    if (now >= times.next_resolve_time && !reach_injection_point("bug_never_resolve_lock")) {
      times.next_resolve_time = now + kRetryInterval;
      if (TransactionFinisher* finisher = find_finisher(port_))
        finisher->resolve_attempt(part.attempt, part.home_slot, {part.slot});
    }
    times_by_lock_name_.emplace_hint(times_by_lock_name_.end(), name, times);
  }
}

Duration Participant::get_oldest_lock_age(MonotonicTime now) const {
  Duration age{};
  for (const auto& [name, times] : times_by_lock_name_)
    age = std::max(age, now - times.first_seen_time);
  return age;
}

}  // namespace keelkv::server::cross_shard
