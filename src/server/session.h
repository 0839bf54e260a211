// This file defines one client connection: its input, its output, flow control and closing. A
// session lives on the worker that owns its port's shard copy.
#pragma once

#include <boost/intrusive/list_hook.hpp>
#include <functional>
#include <memory>
#include <string>

#include "server/connection/connection.h"
#include "server/executor/client_executor.h"
#include "server/memory/input_memory_wait.h"
#include "server/overflow_admission.h"
#include "server/request_buffer.h"
#include "server/request_tracer.h"

namespace keelkv::server {

class ClientPort;

class Session final : public ClientExecutor, private io::StreamHandler {
 public:
  using ListHook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  using ReplyFunction = std::move_only_function<void(Session&, resp::ReplyWriter&)>;
  // It is callable once, from any thread. Runs its argument on the session's worker if the session
  // still exists, to write the reply of a suspended command or to suspend it again.
  using Resumer = std::function<void(ReplyFunction write_reply)>;

  // Above any of these, the session executes nothing until replies have left. The first keeps the
  // socket's buffer from being copied as it grows, and is waived while the input is at its limit.
  static constexpr std::size_t kMaxSocketQueuedBytes = 512 * kKiB;
  static constexpr std::size_t kMaxUnsentBytes = 16 * kMiB;
  static constexpr std::size_t kMaxHeldReplyCount = 8192;
  // A client that is stalled by its output, and neither reads nor sends for this long, is
  // disconnected.
  static constexpr Duration kOutputStallTimeout = 10s;
  // A subscriber with more unsent bytes is disconnected.
  static constexpr std::size_t kMaxSubscriberBytes = 32 * kMiB;
  // The socket is not read while this much input waits for execution. The second limit applies
  // while output is stalled, because many clients send a whole pipeline before they read, and
  // while the client is blocked.
  static constexpr std::size_t kMaxWaitingInputBytes = 256 * kKiB;
  static constexpr std::size_t kMaxStalledInputBytes = 512 * kMiB;
  // Buffers above this size count toward the node's max_client_buffer_bytes.
  static constexpr std::size_t kLargeBufferBytes = 256 * kKiB;
  // Buffers above this size count toward the node's MemoryBudget. While that is exhausted, a client
  // that neither reads nor sends for the timeout is disconnected.
  static constexpr std::size_t kUnreservedBufferBytes = 32 * kKiB;
  static constexpr Duration kStallTimeoutAtLimit = 250ms;
  // While a write needs their memory, buffers may wait for their client for this long in all.
  static constexpr Duration kPreemptionTimeout = 100ms;

  Session(ClientPort& port, std::uint64_t id, io::FileDescriptor socket);
  // Makes the executor of a forwarded client, which has no connection.
  Session(ClientPort& port, std::uint64_t id);
  ~Session() override;

  // --- For RequestScheduler ---

  RequestBuffer& get_input() { return input_; }
  const RequestBuffer& get_input() const { return input_; }
  // Returns whether the last turn has left a complete request.
  bool has_waiting_requests() const { return has_waiting_requests_; }
  bool can_execute() const {
    return !is_closing_ && !has_pending_request() && !is_output_full() && !has_abandoned_pop() &&
           (find_forwarded_client() == nullptr || find_forwarded_client()->can_execute());
  }

  // Lets another thread parse the input's large request.
  void start_large_request();
  // Replaces execute_request() for an empty request, which may stand for a large one.
  bool execute_large_request(MonotonicTime& now);

  // Reports the input's parse error and closes the connection.
  void reject_input();

  // Ends a turn. `is_input_exhausted`: the input holds no further complete request.
  void finish_turn(bool is_input_exhausted);

  // Sends the replies that have become releasable, and continues with waiting requests.
  void handle_wakeup();

  // Returns nothing while another worker serves the socket.
  std::optional<MonotonicTime> find_last_send_time() const {
    return connection_ ? connection_->find_last_send_time() : std::nullopt;
  }

  // --- For the port ---

  // Call this for a new connection beyond max_clients.
  void require_operator();
  // Schedules handle_wakeup().
  void wake() override;
  // Closes once it has executed the requests that arrive next. A client that waits for each reply
  // then gets the end of the stream before it can send another request.
  void close_after_next_reply() { is_input_final_ = true; }
  // Answers the complete requests received so far, then closes.
  void close_after_input();
  // Executes nothing further, sends the pending replies, then closes.
  void close_after_replies();
  // Discards the pending replies. The session is destroyed after the running callback.
  void abort() override;
  // Works like abort(), unless a blocking command is on the primary. Only its reply can tell
  // whether that has taken an element, so the session then closes after its replies.
  void close_or_abort();
  // Calls close_or_abort(), logs `cause`, and counts the disconnection.
  void abort_at_limit(std::string_view cause);
  // Returns the time since the last request, or since the first call that saw the latest bytes in
  // either direction.
  Duration measure_idle_time(MonotonicTime now);
  // Call this for an idle session.
  void free_empty_buffers();
  std::size_t get_reserved_bytes() const { return buffer_memory_.get_size_bytes(); }
  // Returns whether the reserved buffers have waited for the client for kPreemptionTimeout.
  bool is_slow(MonotonicTime now) const;
  // Returns whether the client has not moved them at all for kStallTimeoutAtLimit, as far as
  // earlier calls have seen.
  bool check_stall(MonotonicTime now);
  void append_input(std::string_view bytes) override { handle_input(bytes); }

