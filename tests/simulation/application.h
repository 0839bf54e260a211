// Describes what runs on the simulated data nodes, with its clients and its checker.
#pragma once

#include <memory>
#include <string>

#include "base/cluster_version.h"
#include "log/client/log_session.h"

namespace keelkv::simulation {

class SimulatedDataNode;

// Represents the state of one data node process. It is destroyed when the process stops.
class NodeApplication {
 public:
  virtual ~NodeApplication() = default;

  // The cluster injects faults and operator actions through this session.
  virtual log::LogSession& get_session(ShardId shard_id) = 0;
  virtual void start_handover(ShardId shard_id, const std::string& successor_name) = 0;
  // Follows a change of SimulatedDataNode::get_cluster_version().
  virtual void apply_cluster_version() {}
};

// Lives for a whole run, and reports violations to the Scheduler.
class Application {
 public:
  virtual ~Application() = default;

  virtual std::unique_ptr<NodeApplication> start_node(SimulatedDataNode& node) = 0;

  // If this returns true, the fault injector leaves all clocks to the application.
  virtual bool controls_clocks() const { return false; }
  // If this returns false, the cluster starts with the newest cluster version.
  virtual bool supports_previous_version() const { return true; }

  // A forced recovery may lose acknowledged writes from now on.
  virtual void allow_data_loss() = 0;

  // After the faults have ended: is_available() must become true while the workload continues, and
  // has_converged() once it has stopped.
  virtual void handle_faults_ended() = 0;
  virtual bool is_available() = 0;
  virtual void stop_workload() = 0;
  virtual bool has_converged() = 0;
};

}  // namespace keelkv::simulation
