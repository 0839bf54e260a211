// Injects random faults and operator actions, within the fault model: any number of crashes,
// reboots, pauses and partitions, but at most one member at a time that has lost data.
#pragma once

#include <optional>
#include <vector>

#include "simulation/cluster.h"
#include "simulation/lease_faults.h"

namespace keelkv::simulation {

class FaultInjector {
 public:
  // Enables a random subset of the fault kinds, so that some runs concentrate on a few.
  explicit FaultInjector(Cluster& cluster);

  // Often injects a fault within the next milliseconds, to hit an election or a recovery.
  void handle_injection_point(std::string_view name);

  void start();
  // Wipes two members of shard 0, unless a member has lost data already, and from then on forces a
  // recovery on one copy of each shard that has no leader.
  void exceed_fault_model();
  // Stops losing disks and moving members. Returns false if a member has yet to recover from that.
  bool reserve_redundancy();
  // Ends the faults, and restarts every node. Pauses and disk stalls run out by themselves.
  void stop();

 private:
  using Fault = void (FaultInjector::*)();

  void inject_fault();
  void schedule_next_fault();
  void check_redundancy();
  void force_recovery(SimulatedDataNode& node);
  // Runs `repair` after a random time, or at stop().
  void schedule_repair(std::function<void()> repair);
  Duration draw_fault_duration();
  SimulatedLogNode& draw_log_node();
  SimulatedDataNode& draw_data_node();
  ShardId draw_shard();
  const std::string& draw_node_name();
  void restart_later(SimulatedLogNode& node);
  void restart_later(SimulatedDataNode& node);

  void kill_log_node();
  void kill_data_node();
  void reboot_log_node();
  void reboot_everything();
  void tear_disk_write();
  void pause_log_node();
  void pause_data_node();
  void stall_worker();
  void stall_disk();
  void fill_disk();
  void isolate_site();
  void isolate_data_node();
  void cut_one_path();
  void interrupt_adoption();
  void discard_adopted_entries(SimulatedLogNode& source_member, SimulatedLogNode& promiser);
  void reset_connection();
  void inject_message_faults();
  void impair_node();
  void shift_wall_clock();
  void inject_lease_fault();
  void copy_disk();
  void lose_disk();
  void lose_disk_of(std::size_t index);
  void alternate_unreachable_sites();
  void move_member();
  void discard_former_member();
  void hand_over();

  Cluster& cluster_;
  Scheduler& scheduler_;
  LeaseFaults lease_faults_{cluster_};
  std::vector<Fault> faults_;
  Duration mean_interval_;
  Duration max_fault_duration_;
  double targeting_probability_;
  bool is_active_ = false;
  std::vector<std::function<void()>> repairs_;
  std::function<void()> adoption_observer_;  // Runs once, when a winner next adopts an entry.
  // Lost data, or a member move, has used up the redundancy until every member votes again.
  bool is_redundancy_spent_ = false;
  std::optional<std::pair<ShardId, log::NodeAddress>> move_;
  std::vector<std::optional<log::SimulatedFileSystem>> disk_images_;
};

}  // namespace keelkv::simulation
