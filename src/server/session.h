// The state of one client connection, and the execution of its requests. A session lives on the
// worker that owns its port's shard copy.
//
//   session.cc            input, output, flow control and closing
//   session_dispatch.cc   checks, routing and execution of one request
//   session_blocking.cc   commands that wait for a key or for another thread
#pragma once

#include <boost/intrusive/list_hook.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "commands/command_context.h"
#include "server/acl/user.h"
#include "server/connection/connection.h"
#include "server/key_waiters.h"
#include "server/owned_arguments.h"
#include "server/request_buffer.h"
#include "server/subscription_registry.h"
#include "shard/shard.h"

namespace keelkv::server {

class ClientPort;

// Bits of CommandSpec::flags that only the server's own rows use.
//
// Executes at once between MULTI and EXEC.
inline constexpr std::uint32_t kNotQueued = 1U << 24;
// Allowed on a RESP2 connection that has subscriptions.
inline constexpr std::uint32_t kAllowSubscribed = 1U << 25;
// Replies also after CLIENT REPLY OFF.
inline constexpr std::uint32_t kIgnoresReplyMode = 1U << 26;

// What CLIENT LIST shows beyond the session's execution state.
struct ClientInfo {
  std::string address;
  std::string name = {};
  std::string library_name = {};
  std::string library_version = {};
  MonotonicTime created_at;
  // When a command without keys was last refused because this copy is a replica.
  MonotonicTime role_refusal_time = MonotonicTime::min();
};

// The requests between MULTI and EXEC.
struct CommandQueue {
  struct Command {
    const commands::CommandSpec* spec = nullptr;
    OwnedArguments arguments;
  };

  std::vector<Command> commands;
  std::uint32_t flags = 0;  // The union of the commands' flags.
  std::optional<Slot> slot;
  std::size_t memory_bytes = 0;
  bool has_rejected_command = false;
  bool has_several_slots = false;
};

class Session final : public commands::Environment,
                      public Subscriber,
                      private io::StreamHandler,
                      private shard::ReplyGate::Owner {
 public:
  using ListHook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  using ReplyFunction = std::move_only_function<void(Session&, resp::ReplyWriter&)>;
  // Callable once, from any thread. Runs its argument on the session's worker if the session still
  // exists, to write the reply of a suspended command or to suspend it again.
  using Resumer = std::function<void(ReplyFunction write_reply)>;

  enum class RetryResult : std::uint8_t { kFinished, kStillBlocked, kNotAttempted };
  enum class ReplyMode : std::uint8_t { kOn, kOff, kSkipNext, kSkipCurrent };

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
  // while output is stalled, because many clients send a whole pipeline before they read.
  static constexpr std::size_t kMaxWaitingInputBytes = 256 * kKiB;
  static constexpr std::size_t kMaxStalledInputBytes = 64 * kMiB;
  // Buffers above this size count toward the node's max_client_buffer_bytes.
  static constexpr std::size_t kLargeBufferBytes = 256 * kKiB;

  Session(ClientPort& port, std::uint64_t id, io::FileDescriptor socket);
  ~Session() override;

  // --- For RequestScheduler ---

  RequestBuffer& get_input() { return input_; }
  bool has_used_key() const { return has_used_key_; }

  bool can_execute() const {
    return !is_closing_ && !blocked_command_ && !is_suspended_ && !is_output_full();
  }

  // Returns false if the request must stay in the input until the session is scheduled again.
  // `spec` is null for a request that the command table rejects. `first_key` is null or locates
  // argument 1. Advances `now` to the end of the execution.
  bool execute_request(const commands::CommandSpec* spec, commands::Arguments arguments,
                       const store::KeyLocation* first_key, MonotonicTime& now);

  // Reports the input's parse error and closes the connection.
  void reject_input();

  // Ends a turn. `is_input_exhausted`: the input holds no further complete request.
  void finish_turn(bool is_input_exhausted);

  // Sends the replies that have become releasable, and continues with waiting requests.
  void handle_wakeup();

  // --- For the port ---

  // Schedules handle_wakeup().
  void wake();
  // Answers the complete requests received so far, then closes.
  void close_after_input();
  // Executes nothing further, sends the pending replies, then closes.
  void close_after_replies();
  // Discards the pending replies. The session is destroyed after the running callback.
  void abort();

  // Follows a change of the port's users or settings.
  void refresh_user(bool must_authenticate_again);
  void refresh_input_limits();

  void invalidate_watches() { are_watches_invalid_ = true; }
  RetryResult retry_blocked_command();

  // --- For command handlers ---

  ClientPort& get_port() const { return port_; }

  std::uint64_t get_id() const { return id_; }
  ClientInfo& get_info() { return info_; }
  resp::ReplyWriter& get_reply() { return reply_; }
  MonotonicTime get_last_request_time() const { return last_request_time_; }
  // One line of CLIENT LIST, without its line ending.
  std::string describe(MonotonicTime now) const;

  // Null until the client has authenticated.
  const User* get_user() const { return user_; }
  void set_user(const User* user);
  // Returns to the state of a new connection.
  void reset();

  bool is_read_only() const { return is_read_only_; }
  void set_read_only(bool is_read_only) { is_read_only_ = is_read_only; }
  ReplyMode get_reply_mode() const { return reply_mode_; }
  void set_reply_mode(ReplyMode mode) { reply_mode_ = mode; }

  // Null outside MULTI.
  std::unique_ptr<CommandQueue>& get_command_queue() { return command_queue_; }
  void add_watch(std::string_view key, bool key_exists);
  void clear_watches();
  const std::set<std::string, std::less<>>& get_watched_keys() const { return watched_keys_; }
  bool are_watches_invalid() const { return are_watches_invalid_; }

  // `flags` are those of the command, or the union of a transaction's.
  shard::Request make_shard_request(std::uint32_t flags, std::optional<Slot> slot) const {
    return {.access = select_access(flags, slot.has_value()), .slot = slot};
  }

  // Returns whether execute_transaction() may follow. Otherwise it has written the refusal, or
  // is_request_deferred() holds: the handler must then return without a reply or a side effect.
  bool admit(const shard::Request& request);
  bool is_request_deferred() const { return is_request_deferred_; }

  // Runs `command(store::Transaction&)`, which writes one reply, as one atomic record.
  template <typename Command>
  void execute_transaction(const shard::Request& request, Command&& command) {
    finish_transaction(get_shard().execute(gate_, request, [&](store::Transaction& transaction) {
      const std::size_t reply_begin = reply_.get_position();
      command(transaction);
      if (reply_mode_ != ReplyMode::kOn) [[unlikely]] {
        discard_muted_reply(reply_begin);
      }
    }));
  }

  // Executes one command of a MULTI block or of IDEMPOTENT. `transaction` may be null if `spec` has
  // a session handler.
  void execute_nested_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                              store::Transaction* transaction);

