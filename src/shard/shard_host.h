#pragma once

#include <memory>
#include <string>

#include "base/cluster_version.h"
#include "shard/commit_tracker.h"
#include "shard/replay_limits.h"
#include "store/database.h"
#include "store/task_runner.h"

namespace keelkv::shard {

// Short tasks never wait behind long ones, and no other task waits behind a long read.
enum class TaskLength : std::uint8_t { kShort, kLong, kLongRead };

// The callback rule of docs/contributors/architecture.md applies: a callback only reads state and
// queues work.
class ShardHost {
 public:
  virtual ~ShardHost() = default;

  virtual MonotonicTime read_monotonic_clock() = 0;
  virtual UnixMilliseconds read_wall_clock() = 0;
  virtual ClusterVersion get_cluster_version() const { return kNewestClusterVersion; }

  // The role, the epoch, the known primary or the owned slots changed.
  virtual void handle_state_change() = 0;

  // Keys have changed without notice to the key observer, as when uncommitted writes were undone or
  // the database was replaced: invalidate every WATCH, and execute blocked commands again.
  virtual void handle_rollback() = 0;

  // Call run_background_step() soon, between I/O, until it returns false.
  virtual void schedule_background_work() = 0;
  // Call it at `time` instead. Replaces the time of the previous call.
  virtual void schedule_background_work_at(MonotonicTime time) = 0;

  // A background transaction has deleted expired keys. Events about them have `dependency`.
  virtual void handle_expiry(const Dependency& dependency) = 0;

  // Loads the newest snapshot at or above `min_lsn`, and passes it to install_database(). The log's
  // members are in the session's status. That snapshot can vanish with a former member, so each
  // retry takes `min_lsn` from the status again, and 0 stands for an empty database.
  virtual void load_snapshot(Lsn min_lsn) = 0;

  // Sends `message` to handle_move_message() of the primary of `shard_id`. It may be lost.
  virtual void send_to_shard(ShardId shard_id, std::string message) = 0;

  // Runs `task` on another thread, and then schedules background work if the shard still exists.
  // A host without threads runs it at once.
  virtual void run_task(TaskLength /*length*/, store::BackgroundTask task) {
    task();
    schedule_background_work();
  }

  // Returns how much a slot move may add to this shard, on the fullest node that has a copy.
  virtual std::uint64_t get_import_headroom_bytes() const { return UINT64_MAX; }

  // Returns this shard's part of the replies that a node may store for origins with a stream.
  virtual std::uint64_t get_max_stored_reply_bytes() const { return UINT64_MAX / 2; }

  virtual ReplayLimits get_replay_limits() { return {}; }
  // The record at `lsn` does not fit into memory. Keep the copy unloaded until it can be rebuilt
  // from a snapshot that includes the record.
  virtual void handle_memory_overflow(Lsn /*lsn*/) {}

  // Takes a database that may be large, to destroy it on another thread.
  virtual void dispose_database(std::unique_ptr<store::Database> database) = 0;
};

}  // namespace keelkv::shard
