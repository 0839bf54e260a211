// Runs the production Shard on every simulated data node, with pipelining clients, snapshots and
// slot moves.
#pragma once

#include <optional>

#include "shard/move_source.h"
#include "simulation/clock_faults.h"
#include "simulation/cluster.h"
#include "simulation/command_workload.h"
#include "simulation/decision_checker.h"
#include "simulation/key_workload.h"
#include "simulation/simulated_reservations.h"
#include "simulation/simulated_router.h"

namespace keelkv::simulation {

struct EndpointOptions {
  Duration request_timeout = SimulatedEndpoint::kRequestTimeout;
  Duration origin_timeout = shard::ShardOptions().origin_timeout;
  std::size_t max_outcome_bytes = shard::ShardOptions().max_outcome_bytes;
  // The endpoints learn of this share of the moves at their start, and not at their end.
  double early_map_probability = 0;
  // This adds a router for each kind of endpoint, and leaves the endpoints fewer direct clients.
  bool has_routers = false;
  ClientFactory make_other_client = {};  // See EndpointWorkload.
};

class ShardApplication final : public Application {
 public:
  explicit ShardApplication(Cluster& cluster, double fork_probability = 0);

  // Limits the clock faults to one machine, and checks every reply against the true time.
  void enable_deadline_checks() {
    clock_faults_.emplace(cluster_);
    checker_.enable_deadline_checks();
  }
  // Crashes a primary that has just hidden expired hash fields, and sets all wall clocks back.
  void enable_crashes_after_expiry() { remaining_expiry_crash_count_ = 3; }
  // Adds clients that send real commands through the command executor.
  void enable_command_workload() { command_workload_.emplace(cluster_.get_scheduler()); }
  // Adds the clients of support/slot_check. No clock is faulty then.
  void enable_slot_workload();
  // Spreads the keys of those clients over several slots. It needs endpoints.
  void enable_transactions();
  // Makes most clients of the enabled workload use their node's gateway.
  CommandWorkload& enable_gateways() {
    command_workload_->uses_gateways = true;
    return *command_workload_;
  }
  // Adds both endpoints to each node, whose clients replace those of the ports. It needs gateways.
  EndpointWorkload& enable_endpoints(const EndpointOptions& options);
  // Otherwise this is drawn. Precondition: there are several shards.
  void enable_slot_moves() { moves_slots_ = true; }
  void disable_slot_moves() { moves_slots_ = false; }
  bool is_slot_moving() const { return move_source_.has_value(); }
  // Resets the links between `node` and other sites. Call it on that node's worker.
  static void reset_links(SimulatedDataNode& node);
  std::deque<SimulatedRouter>& get_routers() { return routers_; }
  // Makes every slow write reserve memory and log space, of which the nodes sometimes have little.
  void enable_reservations() {
    ledgers_.emplace(cluster_);
    command_workload_->slot_workload->allow_refused_reservations();
  }
  // Makes each copy reach its memory limit now and then. It needs reservations.
  void enable_memory_shortages() { has_memory_shortages_ = true; }
  // The deadlines of the slot workload may then pass at any time.
  void allow_clock_faults() { allows_clock_faults_ = true; }
  bool controls_clocks() const override {
    return clock_faults_ || (has_slot_workload() && !allows_clock_faults_);
  }
  bool supports_previous_version() const override { return !endpoint_workload_; }

  std::unique_ptr<NodeApplication> start_node(SimulatedDataNode& node) override;
  void allow_data_loss() override {
    is_data_loss_allowed_ = true;
    if (endpoint_workload_) endpoint_workload_->allows_data_loss = true;
  }
  void handle_faults_ended() override {
    faults_end_time_ = cluster_.get_scheduler().get_time();
    remaining_expiry_crash_count_ = 0;
    if (clock_faults_) clock_faults_->stop();
    if (ledgers_) ledgers_->end_shortages();
    has_memory_shortages_ = false;
    if (command_workload_) command_workload_->has_link_faults = false;
  }
  bool is_available() override;
  void stop_workload() override {
    is_workload_running_ = false;
    if (command_workload_) command_workload_->is_running = false;
    if (endpoint_workload_) endpoint_workload_->is_running = false;
    if (has_slot_workload()) command_workload_->slot_workload->start_audit();
  }
  bool has_converged() override;

 private:
  class Connection;
  class Copy;
  class Node;

  static Copy& get_copy(SimulatedDataNode& node, ShardId shard_id);
  bool has_slot_workload() const { return command_workload_ && command_workload_->slot_workload; }
  bool check_slot_histories();
  std::vector<const ClientGroup*> list_endpoint_clients();
  bool have_endpoints_converged();
  bool uses_gateways() const { return command_workload_ && command_workload_->uses_gateways; }
  void report(const SimulatedDataNode& node, const std::string& violation);
  void handle_hidden_fields(SimulatedDataNode& primary);
  void schedule_map_correction();
  void deliver_move_message(ShardId shard_id, const std::string& message);

  Cluster& cluster_;
  const double fork_probability_;
  ReplyChecker checker_;
  std::optional<CommandWorkload> command_workload_;
  std::optional<EndpointWorkload> endpoint_workload_;
  std::optional<DecisionChecker> decision_checker_;  // It exists if there are transactions.
  EndpointOptions endpoint_options_;
  std::optional<SimulatedTopology> topology_;
  std::deque<SimulatedRouter> routers_;
  std::optional<ClockFaults> clock_faults_;
  std::optional<SimulatedLedgers> ledgers_;
  const Duration mean_request_interval_;
  const bool takes_snapshots_;
  bool moves_slots_;
  bool defragments_ = true;
  bool has_memory_shortages_ = false;
  bool allows_clock_faults_ = false;
  int remaining_expiry_crash_count_ = 0;
  bool is_data_loss_allowed_ = false;
  bool is_workload_running_ = true;
  Duration faults_end_time_{};

  // This is the controller's part of a move.
  std::vector<ShardId> slot_owners_;
  shard::SlotMove latest_move_;
  std::optional<ShardId> move_source_;  // This is set until the source has finished the move.
};

}  // namespace keelkv::simulation