  // Ends the running handler without a reply. Later requests wait until the result is called.
  // Throws CommandError inside a transaction.
  Resumer suspend();

  bool is_blocked() const { return blocked_command_ != nullptr; }
  // Ends the blocked command as if it had timed out, or with `error` if that is not empty.
  void unblock(std::string_view error = {});

  // commands::Environment
  const commands::CommandTable& get_command_table() const override;
  commands::ScriptEngine& get_script_engine() override;
  void publish_keyspace_event(commands::EventClass event_class, std::string_view event,
                              std::string_view key) override;
  bool request_blocking(commands::BlockingRequest request) override;
  bool is_blocking_retry() const override { return is_blocked(); }
  std::optional<std::string> check_script_command(const commands::CommandSpec& spec,
                                                  commands::Arguments arguments) override;
  std::optional<std::string> check_permissions(const commands::CommandSpec& spec,
                                               commands::Arguments arguments) override;
  bool is_memory_limit_reached() const override;
  void discard_command_messages() override;

  // Subscriber
  void receive_message(const Message& message, const std::string* pattern) override;

  ListHook ready_hook;
  std::int64_t ready_slice_index = 0;  // When `ready_hook` was linked.
  ListHook wakeup_hook;

 private:
  struct BlockedCommand {
    const commands::CommandSpec& spec;
    OwnedArguments arguments;
    OwnedArguments keys;
    std::optional<Slot> slot;
    BlockingRegistry::Position position;
    io::Timer timeout_timer;
    bool has_timed_out = false;
    bool needs_retry = false;  // The last retry was not admitted.
  };

  // io::StreamHandler
  std::size_t handle_input(std::string_view input) override;
  void handle_close(const Error& error) override;
  bool handle_end_of_input() override;
  void handle_output_drained() override { wake(); }

