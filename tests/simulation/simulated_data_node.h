// This file defines a data node's machine: one worker with the production LogClient, and the
// LeaseKeeper's thread.
#pragma once

#include <memory>
#include <optional>

#include "log/client/log_client.h"
#include "log/client/witness_store.h"
#include "simulation/application.h"
#include "simulation/network.h"
#include "support/simulated_disk.h"

namespace keelkv::simulation {

class SimulatedDataNode {
 public:
  SimulatedDataNode(Scheduler& scheduler, Network& network, std::size_t index,
                    log::LogClientOptions options, double max_clock_rate_error);
  ~SimulatedDataNode();

  std::size_t get_index() const { return index_; }
  const std::string& get_name() const { return options_.node_name; }
  const std::string& get_site() const { return options_.site; }
  MachineId get_machine_id() const { return options_.machine_id; }
  bool has_local_reads() const { return options_.has_local_reads; }
  Clock& get_clock() { return clock_; }
  bool is_running() const { return process_ != nullptr; }
  ClusterVersion get_cluster_version() const { return cluster_version_; }
  // The node learns of `version` when its worker runs, or at its next start.
  void set_cluster_version(ClusterVersion version);

  // These require a running node. Application code runs only in actions of the worker.
  Thread& get_worker() const;
  log::LogClient& get_log_client() const;
  log::LeaseTable& get_lease_table() const;
  NodeApplication& get_application() const;

  // start() does nothing on a running node, and the others nothing on a stopped one.
  void start(Application& application);
  void kill();
  void lose_power();
  void pause_for(Duration duration);
  // Simulates a long command, during which the lease keeper goes on.
  void stall_worker_for(Duration duration);
  void reset_random_connection();
  // Resets the worker's connections to the log nodes of its own site.
  void reset_local_connections();

  // Replace its contents only while the node is stopped.
  log::SimulatedFileSystem& get_disk() { return disk_; }
  // Stops the node, and erases the witness in shared memory and on disk.
  void wipe_witness();

  // start() reads these.
  bool has_witness = true;
  std::vector<log::NodeAddress> log_nodes;
  Duration min_lease_duration = Duration::max();

 private:
  struct Process;

  Scheduler& scheduler_;
  Network& network_;
  const std::size_t index_;
  const log::LogClientOptions options_;
  Clock clock_;
  ClusterVersion cluster_version_ = kNewestClusterVersion;
  log::SimulatedFileSystem disk_{index_};
  std::unique_ptr<log::WitnessMemory> witness_memory_ = std::make_unique<log::WitnessMemory>();
  std::unique_ptr<Process> process_;
};

}  // namespace keelkv::simulation
