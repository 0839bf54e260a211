// This file defines a log node's machine: the production LogService and DiskStorage over a
// simulated disk.
#pragma once

#include <memory>
#include <optional>

#include "log/protocol/log_service.h"
#include "log/storage/segment_copy.h"
#include "simulation/network.h"
#include "support/simulated_disk.h"

namespace keelkv::simulation {

// Represents a snapshot of a running virtual machine: its disk, and the restart proof in its
// memory.
struct MachineImage {
  log::SimulatedFileSystem disk;
  std::uint64_t incarnation = 0;
  std::uint64_t run_number = 0;
  std::uint64_t synced_sequence = 0;
};

class SimulatedLogNode {
 public:
  SimulatedLogNode(Scheduler& scheduler, Network& network, log::NodeAddress address,
                   log::LogServiceOptions service_options, double max_clock_rate_error);
  ~SimulatedLogNode();

  const log::NodeAddress& get_address() const { return address_; }
  MachineId get_machine_id() const { return service_options_.machine_id; }
  Clock& get_clock() { return *clock_; }
  bool is_running() const { return process_ != nullptr; }

  // start() does nothing on a running node, and the others nothing on a stopped one.
  void start();
  void kill();
  void pause_for(Duration duration);
  void reset_random_connection();
  void reset_remote_connections();
  // Runs the timers that a jump of the clock has made due.
  void request_poll();

  // These stand in for a LogNodeStatusRequest. Precondition: the node is running.
  Status bind_to_cluster(const std::string& cluster_id);
  void finalize_upgrade();
  // Returns true if the last process has stopped because its directory failed the IdentityCheck.
  bool has_refused_directory() const { return has_refused_directory_; }

  // Stops the node and loses its unsynced writes, its restart proof and its clock.
  void lose_power();
  // Fails the disk in the middle of a later job, which stops the node as kill() or lose_power().
  void fail_during_disk_write(bool loses_power);
  void stall_disk_for(Duration duration);
  // Lets the disk hold only `free_bytes` more, or any amount.
  void limit_disk(std::optional<std::uint64_t> free_bytes);
  Duration min_sync_duration = 50us;  // These bound the duration of any disk job.
  Duration max_sync_duration = 300us;
  // Half of the starts then use tiny segments, which makes segment copies frequent and reads slow.
  bool varies_segment_size = false;
  std::optional<std::size_t> large_entry_bytes;  // It applies from the next start.

  // Precondition: the node is stopped.
  void set_lease_duration(Duration duration) { service_options_.lease_duration = duration; }

  // Each of these stops the node first.
  void wipe_disk();
  void restore_disk(const log::SimulatedFileSystem& image);
  void restore_machine(const MachineImage& image);
  // Rewrites the manifest as release 0.3 does, without a cluster ID.
  void remove_cluster_id();
  // Alternates between two directories with separate restart proofs. The second starts as a copy.
  void switch_directory();
  // Continues with a new process. After `duration`, the machine resumes from its present state: the
  // disk, the process and both clocks. Precondition: the node is running.
  // `keeps_local_connections` stands for an image of the whole site.
  void resume_image_after(Duration duration, bool keeps_local_connections = false);
  log::SimulatedFileSystem copy_disk() const { return disk_; }
  MachineImage copy_machine() const {
    return {disk_, proof_->incarnation, proof_->run_number, proof_->synced_sequence};
  }

  // Returns null while the node is stopped.
  log::LogService* get_service() const;
  log::DiskLog* find_log(ShardId shard_id) const;
  bool has_quarantined(ShardId shard_id, log::Position position) const;
  // Returns true if the node is running and has synced all its mutations.
  bool is_synced() const;
  // Two results are comparable only while get_start_count() stays the same.
  std::uint64_t get_write_sequence() const;
  std::uint64_t get_synced_sequence() const;
  std::uint64_t get_start_count() const { return start_count_; }

  // Each returns whether the node has that log and has done it.
  bool store_snapshot(ShardId shard_id, log::Position position);
  bool trim_to_snapshot(ShardId shard_id);

  // Precondition of both: the node is running, and has that snapshot or entry on its disk.
  void corrupt_snapshot(ShardId shard_id);
  void corrupt_first_entry(ShardId shard_id);

  // Stands in for the SegmentCopier: lists, downloads and adopts segments after random delays.
  void copy_segments(ShardId shard_id, SimulatedLogNode& source);

 private:
  struct Process;

  void schedule_copy_step(ShardId shard_id, std::function<Status()> step);
  Status download_segment(ShardId shard_id, SimulatedLogNode& source,
                          const log::SegmentRange& range);
  Result<std::string> read_entry(ShardId shard_id, log::Position previous);
  void schedule_disk_job(log::DiskQueue queue);

  Scheduler& scheduler_;
  Network& network_;
  const log::NodeAddress address_;
  log::LogServiceOptions service_options_;
  const double max_clock_rate_error_;
  std::optional<Clock> clock_;
  log::SimulatedFileSystem disk_;
  std::unique_ptr<log::RestartProof> proof_ = std::make_unique<log::RestartProof>();
  std::optional<log::SimulatedFileSystem> other_disk_;  // See switch_directory().
  std::unique_ptr<log::RestartProof> other_proof_ = std::make_unique<log::RestartProof>();
  bool has_refused_directory_ = false;
  std::uint64_t start_count_ = 0;
  Duration disk_stall_end_{};
  bool loses_power_on_failure_ = false;
  std::unique_ptr<Process> process_;
  std::unique_ptr<Process> image_process_;  // See resume_image_after().
};

}  // namespace keelkv::simulation
