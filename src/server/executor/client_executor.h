#pragma once

#include <optional>
#include <string>

#include "server/executor/request_runner.h"

namespace keelkv::server {

// Checks and routes the requests of one client. It performs no I/O: a subclass feeds it parsed
// requests and sends the replies that the gate releases. It is not thread-safe.
class ClientExecutor : public RequestRunner {
 public:
  // The constructor of a subclass calls reset_execution_state().
  ClientExecutor(PortExecutor& port, std::uint64_t id);
  ~ClientExecutor() override;

  // Returns false if the request must be submitted again after wake(). If it has finished on
  // another thread by then, that call only consumes it. `spec` is null for a request that the
  // command table rejects. `first_key` is null or locates argument 1. Advances `now` to the end of
  // the execution. `request_bytes` is empty or the request's encoding. Precondition:
  // !has_pending_request().
  bool execute_request(const commands::CommandSpec* spec, commands::Arguments arguments,
                       const store::KeyLocation* first_key, MonotonicTime& now,
                       std::string_view request_bytes = {});
  // Replaces execute_request() under overload. Returns false, and does nothing, for a request on
  // which the meaning of later ones depends, and for one that has been executed.
  [[gnu::cold]] bool try_shed_request(const commands::CommandSpec* spec,
                                      commands::Arguments arguments);

  bool has_used_key() const { return has_used_key_; }
  // Returns whether the current request waits in require_valid_lease().
  bool is_awaiting_lease() const { return is_awaiting_lease_; }

  // Delays the next request until this node's users are current. Precondition: the state is kIdle.
  void wait_for_current_users();
  // Ends the wait that PortExecutor::confirm_users() started.
  void handle_confirmation(bool is_confirmed);
  // `is_confirmed` means that the client began its command on the first shard after `move_id`.
  void handle_fan_out_confirmation(shard::MoveId move_id, bool is_confirmed);

  // Makes the port's gateway send this client's data commands to the primary.
  void use_gateway();
  // Takes RESP bytes as if they had been read from a socket.
  virtual void append_input(std::string_view bytes) = 0;
  // Disconnects the client, and discards its pending replies.
  virtual void abort() = 0;

 private:
  // Follows the refusal of SUBSCRIBE or PSUBSCRIBE for unconfirmed users.
  virtual void handle_refused_subscription() {}

  // These four return false if the request was not executed.
  bool dispatch_request(const commands::CommandSpec& spec, commands::Arguments arguments,
                        const store::KeyLocation* first_key, std::string_view request_bytes);
  bool reject_request(const commands::CommandSpec* spec, std::string_view error);
  bool queue_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                     std::optional<Slot> slot);
  bool execute_data_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                            shard::Request& request);
  // Returns whether the users are recent enough. Otherwise it has refused the request, or has
  // started their confirmation.
  bool require_current_users(const commands::CommandSpec& spec, commands::Arguments arguments);
  // Returns false if the request needs no confirmation of leadership, and must first wait for
  // another machine to show that the lease on the users holds. It refuses the request if none does.
  bool require_valid_lease(const commands::CommandSpec& spec, std::optional<Slot> slot);
  std::optional<std::string> check_client_state(const commands::CommandSpec& spec,
                                                commands::Arguments arguments);
  std::optional<std::string> check_write_requirements(const commands::CommandSpec& spec);
  // Returns false if the request covers the whole shard and the client may have missed a change of
  // its slots, before or after the request's arrival. The request is then refused, or waits.
  bool require_known_moves(const commands::CommandSpec& spec, commands::Arguments arguments);
  // Checks the moves before the arrival. It may start PortExecutor::confirm_fan_out().
  bool require_reported_moves(const commands::CommandSpec& spec, const ShardScope& scope);
  // Checks the moves since the previous attempt, or else since the arrival.
  bool has_missed_move(const ShardScope& scope);
  // Only the first call for a request has an effect.
  void record_move_check();
  void report_missed_move(shard::MoveId last_move_id);
  void mark_moves_as_reported(shard::MoveId last_move_id);
  // Returns whether the shards in CLUSTER SLOTS have changed since the previous call.
  bool mark_shards_as_reported();
  [[gnu::cold]] void report_to_monitors(const commands::CommandSpec& spec,
                                        commands::Arguments arguments);

  bool has_used_key_ = false;
  bool is_awaiting_lease_ = false;
  // This is the shard's last slot move that the client has been able to take into account.
  std::optional<shard::MoveId> known_move_id_;
  // A refusal on this connection has followed the cluster's moves with lower ids.
  shard::MoveId known_move_limit_ = 0;
  std::pair<std::size_t, ShardId> known_shard_count_and_last_id_;
  bool has_recorded_fan_out_ = false;
  bool has_unconfirmed_fan_out_ = false;
  // These describe the current request. The last two are valid if `has_move_check_` is set.
  bool has_checked_moves_ = false;
  bool has_move_check_ = false;
  MoveCheck move_check_;
  bool awaits_only_moves_ = false;  // Each attempt has found a freeze or no primary.
};

inline constexpr std::string_view kCrossSlotError =
    "CROSSSLOT Keys in request don't hash to the same slot";

// Stores the slot of the request's keys in `slot`, unless it has none. Returns false if they are in
// several slots, or in another one than `slot` already holds.
bool merge_key_slots(const commands::CommandSpec& spec, commands::Arguments arguments,
                     std::optional<Slot>& slot);

}  // namespace keelkv::server
