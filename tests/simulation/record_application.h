// Exercises the log alone. Each copy's state is a checksum chain over its records, and a checker
// with a global view compares every commit, read and outcome with one history per shard.
#pragma once

#include <map>
#include <vector>

#include "simulation/cluster.h"
#include "simulation/early_reply_checker.h"

namespace keelkv::simulation {

struct RecordWorkload {
  Duration mean_write_interval = 10ms;  // The interval applies to each shard.
  // The interval applies to each copy, and 0 disables snapshots.
  Duration mean_snapshot_interval{};
  bool pauses_feeds = false;
  bool uses_early_replies = false;  // Each copy is then also a gateway for every write.
};

// Holds what has committed in one shard.
struct ShardHistory {
  struct Record {
    Epoch epoch = 0;
    std::uint64_t state = 0;  // This is the state after the record.
  };

  std::vector<Record> records{Record{}};  // The vector is indexed by LSN.
  std::map<Epoch, std::string> leader_names;
  Duration last_acknowledgement_time{};
  Duration longest_write_outage{};
  Duration longest_write_latency{};
  Duration longest_read_latency{};

  Lsn get_commit_lsn() const { return records.size() - 1; }
};

class RecordApplication final : public Application {
 public:
  RecordApplication(Cluster& cluster, RecordWorkload workload);

  std::unique_ptr<NodeApplication> start_node(SimulatedDataNode& node) override;
  void allow_data_loss() override { is_data_loss_allowed_ = true; }
  void handle_faults_ended() override;
  bool is_available() override;
  void stop_workload() override { is_workload_running_ = false; }
  bool has_converged() override;

  void set_workload_running(bool is_running) { is_workload_running_ = is_running; }
  ShardHistory& get_history(ShardId shard_id) { return histories_[shard_id]; }

 private:
  class Copy;
  class Node;

  Cluster& cluster_;
  Scheduler& scheduler_;
  const RecordWorkload workload_;
  std::vector<ShardHistory> histories_;
  std::vector<EarlyReplyChecker> early_reply_checkers_;
  bool is_workload_running_ = true;
  bool is_data_loss_allowed_ = false;
  Duration faults_end_time_{};
};

}  // namespace keelkv::simulation
