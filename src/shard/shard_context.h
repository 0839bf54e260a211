#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "log/client/log_session.h"
#include "shard/divergence_monitor.h"
#include "shard/gated_actions.h"
#include "shard/offload_state.h"
#include "shard/shard_host.h"
#include "shard/slot_move_messages.h"
#include "shard/slot_ownership.h"

namespace keelkv::shard {

class OutcomeKeeper;

enum class Role : std::uint8_t { kLoading, kReplica, kPrimary };
enum class RebuildState : std::uint8_t { kNone, kScheduled, kLoading, kUnloaded };

struct ShardOptions {
  std::string node_name;  // This is the name of the local data node, as in log::LogClientOptions.
  log::SessionOptions session;
  std::vector<SlotRange> initial_slots;  // The shard owns these slots at LSN 0.
  // Bounds both a command's wait for admission and a reply's wait in the gate.
  Duration reply_timeout = 1500ms;
  // A fragment of a record group holds about this much, before compression.
  std::size_t fragment_bytes = 64 * kKiB;
  // The primary forgets an origin that has had no stream for this long.
  Duration origin_timeout = 5min;
  // Above this size of the stored replies, it refuses the writes of origins that have many.
  std::size_t max_outcome_bytes = 64 * kMiB;
};

// Learns of each record that may change what a read returns, directly after the primary has
// appended it. The callback rule of docs/contributors/architecture.md applies.
class RecordObserver {
 public:
  virtual ~RecordObserver() = default;
  virtual void handle_record(Lsn lsn, std::string_view record) = 0;
};

// Holds the state that the parts of one Shard share.
struct ShardContext {
  struct LatencySample {
    Lsn lsn = 0;
    MonotonicTime executed_at;
  };

  // The primary may log this much more at SpaceLevel::kCritical, until its next snapshot.
  struct LogAllowance {
    Lsn snapshot_lsn = 0;
    std::uint64_t remaining_bytes = 0;
  };

  ShardContext(ShardOptions shard_options, ShardHost& shard_host);
  ~ShardContext();

  ShardId get_id() const { return options.session.shard_id; }
  Epoch get_epoch() const { return session->get_epoch(); }
  bool is_offloaded() const { return database == nullptr; }
  // Runs `event` once the database has returned. Precondition: is_offloaded().
  void defer_event(std::move_only_function<void()> event) const;
  void reclaim_database();

  // Reads the clocks into `now`, `wall_time`, `time` and `time_bounds`.
  void refresh_time();
  UnixMilliseconds read_unix_time() const;

  // Begins the transaction of the primary's next record. It never has to wait.
  store::Transaction& begin_internal_transaction();
  // Logs what `write` changes, and `slot_state` unless it is null, as one record.
  Dependency execute_internal(absl::FunctionRef<void(store::Transaction&)> write,
                              const SlotState* slot_state);
  // Appends `record`, whose changes are the last that `database` has applied.
  Lsn append_change(std::string_view record) const;
  // Appends `prefix` and `record` as one record, and reports the latter to `record_observer`.
  Lsn append_observed_record(std::string_view record, std::string_view prefix = {}) const {
    const Lsn lsn = session->append_prefixed(prefix, record);
    if (record_observer != nullptr) [[unlikely]] {
      record_observer->handle_record(lsn, record);
    }
    return lsn;
  }
  // Appends the record of `result`, if it has one, and sets the fields of a default `dependency`.
  void log_transaction(const store::TransactionResult& result, Dependency& dependency) {
    dependency.lsn = result.dependency_lsn;
    dependency.term_id = tracker->get_active_term_id();
    if (result.effects.empty()) return;
    dependency.lsn = append_change(result.effects);
    dependency.wrote_record = true;
    count_logged_bytes(result.effects.size());
    if (!latency_sample) latency_sample = {dependency.lsn, now};
  }

  // See Shard::get_log_space_level().
  SpaceLevel get_log_space_level() const;
  void count_logged_bytes(std::size_t byte_count);

  // See Shard::hand_over().
  void hand_over(std::string successor_node);
  void update_served_slots() const;
  void schedule_database_work() const;
  store::TaskRunner make_task_runner(TaskLength length);
  void send_message(ShardId destination, const SlotMoveMessage& message) const;

  const ShardOptions options;
  ShardHost& host;
  std::unique_ptr<log::LogSession> session;
  std::unique_ptr<store::Database> database = std::make_unique<store::Database>();
  std::unique_ptr<OffloadState> offload;
  store::KeyObserver* key_observer = nullptr;
  RecordObserver* record_observer = nullptr;
  const std::shared_ptr<CommitTracker> tracker;

  Role role = Role::kLoading;
  bool is_accepting_commands = false;  // This copy is the primary, and is not handing over.
  RebuildState rebuild_state = RebuildState::kNone;
  Lsn applied_lsn = 0;       // This is the last record of the committed state.
  Lsn min_serving_lsn = 0;   // This copy had shown this much before it was rebuilt.
  std::string primary_node;  // It is empty while no primary is known.

  MonotonicTime now;
  UnixMilliseconds wall_time = 0;
  log::ShardTime time;
  store::TimeBounds time_bounds;
  std::optional<LatencySample> latency_sample;
  std::optional<LogAllowance> log_allowance;

  GatedActions gated_actions;
  SlotOwnership slots;
  const std::unique_ptr<OutcomeKeeper> outcomes;
  DivergenceMonitor divergence;
  Dependency last_digest_record;  // This copy has appended it as the primary.
  // The tasks of make_task_runner() set this.
  const std::shared_ptr<std::atomic<bool>> has_task_ended = std::make_shared<std::atomic<bool>>();
};

}  // namespace keelkv::shard
