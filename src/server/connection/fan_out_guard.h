#pragma once

#include <optional>
#include <string_view>
#include <utility>

#include "server/executor/move_check.h"
#include "server/executor/shard_channel.h"
#include "shard/slot_ownership.h"

namespace keelkv::server {

class Session;

// A client sends a command for the whole keyspace to each shard that it knows. After a slot move,
// it may not know the new owner, or may have passed that shard already. This class refuses such a
// command of one connection. See FanOutRegistry.
class FanOutGuard {
 public:
  explicit FanOutGuard(Session& session);
  FanOutGuard(const FanOutGuard&) = delete;
  FanOutGuard& operator=(const FanOutGuard&) = delete;
  ~FanOutGuard();

  // Call this before the first attempt of each request.
  void begin_request() { has_checked_moves_ = false; }
  // Returns nothing if the client knows of the moves before the request's arrival. It waits only
  // for PortExecutor::confirm_fan_out().
  std::optional<Dispatch> check_request(const commands::CommandSpec& spec, const ShardScope& scope);
  MoveCheck make_move_check() const;
  // Refuses the current request, which tells the client of all moves so far.
  Dispatch report_missed_move();
  // `is_confirmed` means that the client began its command on the first shard after `move_id`.
  void handle_confirmation(shard::MoveId move_id, bool is_confirmed);

 private:
  void mark_moves_as_reported(shard::MoveId last_move_id);
  // Returns whether the shards in CLUSTER SLOTS have changed since the previous call.
  bool mark_shards_as_reported();

  bool has_checked_moves_ = false;  // This describes the current request.
  bool has_recorded_fan_out_ = false;
  bool has_unconfirmed_fan_out_ = false;
  Session& session_;
  // This is the shard's last slot move that the client has been able to take into account.
  std::optional<shard::MoveId> known_move_id_;
  MonotonicTime known_move_time_;  // The client's next fan-out begins after this time.
  // A refusal on this connection has followed the cluster's moves with lower ids.
  shard::MoveId known_move_limit_ = 0;
  std::pair<std::size_t, ShardId> known_shard_count_and_last_id_;
};

}  // namespace keelkv::server
