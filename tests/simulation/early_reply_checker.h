// Checks the records of one shard that gateways have released. A client knows of each of them,
// although no leader may know that it has committed.
#pragma once

#include <map>

#include "simulation/cluster.h"

namespace keelkv::simulation {

class EarlyReplyChecker {
 public:
  EarlyReplyChecker(Cluster& cluster, ShardId shard_id) : cluster_(cluster), shard_id_(shard_id) {}

  // `state` is the shard's state after the record. Precondition: `position` has not committed.
  void record_release(log::Position position, std::uint64_t state);
  void record_commit(Lsn lsn, std::uint64_t state);
  // Returns the LSN of the last released record that has not committed yet, or 0.
  Lsn get_pending_lsn() const { return releases_.empty() ? Lsn() : releases_.rbegin()->first; }

  // Requires that an election by any two voting members would adopt the released records.
  void check_elections() const;

 private:
  struct Release {
    Epoch epoch = 0;
    std::uint64_t state = 0;
  };

  Cluster& cluster_;
  const ShardId shard_id_;
  std::map<Lsn, Release> releases_;
};

}  // namespace keelkv::simulation