  // shard::ReplyGate::Owner
  void handle_gate_wakeup() override { wake(); }
  void write_refusal(std::string& output, std::optional<Slot> slot) override;

  // session.cc
  std::size_t get_unsent_bytes() const {
    return gate_.get_held_bytes() + held_message_bytes_ + socket_queued_bytes_;
  }
  bool is_output_full() const {
    return get_unsent_bytes() >= kMaxUnsentBytes ||
           gate_.get_held_reply_count() >= kMaxHeldReplyCount ||
           (socket_queued_bytes_ >= kMaxSocketQueuedBytes &&
            input_.get_size() < kMaxStalledInputBytes);
  }
  void release_replies();
  void update_flow_control(bool is_input_exhausted);
  void watch_output_stall();
  std::pair<std::uint64_t, std::size_t> measure_progress() const;
  void account_buffers(std::size_t buffer_bytes);
  void abort_at_limit(std::string_view cause);

  // session_dispatch.cc
  shard::Shard& get_shard() const;
  shard::Access select_access(std::uint32_t flags, bool has_slot) const;
  bool may_run_on_replica(const commands::CommandSpec& spec, commands::Arguments arguments) const;
  std::string describe_refusal(std::optional<Slot> slot);
  // Returns false if the request was refused without being executed.
  bool dispatch_request(const commands::CommandSpec& spec, commands::Arguments arguments,
                        const store::KeyLocation* first_key);
  bool reject_request(const commands::CommandSpec* spec, std::string_view error);
  std::optional<std::string> check_session_state(const commands::CommandSpec& spec,
                                                 commands::Arguments arguments);
  bool queue_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                     std::optional<Slot> slot);
  bool execute_data_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                            shard::Request& request);
  void run_handler(const commands::CommandSpec& spec, commands::Arguments arguments,
                   store::Transaction& transaction);
  void finish_transaction(const shard::Dependency& dependency);
  void finish_request(std::size_t reply_begin);
  void discard_muted_reply(std::size_t reply_begin);
  void record_call(const commands::CommandSpec& spec, commands::Arguments arguments,
                   std::size_t reply_begin, Duration duration);

  // session_blocking.cc
  void start_blocking(const commands::CommandSpec& spec, commands::Arguments arguments,
                      std::optional<Slot> slot);
  void stop_blocking();
  void resume(ReplyFunction write_reply);

  ClientPort& port_;
  const std::uint64_t id_;
  const User* user_ = nullptr;
  const commands::CommandSpec* last_command_ = nullptr;
  MonotonicTime last_request_time_;
  ReplyMode reply_mode_ = ReplyMode::kOn;
  bool is_read_only_ = false;
  bool has_used_key_ = false;
  bool is_closing_ = false;
  bool is_aborted_ = false;
  bool has_input_ended_ = false;
  bool is_suspended_ = false;
  bool is_request_deferred_ = false;
  bool is_in_nested_command_ = false;
  bool are_watches_invalid_ = false;
  bool has_waiting_requests_ = false;
  std::size_t socket_queued_bytes_ = 0;  // As of the last release of replies.
  std::size_t held_message_bytes_ = 0;   // Published since the gate was last empty.
  std::size_t accounted_buffer_bytes_ = 0;
  std::size_t first_command_message_index_ = 0;
  shard::Dependency last_dependency_;  // The highest among the held replies.
  std::unique_ptr<CommandQueue> command_queue_;
  std::unique_ptr<BlockedCommand> blocked_command_;
  std::unique_ptr<commands::BlockingRequest> blocking_request_;  // Of the running handler.

  RequestBuffer input_;
  shard::ReplyGate gate_;
  resp::ReplyWriter reply_;
  Connection connection_;

  std::unique_ptr<io::Timer> output_stall_timer_;
  std::set<std::string, std::less<>> watched_keys_;
  std::size_t watched_key_bytes_ = 0;
  std::string user_name_;
  ClientInfo info_;
};

inline constexpr std::string_view kOutOfMemoryError =
    "OOM command not allowed when used memory > 'maxmemory'.";
inline constexpr std::string_view kCrossSlotError =
    "CROSSSLOT Keys in request don't hash to the same slot";

// Stores the slot of the request's keys in `slot`, unless it has none. Returns false if they are in
// several slots, or in another one than `slot` already holds.
bool merge_key_slots(const commands::CommandSpec& spec, commands::Arguments arguments,
                     std::optional<Slot>& slot);

}  // namespace keelkv::server
