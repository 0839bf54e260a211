// One copy of one shard: its data, its session with the shard's log, and its role. Performs no I/O
// and reads time only through its host. Not thread-safe.
//
// To serve a batch of commands from one connection:
//
//   shard.refresh_time();
//   for each command:
//     if (shard.admit(gate, request) == Admission::kExecute)
//       shard.execute(gate, request, [&](store::Transaction& transaction) { /* write the reply */
//       });
//   gate.release_replies(output);
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/slot.h"
#include "shard/reply_gate.h"
#include "store/database.h"

namespace keelkv::shard {

enum class Role : std::uint8_t { kLoading, kReplica, kPrimary };

enum class Access : std::uint8_t {
  kWrite,        // May write.
  kRead,         // Needs the primary.
  kReplicaRead,  // A read of a READONLY connection, which a replica serves too.
};

struct Request {
  Access access = Access::kWrite;
  std::optional<Slot> slot;  // Empty for a command without keys.
  // Whether a read may answer from the last committed version of its keys instead of waiting. It
  // may then be executed twice. False for anything that keeps state: WATCH, EXEC, blocking.
  bool may_read_committed = false;
};

// Only kExecute lets the command run. After the others it is not and never will be in the log.
enum class Admission : std::uint8_t {
  kExecute,
  kWait,         // Ask again after the gate's wakeup: an election, a handover or a full backlog.
  kNotPrimary,   // Reply MOVED to get_primary_node().
  kSlotMoved,    // Another shard owns the slot.
  kUnavailable,  // The wait timed out. Reply CLUSTERDOWN.
};

// Callbacks come from inside the Shard, so none may call it back: schedule that work instead.
class ShardHost {
 public:
  virtual ~ShardHost() = default;

  virtual MonotonicTime read_monotonic_clock() = 0;
  virtual UnixMilliseconds read_wall_clock() = 0;

  // The role, the epoch, the known primary or the owned slots changed.
  virtual void handle_state_change() = 0;

  // Uncommitted writes were undone, or the database was replaced: invalidate every WATCH, and
  // execute blocked commands again.
  virtual void handle_rollback() = 0;

  // Call run_background_step() soon, between I/O, until it returns false.
  virtual void schedule_background_work() = 0;

  // Takes a database that may be large, to destroy it on another thread.
  virtual void dispose_database(std::unique_ptr<store::Database> database) = 0;
};

struct ShardOptions {
  ShardId id = 0;
  std::vector<SlotRange> initial_slots;  // Owned at LSN 0.
  store::DatabaseOptions database;
  // Bounds both a command's wait for admission and a reply's wait in the gate.
  Duration reply_timeout = 1500ms;
};

class Shard {
 public:
  // TODO(lead): takes the log client and session options once their headers exist.
  Shard(ShardOptions options, ShardHost& host);
  ~Shard();

  // --- Commands ---

  // Reads the clocks for the commands that follow. Call it after those commands were received.
  void refresh_time();

  Admission admit(ReplyGate& gate, const Request& request);

  // Runs `command(store::Transaction&)`, which appends its reply to the gate's buffer, and logs its
  // writes as one record. Precondition: admit() has just returned kExecute.
  template <typename Command>
  Dependency execute(ReplyGate& gate, const Request& request, Command&& command);

  // Runs `action` once a reply with `dependency` could be released, in the order of the calls, or
  // drops it if that never happens. For notifications and messages published by a transaction.
  // It runs from run_background_step(), so it may call the Shard.
  void run_when_released(const Dependency& dependency, std::move_only_function<void()> action);

  // --- Maintenance ---

  static constexpr Duration kTickInterval = 50ms;
  void tick();
  // Works for about 100 microseconds, and returns whether more is left.
  bool run_background_step();

  // Stops executing, lets the backlog commit and releases the lease. `successor_node` may be empty.
  // The role is no longer kPrimary once that is done.
  void hand_over(std::string successor_node);
  // An ineligible copy never stands for election. For shutdown.
  void set_eligible(bool is_eligible);

  // --- State ---

  ShardId get_id() const;
  Role get_role() const;
  Epoch get_epoch() const;
  Lsn get_applied_lsn() const;
  Lsn get_commit_lsn() const;
  // The data node of the primary, or an empty string while none is known.
  const std::string& get_primary_node() const;

  // For prefetching, statistics and snapshots. Changes when the copy is rebuilt.
  store::Database& get_database();
  // Also applies to a database that replaces the present one.
  void set_key_observer(store::KeyObserver* observer);
};

}  // namespace keelkv::shard
