// A model of nodes and shards that obey the controller, for testing the planner without processes.
#pragma once

#include <map>
#include <set>
#include <string>

#include "control/member_lag_monitor.h"
#include "control/planning/planner.h"

namespace keelkv::control {

class ModelCluster {
 public:
  static constexpr std::uint64_t kCapacityBytes = 100 * kGiB;
  static constexpr std::uint64_t kRecordsPerStep = 1000;

  // Initializes a cluster with that many data nodes and log nodes in each of sites a, b and c.
  ModelCluster(std::uint32_t shard_count, int nodes_per_site);

  // `name` is "data-" or "log-", a site letter and a number.
  static NodeRecord make_node(const std::string& name);

  Status submit_request(const MapRequest& request);
  void execute_command(const CopyCommand& command);
  void set_reachable(const std::string& node, bool is_reachable);
  void set_owned_slots(ShardId id, const SlotSet& slots, std::uint64_t finished_move_id);

  // Advances time by one planning interval: the nodes act, then the controller does.
  void run_step();
  void run_for(Duration duration);
  // Steps until the controller has been idle for longer than its timeouts. Returns false if it
  // never is.
  bool run_until_idle();

  std::size_t count_copies(const std::string& node) const;
  std::size_t count_primaries(const std::string& node) const;
  std::size_t count_log_members(const std::string& node) const;
  const std::string& get_primary(ShardId id) const { return shards_.at(id).primary; }
  const SlotSet& get_owned_slots(ShardId id) const { return shards_.at(id).owned_slots; }
  // Adds `slot_loads` up for the worker of each slot's primary.
  std::map<WorkerId, std::uint64_t> sum_worker_loads() const;

  ClusterMap map;
  ClusterView view;
  config::ControllerSettings settings{.replace_node_after = 5s, .spread_primaries_after = 2s};
  std::map<ShardId, std::uint64_t> memory_bytes;
  std::map<ShardId, std::uint64_t> commands_per_second;
  std::map<Slot, std::uint64_t> slot_loads;  // The unit is accesses per second.
  std::uint64_t saturating_load = 0;         // A worker with more than this is saturated.
  std::uint32_t worker_count = 1;            // Each node has the same shards on the same worker.
  // By log node: the records that each of its members stores per step, if not kRecordsPerStep.
  std::map<std::string, Lsn> log_node_speeds;
  std::uint64_t record_bytes = 0;  // Each log is trimmed to one record.
  bool has_lost_moves = false;     // Permits moves that the shards' ownership contradicts.
  MonotonicTime now{1h};

 private:
  struct Shard {
    Epoch epoch = 0;
    std::string primary;
    std::vector<std::string> members;
    std::array<Lsn, log::kMemberCount> member_lags{};
    Lsn last_lsn = 0;
    SlotSet owned_slots;
    std::vector<SlotRange> owned_ranges;
    std::uint64_t finished_move_id = 0;
    std::map<std::string, int> copy_ages;  // Ages count steps. A young copy is loading.
  };

  void run_shard(ShardId id, const std::vector<std::string>& nodes);
  void append_records(Shard& shard) const;
  void report_copy(ShardId id, const std::string& node);

  std::map<ShardId, Shard> shards_;
  MemberLagMonitor lag_monitor_{settings.replace_lagging_member_after};
  MonotonicTime last_change_time_;
  MonotonicTime last_activity_time_;
};

}  // namespace keelkv::control
