#pragma once

#include <optional>

#include "control/copy_status.h"
#include "control/topology.h"
#include "io/event_loop.h"
#include "server/cross_shard/transaction_monitor.h"
#include "server/snapshot/snapshot_agent.h"
#include "shard/shard.h"

namespace keelkv::server {

class ClientPort;

// Runs a shard::Shard on a worker: supplies its clocks, schedules its background work, and reports
// its status.
class ShardCopy final : private shard::ShardHost {
 public:
  // Sizes at a committed LSN, which may be shown without passing the reply gate.
  struct DataStatistics {
    store::DatabaseStatistics database;
    std::size_t memory_bytes = 0;
  };

  ShardCopy(ClientPort& port, const control::CopyAssignment& assignment);
  ~ShardCopy() override;

  shard::Shard& get_shard() { return shard_; }

  void apply_assignment(const control::CopyAssignment& assignment);
  // Call every shard::Shard::kTickInterval.
  void tick(MonotonicTime now);
  // Returns a thread-safe function that schedules the shard's background work, if it still exists.
  std::function<void()> make_background_waker() const;
  // See shard::Shard::set_unloaded().
  void set_unloaded(bool is_unloaded);
  void set_import_headroom(std::uint64_t bytes) { import_headroom_bytes_ = bytes; }
  void request_snapshot() { snapshots_.request_snapshot(); }

  // The result is current if no write is in flight, and otherwise as of an earlier call.
  const DataStatistics& get_committed_statistics();
  control::CopyStatus get_status();

  // Adds the database's growth to NodeContext::data_bytes, once it is large enough to be worth a
  // write to memory that all workers share.
  void update_memory_accounting() {
    constexpr std::int64_t kMinDifferenceBytes = 64 * kKiB;
    const auto bytes = static_cast<std::int64_t>(shard_.get_memory_bytes());
    if (std::abs(bytes - accounted_bytes_) >= kMinDifferenceBytes) account_memory(bytes);
  }

 private:
  Lsn find_last_change_lsn();
  void fill_committed_digest(control::CopyStatus& status);

  static constexpr Duration kLatencyWindow = 5s;

  struct UncommittedStatistics {
    Lsn lsn = 0;
    DataStatistics statistics;
  };

  // shard::ShardHost
  MonotonicTime read_monotonic_clock() override { return MonotonicClock::now(); }
  UnixMilliseconds read_wall_clock() override { return get_unix_milliseconds(); }
  ClusterVersion get_cluster_version() const override;
  void handle_state_change() override;
  void handle_rollback() override;
  void schedule_background_work() override { background_hook_.schedule(); }
  void schedule_background_work_at(MonotonicTime time) override {
    background_timer_.start_at(time);
  }
  void handle_expiry(const shard::Dependency& dependency) override;
  void load_snapshot(Lsn min_lsn) override { snapshots_.load_snapshot(min_lsn); }
  void send_to_shard(ShardId shard_id, std::string message) override;
  void run_task(shard::TaskLength length, store::BackgroundTask task) override;
  shard::ReplayLimits get_replay_limits() override;
  std::uint64_t get_import_headroom_bytes() const override { return import_headroom_bytes_; }
  std::uint64_t get_max_stored_reply_bytes() const override;
  void handle_memory_overflow(Lsn lsn) override;
  void dispose_database(std::unique_ptr<store::Database> database) override;

  void publish_state();
  void start_background_work();
  void run_background_step();
  void account_memory(std::int64_t bytes);

  ClientPort& port_;
  control::CopyAssignment assignment_;
  io::IterationHook state_hook_;
  io::IterationHook background_hook_;
  io::BackgroundJob background_job_;
  io::Timer background_timer_;
  std::int64_t accounted_bytes_ = 0;
  std::uint64_t import_headroom_bytes_ = UINT64_MAX;
  std::int64_t accounted_group_bytes_ = 0;
  DataStatistics committed_statistics_;
  Epoch primary_epoch_ = 0;  // This is the last epoch in which this copy was the primary.
  Lsn reported_commit_lsn_ = 0;
  MonotonicTime commit_change_time_;
  std::optional<std::uint64_t> last_digest_;
  Lsn last_change_lsn_ = 0;  // This is the LSN at which last_digest_ was first seen.
  std::optional<UncommittedStatistics> uncommitted_statistics_;
  MonotonicTime latency_window_start_ = MonotonicClock::now();
  Duration commit_latency_p99_{};
  cross_shard::TransactionMonitor transaction_monitor_;
  // A task that ends later finds from this whether the copy still exists.
  const std::shared_ptr<ShardCopy*> self_ = std::make_shared<ShardCopy*>(this);
  // Replays read from this whether another node has the shard's primary.
  const std::shared_ptr<std::atomic<bool>> is_spare_ = std::make_shared<std::atomic<bool>>();
  shard::Shard shard_;
  SnapshotAgent snapshots_;
};

}  // namespace keelkv::server
