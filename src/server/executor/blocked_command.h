#pragma once

#include <optional>

#include "base/slot.h"
#include "commands/environment.h"
#include "server/executor/atomic_request.h"
#include "server/executor/blocking_registry.h"
#include "server/executor/owned_arguments.h"

namespace keelkv::server {

class Session;

// Represents a command such as BLPOP that waits for a key. It is in its port's BlockingRegistry for
// as long as it exists.
class BlockedCommand {
 public:
  enum class RetryResult : std::uint8_t { kFinished, kStillBlocked, kNotAttempted };

  BlockedCommand(Session& session, const commands::CommandSpec& spec, commands::Arguments arguments,
                 std::optional<Slot> slot, const commands::BlockingRequest& request);
  BlockedCommand(const BlockedCommand&) = delete;
  BlockedCommand& operator=(const BlockedCommand&) = delete;
  ~BlockedCommand();

  AtomicRequest get_request() const { return {.spec = &spec_, .arguments = arguments_.get()}; }
  bool has_replaced_arguments() const { return has_replaced_arguments_; }
  std::optional<Slot> get_slot() const { return slot_; }

  // Executes the command again. After kFinished, this object no longer exists. `arrival_time` is
  // that of the TimeWait of the request that has just made a key ready.
  RetryResult retry(std::optional<MonotonicTime> arrival_time = {});
  // A retry is incomplete if it has to wait, or continues on another thread.
  void record_retry(bool is_complete);
  void schedule_retry();
  // Returns whether retry() must be called at the session's next wakeup.
  bool needs_retry() const { return needs_retry_; }
  // Returns whether the last retry was deferred, so that only a wakeup can let it proceed.
  bool is_deferred() const { return is_deferred_; }

  // Makes the next retry the last.
  void time_out();
  bool has_timed_out() const { return has_timed_out_; }

 private:
  Session& session_;
  const commands::CommandSpec& spec_;
  const OwnedArguments arguments_;
  const OwnedArguments keys_;
  const std::optional<Slot> slot_;
  const bool has_replaced_arguments_;
  const bool is_secondary_;
  BlockingRegistry::Position position_;
  bool has_timed_out_ = false;
  bool needs_retry_ = false;
  bool is_deferred_ = false;
};

}  // namespace keelkv::server
