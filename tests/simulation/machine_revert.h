// A double fault: records commit on two members, one of which is then reverted with its memory
// while the other, the holder, is down.
#pragma once

#include "simulation/cluster.h"

namespace keelkv::simulation {

class MachineRevert {
 public:
  explicit MachineRevert(Cluster& cluster) : cluster_(cluster) {}

  // Injects the fault into shard 0, and leaves the holder stopped.
  void inject();
  // Requires that the holder still has what it knew to be committed, in its log or in quarantine.
  void check_commits_are_kept();

 private:
  void force_recovery_of_damaged_logs();

  Cluster& cluster_;
  SimulatedLogNode* holder_ = nullptr;
  log::Position commit_;
};

}  // namespace keelkv::simulation
