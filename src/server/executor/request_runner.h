#pragma once

#include <memory>
#include <optional>

#include "server/executor/request_lifecycle.h"
#include "server/executor/slow_request.h"

namespace keelkv::server {

// Returns whether `messages` has an element that is not a keyspace event.
bool has_published_message(std::span<const Message> messages);

// Runs a client's admitted request in a transaction. It runs the request again on another thread if
// it is slow, and after a change of its keys if it blocks.
class RequestRunner : public RequestLifecycle {
 public:
  using RequestLifecycle::RequestLifecycle;

  // Returns whether the last reply is from another thread, which has reserved its memory.
  bool has_finished_slow_request() const { return slow_request_cost_.has_value(); }

  // --- For handlers, in the state kExecuting ---

  // Executes `request` as one record and writes its reply, unless the state changes.
  void execute_atomically(const shard::Request& shard_request, const AtomicRequest& request);

  // RequestEnvironment
  bool request_blocking(commands::BlockingRequest request) final;
  bool is_blocking_retry() const final { return blocked_command_ != nullptr; }

  // --- In the state kRunning ---

  void finish_slow_request(const SlowResult& result);
  // Precondition: the request has been undone.
  void repeat_slow_request();

  // --- In the state kBlocked ---

  bool has_due_retry() const { return is_blocked() && blocked_command_->needs_retry(); }
  // Executes the command again if has_due_retry().
  void continue_blocked_command();
  BlockedCommand::RetryResult retry_blocked_command(std::optional<MonotonicTime> arrival_time);
  // Ends the command as if it had timed out, or with `error` if that is not empty.
  void unblock(std::string_view error = {});
  // Ends the blocked command, if any, without a reply.
  void stop_blocking();

 protected:
  void start_blocking(const AtomicRequest& request, std::optional<Slot> slot);
  // Call this after each request.
  void serve_blocked_clients() {
    get_port_executor().serve_blocked_clients(&get_output().get_gate().get_time_wait());
  }

  // The running handler sets this if it wants to block.
  std::unique_ptr<commands::BlockingRequest> blocking_request_;
  // This is set from the end of a slow request until it is submitted again.
  std::optional<CallCost> slow_request_cost_;

 private:
  [[gnu::cold]] void run_slow_request(const shard::Request& shard_request,
                                      const AtomicRequest& request);
  void return_from_slow_request();
  // Ends a retry of the blocked command whose reply, if any, starts at `reply_begin`.
  BlockedCommand::RetryResult conclude_retry(std::size_t reply_begin);
  void report_script_reads(const ScriptReads& reads);
  void discard_attempt();
  // Returns false if the shard has undone the request, which then waits or was refused.
  bool finish_transaction(const shard::Dependency& dependency);
};

}  // namespace keelkv::server
