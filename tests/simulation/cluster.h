// Three simulated sites with their log nodes and data nodes, and a model of the snapshot service.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "simulation/application.h"
#include "simulation/simulated_data_node.h"
#include "simulation/simulated_log_node.h"

namespace keelkv::simulation {

struct ClusterOptions {
  std::uint32_t shard_count = 1;  // The shards are numbered from 0.
  std::size_t log_nodes_per_site = 1;
  std::size_t data_node_count = 3;
  double max_clock_rate_error = 0;
  // In these sites, data node i runs on the machine of log node i.
  std::set<std::string> shared_machine_sites;
  bool has_explicit_machines = true;  // Otherwise the machine IDs stand for boot IDs.
  bool has_witnesses = true;     // Otherwise each data node starts without a memory of its logs.
  log::LogClientOptions client;  // The cluster fills in node_name and site.
  std::optional<std::size_t> index_without_local_reads;  // This data node has that setting off.
  // Leases adapt if this is below client.lease_duration.
  Duration min_lease_duration = Duration::max();
};

struct StoredSnapshot {
  log::Position position;
  std::string bytes;
};

class Cluster {
 public:
  Cluster(std::uint64_t seed, ClusterOptions options);
  ~Cluster();

  // Starts all nodes, and creates the logs on the first log node of each site. `application` must
  // outlive the call of stop().
  void start(Application& application);
  void stop();

  const ClusterOptions& get_options() const { return options_; }
  Scheduler& get_scheduler() { return scheduler_; }
  Network& get_network() { return network_; }
  Application& get_application() { return *application_; }

  // Node i is in site i % 3.
  const std::vector<std::unique_ptr<SimulatedLogNode>>& get_log_nodes() { return log_nodes_; }
  const std::vector<std::unique_ptr<SimulatedDataNode>>& get_data_nodes() { return data_nodes_; }
  SimulatedLogNode& get_log_node(std::size_t index) { return *log_nodes_[index]; }
  SimulatedDataNode& get_data_node(std::size_t index) { return *data_nodes_[index]; }
  SimulatedLogNode& find_log_node(std::string_view name);
  std::vector<Clock*> list_clocks(MachineId machine_id);
  void shift_all_wall_clocks(UnixMilliseconds offset_ms);

  // Every data node holds a copy of every shard, with these options.
  log::SessionOptions make_session_options(const SimulatedDataNode& node, ShardId shard_id) const;

  // Returns the running data node whose session leads `shard_id` in the highest epoch, or nullptr.
  SimulatedDataNode* find_leader(ShardId shard_id);
  // Returns the newest membership on any running log node.
  std::optional<log::Membership> find_membership(ShardId shard_id);
  // Returns true if all three members of every shard are running and vote, with that state synced.
  bool are_all_members_voting();

  // Stops all traffic between the nodes of `site` and the others, or lets it flow again.
  void set_site_isolated(const std::string& site, bool is_isolated);

  // Uploads a snapshot of committed state to the members that `node` reaches. They trim later.
  void publish_snapshot(const SimulatedDataNode& node, ShardId shard_id, StoredSnapshot snapshot);
  // The newest snapshot on the members that `node` reaches.
  std::optional<StoredSnapshot> download_snapshot(const SimulatedDataNode& node, ShardId shard_id);

 private:
  void create_logs();
  void copy_snapshot(SimulatedLogNode& destination, ShardId shard_id, const log::NodeAddress& peer);
  void trim_logs();
  std::vector<SimulatedLogNode*> list_current_members(ShardId shard_id);

  const ClusterOptions options_;
  Scheduler scheduler_;
  Network network_{scheduler_};
  Application* application_ = nullptr;
  std::vector<std::unique_ptr<SimulatedLogNode>> log_nodes_;
  std::vector<std::unique_ptr<SimulatedDataNode>> data_nodes_;
  std::map<std::pair<ShardId, log::Position>, std::string> snapshots_;
};

}  // namespace keelkv::simulation
