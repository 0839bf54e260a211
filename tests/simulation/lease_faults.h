// Faults of one machine's elapsed-time clock, and resets that revoke a lease. Each comes with the
// partition that keeps the primary from learning that it was replaced, because independent faults
// almost never line up like that. Each ends by itself.
#pragma once

#include "simulation/cluster.h"

namespace keelkv::simulation {

class LeaseFaults {
 public:
  explicit LeaseFaults(Cluster& cluster) : cluster_(cluster), scheduler_(cluster.get_scheduler()) {}

  // Does nothing while `shard_id` has no leader, or while an earlier fault can still affect a
  // lease.
  void inject_random_fault(ShardId shard_id);

  // Pauses `primary` with its machine's clock stopped, and isolates its site for a little longer.
  void suspend_primary(SimulatedDataNode& primary, Duration duration);
  // Stops the clock of a machine that keeps running, and isolates the site of `primary`.
  void stop_clock(MachineId machine_id, const SimulatedDataNode& primary, Duration duration);
  // Lets the lease of `primary` lapse at `other_member`. Then makes the clock of `grantor` jump
  // past the end of the lease on which `primary` depends.
  void expire_lease_early(const SimulatedDataNode& primary, SimulatedLogNode& grantor,
                          const SimulatedLogNode& other_member);
  // Resets the connection to the confirmer, and cuts `primary` off from the other sites.
  void reset_confirmer_connection(SimulatedDataNode& primary);
  // Resets the connection to the confirmer. The other sites then learn of the revocation, and their
  // members of the new connection, before the site is isolated.
  void isolate_after_reconnection(SimulatedDataNode& primary);

 private:
  void jump_clock(MachineId machine_id, Duration duration);
  void isolate_site(const std::string& site, Duration duration);
  void cut_paths(const SimulatedDataNode& data_node, const SimulatedLogNode& log_node,
                 Duration duration);
  Duration get_lease_duration() const { return cluster_.get_options().client.lease_duration; }

  Cluster& cluster_;
  Scheduler& scheduler_;
  Duration next_fault_time_{};
};

}  // namespace keelkv::simulation