  // Follows a change of the user or of the port's settings.
  void refresh_input_limits();

  // --- For command handlers ---

  ClientPort& get_port() const { return port_; }

  bool is_monitor() const { return get_port_executor().get_recorder().has_monitor(get_id()); }

  // Returns one line of CLIENT LIST, without its line ending.
  std::string describe(MonotonicTime now) const;

  // Returns to the state of a new connection.
  void reset();

  // Ends the running handler without a reply. Later requests wait until the result is called.
  // Throws CommandError inside a transaction.
  Resumer suspend();

  // Adds output that no request has asked for, or disconnects a client that has too much of it.
  void push_output(absl::FunctionRef<void()> write_output);

  // Subscriber
  void receive_message(const Message& message, const std::string* pattern) override;

  ListHook ready_hook;
  std::int64_t ready_slice_index = 0;  // `ready_hook` was linked during this slice.
  ListHook wakeup_hook;
  std::unique_ptr<RequestTrace> trace;

 private:
  // ClientExecutor
  bool is_leaving() const override {
    return (find_forwarded_client() != nullptr && find_forwarded_client()->is_leaving()) ||
           is_closing_ || has_input_ended_ || is_end_of_input_pending_;
  }
  void handle_user_change() override { refresh_input_limits(); }
  // Stock clients renew their subscriptions only after a disconnection.
  void handle_refused_subscription() override { close_after_replies(); }
  void handle_redirection(Slot slot) override;
  std::pair<std::uint64_t, std::uint64_t> get_unconsumed_input() const override;

  // io::StreamHandler
  std::size_t handle_input(std::string_view input) override;
  void handle_close(const Error& error) override;
  bool handle_end_of_input() override;
  void handle_pending_end_of_input() override;
  void handle_output_drained() override { wake(); }

  std::size_t get_unsent_bytes() const {
    return get_output().get_held_bytes() + socket_queued_bytes_;
  }
  bool is_output_full() const {
    return get_unsent_bytes() >= kMaxUnsentBytes ||
           get_output().get_gate().get_held_reply_count() >= kMaxHeldReplyCount ||
           (socket_queued_bytes_ >= kMaxSocketQueuedBytes &&
            input_.get_size() < kMaxStalledInputBytes);
  }
  void close_with_error(std::string_view error);
  void update_closing(bool is_input_exhausted);
  void release_replies();
  void update_flow_control(bool is_input_exhausted);
  void watch_output_stall();
  // Delays the last turn, because the requests of one pipeline can arrive in separate packets.
  void handle_final_input(std::string_view input);
  std::pair<std::uint64_t, std::size_t> measure_progress() const;
  bool waits_for_client() const;
  void account_buffers(std::size_t buffer_bytes);
  void count_large_buffers(std::size_t buffer_bytes);
  void reserve_buffer_memory(std::size_t allocated_bytes);
  bool may_wait_for_input_memory() const;
  std::size_t get_forwarded_pipeline_bytes() const;
  bool has_backlog_at_memory_limit() const;
  void abort_at_memory_limit();
  void refuse_input(std::size_t byte_count);

  ClientPort& port_;
  bool is_closing_ = false;
  bool is_aborted_ = false;
  bool is_disconnected_ = false;  // The received requests still execute, without replies.
  bool has_input_ended_ = false;
  bool is_end_of_input_pending_ = false;
  bool closes_after_input_ = false;  // `has_input_ended_` implies this.
  bool is_input_final_ = false;      // `closes_after_input_` implies this.
  bool has_waiting_requests_ = false;
  // No flow control limits such output, so its buffer is copied as it grows, and counts twice.
  bool has_pushed_output_ = false;
  bool is_parsing_large_request_ = false;
  std::size_t socket_queued_bytes_ = 0;  // Each release of replies updates this.
  MemoryReservation buffer_memory_{get_port_executor().get_context().memory_budget,
                                   MemoryUse::kOutput};
  RequestBuffer input_;
  std::optional<Connection> connection_;
  std::unique_ptr<OverflowAdmission> overflow_admission_;
  std::unique_ptr<io::Timer> output_stall_timer_;
  std::unique_ptr<io::Timer> final_turn_timer_;
  std::unique_ptr<InputMemoryWait> input_memory_wait_;
  std::shared_ptr<const LargeRequest> large_request_;
  std::size_t large_buffer_bytes_ = 0;
  std::size_t peak_socket_bytes_ = 0;  // This is the maximum since the socket's queue was empty.
  std::pair<std::uint64_t, std::size_t> last_progress_;
  MonotonicTime last_progress_time_;
  std::uint64_t transferred_bytes_ = 0;
  MonotonicTime last_transfer_time_ = MonotonicTime::min();
  MonotonicTime client_wait_start_time_ = MonotonicTime::max();
};

}  // namespace keelkv::server
