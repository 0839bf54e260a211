#pragma once

#include <memory>
#include <optional>

#include "server/executor/blocked_command.h"
#include "server/executor/client_environment.h"
#include "server/executor/reply_guard.h"
#include "server/executor/shard_channel.h"
#include "server/executor/slow_request.h"

namespace keelkv::server {

// Returns whether `messages` has an element that is not a keyspace event.
bool has_published_message(std::span<const Message> messages);

// Executes the requests of one session on the shard copy of its port. It gets them admitted, and
// runs each in a transaction whose reply waits in the session's gate. It runs a request again on
// another thread if it is slow, and after a change of its keys if it blocks.
class ShardExecutor final : public ShardChannel {
 public:
  explicit ShardExecutor(Session& session);
  ~ShardExecutor() override;

  Session& get_session() const { return session_; }
  ClientEnvironment& get_environment() { return environment_; }
  const ClientEnvironment& get_environment() const { return environment_; }
  ReplyGuard& get_reply_guard() { return reply_guard_; }
  const ReplyGuard& get_reply_guard() const { return reply_guard_; }

  // --- For the session ---

  // ShardChannel. The request can also have a session handler, which may call the methods below.
  Dispatch submit_request(const ClientRequest& request) override;
  // While this is set, an attempt on the worker ends after its checks and before its handler.
  void set_has_large_arguments(bool are_large) { has_large_arguments_ = are_large; }
  void finish_request() {
    is_request_slow_ = is_block_slow_ = false;
    reply_guard_.finish_request();
    environment_.get_move_checker().finish_request();
  }
  // Returns whether the last reply is from another thread, which has reserved its memory.
  bool has_finished_slow_request() const { return slow_request_cost_.has_value(); }
  std::optional<CallCost> take_slow_request_cost() { return std::exchange(slow_request_cost_, {}); }
  // Returns whether the EXEC of `queue` needs a transaction on the shard.
  bool needs_keyspace(const CommandQueue& queue) const;
  // Returns the earliest start of a lease on the users that may authorize the request. Returns
  // nothing if the request now waits for the clock sample that decides this.
  std::optional<MonotonicTime> await_min_lease_time();
  // Call this when a request that can wait for any time continues. Its reply, and those of the
  // requests behind it, then need a confirmation of the leadership from after that wait.
  void forget_arrival_round();

  // --- For handlers, in the state kExecuting ---

  // `flags` are those of the command, or the union of a block's.
  shard::Operation make_operation(std::uint32_t flags, std::optional<Slot> slot) const;
  // Returns nothing if the request may execute.
  std::optional<Dispatch> check_admission(const shard::Operation& operation);
  // Executes `request` as one record and writes its reply, unless the state changes.
  void execute_atomically(const shard::Operation& operation, const AtomicRequest& request);

  // --- In the state kRunning ---

  void finish_slow_request(SlowResult result);
  // Precondition: the request has been undone.
  void repeat_slow_request();

  // --- In the state kBlocked ---

  const BlockedCommand* find_blocked_command() const { return blocked_command_.get(); }
  bool has_due_retry() const;
  // Executes the command again if has_due_retry().
  void continue_blocked_command();
  BlockedCommand::RetryResult retry_blocked_command(std::optional<MonotonicTime> arrival_time);
  // Ends the command with `failure`, or else as if it had timed out.
  void unblock(std::optional<Failure> failure);
  // Ends the blocked command, if any, without a reply.
  void stop_blocking();

 private:
  shard::Shard& get_shard() const { return *port_.find_shard(); }
  Dispatch execute_session_command(const ClientRequest& request);
  Dispatch wait_or_refuse(shard::Admission admission, std::optional<Slot> slot);
  // Returns whether the request, which has had no effect, may go on. Otherwise it has refused it.
  bool check_wait_limit();
  // Returns false if the shard has undone the request, which then waits or was refused.
  // `inline_request` is null for a slow one.
  bool finish_transaction(const shard::Dependency& dependency,
                          const AtomicRequest* inline_request = nullptr);
  // Tells the PromiseGranter of a request that may have ordered the records of different slots.
  [[gnu::cold]] void report_ordering(const AtomicRequest* inline_request);
  // Sends the outbox after the commit of `dependency` and of the client's earlier writes.
  void publish_messages(shard::Dependency dependency);
  [[gnu::cold]] void run_slow_request(const shard::Operation& operation,
                                      const AtomicRequest& request);
  void return_from_slow_request();
  void start_blocking(const AtomicRequest& request, std::optional<Slot> slot);
  // Ends a retry of the blocked command whose reply, if any, starts at `reply_begin`.
  BlockedCommand::RetryResult conclude_retry(std::size_t reply_begin);

  Session& session_;
  PortExecutor& port_;
  bool has_large_arguments_ = false;
  bool is_request_slow_ = false;  // The waiting request needs no further attempt on the worker.
  // The block's further attempts on the worker end after their checks. Undone writes leave layers
  // in their values, so a fork that waits for the merge of those would otherwise never start.
  bool is_block_slow_ = false;
  std::unique_ptr<BlockedCommand> blocked_command_;
  // This is set from the end of a slow request until it is submitted again.
  std::optional<CallCost> slow_request_cost_;
  ReplyGuard reply_guard_{session_};
  ClientEnvironment environment_;
};

}  // namespace keelkv::server
