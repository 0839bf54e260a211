#pragma once

#include <absl/functional/function_ref.h>

#include "base/cluster_version.h"
#include "log/client/log_session.h"
#include "shard/commit_tracker.h"
#include "shard/slot_move_messages.h"
#include "store/database.h"

namespace keelkv::shard {

// What the two sides of a slot move need from their Shard.
class MoveContext {
 public:
  virtual ~MoveContext() = default;

  // Whether this copy is the primary and is not handing over.
  virtual bool is_accepting_commands() const = 0;
  virtual log::LogSession& get_log_session() = 0;
  virtual ClusterVersion get_cluster_version() const = 0;
  virtual ShardId get_id() const = 0;
  virtual Epoch get_epoch() const = 0;
  virtual const SlotOwnership& get_slot_ownership() const = 0;
  virtual store::Database& get_database() = 0;

  // Logs what `write` changes, and `slot_state` unless it is null, as one record.
  virtual Dependency execute_internal(absl::FunctionRef<void(store::Transaction&)> write,
                                      const SlotState* slot_state) = 0;

  // Returns whether a record group may still change a key of `slots`.
  virtual bool has_locked_key_in(const SlotSet& slots) const = 0;

  // Both make requests wait for admission, until the next call lifts the pause.
  virtual void pause_writes(const SlotSet& slots) = 0;
  virtual void pause_keyless_commands(bool is_paused) = 0;

  virtual void send_message(ShardId destination, const SlotMoveMessage& message) = 0;
  virtual void run_when_released(const Dependency& dependency,
                                 std::move_only_function<void()> action) = 0;
};

}  // namespace keelkv::shard
