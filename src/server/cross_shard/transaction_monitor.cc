#include "server/cross_shard/transaction_monitor.h"

#include "server/cross_shard/decision_timer.h"
#include "server/cross_shard/participant.h"
#include "server/executor/port_executor.h"
#include "shard/causes.h"
#include "shard/lock_queue.h"
#include "store/key_locks.h"

namespace keelkv::server::cross_shard {
namespace {

// A transaction outlasts a failover by well under a second.
constexpr Duration kStuckDuration = 5s;
// `cluster force-recover` reads the causes once every recovered shard has a primary.
constexpr Duration kCauseReportDuration = 60s;

std::string describe_problem(const control::TransactionStatus& status) {
  if (status.oldest_lock_age >= kStuckDuration) {
    return fmt::format(
        "a transaction across shards has locked keys for over {:.0f} s; they stay locked until "
        "its home shard answers and this shard can log the release",
        to_seconds(kStuckDuration));
  }
  if (status.oldest_decision_age < kStuckDuration) return {};
  return fmt::format(
      "a transaction across shards has committed over {:.0f} s ago, and another shard has not "
      "confirmed its part",
      to_seconds(kStuckDuration));
}

}  // namespace

void TransactionMonitor::fill_status(PortExecutor& port, const control::Topology& topology,
                                     control::CopyStatus& status) {
  shard::Shard& shard = *port.find_shard();
  const MonotonicTime now = port.read_clock();
  const bool is_primary = status.role == control::CopyRole::kPrimary;
  track_outages(topology, status.role == control::CopyRole::kLoading, now);
  if (!shard.is_offloaded()) {
    const store::KeyLocks& locks = shard.get_database().get_key_locks();
    lock_count_ = locks.get_parts().size();
    conflict_count_ = locks.get_refusal_count();
  }
  control::TransactionStatus& transactions = status.transactions;
  transactions.lock_wait_count = shard.get_lock_queue().get_wait_count();
  transactions.conflict_count = conflict_count_;
  if (!is_primary) return;
  transactions.lock_count = lock_count_;
  transactions.decision_count = port.get_decision_timer().get_decision_count();
  // Whole seconds keep the status of a healthy copy unchanged.
  transactions.oldest_lock_age =
      std::chrono::floor<std::chrono::seconds>(port.get_participant().get_oldest_lock_age(now));
  transactions.oldest_decision_age = std::chrono::floor<std::chrono::seconds>(
      port.get_decision_timer().get_oldest_decision_age(now));
  if (status.problem.empty()) status.problem = describe_problem(transactions);

  std::optional<std::map<ShardId, Lsn>> causes;
  for (auto& [id, outage] : outages_by_shard_) {
    if (!outage.cause_lsn && !shard.is_offloaded()) {
      if (!causes) causes = shard::read_highest_causes(shard.get_database());
      outage.cause_lsn = (*causes)[id];
    }
    if (outage.cause_lsn > Lsn() && id != status.shard_id)
      transactions.causes.push_back({id, *outage.cause_lsn});
  }
}

void TransactionMonitor::track_outages(const control::Topology& topology, bool is_loading,
                                       MonotonicTime now) {
  const Outage unread_outage{now + kCauseReportDuration};
  for (const control::ShardRoute& route : topology.shards) {
    if (!route.has_live_primary) outages_by_shard_[route.id] = unread_outage;
  }
  if (is_loading) {
    for (auto& [id, outage] : outages_by_shard_) outage = unread_outage;
  }
  std::erase_if(outages_by_shard_,
                [now](const auto& entry) { return entry.second.report_deadline < now; });
}

}  // namespace keelkv::server::cross_shard
