#pragma once

#include <map>

#include "control/copy_status.h"
#include "control/topology.h"

namespace keelkv::server {
class PortExecutor;
}

namespace keelkv::server::cross_shard {

// Describes one copy's transactions across shards for `cluster status` and the metrics.
class TransactionMonitor {
 public:
  // Sets `status.transactions`, and `status.problem` if that is empty and a transaction is stuck.
  // Call it after each change of the copy's role.
  void fill_status(PortExecutor& port, const control::Topology& topology,
                   control::CopyStatus& status);

 private:
  // The other shard has had no primary lately, so a forced recovery may have shortened its log.
  struct Outage {
    MonotonicTime report_deadline;
    // This is the highest cause from before the outage, unless this copy has not read it yet.
    std::optional<Lsn> cause_lsn;
  };

  void track_outages(const control::Topology& topology, bool is_loading, MonotonicTime now);

  std::map<ShardId, Outage> outages_by_shard_;
  std::uint64_t lock_count_ = 0;
  std::uint64_t conflict_count_ = 0;
};

}  // namespace keelkv::server::cross_shard
