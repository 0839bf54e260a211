#include "server/cross_shard/decision_timer.h"

#include "base/injection.h"
#include "server/cross_shard/decision_table.h"
#include "server/cross_shard/transaction_finisher.h"
#include "server/executor/port_executor.h"
#include "store/keyspace_reader.h"

namespace keelkv::server::cross_shard {
namespace {

constexpr Duration kCheckInterval = 1s;
// One check takes about a millisecond with this many.
constexpr std::size_t kMaxCheckedCount = 4096;

}  // namespace

void DecisionTimer::start() {
  if (next_check_time_ != MonotonicTime::max()) return;
  next_check_time_ = port_.read_clock() + kCheckInterval;
  port_.schedule_next_timeout();
}

void DecisionTimer::deliver_old_decisions(MonotonicTime now) {
  if (now < next_check_time_) return;
  next_check_time_ = now + kCheckInterval;
  const bool is_primary = port_.get_role() == shard::Role::kPrimary;
  if (is_primary && port_.find_shard()->is_offloaded()) return;
  const auto earlier_times = std::exchange(first_seen_times_, {});
  decision_count_ = 0;
  std::vector<std::pair<AttemptId, Slot>> old_attempts;
  if (is_primary) {
    store::Transaction& transaction =
        port_.find_shard()->get_database().begin({.mode = store::TransactionMode::kReplica});
    const SlotSet& served_slots = store::KeyspaceReader(transaction).get_served_slots();
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (!served_slots[slot]) continue;
      const DecisionTable table(transaction, slot);
      decision_count_ += table.count_decisions();
      for (const AttemptId& id : table.list_attempts(kMaxCheckedCount - first_seen_times_.size())) {
        const auto earlier = earlier_times.find(id);
        first_seen_times_.emplace(id, earlier == earlier_times.end() ? now : earlier->second);
        if (earlier != earlier_times.end()) old_attempts.emplace_back(id, slot);
      }
    }
    std::ignore = transaction.finish();
  }
  if (decision_count_ == 0) next_check_time_ = MonotonicTime::max();
  TransactionFinisher* const finisher = find_finisher(port_);
  if (finisher == nullptr || reach_injection_point("bug_never_deliver_old_decision")) return;
  for (const auto& [attempt, slot] : old_attempts) finisher->resolve_attempt(attempt, slot, {});
}

Duration DecisionTimer::get_oldest_decision_age(MonotonicTime now) const {
  Duration age{};
  for (const auto& [attempt, time] : first_seen_times_) age = std::max(age, now - time);
  return age;
}

}  // namespace keelkv::server::cross_shard
