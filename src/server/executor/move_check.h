// A client sends some commands to every shard that it knows. If slots move while such a request
// waits, it may omit them. This file has what the request carries to detect that, and the requests
// that need it.
#pragma once

#include <optional>
#include <string_view>

#include "commands/command_table.h"
#include "server/executor/command_queue.h"
#include "shard/slot_ownership.h"

namespace keelkv::server {

inline constexpr std::string_view kMissedMoveError =
    "ERR slots have moved since this connection last saw the shard; nothing was executed here. "
    "Reconnect to the cluster, and flush or read every shard again";

inline constexpr auto kKeyspaceCommands =
    std::to_array<std::string_view>({"dbsize", "flushall", "flushdb", "keys", "scan"});

inline bool covers_keyspace(const commands::CommandSpec& spec) {
  return !spec.has_keys() && std::ranges::count(kKeyspaceCommands, spec.name) > 0;
}

// Describes the shard at the arrival of a request. A move id is absent if the copy was loading.
struct MoveCheck {
  std::optional<shard::MoveId> last_move_id;
  std::optional<shard::MoveId> known_move_id;  // The client has been able to learn of this move.
  ShardId last_listed_shard_id = 0;
  // The connection has opened, or was told of the moves, within the time for which a move waits for
  // a reader, and for a flush. An older client may have passed another shard before that time.
  bool is_timely_read = false;
  bool is_timely_flush = false;

  bool operator==(const MoveCheck&) const = default;
};

// Describes which of a request's commands depend on the set of the shard's slots.
struct ShardScope {
  std::string_view keyspace_command;  // This is empty or one of kKeyspaceCommands.
  bool continues_scan = false;        // The request is a SCAN whose cursor detects a move.
  bool reads_keyspace = false;        // It has DBSIZE, KEYS or SCAN.
  bool changes_code = false;          // It changes the functions, or flushes the scripts.
  bool has_keyless_script = false;    // It may call one of kKeyspaceCommands.

  bool is_empty() const { return keyspace_command.empty() && !changes_code && !has_keyless_script; }
};

// `queue` has the commands of an open MULTI block, or is null.
ShardScope find_shard_scope(const commands::CommandTable& table, const commands::CommandSpec& spec,
                            commands::Arguments arguments, const CommandQueue* queue);

class PortExecutor;

// Returns the last move that changed the slots of the port's shard, or nothing while it is unknown.
std::optional<shard::MoveId> find_last_move_id(const PortExecutor& port);
// Shard ids only grow, so the result changes whenever CLUSTER SLOTS lists another shard.
std::pair<std::size_t, ShardId> get_listed_shard_count_and_last_id(const PortExecutor& port);

// Applies the MoveCheck of a session's current request where that executes.
class MoveChecker {
 public:
  explicit MoveChecker(const PortExecutor& port) : port_(port) {}

  // Only the first call for a request has an effect. Returns the request's check.
  const MoveCheck& record_check(const MoveCheck& check);
  // The request waits for a cause that no move takes into account.
  void record_other_wait() { awaits_only_moves_ = false; }
  // Checks the moves since the previous attempt, or else since the arrival. It follows
  // record_check().
  bool has_missed_move(const ShardScope& scope);
  void finish_request() { has_check_ = checks_scripts_ = false; }

  // Returns false if the request's script must not cover the keyspace, because of a move.
  bool admit_keyspace_call();
  // Returns whether admit_keyspace_call() has failed. The caller then replies with
  // kMissedMoveError, which no later script gets for the same move.
  bool take_missed_move_of_script();

 private:
  // These three and `check_` describe the current request.
  bool has_check_ = false;
  bool checks_scripts_ = false;
  bool awaits_only_moves_ = false;  // Each attempt has found a freeze or no primary.
  const PortExecutor& port_;
  MoveCheck check_;
  std::optional<shard::MoveId> missed_move_id_;
  shard::MoveId reported_move_id_ = 0;
};

}  // namespace keelkv::server
