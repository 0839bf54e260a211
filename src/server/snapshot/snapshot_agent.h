#pragma once

#include <memory>
#include <optional>
#include <string>

#include "config/configuration.h"
#include "control/copy_status.h"
#include "control/topology.h"
#include "server/snapshot/snapshot_job.h"

namespace keelkv::server {

// All workers of a data node share this context. Thread-safe.
struct SnapshotContext {
  SnapshotContext(const config::SnapshotSettings& snapshot_settings, io::PeerContext context)
      : settings(snapshot_settings), peer_context(std::move(context)) {}

  config::SnapshotSettings settings;
  io::PeerContext peer_context;
  std::uint64_t max_memory_bytes = UINT64_MAX;
  MemoryBudget* memory_budget = nullptr;
  TransferLimiter uploads;
  TransferLimiter loads;
  TransferLimiter disposals;  // This counts the databases that are being freed.
};

// Returns how close a log is to needing a snapshot. At 1 it needs one.
double compute_snapshot_urgency(const config::SnapshotSettings& settings,
                                const log::SessionStatus& status, Lsn commit_lsn,
                                std::uint64_t data_bytes);

// Returns whether the copy on `node_name` should take the scheduled snapshots of `route`: one
// serving replica does, or the primary if there is none.
bool is_snapshot_taker(const control::ShardRoute& route, std::string_view node_name);

// Schedules, takes and loads the snapshots of one shard copy, on the copy's worker.
class SnapshotAgent {
 public:
  // Represents the newest snapshot that this copy has taken or loaded.
  struct NewestSnapshot {
    Lsn lsn = 0;
    UnixMilliseconds time = 0;
  };

  // All arguments must outlive the agent.
  SnapshotAgent(io::EventLoop& loop, shard::Shard& shard, SnapshotContext& context);

  // Call with every new Topology.
  void apply_topology(const control::Topology& topology);

  // Implements DataNodeHost::request_snapshot(). Does nothing while one is in progress.
  void request_snapshot();
  // Implements ShardHost::load_snapshot(). Calls the shard only from the event loop.
  void load_snapshot(Lsn min_lsn);
  void cancel_load();

  // Sets snapshot_time, load_percent and is_taking_snapshot, and `problem` if that is empty.
  void fill_status(control::CopyStatus& status) const;

 private:
  // Lists only the members with a usable snapshot at `min_snapshot_lsn` or later.
  TransferOptions make_transfer_options(TransferLimiter::Permit permit, Lsn min_snapshot_lsn) const;
  void consider_snapshot();
  std::size_t get_upload_limit(MonotonicTime now);
  void handle_job_result(Result<std::uint64_t> size_bytes);
  void continue_load();
  void report_problem(std::string problem);

  io::EventLoop& loop_;
  shard::Shard& shard_;
  SnapshotContext& context_;

  bool is_taker_ = false;
  bool is_requested_ = false;
  // This says since when the log has needed a snapshot, and which snapshot it had then.
  std::optional<std::pair<MonotonicTime, Lsn>> due_since_;
  MonotonicTime next_scheduled_time_ = MonotonicTime::min();
  std::unique_ptr<SnapshotJob> job_;
  io::Timer schedule_timer_;

  Lsn load_min_lsn_ = 0;
  MonotonicTime load_start_time_;
  std::unique_ptr<SnapshotLoader> loader_;
  io::Timer load_timer_;

  NewestSnapshot newest_snapshot_;
  std::string problem_;
  // The shard's newest snapshot had this LSN when `problem_` occurred.
  Lsn problem_snapshot_lsn_ = 0;
};

}  // namespace keelkv::server
